package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WordsTest {
  @Test
  void aShortTextIsANumberExactlyIfItsDigitsSaySo() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 200_000; i++) {
      byte[] around = new byte[20];
      random.nextBytes(around);
      int length = random.nextInt(10);
      for (int at = 0; at < length; at++) {
        around[2 + at] =
            (byte) (random.nextInt(8) == 0 ? random.nextInt() : '0' + random.nextInt(10));
      }
      String text = new String(around, 2, length, StandardCharsets.ISO_8859_1);

      assertThat(Decimal.read(around, 2, 2 + length))
          .isEqualTo(text.matches("0|[1-9][0-9]*") ? Long.parseLong(text) : Decimal.MALFORMED);
    }
  }

  @Test
  void aNumberIsWrittenAsItsDigitsWhereverThereIsRoom() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 200_000; i++) {
      long value = i < 20_000 ? i : random.nextLong() >>> random.nextInt(1, Long.SIZE);
      String digits = Long.toString(value);
      byte[] text = new byte[2 + digits.length() + random.nextInt(10)];

      int end = Decimal.write(value, text, 2);

      assertThat(new String(text, 0, end, StandardCharsets.US_ASCII)).isEqualTo("\0\0" + digits);
    }
  }

  @Test
  void everyBitAndTheLengthOfALongTextChangeItsHashAndItsNeighboursDoNot() {
    Set<Long> hashes = new HashSet<>();
    for (int length = 8; length < 70; length++) {
      for (int bit = -1; bit < Byte.SIZE * length; bit++) {
        byte[] text = new byte[length];
        if (bit >= 0) {
          text[bit / Byte.SIZE] = (byte) (1 << (bit % Byte.SIZE));
        }
        Values column = new Values(1);
        List.of(text, Decimal.bytes(bit + 1), text).forEach(column::add);

        assertThat(hashes.add(Hash.mix(5, column, 0))).isTrue();
        assertThat(Hash.mix(5, column, 2)).isEqualTo(Hash.mix(5, column, 0));
      }
    }
  }

  @Test
  void aReceiptReadsTheSameWithAndWithoutRoomToLoadItAtOnce() {
    SplittableRandom random = new SplittableRandom(1);
    int receipts = 0;
    for (int i = 0; i < 200_000; i++) {
      byte[] text = new byte[random.nextInt(36)];
      for (int at = 0; at < text.length; at++) {
        text[at] =
            (byte)
                (random.nextInt(50) == 0
                    ? random.nextInt()
                    : "0123456789  ".charAt(random.nextInt(12)));
      }
      Values roomy = new Values(1);
      List.of(text, "1 2 3 4 ".repeat(4).getBytes(StandardCharsets.US_ASCII)).forEach(roomy::add);
      Values tight = new Values(1, text.length);
      tight.add(text);

      Receipt read = Receipt.read(roomy, 0);

      assertThat(read).isEqualTo(Receipt.read(tight, 0));
      if (read != null) {
        receipts++;
        assertThat(read.text().getBytes(StandardCharsets.US_ASCII)).isEqualTo(text);
        assertThat(Receipt.endsLikeAFence(roomy, 0)).isEqualTo(read.fences());
      }
    }
    assertThat(receipts).isGreaterThan(1000);
  }

  @Test
  void aShortTextIsHashedAsItsBytesBehindAOne() {
    byte[] bytes = {(byte) 0xFF, 0, '1', (byte) 0x80, 7, '9', 0};
    long word = 1;
    for (int length = 1; length <= bytes.length; length++) {
      Values column = new Values(4);
      column.add(Arrays.copyOf(bytes, length));
      column.add(bytes);
      word = word << 8 | (bytes[length - 1] & 0xFF);

      assertThat(Hash.mix(5, column, 0)).isEqualTo(Hash.mix(5, word));
    }
  }
}

package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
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
  void aLongTextIsHashedSevenBytesAtATime() {
    Values column = new Values(1);
    column.add("123456789012345".getBytes(StandardCharsets.US_ASCII));

    assertThat(Hash.mix(5, column, 0))
        .isEqualTo(
            Hash.mix(Hash.mix(Hash.mix(5, 0x0131323334353637L), 0x0138393031323334L), 0x0135));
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

package io.ledgerwatch.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  @Test
  void keepsEveryKey() {
    long[] edges = {0, Keys.INDEX_LIMIT - 1, Keys.INDEX_LIMIT, 3 * Keys.INDEX_LIMIT - 1, -1};
    SplittableRandom random = new SplittableRandom(1);
    Longs keys = new Longs(0);
    for (int i = 0; i < 10_000; i++) {
      keys.add(
          random.nextBoolean()
              ? edges[random.nextInt(edges.length)]
              : random.nextLong() >>> random.nextInt(Long.SIZE));
    }
    Out out = new Out();
    Columns.write(out, keys);
    assertThat(Columns.longs(out.toIn()).toArray()).isEqualTo(keys.toArray());
  }

  @Test
  void keepsAnyByteAtAnyPlaceAmongDigits() {
    for (int place = 0; place < 40; place++) {
      for (int odd = 0; odd < 256; odd++) {
        byte[] text = "0123456789 9876543210 000 999 1 22 333 4".getBytes(US_ASCII);
        text[place] = (byte) odd;
        Values column = new Values(0);
        column.addAbsent();
        column.add(text);
        column.add(new byte[0]);
        Out out = new Out();
        Columns.write(out, column);
        In in = out.toIn();
        Values read = Columns.values(in);
        assertThat(new byte[][] {read.get(0), read.get(1), read.get(2)})
            .isDeepEqualTo(new byte[][] {null, text, {}});
        assertThat(in.remaining()).isZero();
      }
    }
  }

  @Test
  void addsToColumnsThatHaveEntriesAndReadsAnyEntryInPlace() {
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 300; round++) {
      Values column = new Values(0);
      for (int left = random.nextInt(60); left > 0; left--) {
        byte[] text = new byte[random.nextInt(random.nextInt(100) == 0 ? 600 : 20)];
        for (int i = 0; i < text.length; i++) {
          text[i] =
              (byte) (random.nextInt(500) == 0 ? 'x' : "0123456789 ".charAt(random.nextInt(11)));
        }
        column.add(random.nextInt(8) == 0 ? null : text);
      }
      Out out = new Out(0);
      Columns.write(out, column);

      Values twice = Columns.read(out.toIn(), Columns.values(out.toIn()));
      Digits text = Columns.text(out.toIn());
      Values inPlace = new Values(0);
      assertThat(twice.size()).isEqualTo(2 * column.size());
      for (int i = 0; i < column.size(); i++) {
        text.addTo(inPlace, column.offset(i), column.length(i));
        assertThat(twice.get(i)).isEqualTo(column.get(i));
        assertThat(twice.get(column.size() + i)).isEqualTo(column.get(i));
        assertThat(inPlace.get(i)).isEqualTo(column.isAbsent(i) ? new byte[0] : column.get(i));
      }
    }
  }

  @Test
  void refusesAColumnThatIsCutShort() {
    Changes changes = new Changes(0);
    for (int i = 0; i < 40; i++) {
      changes.add(i, 1000L * i, null, ("1234" + i).getBytes(US_ASCII));
    }
    Out out = new Out();
    Columns.write(out, changes);

    for (int length = 0; length < out.size(); length++) {
      In cut = new In(out.array(), 0, length);
      assertThatThrownBy(() -> Columns.changes(cut)).isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  @Test
  void halvesReceipts() {
    Values column = new Values(0);
    for (int i = 0; i < 1000; i++) {
      column.add((i + " 1234567 7654321 5").getBytes(US_ASCII));
    }
    Out out = new Out();
    Columns.write(out, column);
    assertThat(out.size()).isLessThan(column.byteCount() / 2 + column.size() + 32);
  }
}

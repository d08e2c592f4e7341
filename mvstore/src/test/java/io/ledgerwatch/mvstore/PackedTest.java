package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedTest {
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
    Packed.writeKeys(out, keys);
    assertThat(Packed.keys(out.toIn()).toArray()).isEqualTo(keys.toArray());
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
        Packed.write(out, column);
        In in = out.toIn();
        Values read = Packed.values(in);
        assertThat(new byte[][] {read.get(0), read.get(1), read.get(2)})
            .isDeepEqualTo(new byte[][] {null, text, {}});
        assertThat(in.remaining()).isZero();
      }
    }
  }

  @Test
  void keepsAScanWithHolesInUnderThreeBytesARow() {
    Rows rows = new Rows(7, 0);
    for (long key = 0; key < 1000; key += key % 100 == 0 ? 2 : 1) {
      rows.keys().add(key < 900 ? key : Keys.of(Keys.RECEIPTS, key));
      rows.values().add(Long.toString(key).getBytes(US_ASCII));
    }
    Out out = new Out();
    Packed.write(out, rows);
    Rows read = Packed.rows(out.toIn());
    assertThat(read.version()).isEqualTo(7);
    assertThat(read.keys().toArray()).isEqualTo(rows.keys().toArray());
    assertThat(read.values().get(rows.size() - 1)).asString().isEqualTo("999");
    assertThat(out.size()).isLessThan(3 * rows.size());
  }

  @Test
  void halvesReceipts() {
    Values column = new Values(0);
    for (int i = 0; i < 1000; i++) {
      column.add((i + " 1234567 7654321 5").getBytes(US_ASCII));
    }
    Out out = new Out();
    Packed.write(out, column);
    assertThat(out.size()).isLessThan(column.byteCount() / 2 + column.size() + 32);
  }
}

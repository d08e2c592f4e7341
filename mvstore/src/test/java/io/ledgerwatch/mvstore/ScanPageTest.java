package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.wire.Out;
import org.junit.jupiter.api.Test;

class ScanPageTest {
  @Test
  void keepsAScanWithHolesInUnderThreeBytesARow() {
    Rows rows = new Rows(7, 0);
    for (long key = 0; key < 1000; key += key % 100 == 0 ? 2 : 1) {
      rows.keys().add(key < 900 ? key : Keys.of(Keys.RECEIPTS, key));
      rows.values().add(Long.toString(key).getBytes(US_ASCII));
    }
    Out out = new Out();
    ScanPage.write(out, rows);
    Rows read = ScanPage.read(out.toIn());
    assertThat(read.version()).isEqualTo(7);
    assertThat(read.keys().toArray()).isEqualTo(rows.keys().toArray());
    assertThat(read.values().get(rows.size() - 1)).asString().isEqualTo("999");
    assertThat(out.size()).isLessThan(3 * rows.size());
  }
}

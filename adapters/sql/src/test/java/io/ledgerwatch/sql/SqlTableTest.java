package io.ledgerwatch.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTableTest {
  @ParameterizedTest
  @CsvSource({
    "995, 995",
    "995.0000, 995",
    "1000.00, 1000",
    "0.00, 0",
    "-0, 0",
    "0000995, 995",
    "1e+15, 1000000000000000",
    "1.0E7, 10000000",
    "995.0001, 995.0001",
    "-5.0, -5",
    "NaN, NaN",
    "1e99999999, 1e99999999",
    ", NULL"
  })
  void aBalanceCountsByItsValue(String text, String value) {
    assertThat(SqlTable.ACCOUNT.read(text)).asString(UTF_8).isEqualTo(value);
  }

  @Test
  void textStaysText() {
    assertThat(SqlTable.MARKER.read("7.0")).asString(UTF_8).isEqualTo("7.0");
  }
}

package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqlTotalsTest {
  @Test
  void aSumCountsByItsValue() {
    assertThat(SqlTotals.answer("q", List.of("3", "300.00", "1 2 3")).sum())
        .isEqualByComparingTo("300");
    assertThat(SqlTotals.answer("q", Arrays.asList("0", null, null)).sum()).isZero();
  }

  @Test
  void aSumOfFloatsThatMayBeRoundedIsNoAnswer() {
    assertThatThrownBy(() -> SqlTotals.answer("q", List.of("3", "1.0000001e+08", "1 2 3")))
        .hasMessageContaining("no exact number");
  }
}

package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StepsTest {
  @Test
  void theNamesOfSavepointsIgnoreOnlyCaseAndAccents() {
    Steps<String> steps = new Steps<>();
    steps.add("kept");
    steps.follow("SAVEPOINT `é b`");
    steps.add("undone");
    steps.follow("SAVEPOINT `eb`");
    steps.follow("ROLLBACK TO `E b`");

    assertThat(steps.kept()).containsExactly("kept");
  }
}

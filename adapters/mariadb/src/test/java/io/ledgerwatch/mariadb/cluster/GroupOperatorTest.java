package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class GroupOperatorTest {
  @Test
  void aGroupThatHasExpelledOneCommitsButIsNotWhole() {
    assertThat(primarySeeing(2).isPrimary()).isTrue();
    assertThat(primarySeeing(2).seesAllOnline()).isFalse();
    assertThat(primarySeeing(3).seesAllOnline()).isTrue();
  }

  private static GroupOperator.State primarySeeing(int online) {
    return new GroupOperator.State(
        11, "a", LastGtids.of(""), true, "ONLINE", online, true, Optional.empty());
  }
}

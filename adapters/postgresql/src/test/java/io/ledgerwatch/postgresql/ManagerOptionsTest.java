package io.ledgerwatch.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.postgresql.client.Manager;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManagerOptionsTest {
  private static final Map<String, String> PATRONI = Map.of("manager", "patroni");

  @Test
  void everyLeaseHasRoomForALoopAndTwoRetries() {
    for (int ttl = 5; ttl <= 600; ttl++) {
      Manager manager =
          PostgresOptions.of(Map.of("manager", "patroni", "ttl", ttl + "s"))
              .manager()
              .orElseThrow();
      assertThat(manager.loopWaitSeconds() + 2 * manager.retryTimeoutSeconds())
          .isLessThanOrEqualTo(ttl);
    }
  }

  @Test
  void hasASubscriberOnlyIfAsked() {
    assertThat(PostgresOptions.of(PATRONI).subscriber()).isEqualTo("none");
    assertThat(
            PostgresOptions.of(Map.of("manager", "patroni", "subscriber", "direct")).subscriber())
        .isEqualTo("direct");
  }

  @Test
  void refusesWhatWouldHaveNoEffect() {
    expectRefusal("options.ttl needs manager", Map.of("ttl", "30s"), Map.of());
    expectRefusal("options.ttl must be", Map.of("manager", "patroni", "ttl", "2s"), Map.of());
    expectRefusal(
        "options.promote", Map.of("manager", "patroni", "promote", "least-advanced"), Map.of());
    expectRefusal("set by Patroni", PATRONI, Map.of("synchronous_standby_names", ""));
  }

  private static void expectRefusal(
      String words, Map<String, String> options, Map<String, String> settings) {
    StoreSettings plan =
        new StoreSettings(List.of(), "bank", true, options, settings, Style.CONDITIONAL);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TestCluster.ADAPTER.validate(plan, TestCluster.NEEDS))
        .withMessageContaining(words);
  }
}

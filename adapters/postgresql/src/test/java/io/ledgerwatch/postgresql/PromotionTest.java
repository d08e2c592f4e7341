package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby that has no copy of the run's slot is promoted, and takes a commit. */
class PromotionTest {
  @TempDir static Path dir;
  private static SharedServer server;
  private static long beforeTheCommit;
  private static CopyState state;

  @BeforeAll
  static void promote() throws Exception {
    server = new SharedServer(dir);
    StoreSettings settings = server.settings("promoted");
    ADAPTER.claim(settings, NEEDS);
    server.cluster.kill(0);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      beforeTheCommit = soon().until(() -> bank.newest("replica-1"), Objects::nonNull);
      bank.insist(1, "5");
      state =
          soon()
              .until(
                  () -> {
                    bank.store().pins().get().pin("audit", 1, Duration.ofMinutes(1)).join();
                    return bank.store().state("replica-1").join();
                  },
                  now -> now.historyStart() > 0 && now.historyBegan() != CopyState.NOT_RECORDED);
    }
  }

  @AfterAll
  static void stop() throws Exception {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void itsHistoryBeginsWithItsNewSlot() {
    assertThat(state.historyBegan()).isEqualTo(state.historyStart()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "commits between a promotion and the new slot are checked only by a snapshot",
      withExceptions = AssertionError.class)
  void itsHistoryHasThatCommit() {
    assertThat(state.historyStart()).isLessThanOrEqualTo(beforeTheCommit);
  }
}

package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.testing.Link;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The audit asks dozens of questions in a row, so behind a slow link each round trip counts. */
class RoundTripsTest extends OnASharedServer {
  private static final int CALLS = 100;

  /** More than the polls and the open feed send by themselves. */
  private static final int BACKGROUND_PER_SECOND = 20;

  @Test
  void theAuditsQuestionsTakeFewRoundTrips() throws IOException {
    StoreSettings direct = server.settings("trips");
    ADAPTER.claim(direct, NEEDS);
    try (Link link = new Link(direct.endpoints().get(0));
        Bank bank =
            new Bank(
                ADAPTER.open(
                    new StoreSettings(
                        List.of(link.endpoint()), direct.prefix(), false, direct.options())))) {
      long start = bank.newest("primary");
      bank.insist(1, "5");
      soon().until(() -> bank.changes("primary", start).size() == 1);
      long end = bank.newest("primary");
      RowHistory history = bank.store().history().orElseThrow();

      assertThat(
              trips(
                  link,
                  () -> history.changes("primary", KeyRange.ALL, start, end, page -> {}).join()))
          .as("a read of the history")
          .isLessThan(2);
      assertThat(trips(link, () -> bank.newest("primary"))).as("a position").isLessThan(1.5);
      assertThat(trips(link, () -> bank.store().state("primary").join()))
          .as("the tokens")
          .isLessThan(3);
      assertThat(trips(link, () -> bank.now("primary", 1))).as("a snapshot's read").isLessThan(5);
    }
    ADAPTER.release(direct);
  }

  private static double trips(Link link, Runnable call) {
    long began = System.nanoTime();
    long before = link.requests();
    for (int i = 0; i < CALLS; i++) {
      call.run();
    }
    long requests = link.requests() - before;
    long millis = Duration.ofNanos(System.nanoTime() - began).toMillis();
    return (requests - BACKGROUND_PER_SECOND * millis / 1000.0) / CALLS;
  }
}

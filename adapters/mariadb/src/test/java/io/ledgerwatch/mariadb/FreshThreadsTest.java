package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FreshThreadsTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @Test
  void aCallThatHangsOnAReplacedSourceHoldsUpNoOtherAndIsStillHeard() {
    AtomicInteger takeovers = new AtomicInteger();
    CompletableFuture<String> lateReply = new CompletableFuture<>();
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    try (FreshThreads<Pool> threads =
        FreshThreads.of(takeovers::get, () -> new Pool("test", 1, LIMIT))) {
      CompletableFuture<String> hanging =
          threads
              .get()
              .call(
                  () -> {
                    sent.complete(true);
                    return lateReply.join();
                  });
      sent.join();

      takeovers.incrementAndGet();

      assertThat(threads.get().call(() -> "new")).succeedsWithin(LIMIT).isEqualTo("new");
      lateReply.complete("old");
      assertThat(hanging).succeedsWithin(LIMIT).isEqualTo("old");
    }
  }
}

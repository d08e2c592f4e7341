package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class RepliesTest {
  private static final Duration LIMIT = Duration.ofMillis(100);

  @Test
  void aReplyThatIsReadOnlyAfterAPauseBeyondTheLimitIsKept() throws Exception {
    CompletableFuture<String> reply =
        new CompletableFuture<>() {
          private int looks;

          @Override
          public String get(long time, TimeUnit unit)
              throws InterruptedException, TimeoutException {
            if (++looks == 1) {
              Thread.sleep(4 * LIMIT.toMillis());
            }
            if (looks < 4) {
              throw new TimeoutException();
            }
            return "committed";
          }
        };
    assertThat(Replies.await(reply, LIMIT)).isEqualTo("committed");
  }

  @Test
  void aCallWithNoReplyIsCancelled() {
    CompletableFuture<String> reply = new CompletableFuture<>();
    assertThatThrownBy(() -> Replies.await(reply, LIMIT)).isInstanceOf(TimeoutException.class);
    assertThat(reply).isCancelled();
  }
}

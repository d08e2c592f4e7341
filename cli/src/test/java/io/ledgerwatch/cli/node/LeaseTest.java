package io.ledgerwatch.cli.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunMark.Word;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final Identity RUN = new Identity("1", "plan");
  private static final Greeting IN = new Greeting(Greeting.Stage.IN, RUN);

  private final Map<String, Greeting> hosts = new HashMap<>(Map.of("a", IN));
  private Word mark = Word.HOLDS;
  private long nanos;
  private final Lease lease =
      new Lease(
          RUN,
          Panel.of("a", List.of("a", "b", "c", "d", "e")),
          () -> completedFuture(mark),
          host -> completedFuture(Optional.ofNullable(hosts.get(host))),
          () -> nanos);

  private boolean afterStandingStill() {
    nanos += Duration.ofMinutes(1).toNanos();
    return lease.get().join();
  }

  @Test
  void theMarkAloneRenewsIt() {
    assertThat(afterStandingStill()).isTrue();
  }

  @Test
  void theOtherHostsRenewItWhenTheStoreIsDownOrHasLostTheMark() {
    hosts.putAll(Map.of("b", IN, "c", IN));
    for (Word word : List.of(Word.NO_ANSWER, Word.DOES_NOT_HOLD)) {
      mark = word;
      assertThat(afterStandingStill()).isTrue();
    }
  }

  @Test
  void noNumberOfHostsRenewsItOnceThePrefixHasBeenReleased() {
    hosts.putAll(Map.of("b", IN, "c", IN, "d", IN));
    for (Word word : List.of(Word.RELEASED, Word.DOES_NOT_HOLD, Word.NO_ANSWER)) {
      mark = word;
      assertThat(afterStandingStill()).as("then %s", word).isFalse();
    }
  }

  @Test
  void aHostThatHasOutlastedItsRunHasNone() {
    mark = Word.DOES_NOT_HOLD;
    assertThat(afterStandingStill()).isFalse();
    hosts.put("e", IN);
    assertThat(afterStandingStill()).as("with another that stood still").isFalse();
    Greeting tonight = new Greeting(Greeting.Stage.IN, new Identity("2", "plan"));
    hosts.putAll(Map.of("b", tonight, "c", tonight));
    assertThat(afterStandingStill()).isFalse();
  }
}

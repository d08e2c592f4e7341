package io.ledgerwatch.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private final World world = new World(1);
  private final Loop loop = world.start("auditor-1");
  private final Patience patience = new Patience();

  @Test
  void anAnswerThatCameTooLateIsWaitedForNextTimeAndNotForEver() {
    assertThat(waitsFor(3)).isFalse();
    assertThat(waitsFor(3)).isTrue();
    assertThat(waitsFor(5)).isFalse();
    world.run(Duration.ofMinutes(1));
    assertThat(waitsFor(3)).isFalse();
  }

  @Test
  void aSlowRoundTripLengthensTheFirstWait() {
    patience.roundTrip("primary", Duration.ofSeconds(1).toNanos());
    assertThat(waitsFor(3)).isTrue();
    patience.roundTrip("primary", 0);
    assertThat(waitsFor(3)).isFalse();
  }

  @Test
  void onASlowNetworkAnAnswerOfManyRoundTripsIsWaitedForNextTime() {
    patience.roundTrip("primary", Duration.ofMillis(500).toNanos());
    assertThat(waitsFor(10)).isFalse();
    assertThat(waitsFor(10)).isTrue();
    assertThat(waitsFor(13)).isFalse();
  }

  private boolean waitsFor(int seconds) {
    CompletableFuture<Optional<String>> answer =
        patience.within(
            loop,
            Duration.ofSeconds(1),
            Futures.after(loop, Duration.ofSeconds(seconds)).thenApply(due -> "rows"));
    world.run(Duration.ofSeconds(seconds + 1));
    return answer.join().isPresent();
  }
}

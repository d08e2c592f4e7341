package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.ReasonCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DropWatchTest {
  private final Close close = new Close();
  private long count = 7;
  private boolean answers = true;

  @Test
  void aCountFromBeforeTheRunOrOneThatStartsAgainBarsNothing() {
    watch();
    close.run(1);
    count = 0;
    assertThat(close.finish(5)).contains(Close.PASS);
  }

  @Test
  void aDropThatIsCountedOnlyAfterTheLastCheckBarsThePass() {
    watch();
    assertThat(close.finish(2)).isEmpty();
    count++;
    assertThat(close.finish(5)).isEmpty();
    assertThat(close.obstacles()).containsExactly(ReasonCode.UNEXPLAINED);
  }

  @Test
  void aNewLeaderSeesADropThatCameWhileNobodyLed() {
    watch();
    close.run(1);
    close.lead();
    count++;
    watch();
    assertThat(close.finish(5)).isEmpty();
    assertThat(close.obstacles()).containsExactly(ReasonCode.UNEXPLAINED);
  }

  @Test
  void aFollowerThatDoesNotSayHoldsThePassUp() {
    answers = false;
    watch();
    assertThat(close.finish(5)).isEmpty();
    answers = true;
    assertThat(close.finish(5)).contains(Close.PASS);
  }

  @Test
  @ExpectedToFail(
      value = "a change that a follower without history leaves out, and that heals, is no finding",
      withExceptions = AssertionError.class)
  void aDropIsAFinding() {
    watch();
    close.run(1);
    count++;
    close.finish(5);
    assertThat(close.keeper.facts().filings()).isNotEmpty();
  }

  private void watch() {
    new DropWatch(
            close.term(),
            close.keeper,
            "b",
            () -> answers ? CompletableFuture.completedFuture(count) : new CompletableFuture<>())
        .start();
  }
}

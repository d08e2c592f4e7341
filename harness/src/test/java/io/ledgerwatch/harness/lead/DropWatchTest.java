package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.harness.facts.Duty;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Owed;
import io.ledgerwatch.harness.facts.RunClock;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DropWatchTest {
  private static final long NEWEST = 1000;

  private final Close close = new Close();
  private long count = 7;
  private boolean answers = true;
  private boolean shared;
  private String cannotVouch = "";
  private Optional<String> doubt = Optional.empty();
  private Optional<String> blindSpot = Optional.empty();

  @Test
  void aCountFromBeforeTheRunOrOneThatStartsAgainBarsNothing() {
    watch();
    close.run(1);
    count = 0;
    assertThat(close.finish(5)).contains(Close.PASS);
  }

  @Test
  void whatTheCountCannotSeeBarsThePassThoughItIsGoneByTheClose() {
    watch();
    blindSpot = Optional.of("has a trigger.");
    close.run(1);
    blindSpot = Optional.empty();
    assertThat(close.finish(5)).isEmpty();
    assertThat(close.prover.owed()).extracting(Reason::text).containsExactly("b has a trigger.");
  }

  @Test
  void aDropThatIsCountedOnlyAfterTheLastCheckBarsThePass() {
    watch();
    assertThat(close.finish(2)).isEmpty();
    count++;
    assertThat(close.finish(5)).isEmpty();
    assertThat(findings()).hasSize(1);
  }

  @Test
  void aNewLeaderSeesADropThatCameWhileNobodyLed() {
    watch();
    close.run(1);
    close.lead();
    count++;
    watch();
    assertThat(close.finish(5)).isEmpty();
    assertThat(findings()).hasSize(1);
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
  void soDoesOneThatCannotVouchYetAndItsWordsAreTheReason() {
    cannotVouch = "a row is in doubt";
    watch();
    assertThat(close.finish(5)).isEmpty();
    assertThat(close.prover.owed())
        .extracting(Reason::text)
        .containsExactly("b cannot be vouched for: a row is in doubt.");
    cannotVouch = "";
    assertThat(close.finish(5)).contains(Close.PASS);
  }

  @Test
  void aDropIsAFindingBetweenWhatWasCountedAndWhereTheMembersAre() {
    watch();
    close.run(6);
    long counted = close.heartbeat().ordinal() - Drops.LAG.toMillis() / 100;
    count++;
    close.run(1);
    assertThat(close.finish(5)).isEmpty();
    assertThat(findings())
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.copies()).containsExactly("b");
              assertThat(finding.firstBadCommit()).isNull();
              assertThat(finding.goodThrough()).isBetween(counted - 10, counted);
              assertThat(finding.badAt()).isEqualTo(NEWEST);
            });
  }

  @Test
  void aCountThatOtherTablesShareBarsThePassAndBlamesNobody() {
    shared = true;
    watch();
    close.run(1);
    count++;
    assertThat(close.finish(5)).isEmpty();
    assertThat(close.keeper.facts().clean()).as("the load goes on").isTrue();
    endLoad();
    assertThat(close.obstacles()).containsExactly(ReasonCode.UNEXPLAINED);
    assertThat(findings()).isEmpty();
  }

  @Test
  void anAdapterMayWordTheDoubt() {
    shared = true;
    doubt = Optional.of("has other writers.");
    watch();
    close.run(1);
    count++;
    assertThat(close.finish(5)).isEmpty();
    endLoad();
    assertThat(close.keeper.facts().obstacles())
        .extracting(reason -> reason.text())
        .containsExactly("b has other writers.");
  }

  private void endLoad() {
    close.keeper.learn(Facts.of(RunState.Phase.CLOSING, RunClock.ZERO));
    close.run(1);
  }

  private List<Finding> findings() {
    return Grouping.entries(close.keeper.judge(), close.keeper.facts().filings(), SearchExtent.NONE)
        .stream()
        .map(Grouping.Entry::finding)
        .toList();
  }

  private void watch() {
    close.keeper.learn(Facts.of(Owed.duty(Duty.DROPS, List.of("b"))));
    Drops drops =
        new Drops() {
          @Override
          public CompletableFuture<Long> count() {
            if (!cannotVouch.isEmpty()) {
              return CompletableFuture.failedFuture(
                  new StoreException(StoreException.Kind.NOT_YET, cannotVouch));
            }
            return answers ? CompletableFuture.completedFuture(count) : new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<Boolean> countsOnlyTheRun() {
            return CompletableFuture.completedFuture(!shared);
          }

          @Override
          public CompletableFuture<Optional<String>> blindSpot() {
            return CompletableFuture.completedFuture(blindSpot);
          }

          @Override
          public CompletableFuture<Optional<String>> doubt() {
            return CompletableFuture.completedFuture(doubt);
          }
        };
    new DropWatch(
            close.term(), close.keeper, "b", drops, () -> CompletableFuture.completedFuture(NEWEST))
        .start();
  }
}

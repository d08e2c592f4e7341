package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.DropCounts;
import io.ledgerwatch.harness.facts.DropCounts.Seen;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches a follower's own count of the changes that it has left out. The next write mends such a
 * row, often before any read sees it, so the count may be the only trace. It names no row and no
 * commit, so the finding has bounds.
 *
 * @param newest gives a position that no commit of the members is above
 */
record DropWatch(
    Loop loop,
    FactKeeper keeper,
    String copy,
    Drops drops,
    Supplier<CompletableFuture<Long>> newest) {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** The highest of the members' newest positions. One that is silent may be anywhere. */
  static CompletableFuture<Long> newest(Loop loop, Auditors auditors) {
    List<String> members = auditors.layout().members();
    return auditors
        .patience()
        .some(loop, LIMIT, members, auditors::newest)
        .thenApply(
            all -> all.size() < members.size() ? Finding.UNBOUNDED : Collections.max(all.values()));
  }

  void start() {

    loop.every(PERIOD, this::readOnceCounted);
    loop.every(PERIOD, this::askForBlindSpot);
    read(null);
  }

  private void askForBlindSpot() {
    loop.when(
        drops.blindSpot(),
        (words, failure) -> {
          if (failure == null) {
            words.ifPresent(some -> barPass("blind spot", copy + " " + some));
          }
        });
  }

  private void readOnceCounted() {
    Progress progress = keeper.facts().progress();
    if (progress == null) {
      read(null);
    } else {
      loop.schedule(Drops.LAG, () -> read(progress));
    }
  }

  /**
   * An answer is held only against those that came before it was asked for.
   *
   * @param counted what the follower had gone past long enough ago, if anything
   */
  private void read(@Nullable Progress counted) {
    Seen before = keeper.facts().part(DropCounts.NONE).copies().getOrDefault(copy, Seen.NOT_YET);
    loop.when(
        drops.count(),
        (count, failure) -> {
          if (failure == null && count > before.lowest()) {
            report(before, count);
          } else if (failure == null) {
            learn(
                counted == null
                    ? new Seen(count, Seen.NOT_YET.transfers(), 0)
                    : new Seen(count, counted.join().transfers(), counted.position()));
          } else if (counted != null
              && StoreException.of(failure).kind() == StoreException.Kind.NOT_YET) {
            DropCounts.Refusal refusal =
                new DropCounts.Refusal(
                    counted.position(), String.valueOf(StoreException.of(failure).getMessage()));
            keeper.learn(Facts.of(new DropCounts(Map.of(), Map.of(copy, refusal))));
          }
        });
  }

  private void report(Seen before, long count) {
    Instant seenAt = keeper.now();
    loop.when(
        drops.countsOnlyTheRun(),
        (only, failure) -> {
          if (failure != null) {
            keeper.suspect(Check.AGREEMENT, before.position());
          } else if (only && keeper.facts().progress() != null) {
            keeper.suspect(Check.AGREEMENT, before.position());
            loop.when(
                newest.get(),
                (through, crash) -> {
                  Futures.crashOn(crash);
                  keeper.file(
                      List.of(
                          new DropsExhibit(
                              copy,
                              before.lowest(),
                              count,
                              before.position(),
                              through,
                              drops.countsMarkers())),
                      Check.AGREEMENT,
                      seenAt,
                      List.of(
                          "Asked " + copy + " twice a second how many changes it had left out."));
                });
          } else {
            doubt(count - before.lowest());
          }
        });
  }

  private void doubt(long rise) {
    String usual =
        "By its own count, "
            + copy
            + " has left out "
            + rise
            + " of the changes that it was sent, which need not be this run's. Its log may name them.";
    loop.when(
        drops.doubt(),
        (own, failure) -> {
          // After a failure the next reading asks again, and none has vouched for a pass.
          if (failure == null) {
            String text = own.map(words -> copy + " " + words).orElse(usual);
            barPass("drops", text);
          }
        });
  }

  /** The load goes on, as it may yet show a violation. The close need not wait for an answer. */
  private void barPass(String subject, String text) {
    Reason reason = new Reason(ReasonCode.UNEXPLAINED, text);
    keeper.owe(subject + " of " + copy, reason);
    if (keeper.facts().phase() == RunState.Phase.CLOSING) {
      keeper.ruleOutPass(reason);
    }
  }

  private void learn(Seen seen) {
    keeper.learn(Facts.of(new DropCounts(Map.of(copy, seen))));
  }
}

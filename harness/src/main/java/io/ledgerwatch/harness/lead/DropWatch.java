package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.DropCounts;
import io.ledgerwatch.harness.facts.DropCounts.Seen;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches a follower's own count of the changes that it has left out. The next write mends such a
 * row, often before any read sees it, so the count may be the only trace. It names no row and no
 * commit, so the finding has bounds.
 */
final class DropWatch {
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final Loop loop;
  private final FactKeeper keeper;
  private final String copy;
  private final Drops drops;

  /** The ordinal of the last heartbeat that had been acknowledged when a rise was first seen. */
  private long risenAt = Long.MAX_VALUE;

  DropWatch(Loop loop, FactKeeper keeper, String copy, Drops drops) {
    this.loop = loop;
    this.keeper = keeper;
    this.copy = copy;
    this.drops = drops;
  }

  void start() {
    learn(Seen.NOT_YET);
    loop.every(PERIOD, this::readOnceCounted);
    read(null);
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
          }
        });
  }

  private void report(Seen before, long count) {
    Instant seenAt = keeper.now();
    risenAt = Math.min(risenAt, keeper.facts().heartbeat().ordinal());
    loop.when(
        drops.countsOnlyTheRun(),
        (only, failure) -> {
          if (failure != null) {
            keeper.suspect(Check.AGREEMENT, before.position());
          } else if (only && keeper.facts().progress() != null) {
            keeper.file(
                List.of(
                    new Exhibit.Dropped(
                        copy, before.lowest(), count, before.position(), pastTheRise())),
                Check.AGREEMENT,
                seenAt,
                List.of("Asked " + copy + " twice a second how many changes it had left out."));
          } else {
            keeper.ruleOutPass(reason(count - before.lowest()));
          }
        });
  }

  /**
   * The position of a heartbeat that was sent after the rise. The next may have been on its way.
   */
  private long pastTheRise() {
    return keeper.facts().part(Chain.NONE).terms().stream()
        .filter(term -> term.last().ordinal() - 1 > risenAt)
        .flatMap(term -> Stream.ofNullable(term.position()))
        .findFirst()
        .orElse(Finding.UNBOUNDED);
  }

  private Reason reason(long dropped) {
    return new Reason(
        ReasonCode.UNEXPLAINED,
        "By its own count, "
            + copy
            + " has left out "
            + dropped
            + " of the changes that it was sent, which need not be this run's. Its log may name them.");
  }

  private void learn(Seen seen) {
    keeper.learn(Facts.of(new DropCounts(Map.of(copy, seen))));
  }
}

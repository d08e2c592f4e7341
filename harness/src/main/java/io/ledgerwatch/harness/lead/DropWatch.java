package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.facts.DropCounts;
import io.ledgerwatch.harness.facts.DropCounts.Seen;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Map;

/**
 * Watches a follower's own count of the changes that it has left out. The next write mends such a
 * row, often before any read sees it, so the count may be the only trace. It names no row, and so
 * bars a pass without being a finding.
 */
record DropWatch(Loop loop, FactKeeper keeper, String copy, Drops drops) {
  private static final Duration PERIOD = Duration.ofMillis(500);

  void start() {
    learn(Seen.NOT_YET);
    loop.every(PERIOD, this::readOnceCounted);
    read(Seen.NOT_YET.transfers());
  }

  private void readOnceCounted() {
    Progress progress = keeper.facts().progress();
    if (progress == null) {
      read(Seen.NOT_YET.transfers());
    } else {
      loop.schedule(Drops.LAG, () -> read(progress.join().transfers()));
    }
  }

  /** An answer is held only against those that came before it was asked for. */
  private void read(long transfers) {
    long before =
        keeper.facts().part(DropCounts.NONE).copies().getOrDefault(copy, Seen.NOT_YET).lowest();
    loop.when(
        drops.count(),
        (count, failure) -> {
          if (failure == null && count > before) {
            keeper.ruleOutPass(reason(count - before));
          } else if (failure == null) {
            learn(new Seen(count, transfers));
          }
        });
  }

  private Reason reason(long dropped) {
    return new Reason(
        ReasonCode.UNEXPLAINED,
        ("By its own count, "
                + copy
                + " has left out "
                + dropped
                + " of the changes that it was sent.")
            + " Its log may name them; with a history of its own, the run would.");
  }

  private void learn(Seen seen) {
    keeper.learn(Facts.of(new DropCounts(Map.of(copy, seen))));
  }
}

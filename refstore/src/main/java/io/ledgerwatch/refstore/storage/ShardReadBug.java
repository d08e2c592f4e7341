package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The bugs in which one shard stores the right rows, and for a time answers with none or with old
 * ones. The old rows are those of the moment of arming, so the strike starts a little after that.
 */
final class ShardReadBug implements ArmedBug {
  private static final long LEAD_NANOS = Duration.ofMillis(500).toNanos();

  private final Arming arming;
  private final long armedAt;
  private final Shard shard;
  private final Loop loop;
  private final long startsAt;
  private boolean started;
  private long endsAt;

  ShardReadBug(Arming arming, long version, Shard shard, Loop loop) {
    this.arming = arming;
    this.armedAt = version;
    this.shard = shard;
    this.loop = loop;
    startsAt = loop.nanoTime() + (arming.bug() == Bug.EMPTY_READS ? 0 : LEAD_NANOS);
  }

  @Override
  public void take(IncomingCommit commit, Consumer<IncomingCommit> next) {
    if (!started
        && loop.nanoTime() - startsAt >= 0
        && commit.legs().stream().anyMatch(leg -> shard.holds(leg.getKey()))) {
      started = true;
      endsAt = loop.nanoTime() + arming.length().toNanos();
      commit.afterwards.add(() -> shard.struck(arming, 1, commit.version));
    }
    next.accept(commit);
  }

  @Override
  public boolean needsWholeCommits() {
    return false;
  }

  @Override
  public boolean isOver() {
    return started && loop.nanoTime() - endsAt >= 0;
  }

  @Override
  public Rows show(Rows rows) {
    if (strikes(Bug.EMPTY_READS)) {
      Values none = new Values(rows.size());
      for (int i = 0; i < rows.size(); i++) {
        none.addAbsent();
      }
      return new Rows(rows.version(), rows.keys(), none);
    }
    return strikes(Bug.OUTDATED_READS) && rows.version() > old()
        ? new Rows(rows.version(), rows.keys(), shard.table().read(old(), rows.keys()).values())
        : rows;
  }

  @Override
  public long latestVersion(long applied) {
    return strikes(Bug.STALE_READS) ? Math.min(applied, old()) : applied;
  }

  private boolean strikes(Bug bug) {
    return arming.bug() == bug && started && !isOver();
  }

  private long old() {
    return Math.max(armedAt, shard.table().floor());
  }
}

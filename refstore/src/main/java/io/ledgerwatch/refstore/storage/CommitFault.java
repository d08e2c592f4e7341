package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.feed.Entry;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * A bug that strikes single commits. What it does follows from the log alone, never from the clock
 * or from how the log was batched, so every shard of a copy strikes the same commits, and so does a
 * replay after a restart.
 */
abstract class CommitFault implements Fault {
  /** Commits left alone between two strikes, so that one does not undo the other. */
  private static final int GAP = 4;

  final Shard shard;
  private final Arming arming;
  private final long armedAt;
  private long overAt = Long.MAX_VALUE;
  private int strikes;
  private int rest;

  /** What every such bug is made from. */
  record Order(Arming arming, long largestAmount, long version, Shard shard) {}

  CommitFault(Order order) {
    arming = order.arming();
    armedAt = order.version();
    shard = order.shard();
  }

  static CommitFault of(Entry.Arm entry, long version, Shard shard) {
    Arming arming = entry.arming();
    Order order = new Order(arming, entry.largestAmount(), version, shard);
    return switch (arming.bug()) {
      case TORN_REPLICATION -> new ApplyFaults.TornLeg(order);
      case SKIPPED_STREAM_ENTRY, SKIPPED_REPLICA_ENTRY -> new ApplyFaults.Skipped(order);
      case SILENT_CORRUPTION -> new ApplyFaults.StrayWrite(order);
      case LATE_LEG -> new ApplyFaults.LateLeg(order);
      case BIT_ROT -> new ApplyFaults.BitRot(order);
      case SLIPPED_NUMBERS -> new ApplyFaults.Slipped(order);
      case ROUNDED_BALANCE -> new StreamFaults.Rounded(order);
      case DUPLICATED_STREAM_ENTRY -> new StreamFaults.Duplicated(order);
      case REORDERED_STREAM_ENTRY -> new StreamFaults.Reordered(order);
      default -> throw new IllegalArgumentException(arming.bug() + " strikes no commit of a copy");
    };
  }

  @Override
  public final void take(Commit commit, Consumer<Commit> next) {
    if (isOver()) {
      next.accept(commit);
      return;
    }
    boolean due = commit.writes.size() > 1 && strikes < arming.count() && rest-- <= 0;
    act(commit, due, next);
    if (strikes == arming.count() && !owesWrites()) {
      overAt = commit.version;
    }
  }

  @Override
  public final boolean isOver() {
    return overAt != Long.MAX_VALUE;
  }

  @Override
  public final boolean hasStateAt(long version) {
    return version >= armedAt && version < overAt;
  }

  /** Takes a commit, which it may strike only if {@code due}. */
  abstract void act(Commit commit, boolean due, Consumer<Commit> next);

  /** Whether the last strike still has something to do to a later commit. */
  boolean owesWrites() {
    return false;
  }

  /** Counts a strike that makes these rows wrong. Their shards record it when it is applied. */
  final void strike(Commit commit, Collection<Long> keys) {
    int number = ++strikes;
    rest = GAP;
    if (keys.stream().anyMatch(shard::holds)) {
      commit.afterwards.add(() -> shard.struck(arming, number, commit.version));
    }
  }
}

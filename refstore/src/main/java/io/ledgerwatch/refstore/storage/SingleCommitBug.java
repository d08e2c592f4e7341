package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.feed.CommitEntry;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * A bug that strikes single commits. What it does follows from the log alone, never from the clock
 * or from how the log was batched, so every shard of a copy strikes the same commits, and so does a
 * replay after a restart.
 */
abstract class SingleCommitBug implements ArmedBug {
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

  SingleCommitBug(Order order) {
    arming = order.arming();
    armedAt = order.version();
    shard = order.shard();
  }

  static SingleCommitBug of(CommitEntry.Arm entry, long version, Shard shard) {
    Arming arming = entry.arming();
    Order order = new Order(arming, entry.largestAmount(), version, shard);
    return switch (arming.bug()) {
      case TORN_REPLICATION -> new ApplyBugs.TornLeg(order);
      case SKIPPED_STREAM_ENTRY, SKIPPED_REPLICA_ENTRY -> new ApplyBugs.Skipped(order);
      case SILENT_CORRUPTION -> new ApplyBugs.StrayWrite(order);
      case LATE_LEG -> new ApplyBugs.LateLeg(order);
      case RESURRECTED_ROW -> new ApplyBugs.Resurrected(order);
      case BIT_ROT -> new ApplyBugs.BitRot(order);
      case SLIPPED_NUMBERS -> new ApplyBugs.Slipped(order);
      case ROUNDED_BALANCE -> new StreamBugs.Rounded(order);
      case DUPLICATED_STREAM_ENTRY -> new StreamBugs.Duplicated(order);
      case REORDERED_STREAM_ENTRY -> new StreamBugs.Reordered(order);
      default -> throw new IllegalArgumentException(arming.bug() + " strikes no commit of a copy");
    };
  }

  @Override
  public final void take(IncomingCommit commit, Consumer<IncomingCommit> next) {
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
  public final boolean needsWholeCommits() {
    return true;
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
  abstract void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next);

  /** Whether the last strike still has something to do to a later commit. */
  boolean owesWrites() {
    return false;
  }

  /** Counts a strike that makes these rows wrong. Their shards record it when it is applied. */
  final void strike(IncomingCommit commit, Collection<Long> keys) {
    int number = ++strikes;
    rest = GAP;
    if (keys.stream().anyMatch(shard::holds)) {
      commit.afterwards.add(() -> shard.struck(arming, number, commit.version));
    }
  }
}

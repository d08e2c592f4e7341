package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.mvstore.RowSum;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.wire.Loop;
import java.util.function.Consumer;

/** For a time, a shard's sums lack one leg of one commit. Every read of its rows is right. */
final class TornTotal implements ArmedBug {
  private final Arming arming;
  private final Shard shard;
  private final Loop loop;
  private long version = Long.MAX_VALUE;
  private long key;
  private long move;

  private long endsAt;

  TornTotal(Arming arming, Shard shard, Loop loop) {
    this.arming = arming;
    this.shard = shard;
    this.loop = loop;
  }

  @Override
  public void take(IncomingCommit commit, Consumer<IncomingCommit> next) {
    if (version == Long.MAX_VALUE) {
      commit.legs().stream()
          .filter(leg -> shard.holds(leg.getKey()))
          .findFirst()
          .ifPresent(leg -> strike(commit, leg.getKey(), leg.getValue().number()));
    }
    next.accept(commit);
  }

  @Override
  public boolean needsWholeCommits() {
    return false;
  }

  @Override
  public boolean isOver() {
    return version != Long.MAX_VALUE && loop.nanoTime() - endsAt >= 0;
  }

  @Override
  public long leftOutOfSum(Rows page) {
    boolean holds =
        page.size() > 0 && page.keys().get(0) <= key && key <= page.keys().get(page.size() - 1);
    return holds && page.version() >= version && !isOver() ? move : 0;
  }

  private void strike(IncomingCommit commit, long account, long balance) {
    Longs keys = new Longs(1);
    keys.add(account);
    Values before = new Values(1);
    shard.table().readLatest(keys, before, new Longs(1));

    version = commit.version;
    key = account;
    move = balance - RowSum.of(before).sum();
    endsAt = loop.nanoTime() + arming.length().toNanos();
    commit.afterwards.add(() -> shard.struck(arming, 1, commit.version));
  }
}

package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.refstore.storage.IncomingCommit.Value;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For a time, a copy reads as if the first transfer after the arming had not committed, while all
 * later ones had. Each of its accounts is off by its leg, and its slot lacks its receipt. With no
 * old reads, a snapshot that was opened in that time stays so.
 */
final class HiddenCommit implements ArmedBug {
  private static final long SNAPSHOT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Arming arming;
  private final boolean snapshots;
  private final Shard shard;
  private final Loop loop;
  private final Map<Long, Write> hidden = new HashMap<>();
  private long version;
  private long endsAt;

  /** The last version that was the newest during the strike. */
  private long lastStruck;

  private record Write(Value before, Value after) {}

  HiddenCommit(Arming arming, Shard shard, Loop loop, Mode mode) {
    this.snapshots = !mode.oldReads();
    this.arming = arming;
    this.shard = shard;
    this.loop = loop;
  }

  @Override
  public void take(IncomingCommit commit, Consumer<IncomingCommit> next) {
    if (version == 0 && commit.writes.size() > 1) {
      version = commit.version;
      endsAt = loop.nanoTime() + arming.length().toNanos();
      commit.writes.forEach(this::hide);
      if (!hidden.isEmpty()) {
        commit.afterwards.add(() -> shard.struck(arming, 1, version));
      }
    }
    if (loop.nanoTime() - endsAt < 0) {
      lastStruck = commit.version;
    }
    next.accept(commit);
  }

  @Override
  public boolean needsWholeCommits() {
    return version == 0;
  }

  @Override
  public boolean isOver() {
    return version != 0 && loop.nanoTime() - endsAt >= (snapshots ? SNAPSHOT_NANOS : 0);
  }

  @Override
  public Rows show(Rows rows) {
    if (isOver()
        || rows.version() < version
        || rows.version() > lastStruck
        || IntStream.range(0, rows.size()).noneMatch(i -> hidden.containsKey(rows.keys().get(i)))) {
      return rows;
    }
    Values shown = new Values(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      Value value = without(hidden.get(rows.keys().get(i)), new Value(rows.values(), i));
      shown.add(value.column(), value.index());
    }
    return new Rows(rows.version(), rows.keys(), shown);
  }

  private void hide(long key, Value after) {
    if (shard.holds(key)) {
      Longs keys = new Longs(1);
      keys.add(key);
      Values before = new Values(1);
      shard.table().readLatest(keys, before, new Longs(1));
      hidden.put(key, new Write(new Value(before, 0), after));
    }
  }

  private static Value without(@Nullable Write write, Value stored) {
    if (write == null) {
      return stored;
    }
    if (stored.same(write.after)) {
      return write.before;
    }
    return stored.number() < 0 || write.before.number() < 0 || write.after.number() < 0
        ? stored
        : Value.of(Numbers.text(stored.number() - write.after.number() + write.before.number()));
  }
}

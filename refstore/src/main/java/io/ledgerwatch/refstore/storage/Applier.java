package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.mvstore.Backups;
import io.ledgerwatch.mvstore.Table;
import io.ledgerwatch.mvstore.TableHost;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.ShardRows;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the entries of the log to one shard, each version once. While a bug is armed, every
 * commit passes through it first.
 */
final class Applier implements ArmedBug.Shard {
  private final TableHost host;
  private final Table table;
  private final int shard;
  private final List<KeyRange> ranges;
  private final Planted planted;
  private final Mode mode;
  private final CopyNumbering timeline;
  private final List<ArmedBug> faults = new ArrayList<>();
  private final List<ArmedBug> active = new ArrayList<>();
  private final ShardRows rows = new ShardRows();
  private final Longs versions = new Longs(0);
  private long received;

  /** Lower than {@link #received} only while a bug holds commits back. */
  private long written;

  Applier(
      TableHost host, RefStoreLayout layout, int shard, Planted planted, CopyNumbering timeline) {
    this.host = host;
    this.table = host.table();
    this.ranges = layout.ranges(shard);
    this.shard = shard;
    this.planted = planted;
    this.mode = layout.mode();
    this.timeline = timeline;
  }

  /** Goes on from what the table holds now. */
  void restart() {
    received = table.applied();
    written = received;
    faults.clear();
    active.clear();
  }

  long received() {
    return received;
  }

  void add(ArmedBug fault) {
    faults.add(fault);
    active.add(fault);
  }

  boolean canRestartAt(long version) {
    return faults.stream().noneMatch(fault -> fault.hasStateAt(version));
  }

  Rows show(Rows rows) {
    Rows shown = rows;
    for (ArmedBug fault : active) {
      shown = fault.show(shown);
    }
    return shown;
  }

  long leftOutOfSum(Rows page) {
    return active.stream().mapToLong(fault -> fault.leftOutOfSum(page)).sum();
  }

  long latestVersion(long applied) {
    long version = applied;
    for (ArmedBug fault : active) {
      version = fault.latestVersion(version);
    }
    return version;
  }

  boolean needsWholeCommits() {
    return active.stream().anyMatch(ArmedBug::needsWholeCommits);
  }

  /** Applies what is new of a chunk. */
  void apply(Chunk chunk) {
    if (chunk.last() <= received) {
      return;
    }
    CommitEntry entry = chunk.isWrites() ? null : chunk.decode();
    if (entry == null) {
      applyWrites(chunk);
    } else {
      applyOther(chunk.last(), entry);
    }
    received = chunk.last();
    host.advance(written);
    if (entry instanceof CommitEntry.Arm order
        && order.arming().bug().goesBack()
        && order.arming().bug() != Bug.LOST_EVERYTHING) {
      Backups.take(table, order.arming().id());
    }
    active.removeIf(ArmedBug::isOver);
  }

  @Override
  public boolean holds(long key) {
    for (KeyRange range : ranges) {
      if (range.contains(key)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Table table() {
    return table;
  }

  @Override
  public void struck(Arming arming, int number, long version) {
    planted.record(arming, number, timeline.reported(version));
  }

  @Override
  public int step() {
    return mode.step();
  }

  private void applyOther(long version, CommitEntry entry) {
    IncomingCommit order = new IncomingCommit(version);
    order.flushes = true;
    pass(0, order);
    if (entry instanceof CommitEntry.Fill fill) {
      for (KeyRange range : ranges) {
        range.intersect(fill.range()).ifPresent(part -> table.fill(version, part, fill.value()));
      }
    } else if (entry instanceof CommitEntry.GoBack back) {
      Backups.restore(table, back.arming().id(), version);
    }
  }

  private void applyWrites(Chunk chunk) {
    long base = chunk.last() - chunk.transactions();
    int first = (int) Math.max(0, received - base);
    if (needsWholeCommits()) {
      passWhole(base, (CommitEntry.Writes) chunk.decode(), first);
      return;
    }
    if (active.isEmpty()) {
      chunk.rows(shard, rows).parts().forEach(part -> put(base, part));
      written = chunk.last();
      return;
    }
    // A bug may keep a commit, so these rows are not the ones that the next chunk replaces.
    List<ShardRows.Write> writes = ShardRows.inOrder(List.of(chunk.rows(shard, new ShardRows())));
    int from = (int) writes.stream().filter(write -> write.transaction() < first).count();
    for (long version = base + first + 1; version <= chunk.last(); version++) {
      IncomingCommit commit = new IncomingCommit(version);
      for (; from < writes.size() && base + writes.get(from).transaction() < version; from++) {
        ShardRows.Write write = writes.get(from);
        commit.writes.put(write.key(), new IncomingCommit.Value(write.values(), write.index()));
        commit.lacksReceipt = write.following() > 0;
      }
      pass(0, commit);
    }
  }

  private void put(long base, ShardRows.Part part) {
    rows.versions(part, base + 1, versions);
    int from = 0;
    while (from < versions.size() && versions.get(from) <= received) {
      from++;
    }
    table.putAll(versions, part.keys(), part.values(), from);
  }

  private void passWhole(long base, CommitEntry.Writes writes, int first) {
    int from = first == 0 ? 0 : (int) writes.ends().get(first - 1);
    for (int transaction = first; transaction < writes.versions(); transaction++) {
      int to = (int) writes.ends().get(transaction);
      pass(0, IncomingCommit.of(base + transaction + 1, writes, from, to));
      from = to;
    }
  }

  private void pass(int stage, IncomingCommit commit) {
    if (stage < active.size()) {
      active.get(stage).take(commit, next -> pass(stage + 1, next));
      return;
    }
    commit.writes.forEach(
        (key, value) -> {
          if (holds(key)) {
            table.put(commit.version, key, value.column(), value.index());
          }
        });
    written = commit.version;
    commit.afterwards.forEach(Runnable::run);
  }
}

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
import io.ledgerwatch.refstore.feed.CommitEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the entries of the log to one shard, each version once. While a bug is armed, every
 * commit passes through it first.
 */
final class Applier implements ArmedBug.Shard {
  private final TableHost host;
  private final Table table;
  private final KeyRange[] ranges;
  private final Planted planted;
  private final Mode mode;
  private final CopyNumbering timeline;
  private final List<ArmedBug> faults = new ArrayList<>();
  private final List<ArmedBug> active = new ArrayList<>();
  private long received;

  /** Lower than {@link #received} only while a bug holds commits back. */
  private long written;

  Applier(
      TableHost host, List<KeyRange> ranges, Planted planted, Mode mode, CopyNumbering timeline) {
    this.host = host;
    this.table = host.table();
    this.ranges = ranges.toArray(KeyRange[]::new);
    this.planted = planted;
    this.mode = mode;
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

  /** Applies what is new of an entry that ends at this version. */
  void apply(long last, CommitEntry entry) {
    long base = last - entry.versions();
    if (last <= received) {
      return;
    }
    if (entry instanceof CommitEntry.Writes writes) {
      apply(base, writes, (int) Math.max(0, received - base));
    } else {
      IncomingCommit order = new IncomingCommit(last);
      order.flushes = true;
      pass(0, order);
      if (entry instanceof CommitEntry.Fill fill) {
        for (KeyRange range : ranges) {
          range.intersect(fill.range()).ifPresent(part -> table.fill(last, part, fill.value()));
        }
      } else if (entry instanceof CommitEntry.GoBack back) {
        Backups.restore(table, back.arming().id(), last);
      }
    }
    received = last;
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
    return holders(key) > 0;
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

  /** Applies the transactions of an entry from this one on. */
  private void apply(long base, CommitEntry.Writes writes, int first) {
    int from = first == 0 ? 0 : (int) writes.ends().get(first - 1);
    if (active.isEmpty()) {
      applyOwnRows(base, writes, first, from);
      return;
    }
    for (int transaction = first; transaction < writes.versions(); transaction++) {
      int to = (int) writes.ends().get(transaction);
      pass(0, IncomingCommit.of(base + transaction + 1, writes, from, to));
      from = to;
    }
  }

  /** Most writes are another shard's, in no order, so its own are picked out without a branch. */
  private void applyOwnRows(long base, CommitEntry.Writes writes, int first, int from) {
    int[] own = new int[writes.keys().size() - from + 1];
    int[] transactions = new int[own.length];
    int count = 0;
    for (int transaction = first, i = from; transaction < writes.versions(); transaction++) {
      for (long end = writes.ends().get(transaction); i < end; i++) {
        own[count] = i;
        transactions[count] = transaction;
        count += holders(writes.keys().get(i));
      }
    }
    Longs keys = new Longs(count);
    for (int i = 0; i < count; i++) {
      keys.add(writes.keys().get(own[i]));
    }
    for (int i = 0; i < count; i++) {
      if (i % Table.PREFETCHED_ROWS == 0) {
        table.prefetch(keys, i);
      }
      table.put(base + transactions[i] + 1, keys.get(i), writes.values(), own[i]);
    }
    written = base + writes.versions();
  }

  /** How many of its ranges hold a key: one or none. */
  private int holders(long key) {
    long count = 0;
    for (KeyRange range : ranges) {
      count += ~((key - range.from()) | (range.to() - 1 - key)) >>> 63;
    }
    return (int) count;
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

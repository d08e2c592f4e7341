package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.Numbers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One version on its way into a copy, in a form that a bug can change. */
final class IncomingCommit {
  final long version;

  /** What to do once it is in the table. */
  final List<Runnable> afterwards = new ArrayList<>();

  Map<Long, Value> writes = new LinkedHashMap<>();

  /** Whether nothing may be held back past it. So it is for a heartbeat, a fill or an order. */
  boolean flushes;

  /** Whether its last write is on another shard, and was not sent. */
  boolean lacksReceipt;

  /** One entry of a column. */
  record Value(Values column, int index) {
    static Value of(byte @Nullable [] bytes) {
      Values column = new Values(1);
      column.add(bytes);
      return new Value(column, 0);
    }

    /** The number that it holds, or {@link Numbers#NONE}. */
    long number() {
      return Numbers.read(column, index);
    }

    boolean isAbsent() {
      return column.isAbsent(index);
    }

    boolean same(Value other) {
      return column.same(index, other.column, other.index);
    }

    /** A value that differs from this one, and is still a number if this one is. */
    Value altered() {
      byte[] bytes = column.get(index);
      if (bytes == null || bytes.length == 0) {
        bytes = new byte[] {'0'};
      }
      int last = bytes.length - 1;
      bytes[last] = (byte) (bytes[last] == '9' ? '0' : bytes[last] + 1);
      return of(bytes);
    }
  }

  IncomingCommit(long version) {
    this.version = version;
  }

  static IncomingCommit of(long version, CommitEntry.Writes entry, int from, int to) {
    IncomingCommit commit = new IncomingCommit(version);
    for (int i = from; i < to; i++) {
      commit.writes.put(entry.keys().get(i), new Value(entry.values(), i));
    }
    commit.flushes = to - from == 1;
    return commit;
  }

  /** What it moved, by its receipt. */
  long amount() {
    Value last = writes.values().stream().reduce((earlier, later) -> later).orElse(null);
    return last == null || writes.size() == 1 ? 0 : Numbers.amount(last.column, last.index);
  }

  /** All its writes but the last, so a commit of one write has none, and no bug strikes it. */
  List<Map.Entry<Long, Value>> legs() {
    List<Map.Entry<Long, Value>> all = new ArrayList<>(writes.size());
    writes.forEach((key, value) -> all.add(Map.entry(key, value)));
    return lacksReceipt ? all : all.subList(0, Math.max(0, all.size() - 1));
  }
}

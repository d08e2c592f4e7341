package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;

/** The wire form of rows in key order. Their keys go as runs: each a first key and a count. */
final class ScanPage {
  private ScanPage() {}

  static void write(Out out, Rows rows) {
    long[] keys = rows.keys().array();
    Columns.write(out.unsigned(rows.version()), rows.values());
    for (int from = 0, to; from < rows.size(); from = to) {
      to = endOfRun(keys, from, rows.size());
      out.signed(keys[from] - (from == 0 ? 0 : keys[from - 1])).unsigned(to - from);
    }
  }

  static Rows read(In in) {
    long version = in.unsigned();
    Values values = Columns.values(in);
    Longs keys = new Longs(values.size());
    for (long key = 0; keys.size() < values.size(); ) {
      long first = key + in.signed();
      int count = Math.min(in.count(), values.size() - keys.size());
      addRun(keys, first, count);
      key = first + count - 1;
    }
    return new Rows(version, keys, values);
  }

  private static int endOfRun(long[] keys, int from, int size) {
    int to = from + 1;
    while (to < size && keys[to] == keys[to - 1] + 1) {
      to++;
    }
    return to;
  }

  private static void addRun(Longs keys, long first, int count) {
    int at = keys.extend(count);
    long[] array = keys.array();
    for (int i = 0; i < count; i++) {
      array[at + i] = first + i;
    }
  }
}

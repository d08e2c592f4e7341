package io.ledgerwatch.wire;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;

/** The wire form of the adapter interface's columns and batches. */
public final class Columns {
  private Columns() {}

  /** A count, then each number as its difference from the one before. */
  public static void write(Out out, Longs column) {
    out.unsigned(column.size());
    long previous = 0;
    for (int i = 0; i < column.size(); i++) {
      out.signed(column.get(i) - previous);
      previous = column.get(i);
    }
  }

  /** All the bytes, then a count, then each length plus one; 0 stands for absent. */
  public static void write(Out out, Values column) {
    out.unsigned(column.byteCount()).raw(column.array(), 0, column.byteCount());
    writeLengths(out, column);
  }

  public static void writeLengths(Out out, Values column) {
    out.unsigned(column.size());
    for (int i = 0; i < column.size(); i++) {
      out.unsigned(column.isAbsent(i) ? 0 : column.length(i) + 1);
    }
  }

  public static void write(Out out, Rows rows) {
    out.unsigned(rows.version());
    write(out, rows.keys());
    write(out, rows.values());
  }

  public static void write(Out out, Changes changes) {
    write(out, changes.versions());
    write(out, changes.keys());
    write(out, changes.before());
    write(out, changes.after());
  }

  public static Longs longs(In in) {
    int size = in.count();
    Longs column = new Longs(Math.min(size, in.remaining()));
    long value = 0;
    for (int i = 0; i < size; i++) {
      value += in.signed();
      column.add(value);
    }
    return column;
  }

  public static Values values(In in) {
    int offset = in.skip(in.count());
    int[] lengths = lengths(in);
    Values column = new Values(lengths.length);
    column.addAll(in.array(), offset, lengths);
    return column;
  }

  /** An absent entry's is negative. */
  public static int[] lengths(In in) {
    int size = in.count();
    int[] lengths = new int[Math.min(size, in.remaining())];
    for (int i = 0; i < size; i++) {
      lengths[i] = in.count() - 1;
    }
    return lengths;
  }

  public static Rows rows(In in) {
    return new Rows(in.unsigned(), longs(in), values(in));
  }

  public static Changes changes(In in) {
    return new Changes(longs(in), longs(in), values(in), values(in));
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Rows to read at one position.
 *
 * @param listedAfter where the list of changes began that has these rows
 * @param values what the copy's history says they hold; null for accounts that only need a balance
 */
@SuppressWarnings("ArrayRecordComponent") // The keys are passed along, never compared.
record RowSample(long listedAfter, long position, long[] keys, @Nullable Values values) {
  /** The rows that these changes wrote, as they are at the end. The newest come first. */
  static RowSample after(List<Changes> pages, long after, long through) {
    int most = pages.stream().mapToInt(Changes::size).sum();
    LongHashSet seen = new LongHashSet(2 * most);
    Longs keys = new Longs(most);
    Values values = new Values(most);
    for (int p = pages.size() - 1; p >= 0; p--) {
      Changes page = pages.get(p);
      for (int i = page.size() - 1; i >= 0; i--) {
        if (seen.add(page.keys().get(i))) {
          keys.add(page.keys().get(i));
          values.add(page.after(), i);
        }
      }
    }
    return new RowSample(after, through, keys.toArray(), values);
  }

  /** The first few rows that the first page of some changes wrote, as they were at the start. */
  static RowSample before(Changes page, long after, int most) {
    LongHashSet seen = new LongHashSet(2 * most);
    Longs keys = new Longs(most);
    Values values = new Values(most);
    for (int i = 0; i < page.size() && keys.size() < most; i++) {
      if (seen.add(page.keys().get(i))) {
        keys.add(page.keys().get(i));
        values.add(page.before(), i);
      }
    }
    return new RowSample(after, after, keys.toArray(), values);
  }

  /** The first few rows, at a position through which they have not changed. */
  RowSample first(int most, long at) {
    return new RowSample(listedAfter, at, Arrays.copyOf(keys, Math.min(most, keys.length)), values);
  }

  /** A row of an answer that is not right, beside what history says of it. */
  Row wrong(Values answer, int row) {
    String got = Text.of(answer, row);
    return values == null
        ? new Row(How.LATER_READ, keys[row], position, got, null)
        : new Row(How.HISTORY, keys[row], position, got, Text.of(values, row));
  }

  boolean isRight(Values answer, int row) {
    return values == null ? CopyCalls.isBalance(answer, row) : values.same(row, answer, row);
  }
}

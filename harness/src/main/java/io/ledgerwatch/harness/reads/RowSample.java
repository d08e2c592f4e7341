package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.LastPlaces;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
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

  /** The rows that these changes wrote, as they are at the end. The newest come last. */
  static RowSample after(List<Changes> pages, long after, long through) {
    Longs written = new Longs(CopyCalls.count(pages));
    pages.forEach(page -> written.addAll(page.keys(), 0, page.size()));
    BitSet overwritten = overwritten(written);
    if (overwritten.isEmpty() && pages.size() == 1) {
      return new RowSample(after, through, written.toArray(), pages.get(0).after());
    }
    Longs keys = new Longs(written.size() - overwritten.cardinality());
    Values values =
        new Values(written.size(), pages.stream().mapToInt(page -> page.after().byteCount()).sum());
    int first = 0;
    for (Changes page : pages) {
      for (int from = 0, to; from < page.size(); from = to + 1) {
        int next = overwritten.nextSetBit(first + from);
        to = next < 0 ? page.size() : Math.min(page.size(), next - first);
        keys.addAll(page.keys(), from, to);
        values.addAll(page.after(), from, to);
      }
      first += page.size();
    }
    return new RowSample(after, through, keys.toArray(), values);
  }

  /** The places whose key comes again later. */
  private static BitSet overwritten(Longs keys) {
    BitSet overwritten = new BitSet(keys.size());
    LastPlaces places = new LastPlaces(keys.array(), keys.size());
    for (int i = 0; i < keys.size(); i++) {
      int before = places.put(i);
      if (before != LastPlaces.NONE) {
        overwritten.set(before);
      }
    }
    return overwritten;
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

  /** The last few rows, at a position through which they have not changed. */
  RowSample last(int most, long at) {
    int from = Math.max(0, keys.length - most);
    Values theirs = new Values(most);
    theirs.addAll(Objects.requireNonNull(values), from, keys.length);
    return new RowSample(listedAfter, at, Arrays.copyOfRange(keys, from, keys.length), theirs);
  }

  /**
   * The first row of an answer that is not right, beside what history says of it. The row that was
   * written first is the likeliest to stay as it is.
   */
  Optional<Row> firstWrong(Values answer) {
    if (values != null && values.same(0, answer, 0, keys.length)) {
      return Optional.empty();
    }
    return IntStream.range(0, keys.length)
        .filter(
            row ->
                !(values == null
                    ? CopyCalls.isBalance(answer, row)
                    : values.same(row, answer, row)))
        .mapToObj(row -> wrong(Text.of(answer, row), row))
        .findFirst();
  }

  private Row wrong(@Nullable String got, int row) {
    return values == null
        ? new Row(How.LATER_READ, keys[row], position, got, null)
        : new Row(How.HISTORY, keys[row], position, got, Text.of(values, row));
  }
}

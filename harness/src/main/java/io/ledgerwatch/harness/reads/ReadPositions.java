package io.ledgerwatch.harness.reads;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The positions of an area whose commits some reader has read back. A gap between two spans is a
 * backlog. Readers share this record, so whoever reads the area next knows what is left to read.
 *
 * @param setbacks how often the copy has gone back, after which a position can be another commit's
 * @param dueAfter where the last backlog began that had to be read back for a pass
 * @param spans in order. An empty one marks where a reader went on after passing commits over
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ReadPositions(long setbacks, long dueAfter, List<Span> spans) {
  static final ReadPositions NONE = new ReadPositions(0, 0, List.of());

  /** Beyond these the shortest inner span is forgotten, and so is read again. */
  private static final int MOST_SPANS = 4;

  /** The commits above one position and through another. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Span(long after, long through) {}

  static @Nullable ReadPositions merge(@Nullable ReadPositions one, @Nullable ReadPositions other) {
    return one == null ? other : other == null ? one : one.merge(other);
  }

  private ReadPositions merge(ReadPositions other) {
    if (setbacks != other.setbacks) {
      return setbacks > other.setbacks ? this : other;
    }
    List<Span> union = new ArrayList<>();
    Stream.concat(spans.stream(), other.spans.stream())
        .sorted(Comparator.comparingLong(Span::after))
        .forEachOrdered(
            next -> {
              int last = union.size() - 1;
              if (last >= 0 && next.after <= union.get(last).through) {
                Span before = union.get(last);
                union.set(last, new Span(before.after, Math.max(before.through, next.through)));
              } else {
                union.add(next);
              }
            });
    while (union.size() > MOST_SPANS) {
      union.remove(
          union.subList(1, union.size() - 1).stream()
              .min(Comparator.comparingLong(span -> span.through - span.after))
              .orElseThrow());
    }
    return new ReadPositions(setbacks, Math.max(dueAfter, other.dueAfter), List.copyOf(union));
  }

  /** With these commits too. */
  ReadPositions and(long after, long through) {
    return merge(new ReadPositions(setbacks, 0, List.of(new Span(after, through))));
  }

  ReadPositions due(long after) {
    return new ReadPositions(setbacks, after, spans);
  }

  /** What is left once the copy has gone back to a position. */
  ReadPositions setBackTo(long newest) {
    List<Span> left =
        spans.stream()
            .filter(span -> span.after <= newest)
            .map(span -> new Span(span.after, Math.min(span.through, newest)))
            .toList();
    return new ReadPositions(setbacks + 1, Math.min(dueAfter, newest), left).and(newest, newest);
  }

  /** The highest position that a reader has reached, or 0. */
  long end() {
    return spans.isEmpty() ? 0 : spans.get(spans.size() - 1).through;
  }

  Optional<Span> oldestGap() {
    return gaps().findFirst();
  }

  boolean hasAGapThatIsDue() {
    return gaps().anyMatch(gap -> gap.through > dueAfter);
  }

  private Stream<Span> gaps() {
    return IntStream.range(1, spans.size())
        .mapToObj(
            i ->
                new Span(/* after= */ spans.get(i - 1).through, /* through= */ spans.get(i).after));
  }
}

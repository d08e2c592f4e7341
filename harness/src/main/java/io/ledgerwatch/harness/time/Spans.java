package io.ledgerwatch.harness.time;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import io.ledgerwatch.audit.Tenth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When something kept happening, in tenths of a second of the run's time. Any two merge, in any
 * order, and a repeat changes nothing. Events that follow each other closely take no room, so only
 * the gaps do.
 *
 * <p>A commit happened between its sending and its answer, and nobody knows when. So a gap runs
 * from the last sending to the first answer for a transfer that was sent later: the longest that it
 * can have been. Neither a late answer nor a transfer that waited out a lock can split it. Where
 * answers are slow, neighbouring gaps overlap.
 */
public record Spans(@JsonValue List<Span> all) {
  public static final Spans NONE = new Spans(List.of());

  /** A shorter gap is not kept. */
  public static final long LEAST_GAP_MILLIS = 500;

  private static final Comparator<Span> ORDER =
      Comparator.comparingLong(Span::to).thenComparingLong(span -> -span.from);

  /**
   * Events with no gap among them. The first had happened by {@code from}, and the last not before
   * {@code to}. So for one slow event, {@code from} is the later.
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Span(long from, long to) {
    long delay() {
      return Math.max(0, from - to);
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Spans {}

  /** One event, that happened between two moments. */
  public static Spans of(long earliest, long latest) {
    return earliest == RunTime.UNKNOWN
        ? NONE
        : new Spans(List.of(new Span(tenth(latest), tenth(earliest))));
  }

  /** Events all the time from one moment to another. */
  static Spans throughout(long from, long to) {
    return from == RunTime.UNKNOWN ? NONE : new Spans(List.of(new Span(tenth(from), tenth(to))));
  }

  /** The start of the tenth of a second that a moment is in. */
  static long tenth(long millis) {
    return millis - millis % Tenth.MILLIS;
  }

  public Spans plus(Spans other) {
    if (other.all.isEmpty() || other.equals(this)) {
      return this;
    }
    List<Span> both = new ArrayList<>();
    for (Span next : Stream.concat(all.stream(), other.all.stream()).sorted(ORDER).toList()) {
      long from = next.from;
      while (!both.isEmpty() && joins(both.get(both.size() - 1), from)) {
        from = Math.min(from, both.remove(both.size() - 1).from);
      }
      both.add(new Span(from, next.to));
    }
    return new Spans(List.copyOf(both));
  }

  /** A slow event that may have happened after the next one began says nothing more than that. */
  private static boolean joins(Span before, long from) {
    return from - before.to < LEAST_GAP_MILLIS || from <= before.from;
  }

  /** The parts of these that none of the others covers. Both must be made {@link #throughout}. */
  Spans without(Spans others) {
    List<Span> left = new ArrayList<>();
    for (Span span : all) {
      long from = span.from;
      for (Span other : others.all) {
        if (other.to > from && other.from < span.to) {
          left.add(new Span(from, other.from));
          from = other.to;
        }
      }
      left.add(new Span(from, span.to));
    }
    return new Spans(left.stream().filter(span -> span.from < span.to).toList());
  }

  public Spans latest(int count) {
    return all.size() <= count
        ? this
        : new Spans(List.copyOf(all.subList(all.size() - count, all.size())));
  }

  /** Without the gaps that had ended by then. */
  Spans since(long millis) {
    return latest(1 + (int) all.stream().filter(span -> span.from > millis).count());
  }

  /** The latest moment that these are known to have reached; 0 if there are none. */
  public long end() {
    return all.isEmpty() ? 0 : Math.max(last().from, last().to);
  }

  /** A moment before which the last event had not begun; 0 if there are none. */
  public long lastBegun() {
    return all.isEmpty() ? 0 : last().to;
  }

  /** The time from the first event at or after a moment to the last of all. */
  public long millisFrom(long moment) {
    return all.stream()
        .filter(span -> span.to >= moment)
        .mapToLong(span -> Math.max(0, lastBegun() - Math.max(moment, span.from)))
        .findFirst()
        .orElse(0);
  }

  /** The gaps between the spans, in order. */
  List<Gap> gaps() {
    return IntStream.range(1, all.size())
        .mapToObj(
            i -> {
              Span before = all.get(i - 1);
              Span after = all.get(i);
              return new Gap(before.to, after.from, 2 * Math.min(before.delay(), after.delay()));
            })
        .toList();
  }

  /** The same, with the one that is still open. */
  List<Gap> gapsUntil(long now) {
    return Stream.concat(gaps().stream(), Stream.of(openGap(now))).toList();
  }

  /** The time since the last of some spans. */
  Gap openGap(long now) {
    long before = all.size() < 2 ? 0 : all.get(all.size() - 2).delay();
    return new Gap(last().to, now, 2 * Math.min(before, last().delay()));
  }

  private Span last() {
    return all.get(all.size() - 1);
  }
}

package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Pause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The latest pauses that are settled, in order. The clock has those that are not. */
public record Stoppages(List<Pause> pauses) implements Part<Stoppages> {
  public static final Stoppages NONE = new Stoppages(List.of());

  /** Whatever the plan allows, a pause that lasts still may be word on its way for so long. */
  private static final long UNTOLD_MILLIS = 4000;

  private static final Comparator<Pause> ORDER =
      Comparator.comparingLong(Pause::atMillis)
          .thenComparingLong(Pause::millis)
          .thenComparing(pause -> pause.reason().text());

  /** All that these facts have, settled or not. */
  public static List<Pause> of(Facts facts) {
    return inOrder(
        Stream.concat(facts.part(NONE).pauses.stream(), facts.clock().pauses().stream()));
  }

  /** The first pause that outlasted the plan's limit, as a reason against a pass. */
  public static Optional<Reason> tooLong(Facts facts, long limitMillis) {
    return of(facts).stream()
        .filter(
            pause -> pause.millis() > Math.max(limitMillis, pause.ongoing() ? UNTOLD_MILLIS : 0))
        .findFirst()
        .map(Pause::reason)
        .map(
            why ->
                new Reason(
                    why.code(), "Load was paused for longer than the plan allows. " + why.text()));
  }

  @Override
  public Stoppages merge(Stoppages other) {
    return equals(other)
        ? this
        : new Stoppages(
            inOrder(Stream.concat(pauses.stream(), other.pauses.stream()).sorted(ORDER)));
  }

  /** Two leaders may each have listed the same time, so this drops what overlaps an earlier one. */
  static <T> List<T> once(Stream<T> inOrder, ToLongFunction<T> start, ToLongFunction<T> millis) {
    List<T> all = new ArrayList<>();
    long end = 0;
    for (T next : inOrder.toList()) {
      if (start.applyAsLong(next) >= end) {
        all.add(next);
        end = start.applyAsLong(next) + millis.applyAsLong(next);
      }
    }
    return all;
  }

  private static List<Pause> inOrder(Stream<Pause> pauses) {
    List<Pause> all = once(pauses, Pause::atMillis, Pause::millis);
    return List.copyOf(all.subList(Math.max(0, all.size() - RunState.MAX_PAUSES), all.size()));
  }
}

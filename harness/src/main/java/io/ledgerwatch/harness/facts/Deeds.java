package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the launchers have done, and what they hold against a pass. Auditors carry it from host to
 * host, and do not judge it: a launcher ends its faults after the close, so it is the launchers who
 * judge it.
 *
 * @param deeds the latest, and for each fault and node the last that a command has to end
 * @param applied the index of each of the plan's faults that has taken effect at least once
 * @param pulse grows while a launcher is still applying a fault, so that the close waits for it, or
 *     still ending its faults, so that the other launchers do
 */
public record Deeds(
    List<Deed> deeds, List<Integer> applied, List<Reason> reasons, List<Step> steps, long pulse)
    implements Part<Deeds> {
  public static final Deeds NONE = new Deeds(List.of(), List.of(), List.of(), List.of(), 0);

  private static final int MAX_LATEST = 256;
  private static final int MAX_REASONS = 20;
  private static final Comparator<Deed> LATEST_FIRST =
      Comparator.comparingLong(Deed::latestMillis)
          .thenComparingInt(Deed::number)
          .thenComparing(Deed::node)
          .reversed();

  /** What happens once in a run. */
  public enum Step {
    /** The first host will apply no fault again. */
    RECURRENCES_OVER,
    HOOK_BEGUN,
    HOOK_ENDED,
    /** A launcher has seen the end, and has given all of its reasons. */
    FINISHED
  }

  public static Deeds of(List<Deed> deeds) {
    List<Integer> applied =
        deeds.stream().filter(Deed::applied).map(Deed::fault).distinct().toList();
    return new Deeds(deeds, applied, List.of(), List.of(), 0);
  }

  public static Deeds of(Reason reason) {
    return new Deeds(List.of(), List.of(), List.of(reason), List.of(), 0);
  }

  public static Deeds of(Step step) {
    return new Deeds(List.of(), List.of(), List.of(), List.of(step), 0);
  }

  /** What they all know. */
  public static Deeds merged(List<Deeds> all) {
    List<Deed> deeds =
        all(all, Deeds::deeds)
            .collect(
                Collectors.toMap(
                    deed -> List.of(deed.number(), deed.node()), deed -> deed, Deed::merge))
            .values()
            .stream()
            .sorted(LATEST_FIRST)
            .toList();
    return new Deeds(
        Stream.concat(deeds.stream().limit(MAX_LATEST), lastToEnd(deeds)).distinct().toList(),
        all(all, Deeds::applied).sorted().toList(),
        all(all, Deeds::reasons)
            .sorted(Comparator.comparing(Reason::code).thenComparing(Reason::text))
            .limit(MAX_REASONS)
            .toList(),
        all(all, Deeds::steps).sorted().toList(),
        all.stream().mapToLong(Deeds::pulse).max().orElse(0));
  }

  /** Those that no command is known to have ended. */
  public List<Deed> inForce() {
    return lastToEnd(deeds).filter(deed -> deed.undo() == Deed.Undo.OWED).toList();
  }

  public Deeds beat() {
    return new Deeds(deeds, applied, reasons, steps, pulse + 1);
  }

  @Override
  public Deeds merge(Deeds other) {
    return merged(List.of(this, other));
  }

  /** The hash of an enum differs from process to process, and that of its name does not. */
  @Override
  public int digest() {
    return List.of(deeds, applied, reasons, steps).toString().hashCode();
  }

  @Override
  public Deeds changing() {
    return new Deeds(List.of(), List.of(), List.of(), List.of(), pulse);
  }

  /** The command that ends an application also ends the earlier ones of that fault on that node. */
  private static Stream<Deed> lastToEnd(Collection<Deed> deeds) {
    return deeds.stream()
        .filter(deed -> deed.undo() != Deed.Undo.NONE)
        .collect(
            Collectors.toMap(
                deed -> List.of(deed.fault(), deed.node()),
                deed -> deed,
                BinaryOperator.maxBy(Comparator.comparingInt(Deed::number))))
        .values()
        .stream()
        .sorted(LATEST_FIRST);
  }

  private static <T> Stream<T> all(List<Deeds> all, Function<Deeds, List<T>> field) {
    return all.stream().map(field).flatMap(List::stream).distinct();
  }
}

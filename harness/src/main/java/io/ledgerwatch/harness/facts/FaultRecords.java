package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the launchers have done, and what they hold against a pass. Auditors carry it from host to
 * host, and do not judge it: a launcher ends its faults after the close, so it is the launchers who
 * judge it.
 *
 * @param deeds as a launcher writes its own down. A merge turns them into applications
 * @param applications the latest, the first of each fault, and for each fault and node the last
 *     that a command has to end
 * @param applied the index of each of the plan's faults that has taken effect at least once
 * @param pulse grows while a launcher is still applying a fault, so that the close waits for it, or
 *     still ending its faults, so that the other launchers do
 * @param lastWords the hosts that have heard the ending, and have nothing to add
 */
public record FaultRecords(
    List<FaultRecord> deeds,
    List<Application> applications,
    List<Integer> applied,
    List<Reason> reasons,
    List<Step> steps,
    long pulse,
    NodeSet lastWords)
    implements Part<FaultRecords> {
  public static final FaultRecords NONE = ofApplications(List.of());

  private static final int MAX_LATEST = 64;
  private static final int MAX_REASONS = 20;
  private static final Comparator<Application> LATEST_FIRST =
      Comparator.comparingLong(Application::latestMillis)
          .thenComparingInt(Application::number)
          .reversed();

  /** What happens once in a run. */
  public enum Step {
    /** The first host will apply no fault again. */
    RECURRENCES_OVER,
    /** The first host has faults that need load, however long they take. */
    LOAD_NEEDED,
    LOAD_RELEASED,
    /** A host that rejoins tells of the faults that it skips. Releases up to 0.4.0 did not. */
    SKIPS_ARE_TOLD,
    HOOK_BEGUN,
    HOOK_ENDED,
    /** A launcher has seen the end, and has given all of its reasons. */
    FINISHED
  }

  public FaultRecords(
      List<FaultRecord> deeds,
      List<Application> applications,
      List<Integer> applied,
      List<Reason> reasons,
      List<Step> steps,
      long pulse) {
    this(deeds, applications, applied, reasons, steps, pulse, NodeSet.NONE);
  }

  /** The last word of the host that has this index among the fleet's. */
  public static FaultRecords lastWordOf(int host) {
    return new FaultRecords(
        List.of(), List.of(), List.of(), List.of(), List.of(), 0, NodeSet.of("host-" + (host + 1)));
  }

  public static FaultRecords of(List<FaultRecord> deeds) {
    List<Integer> applied =
        deeds.stream().filter(FaultRecord::applied).map(FaultRecord::fault).distinct().toList();
    return new FaultRecords(deeds, List.of(), applied, List.of(), List.of(), 0);
  }

  public static FaultRecords of(Reason reason) {
    return new FaultRecords(List.of(), List.of(), List.of(), List.of(reason), List.of(), 0);
  }

  public static FaultRecords of(Step step) {
    return new FaultRecords(List.of(), List.of(), List.of(), List.of(), List.of(step), 0);
  }

  private static FaultRecords ofApplications(List<Application> some) {
    return new FaultRecords(List.of(), some, List.of(), List.of(), List.of(), 0);
  }

  /** What they all know. */
  public static FaultRecords merged(List<FaultRecords> all) {
    Collection<Application> every = byNumber(all).values();
    Stream<Application> latest = every.stream().sorted(LATEST_FIRST).limit(MAX_LATEST);
    Map<Integer, Application> kept = new TreeMap<>();
    Stream<Application> first = every.stream().filter(one -> one.number() == one.fault() + 1);
    Stream.of(latest, first, lastToEnd(every).keySet().stream())
        .flatMap(some -> some)
        .forEach(one -> kept.put(one.number(), one));
    return new FaultRecords(
        List.of(),
        List.copyOf(kept.values()),
        all(all, FaultRecords::applied).sorted().toList(),
        all(all, FaultRecords::reasons)
            .sorted(Comparator.comparing(Reason::code).thenComparing(Reason::text))
            .limit(MAX_REASONS)
            .toList(),
        all(all, FaultRecords::steps).sorted().toList(),
        all.stream().mapToLong(FaultRecords::pulse).max().orElse(0),
        all.stream().map(FaultRecords::lastWords).reduce(NodeSet.NONE, NodeSet::plus));
  }

  public int countLastWords() {
    return lastWords.size();
  }

  /** Those that no command is known to have ended, the latest first. */
  public List<FaultRecord> inForce() {
    return lastToEnd(byNumber(List.of(this)).values()).entrySet().stream()
        .flatMap(
            last ->
                last.getValue().minus(last.getKey().undone()).names().stream()
                    .map(last.getKey()::on))
        .toList();
  }

  /** A recurrence that was due by this time may no longer be among the applications. */
  public long forgottenThroughMillis() {
    return applications.stream()
        .sorted(LATEST_FIRST)
        .skip(MAX_LATEST - 1)
        .mapToLong(Application::latestMillis)
        .findFirst()
        .orElse(-1);
  }

  public FaultRecords beat() {
    return new FaultRecords(deeds, applications, applied, reasons, steps, pulse + 1, lastWords);
  }

  @Override
  public FaultRecords merge(FaultRecords other) {
    return merged(List.of(this, other));
  }

  /** Whoever gets a host's last word gets that host's reasons in the same slice. */
  @Override
  public List<FaultRecords> slices() {
    return Stream.of(
            Stream.of(
                new FaultRecords(List.of(), List.of(), List.of(), List.of(), steps, pulse),
                new FaultRecords(deeds, List.of(), applied, reasons, List.of(), 0, lastWords)),
            Buckets.of(applications, Application::number, FaultRecords::ofApplications))
        .flatMap(some -> some)
        .toList();
  }

  /** The highest number first. */
  private static Map<Integer, Application> byNumber(List<FaultRecords> all) {
    Map<Integer, Application> byNumber = new TreeMap<>(Comparator.reverseOrder());
    for (FaultRecords one : all) {
      Stream.concat(one.applications.stream(), one.deeds.stream().map(Application::of))
          .forEach(more -> byNumber.merge(more.number(), more, Application::merge));
    }
    return byNumber;
  }

  /**
   * Each application that is, on some nodes, the last of its fault that a command has to end. That
   * command also ends the earlier ones there.
   */
  private static Map<Application, NodeSet> lastToEnd(Collection<Application> highestFirst) {
    Map<Integer, NodeSet> later = new HashMap<>();
    Map<Application, NodeSet> last = new TreeMap<>(LATEST_FIRST);
    for (Application one : highestFirst) {
      NodeSet nodes = one.owed().minus(later.getOrDefault(one.fault(), NodeSet.NONE));
      if (!nodes.equals(NodeSet.NONE)) {
        last.put(one, nodes);
        later.merge(one.fault(), nodes, NodeSet::plus);
      }
    }
    return last;
  }

  private static <T> Stream<T> all(List<FaultRecords> all, Function<FaultRecords, List<T>> field) {
    return all.stream().map(field).flatMap(List::stream).distinct();
  }
}

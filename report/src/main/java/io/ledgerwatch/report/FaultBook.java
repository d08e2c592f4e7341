package io.ledgerwatch.report;

import io.ledgerwatch.audit.Outage;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every fault of a run and every outage, and the figures that follow from them. */
final class FaultBook {
  /** Three a second for eight hours. */
  private static final int MOST_FAULTS = 100_000;

  /** A worker that is killed has not written its last moments down. */
  private static final double SECONDS_LOST_TO_A_FAULT = 0.5;

  private static final double WHOLE_SHARE = 0.99;

  /** What a report says of them. */
  record Entries(
      List<AppliedFault> faults,
      List<Outage> outages,
      @Nullable Latency latency,
      Recovery recovery) {}

  private final int workerNodes;
  private final NavigableMap<Integer, AppliedFault> faults = new TreeMap<>();
  private final OutageBook outages = new OutageBook();
  private List<Outage> lastTold = List.of();
  private Measures measures =
      new Measures(
          new WorkerRecords(Stream::empty, WorkerRecords.Extent.NO_WORKER), List.of(), Set.of(), 0);
  private boolean recordsWhole;
  private @Nullable Entries entries;

  FaultBook(int workerNodes) {
    this.workerNodes = workerNodes;
  }

  /** A fault keeps its kind, since who led then is forgotten in time. */
  void add(AppliedFault fault, Map<String, String> leadersBySet) {
    AppliedFault before = faults.getOrDefault(fault.number(), fault);
    boolean named = !before.kind().isEmpty() && before.nodes().containsAll(fault.nodes());
    faults.put(
        fault.number(),
        fault.with(named ? before.kind() : FaultKind.of(fault, leadersBySet), null, null, null));
    if (faults.size() > MOST_FAULTS) {
      faults.pollFirstEntry();
    }
    entries = null;
  }

  void add(List<Outage> known, long wholeFromMillis) {
    if (!known.equals(lastTold)) {
      outages.add(known, wholeFromMillis);
      lastTold = known;
      entries = null;
    }
  }

  boolean lacksOutages() {
    return outages.overflowed();
  }

  List<AppliedFault> all() {
    return List.copyOf(faults.values());
  }

  /** Takes what the records say, and the counts from before they were read. */
  void measured(Measures latest, Report.Transfers counted) {
    long ofWorkers =
        faults.values().stream()
            .filter(fault -> fault.nodes().stream().anyMatch(FaultKind::isWorker))
            .count();
    measures = latest;
    recordsWhole =
        latest.committed() > 0
            && !latest.lacksAWorker()
            && latest.committed()
                    + (double) counted.perSecond() * SECONDS_LOST_TO_A_FAULT * (ofWorkers + 1)
                >= WHOLE_SHARE * (counted.committed() - counted.wereUnknown());
    entries = null;
  }

  Entries entries() {
    if (entries == null) {
      NavigableMap<Long, Outage> known = outages.inViewOf(faults.values(), workerNodes);
      NavigableSet<Long> starts =
          faults.values().stream()
              .map(AppliedFault::atMillis)
              .collect(Collectors.toCollection(TreeSet::new));
      List<AppliedFault> timed =
          faults.values().stream()
              .map(
                  fault ->
                      timed(
                          fault,
                          Math.max(
                              longest(OutageBook.during(fault, known, starts), known),
                              OutageBook.keptGoingBy(fault, known))))
              .toList();
      Collection<List<AppliedFault>> kinds =
          timed.stream()
              .collect(Collectors.groupingBy(AppliedFault::kind, TreeMap::new, Collectors.toList()))
              .values();
      Set<Outage> unprovoked = new HashSet<>(known.values());
      unprovoked.removeIf(outage -> outage.cause() != Outage.Cause.STORE);
      timed.stream()
          .flatMap(fault -> OutageBook.during(fault, known, starts).stream())
          .flatMap(first -> OutageBook.storesFrom(first, known).stream())
          .forEach(unprovoked::remove);
      entries =
          new Entries(
              listed(timed, kinds),
              List.copyOf(known.values()),
              measures.latency(),
              new Recovery(
                  recordsWhole,
                  measures.calm(),
                  longest(unprovoked, known),
                  kinds.stream()
                      .map(this::sum)
                      .sorted(
                          Comparator.comparingLong(Recovery.OfKind::longestOutageMillis).reversed())
                      .toList(),
                  measures.stretches()));
    }
    return entries;
  }

  /**
   * An outage runs from the last commit before it, which may be earlier than its fault's time. It
   * is all the same a part of the recovery.
   */
  private AppliedFault timed(AppliedFault fault, long outageMillis) {
    Long rateBack = recordsWhole ? measures.recoveredMillis(fault) : null;
    return fault.with(
        fault.kind(),
        outageMillis,
        rateBack == null ? null : Math.max(rateBack, outageMillis),
        measures.during(fault));
  }

  /** The one with the longest outage of each kind, and then the latest. */
  private static List<AppliedFault> listed(
      List<AppliedFault> all, Collection<List<AppliedFault>> kinds) {
    Comparator<AppliedFault> byNumber = Comparator.comparingInt(AppliedFault::number);
    return Stream.concat(
            kinds.stream()
                .map(kind -> Collections.max(kind, Comparator.comparingLong(FaultBook::outage)))
                .filter(worst -> outage(worst) > 0),
            all.stream().sorted(Comparator.comparingLong(AppliedFault::atMillis).reversed()))
        .distinct()
        .limit(Reporter.MAX_EVENTS)
        .sorted(byNumber)
        .toList();
  }

  private Recovery.OfKind sum(List<AppliedFault> alike) {
    String kind = alike.get(0).kind();
    List<Long> recovered =
        alike.stream().map(AppliedFault::recoveredMillis).filter(Objects::nonNull).toList();
    return new Recovery.OfKind(
        kind,
        alike.size(),
        Ranks.median(alike.stream().mapToLong(FaultBook::outage)),
        alike.stream().mapToLong(FaultBook::outage).max().orElseThrow(),
        recovered.isEmpty() ? null : Collections.max(recovered),
        alike.size() - recovered.size(),
        measures.during(kind));
  }

  private static long longest(Collection<Outage> some, NavigableMap<Long, Outage> all) {
    return some.stream().mapToLong(first -> OutageBook.millisFrom(first, all)).max().orElse(0);
  }

  private static long outage(AppliedFault fault) {
    return Objects.requireNonNullElse(fault.outageMillis(), 0L);
  }
}

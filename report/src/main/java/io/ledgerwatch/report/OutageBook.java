package io.ledgerwatch.report;

import io.ledgerwatch.audit.Outage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A run's outages, of which the nodes remember only the latest and the longest. */
final class OutageBook {
  /** One every two seconds for eight hours. A report with this many stays under 2 MB. */
  static final int MOST = 15_000;

  /** An outage is dated by the last commit before it, so a fault that caused it may seem later. */
  private static final long LEAD_MILLIS = 1000;

  /** For so long after a cut, workers may only be waiting for calls that it swallowed. */
  private static final long TIMEOUT_MILLIS = 5000;

  private static final Set<String> STOPS =
      Set.of("pause", "kill", "power-loss", "wipe", "restore", "corrupt", "upgrade");

  private final NavigableMap<Long, Outage> outages = new TreeMap<>();
  private boolean overflowed;

  /** Takes some, which are all that there are from that time on: late word may take one back. */
  void add(List<Outage> known, long wholeFromMillis) {
    outages.tailMap(wholeFromMillis, true).clear();
    known.forEach(outage -> outages.put(outage.atMillis(), outage));
    if (outages.size() > MOST) {
      overflowed = true;
      outages.values().stream()
          .sorted(Comparator.comparingLong(Outage::millis))
          .limit(outages.size() - MOST)
          .toList()
          .forEach(shortest -> outages.remove(shortest.atMillis()));
    }
  }

  boolean overflowed() {
    return overflowed;
  }

  /**
   * With what only a launcher knows. Workers that a fault has cut off cannot tell that from a store
   * that is down, and nodes that it has stopped cannot tell anything.
   */
  NavigableMap<Long, Outage> inViewOf(Collection<AppliedFault> faults, int workerNodes) {
    NavigableMap<Long, Outage> all = new TreeMap<>(outages);
    excuse(all, faults, workerNodes, Outage.Cause.UNKNOWN);
    excuse(
        all,
        Stream.concat(faults.stream().filter(AppliedFault::cutsOff), stopsDuringCuts(faults))
            .toList(),
        workerNodes,
        Outage.Cause.STORE);
    return rejoined(all);
  }

  /** Parts of one outage that now have the same cause become one, or they would pass for two. */
  private NavigableMap<Long, Outage> rejoined(NavigableMap<Long, Outage> all) {
    NavigableMap<Long, Outage> joined = new TreeMap<>();
    Outage last = null;
    for (Outage next : all.values()) {
      last =
          last != null && last.cause() == next.cause() && !beginsAnOutage(next.atMillis())
              ? new Outage(last.atMillis(), next.endMillis() - last.atMillis(), last.cause())
              : next;
      joined.put(last.atMillis(), last);
    }
    return joined;
  }

  private boolean beginsAnOutage(long millis) {
    Outage told = outages.get(millis);
    Map.Entry<Long, Outage> before = outages.lowerEntry(millis);
    return told != null && (before == null || !told.continues(before.getValue()));
  }

  /** The parts that the store caused, from this one to the next acknowledgement. */
  static List<Outage> storesFrom(Outage first, NavigableMap<Long, Outage> all) {
    List<Outage> parts = new ArrayList<>(List.of(first));
    for (Outage next : all.tailMap(first.atMillis(), false).values()) {
      if (!next.continues(parts.get(parts.size() - 1))) {
        break;
      }
      parts.add(next);
    }
    parts.removeIf(part -> part.cause() != Outage.Cause.STORE);
    return parts;
  }

  /** Their length. A moment in which the harness offered nothing does not end an outage. */
  static long millisFrom(Outage first, NavigableMap<Long, Outage> all) {
    return storesFrom(first, all).stream().mapToLong(Outage::millis).sum();
  }

  /**
   * While the workers stand still, only a leader's failed heartbeats speak against the store, and
   * an auditor that is cut off leads itself. These are the parts of such stops that lie in its cut.
   */
  private static Stream<AppliedFault> stopsDuringCuts(Collection<AppliedFault> faults) {
    NavigableMap<Long, Long> cuts = new TreeMap<>();
    faults.stream()
        .filter(fault -> fault.cutsOff() && fault.nodes().stream().anyMatch(FaultKind::isHarness))
        .sorted(Comparator.comparingLong(AppliedFault::atMillis))
        .forEach(
            cut -> {
              Map.Entry<Long, Long> last = cuts.lastEntry();
              boolean joins = last != null && cut.atMillis() <= last.getValue();
              cuts.merge(joins ? cuts.lastKey() : cut.atMillis(), end(cut), Math::max);
            });
    return faults.stream()
        .filter(fault -> STOPS.contains(fault.action()) && fault.atMillis() < end(fault))
        .flatMap(
            stop ->
                cuts
                    .subMap(
                        Objects.requireNonNullElse(cuts.floorKey(stop.atMillis()), stop.atMillis()),
                        end(stop))
                    .entrySet()
                    .stream()
                    .filter(cut -> cut.getValue() > stop.atMillis())
                    .map(
                        cut ->
                            new AppliedFault(
                                stop.number(),
                                stop.action(),
                                stop.nodes(),
                                Math.max(stop.atMillis(), cut.getKey()),
                                Math.min(end(stop), cut.getValue()),
                                "")));
  }

  private static long end(AppliedFault fault) {
    return Objects.requireNonNullElse(fault.untilMillis(), Long.MAX_VALUE);
  }

  /** Makes those of one cause the harness's, as far as some faults held every worker node. */
  private static void excuse(
      NavigableMap<Long, Outage> all,
      Collection<AppliedFault> faults,
      int workerNodes,
      Outage.Cause cause) {
    Map<String, Long> heldUntil = new HashMap<>();
    for (AppliedFault fault :
        faults.stream().sorted(Comparator.comparingLong(AppliedFault::atMillis)).toList()) {
      long until = end(fault);
      List<String> workers = fault.nodes().stream().filter(FaultKind::isWorker).toList();
      workers.forEach(node -> heldUntil.merge(node, until, Math::max));
      if (!workers.isEmpty() && heldUntil.size() == workerNodes) {
        long to = Collections.min(heldUntil.values());
        for (Outage outage : around(all, fault.atMillis(), to)) {
          if (outage.cause() == cause) {
            split(outage, fault.atMillis(), to).forEach(part -> all.put(part.atMillis(), part));
          }
        }
      }
    }
  }

  private static Stream<Outage> split(Outage outage, long heldFrom, long heldTo) {
    long from = heldFrom - outage.atMillis() <= LEAD_MILLIS ? outage.atMillis() : heldFrom;
    long to = outage.endMillis() - heldTo <= LEAD_MILLIS ? outage.endMillis() : heldTo;
    long rest = outage.endMillis() - to;
    return Stream.of(
            new Outage(outage.atMillis(), from - outage.atMillis(), outage.cause()),
            new Outage(from, to - from, Outage.Cause.HARNESS),
            new Outage(to, rest, rest <= TIMEOUT_MILLIS ? Outage.Cause.UNKNOWN : outage.cause()))
        .filter(part -> part.millis() > 0);
  }

  /**
   * The outages by the store that began during a fault.
   *
   * @param starts of all faults
   */
  static List<Outage> during(
      AppliedFault fault, NavigableMap<Long, Outage> all, NavigableSet<Long> starts) {
    // A command that has no end, or that returns before its work is done, lasts until the next.
    long next =
        Objects.requireNonNullElse(starts.higher(fault.atMillis() + LEAD_MILLIS), Long.MAX_VALUE);
    long until =
        fault.untilMillis() == null
            ? next
            : Math.max(fault.untilMillis(), fault.atMillis() + LEAD_MILLIS);
    return around(all, fault.atMillis(), until).stream()
        .filter(outage -> outage.cause() == Outage.Cause.STORE)
        .filter(
            outage -> fault.atMillis() <= began(outage, starts) && began(outage, starts) < until)
        .toList();
  }

  /** If a fault strikes a leader in an outage of the store, the milliseconds that were to come. */
  static long keptGoingBy(AppliedFault fault, NavigableMap<Long, Outage> all) {
    return around(all, fault.atMillis(), fault.atMillis() + 1).stream()
        .filter(outage -> outage.cause() == Outage.Cause.STORE && FaultKind.strikesALeader(fault))
        .mapToLong(outage -> outage.atMillis() + millisFrom(outage, all) - fault.atMillis())
        .sum();
  }

  private static long began(Outage outage, NavigableSet<Long> starts) {
    Long fault = starts.floor(outage.atMillis() + Math.min(LEAD_MILLIS, outage.millis() - 1));
    return fault == null ? outage.atMillis() : Math.max(fault, outage.atMillis());
  }

  private static List<Outage> around(NavigableMap<Long, Outage> all, long from, long to) {
    long first = Objects.requireNonNullElse(all.floorKey(from), from);
    return to <= from
        ? List.of()
        : all.subMap(first, to).values().stream()
            .filter(outage -> outage.endMillis() > from)
            .toList();
  }
}

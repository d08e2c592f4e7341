package io.ledgerwatch.report;

import io.ledgerwatch.audit.Tenth;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What the workers' records say of a run and of each fault in it. It is complete once made. */
final class Measures {
  /**
   * Workers make up for a short stall in the second after it, which is not the store's usual load.
   */
  private static final int CATCHING_UP = CommitRate.SECOND;

  private static final int MINUTE = 60 * CommitRate.SECOND;

  /** A fault and its recovery, in tenths of a second, and where the answers of that time go. */
  private record Trouble(int from, int to, List<Histogram> into) {}

  private final CommitRate rate = new CommitRate();
  private final Histogram all = Latency.histogram();
  private final Histogram calm = Latency.histogram();
  private final Map<Long, Histogram> stretches = new TreeMap<>();
  private final Map<String, Histogram> byKind = new HashMap<>();
  private final Map<Integer, Histogram> byFault = new HashMap<>();
  private final Map<Integer, @Nullable Latency> latencies = new HashMap<>();
  private final List<Recovery.Stretch> inOrder;
  private final Map<Integer, Long> recovered = new HashMap<>();

  /** For each minute of the run, the troubles that reach into it. */
  private final NavigableMap<Integer, List<Trouble>> troubles = new TreeMap<>();

  private final BitSet troubled = new BitSet();
  private final long stretchMillis;
  private final boolean lacksAWorker;

  /**
   * Reads the records twice.
   *
   * @param listed the numbers of the faults that get a latency of their own
   * @param latestMillis no true record is later
   */
  Measures(
      WorkerRecords records, List<AppliedFault> faults, Set<Integer> listed, long latestMillis) {
    WorkerRecords sound =
        new WorkerRecords(
            () -> records.tenths().get().filter(tenth -> tenth.millis() <= latestMillis),
            records.extent());
    lacksAWorker = records.extent() == WorkerRecords.Extent.TOO_FEW_WORKERS;
    sound.forEach(rate::add);
    BitSet starts = new BitSet();
    faults.forEach(fault -> starts.set(tenth(fault.atMillis())));
    faults.stream()
        .sorted(Comparator.comparingLong(AppliedFault::atMillis))
        .forEach(fault -> time(fault, starts, listed.contains(fault.number())));
    stretchMillis = 1000L * (1 + rate.end() / CommitRate.SECOND / Timeline.MAX_SAMPLES);
    sound.forEach(this::sort);
    // A launcher keeps this, and hundreds of histograms take megabytes.
    byFault.forEach((number, micros) -> latencies.put(number, Latency.of(micros)));
    inOrder = summarizeStretches();
    Stream.of(byFault, stretches, troubles).forEach(Map::clear);
  }

  /** The count of commits need not show that: the slower a worker node, the fewer it has. */
  boolean lacksAWorker() {
    return lacksAWorker;
  }

  long committed() {
    return rate.total();
  }

  @Nullable Latency latency() {
    return Latency.of(all);
  }

  @Nullable Latency calm() {
    return Latency.of(calm);
  }

  @Nullable Latency during(String kind) {
    return Latency.of(byKind.get(kind));
  }

  @Nullable Latency during(AppliedFault fault) {
    return latencies.get(fault.number());
  }

  @Nullable Long recoveredMillis(AppliedFault fault) {
    return recovered.get(fault.number());
  }

  List<Recovery.Stretch> stretches() {
    return inOrder;
  }

  private List<Recovery.Stretch> summarizeStretches() {
    List<Recovery.Stretch> summaries = new ArrayList<>();
    stretches.forEach(
        (from, micros) ->
            summaries.add(
                new Recovery.Stretch(
                    from,
                    from + stretchMillis,
                    micros.getValueAtPercentile(50),
                    micros.getValueAtPercentile(99),
                    micros.getMaxValue())));
    return List.copyOf(summaries);
  }

  private void time(AppliedFault fault, BitSet starts, boolean listed) {
    int from = tenth(fault.atMillis());
    // A store gets used to a member that stays away, but one that stays slow is felt to the end.
    int until =
        fault.untilMillis() != null
            ? tenth(fault.untilMillis())
            : fault.action().equals("slow") ? Math.max(from, rate.end()) : from;
    int back = rate.recovered(from, until, rate.before(from, troubled), starts);
    if (back >= 0) {
      recovered.put(fault.number(), Math.max(0, (long) back * Tenth.MILLIS - fault.atMillis()));
    }
    List<Histogram> into = new ArrayList<>();
    into.add(byKind.computeIfAbsent(fault.kind(), any -> Latency.histogram()));
    if (listed) {
      into.add(byFault.computeIfAbsent(fault.number(), any -> Latency.histogram()));
    }
    // A store that stays slow is not recovering, nor has it much to recover from if it was not hit.
    int settled = rate.settled(until + CommitRate.SECOND);
    int excused =
        back < 0 ? settled : FaultKind.sparesTheStore(fault) ? Math.min(back, settled) : back;
    Trouble trouble = new Trouble(from, Math.max(until, excused) + CATCHING_UP, into);
    for (int minute = from / MINUTE; minute <= trouble.to / MINUTE; minute++) {
      troubles.computeIfAbsent(minute, any -> new ArrayList<>()).add(trouble);
    }
    troubled.set(trouble.from, trouble.to);
  }

  private void sort(Tenth tenth) {
    int sent = tenth(tenth.millis());
    long stretch = tenth.millis() - tenth.millis() % stretchMillis;
    int latest = sent + 1 + tenth(tenth.answers().keySet().stream().reduce(0L, Math::max) / 1000);
    List<Trouble> near =
        troubles.subMap(sent / MINUTE, true, latest / MINUTE, true).values().stream()
            .flatMap(List::stream)
            .filter(trouble -> trouble.from <= latest && sent < trouble.to)
            .toList();
    tenth
        .answers()
        .forEach(
            (micros, count) -> {
              int answered = sent + 1 + tenth(micros / 1000);
              Set<Histogram> into = Collections.newSetFromMap(new IdentityHashMap<>(4));
              near.stream()
                  .filter(one -> one.from <= answered)
                  .forEach(one -> into.addAll(one.into));
              if (into.isEmpty()) {
                into.add(calm);
              }
              into.add(all);
              into.add(stretches.computeIfAbsent(stretch, any -> Latency.histogram()));
              into.forEach(histogram -> histogram.recordValueWithCount(micros, count));
            });
  }

  private static int tenth(long millis) {
    return (int) (Math.max(0, millis) / Tenth.MILLIS);
  }
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.SlotTally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.SlotTotals;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The continuity check of slots and markers: what each change replaced, and now and then a scan of
 * them all. Nearly every other fault leaves wrong slots too, so it judges only windows that have
 * passed all other checks.
 */
final class SlotAudit {
  private static final long LEAST_REST_NANOS = Duration.ofSeconds(10).toNanos();

  /** Under load, scans are this many times as far apart as the last one took. */
  private static final int REST_FACTOR = 10;

  /** A scan that would make a snapshot take longer than this could lower the rate. */
  private static final long ROOM_NANOS = Duration.ofSeconds(4).toNanos();

  /** A window that has waited so long for some copy is judged on the others. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** The totals at a window, and the ledger check there if it was saved. */
  private record Step(Window window, SlotTotals totals, Join.@Nullable State join) {}

  private final Loop loop;
  private final Layout layout;
  private final Windows windows;
  private final FactKeeper keeper;
  private final SlotSums sums;
  private final SlotExaminer examiner;
  private final IntentLogAudit ledger;
  private final LoggedSlots logged;
  private final SlotBridge bridge;
  private final List<String> copies;

  /** By window, how many histories and scans it had when it passed ahead of the progress. */
  private final NavigableMap<Long, Integer> passedAhead = new TreeMap<>();

  private long scanMarkedAt;
  private int scanSent;
  private long scanNanos;
  private boolean closing;

  /** {@code quiet} says whether no other check has failed, in any window. */
  SlotAudit(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      IntentLogAudit ledger,
      LoggedSlots logged,
      SlotBridge bridge,
      BooleanSupplier quiet) {
    this.loop = loop;
    layout = auditors.layout();
    this.windows = windows;
    this.keeper = keeper;
    this.ledger = ledger;
    this.logged = logged;
    this.bridge = bridge;
    sums = new SlotSums(layout);
    examiner = new SlotExaminer(loop, auditors, windows, keeper, logged, quiet);
    copies = layout.copies().stream().filter(layout::hasOwnSlots).toList();
    scanMarkedAt = loop.nanoTime();
  }

  /** Whether the heartbeat with this number should end in a snapshot, whatever the period. */
  boolean wantsAScan(int sent) {
    return logged.wantsAScan(sent, scanSent);
  }

  /**
   * Decides whether a new window's snapshots take in the slots. From the close on, all do. A
   * borrower's do only then, as its lender's history may leave out the fences that follow.
   */
  void marked(Window window, boolean closes, long snapshotNanos) {
    closing |= closes;
    long rest = Math.max(LEAST_REST_NANOS, REST_FACTOR * scanNanos);
    // No snapshot is common while a copy is away.
    boolean fits = window.common || (window.snapshot && !passedAhead.isEmpty());
    boolean due = fits && window.markedAt - scanMarkedAt >= rest;
    if (closing
        || (window.common && wantsAScan(window.sent))
        || (due && snapshotNanos > 0 && snapshotNanos + scanNanos < ROOM_NANOS)) {
      window.scanned.addAll(closing ? layout.copies() : copies);
      scanMarkedAt = window.markedAt;
      scanSent = window.common ? window.sent : scanSent;
    }
  }

  /** The totals at the end of some sound windows, once their slots and markers have passed too. */
  Optional<SlotTotals> clear(Progress progress, Window end) {
    SlotTotals verified = progress.slots();
    Window start = windows.verified();
    bridge.forgetBefore(start.ordinal());
    for (Window window : windows.unverified()) {
      if (window.ordinal() <= end.ordinal()
          && !alike(window).allMatch(some -> pass(some, verified, window))) {
        return Optional.empty();
      }
    }
    // A copy that shows few heartbeats may share no single window with another.
    if (!pass(histories(start, end), verified, end)) {
      return Optional.empty();
    }
    Step last = new Step(start, verified, progress.join());
    for (Window window : windows.unverified()) {
      if (window.ordinal() > end.ordinal()) {
        break;
      }
      Optional<Step> next = step(last, window, window.equals(end));
      if (next.isEmpty()) {
        return Optional.empty();
      }
      last = next.get();
    }
    return Optional.of(last.totals).filter(totals -> !closing || totals.unprovenSince() == null);
  }

  /**
   * Judges the copies that answer, in the windows that another holds up. That verifies nothing, but
   * the other may never return.
   */
  void judgeAhead(Progress progress, Window verifiable) {
    passedAhead.headMap(verifiable.ordinal(), true).clear();
    Window end =
        windows.reach(
            window -> window.isSound() && window.ordinal() <= ledger.cleared(),
            window ->
                !window.snapshots.isEmpty()
                    && !window.readOn().containsAll(layout.copies())
                    && loop.nanoTime() - window.readAt > PATIENCE_NANOS);
    for (Window window : windows.after(verifiable.ordinal())) {
      int reads = window.histories.size() + window.slots.size();
      if (window.ordinal() > end.ordinal()
          || (passedAhead.getOrDefault(window.ordinal(), 0) != reads
              && !passesAhead(progress.slots(), window))) {
        return;
      }
      passedAhead.put(window.ordinal(), reads);
    }
  }

  private boolean passesAhead(SlotTotals verified, Window window) {
    return alike(window).allMatch(some -> pass(some, verified, window))
        && (window.slots.isEmpty()
            || scansPass(
                window,
                sums.carried(verified, SlotSums.of(histories(windows.verified(), window)))));
  }

  Optional<Window> firstWholeScan() {
    return windows.unverified().stream().filter(SlotAudit::isScanned).findFirst();
  }

  private static boolean isScanned(Window window) {
    return !window.scanned.isEmpty() && window.slots.keySet().containsAll(window.scanned);
  }

  /** Whether a scan has failed, and may yet be explained. */
  boolean isExamining() {
    return examiner.isAtWork();
  }

  /** Judges a window's scans, and moves on to it if it can be the start of what follows. */
  private Optional<Step> step(Step last, Window window, boolean isEnd) {
    if (window.snapshots.isEmpty()) {
      return Optional.of(last);
    }
    Join.State join = ledger.savedAt(window).orElse(null);
    Map<String, SlotTally> histories = SlotSums.of(histories(last.window, window));
    boolean bridges =
        histories.isEmpty()
            && last.totals.reached() != null
            && last.join != null
            && join != null
            && window.snapshots.keySet().containsAll(copies);
    if (window.slots.isEmpty() && !bridges && !isEnd) {
      return Optional.of(last);
    }
    SlotTotals due = sums.carried(last.totals, histories);
    if (bridges) {
      Optional<OptionalLong> added =
          bridge.added(
              new SlotBridge.End(last.window.ordinal(), Objects.requireNonNull(last.join)),
              new SlotBridge.End(window.ordinal(), Objects.requireNonNull(join)));
      if (added.isEmpty()) {
        return Optional.empty();
      }
      due = added.get().isEmpty() ? due : last.totals.plus(added.get().getAsLong());
    }
    if (!scansPass(window, due)) {
      return Optional.empty();
    }
    // Only a heartbeat that every copy has can be the start of all their histories. Scans that
    // nothing led to must not replace totals that the log can still carry to a later one.
    boolean mayWait = histories.isEmpty() && last.totals.reached() != null && join == null;
    if (isScanned(window) && !mayWait) {
      scanNanos = window.scanNanos;
      return logged
          .clear(
              window,
              sums.totals(SlotSums.of(window.slots), due, windows.position(window)),
              closing)
          .map(totals -> new Step(window, totals, join));
    }
    return Optional.of(bridges || isEnd ? new Step(window, due, join) : last);
  }

  private boolean scansPass(Window window, SlotTotals due) {
    Map<String, SlotTally> scans = SlotSums.of(window.slots);
    if (sums.scansPass(scans, due)) {
      return true;
    }
    if (sums.receiptsAreWrong(scans, due)) {
      keeper.suspect(Check.CONTINUITY, windows.position(window));
    }
    examiner.scanned(window, due);
    return false;
  }

  private boolean pass(Map<String, TalliedRead> histories, SlotTotals verified, Window end) {
    boolean agree = sums.historiesAgree(SlotSums.of(histories));
    if (!agree) {
      keeper.suspect(Check.CONTINUITY, windows.position(end));
      examiner.replaced(histories, verified.scannedAt(), end);
    }
    return agree;
  }

  /** A window's histories, by where they begin. What is left beside a hole stands alone. */
  private Stream<Map<String, TalliedRead>> alike(Window window) {
    Map<Object, Map<String, TalliedRead>> groups = new LinkedHashMap<>();
    for (String copy : copies) {
      if (window.readOn().contains(copy)) {
        TalliedRead history = window.history(copy);
        Object begin = history.isGap() ? copy : windows.commonStart(window, List.of(copy));
        groups.computeIfAbsent(begin, none -> new LinkedHashMap<>()).put(copy, history);
      }
    }
    return groups.values().stream();
  }

  /** Those of the copies that have all of it. */
  private Map<String, TalliedRead> histories(Window start, Window end) {
    Map<String, TalliedRead> histories = new LinkedHashMap<>();
    for (String copy : copies) {
      TalliedRead history = windows.between(start, end, copy);
      if (end.readOn().contains(copy) && !history.isGap()) {
        histories.put(copy, history);
      }
    }
    return histories;
  }
}

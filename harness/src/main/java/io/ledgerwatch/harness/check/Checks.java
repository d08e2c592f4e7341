package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.OperationKind;
import io.ledgerwatch.harness.facts.CopyCoverage;
import io.ledgerwatch.harness.facts.CopyCoverage.Point;
import io.ledgerwatch.harness.facts.CopyCoverage.Replaced;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import io.ledgerwatch.harness.facts.SnapshotOnly;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The total, commit, continuity and agreement checks, on tallies. */
final class Checks {

  private final Bank bank;
  private final Layout layout;
  private final Windows windows;
  private final ReadAudit reads;
  private final PartAudit parts;
  private final PieceAudit pieces;
  private final FactKeeper keeper;
  private final LongSupplier nanoTime;
  private final Map<String, Long> drift = new LinkedHashMap<>();

  Checks(
      Bank bank,
      Layout layout,
      Windows windows,
      ReadAudit reads,
      PartAudit parts,
      PieceAudit pieces,
      FactKeeper keeper,
      LongSupplier nanoTime) {
    this.reads = reads;
    this.parts = parts;
    this.pieces = pieces;
    this.bank = bank;
    this.layout = layout;
    this.windows = windows;
    this.keeper = keeper;
    this.nanoTime = nanoTime;
    layout.copies().forEach(copy -> drift.put(copy, 0L));
  }

  /** For each copy, the sum of its latest snapshot less the bank's total. */
  Map<String, Long> drift() {
    return new LinkedHashMap<>(drift);
  }

  boolean hasSharedLimits() {
    return bank.terms().mix().sharedLimits();
  }

  void history(String copy, Window window, TalliedRead reading) {
    List<String> others = List.copyOf(window.histories.keySet());
    window.readAt = others.isEmpty() ? nanoTime.getAsLong() : window.readAt;
    window.histories.put(copy, reading);
    reads.history(copy, window.heartbeat, reading.isGap() ? null : reading.total().watched());
    if (reading.isGap() && reading.covers()) {
      long after = windows.position(windows.commonStart(window, List.of(copy)));
      keeper.learn(SnapshotOnly.of(copy, after, windows.position(window)));
    }
    if (!reading.total().commitsMatchReceipts()) {
      fail(window, Check.COMMITS);
    } else if (others.stream().anyMatch(other -> disagree(window, copy, other))) {
      fail(window, Check.AGREEMENT);
    } else {
      others.forEach(other -> compareBesideHoles(window, copy, other));
    }
  }

  void snapshot(String copy, Window window, TalliedRead reading) {
    Window start = windows.lastSnapshot(window, copy);
    TalliedRead history = windows.between(start, window, copy);
    Tally rows = reading.total().rows();
    Tally earlier = Objects.requireNonNull(start.snapshots.get(copy)).total().rows();
    window.snapshots.put(copy, reading);
    drift.put(copy, rows.sum() - bank.spendable());
    if (!history.isGap() && !earlier.plus(history.total().rows()).equals(rows)) {
      fail(window, copy, reading.total().conserves(bank) ? Check.CONTINUITY : Check.TOTAL);
    }
    // With no history of its own to follow from, a snapshot is held against the others'. To equal
    // one that has failed clears no copy.
    for (String other : window.snapshots.keySet()) {
      PieceTally total = Objects.requireNonNull(window.snapshots.get(other)).total();
      boolean differs =
          window.snapshots.values().stream()
              .anyMatch(one -> !one.total().rows().equals(total.rows()));
      if ((differs || !total.conserves(bank) || !window.failedSnapshots.isEmpty())
          && windows.between(windows.lastSnapshot(window, other), window, other).isGap()) {
        fail(window, other, differs || total.conserves(bank) ? Check.AGREEMENT : Check.TOTAL);
      }
    }
  }

  /** A piece has no total, so it is held against its own past, or else against other copies. */
  void pieceOfSnapshot(String copy, Window window, TalliedRead piece) {
    pieces.judge(copy, window, piece);
  }

  /**
   * Whether the snapshots at a heartbeat are the bank that the log's transfers should have left.
   * Other checks imply it, except after a stretch of which no copy has the history.
   */
  boolean balances(Window window, Join.State join) {
    PieceTally first = window.snapshots.values().iterator().next().total();
    boolean holds =
        first.conserves(bank)
            && first.weight() == join.weight()
            && window.snapshots.values().stream().allMatch(one -> one.total().equals(first));
    if (!holds) {
      window.unbalanced = true;
      keeper.suspect(Check.LEDGER, windows.position(window));
    }
    return holds;
  }

  /**
   * How many operations of a kind some copy's history shows, from the progress through a window.
   */
  long count(OperationKind kind, Window end) {
    return layout.copies().stream()
        .mapToLong(copy -> shown(copy, end, tally -> tally.mix().count(kind)))
        .max()
        .orElseThrow();
  }

  /** What is covered once every check has passed through a window, on so many more transfers. */
  HistoryCoverage coveredThrough(Window end, long transfers) {
    return layout.copies().stream()
        .map(copy -> HistoryCoverage.of(copy, coveredThrough(end, transfers, copy)))
        .reduce(HistoryCoverage.NONE, HistoryCoverage::merge);
  }

  private CopyCoverage coveredThrough(Window end, long transfers, String copy) {
    Replaced before = keeper.facts().part(HistoryCoverage.NONE).on(copy).replaced();
    CopyCoverage covered = CopyCoverage.NONE;
    CopyCoverage sinceSnapshot = CopyCoverage.NONE;
    List<String> replacements = new ArrayList<>();
    long unread = transfers;
    Predicate<String> complete =
        member -> shown(member, end, tally -> tally.transfers().count()) >= transfers;
    for (Window window : windows.unverified()) {
      TalliedRead reading = window.histories.get(copy);
      if (window.ordinal() > end.ordinal() || reading == null) {
        continue;
      }
      if (!reading.covers() || !wasShownByAMember(copy, window, complete)) {
        // No snapshot will follow from the history before a loss.
        sinceSnapshot = CopyCoverage.NONE;
        for (Hole hole :
            reading.holes().stream().filter(one -> !one.replaced()).limit(1).toList()) {
          covered = covered.merge(CopyCoverage.refused(window.ordinal(), hole.refusal()));
        }
        if (reading.covers()) {
          covered = covered.merge(CopyCoverage.refused(window.ordinal(), CopyCoverage.UNSHOWN));
        }
      } else {
        Window start = windows.commonStart(window, List.of(copy));
        sinceSnapshot = sinceSnapshot.merge(CopyCoverage.covering(point(start), point(window)));
        covered = window.snapshots.containsKey(copy) ? covered.merge(sinceSnapshot) : covered;
        unread -= reading.total().transfers().count();
        // Another leader may have counted that far.
        if (window.ordinal() > before.through()) {
          reading.holes().forEach(hole -> replacements.add(hole.replacement()));
        }
      }
    }
    return replacements.isEmpty()
        ? covered
        : covered.merge(
            CopyCoverage.of(new Replaced(end.ordinal(), before.unread() + unread, replacements)));
  }

  /** Whether each commit that a copy's history lacks up to a heartbeat was in some member's. */
  private boolean wasShownByAMember(String copy, Window end, Predicate<String> complete) {
    if (end.history(copy).holes().isEmpty()) {
      return true;
    }
    Window before = windows.commonStart(end, List.of(copy));
    for (Window window : windows.after(before.ordinal())) {
      if (window.ordinal() <= end.ordinal() && isLackedByEveryMember(window, complete)) {
        return false;
      }
    }
    return true;
  }

  private long shown(String copy, Window end, ToLongFunction<PieceTally> count) {
    return windows.unverified().stream()
        .filter(window -> window.ordinal() <= end.ordinal())
        .map(window -> window.histories.getOrDefault(copy, TalliedRead.GAP).total())
        .mapToLong(count)
        .sum();
  }

  /**
   * Members that number commits alike may each have shown a part of the window.
   *
   * @param complete whether a member's history showed as many transfers as the log has
   */
  private boolean isLackedByEveryMember(Window window, Predicate<String> complete) {
    List<List<Hole>> numbered = new ArrayList<>();
    for (String member : layout.members()) {
      // A member that lacks this heartbeat has the window in its next reading.
      List<Hole> holes =
          windows.after(window.ordinal() - 1).stream()
              .filter(one -> one.histories.containsKey(member))
              .findFirst()
              .orElseThrow()
              .history(member)
              .holes();
      if (holes.isEmpty() || (Hole.isOnlyABreak(holes) && complete.test(member))) {
        return false;
      } else if (layout.isNumbered(member)) {
        numbered.add(holes);
      }
    }
    return numbered.stream().reduce(Hole::common).map(left -> !left.isEmpty()).orElse(true);
  }

  private Point point(Window window) {
    return new Point(window.ordinal(), windows.position(window));
  }

  private boolean disagree(Window end, String copy, String other) {
    Window start = windows.commonStart(end, List.of(copy, other));
    TalliedRead mine = windows.between(start, end, copy);
    TalliedRead theirs = windows.between(start, end, other);
    boolean alike = layout.promisesPositions(copy) && layout.promisesPositions(other);
    boolean renumbered = alike && end.own(copy) != end.own(other);
    if (mine.isGap() || theirs.isGap()) {
      return renumbered;
    }
    return renumbered || differ(mine, theirs, layout.isNumbered(copy) && layout.isNumbered(other));
  }

  private static boolean differ(TalliedRead mine, TalliedRead theirs, boolean numbered) {
    return !mine.total().transfers().equals(theirs.total().transfers())
        || !mine.total().rows().equals(theirs.total().rows())
        || (numbered && mine.total().placed() != theirs.total().placed());
  }

  private void compareBesideHoles(Window end, String copy, String other) {
    List<String> both = List.of(copy, other);
    Window start = windows.commonStart(end, both);
    if (both.stream().allMatch(layout::isNumbered) && !windows.holes(start, end, both).isEmpty()) {
      parts.read(
          start,
          end,
          copy,
          other,
          (mine, theirs) -> {
            if (!mine.isGap() && !theirs.isGap() && differ(mine, theirs, true)) {
              fail(end, Check.AGREEMENT);
            }
          });
    }
  }

  /** What a copy serves beside a hole may show the cause, also where no tally could be compared. */
  private void doubtPartsBefore(Window end, Check check) {
    for (Window window : windows.unverified()) {
      if (window.ordinal() <= end.ordinal()
          && window.failure == null
          && window.histories.values().stream()
              .anyMatch(reading -> reading.isGap() && !reading.pieces().isEmpty())) {
        window.failure = new Window.Failure(check, keeper.now());
      }
    }
  }

  private void fail(Window window, Check check) {
    window.contradicted = true;
    keeper.suspect(check, windows.position(window));
    doubtPartsBefore(window, check);
    if (window.failure == null) {
      window.failure = new Window.Failure(check, keeper.now());
    }
  }

  private void fail(Window window, String copy, Check check) {
    keeper.suspect(check, windows.position(window));
    doubtPartsBefore(window, check);
    window.failedSnapshots.putIfAbsent(copy, new Window.Failure(check, keeper.now()));
  }
}

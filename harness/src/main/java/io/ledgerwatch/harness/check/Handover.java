package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps the {@link PassedWindows} in the facts up to date, for the next leader. That goes on after
 * a finding, which stops the progress, up to the first window that has failed.
 */
final class Handover {
  /** A new leader reads a few seconds with fewer transfers in moments, so those are not saved. */
  private static final long LEAST_TRANSFERS = 1_000_000;

  /** Every auditor writes its facts whole, a few times a second. */
  private static final long MOST_BYTES = 2 << 20;

  private final Windows windows;
  private final Map<String, CopyAudit> copies;
  private final IntentLogAudit ledger;
  private final FactKeeper keeper;
  private long lookedAt;

  Handover(
      Windows windows, Map<String, CopyAudit> copies, IntentLogAudit ledger, FactKeeper keeper) {
    this.windows = windows;
    this.copies = copies;
    this.ledger = ledger;
    this.keeper = keeper;
  }

  /**
   * Saves the work up to the last snapshot or checkpoint that the ledger check has cleared, if that
   * is new.
   *
   * @param lags whether the progress is further behind than usual
   */
  void advance(boolean lags) {
    long verified = windows.verified().ordinal();
    PassedWindows saved = keeper.facts().part(PassedWindows.NONE);
    if (!saved.windows().isEmpty() && saved.verified() < verified) {
      keeper.learn(Facts.of(new PassedWindows(verified, List.of(), List.of())));
    }
    // The snapshot at the close's last heartbeat takes in the slots, whose tallies are not saved.
    CloseWork.Last last = keeper.facts().part(CloseWork.NONE).last();
    long through = Math.min(ledger.cleared(), last == null ? Long.MAX_VALUE : last.horizon() - 1);
    if (through <= lookedAt) {
      return;
    }
    Window end =
        windows.reach(window -> window.isSound() && window.ordinal() <= through, this::isAStart);
    if (end.ordinal() > Math.max(lookedAt, verified)
        && Takeover.precedesAnyFork(end.heartbeat, keeper.facts())
        && (lags || transfersUpTo(end) > LEAST_TRANSFERS)) {
      lookedAt = end.ordinal();
      save(end);
    }
  }

  private boolean isAStart(Window window) {
    return (window.snapshot || window.checkpoint) && ledger.isSavedAt(window);
  }

  private long transfersUpTo(Window end) {
    return windows.unverified().stream()
        .filter(window -> window.ordinal() <= end.ordinal())
        .flatMap(window -> window.histories.values().stream().limit(1))
        .mapToLong(history -> history.total().transfers().count())
        .sum();
  }

  private void save(Window end) {
    List<PassedWindow> passed = new ArrayList<>();
    for (Window window : windows.unverified()) {
      if (window.ordinal() <= end.ordinal()) {
        passed.add(PassedWindow.of(window, reads(window)));
      }
    }
    if (passed.stream().mapToLong(one -> one.tallies().length()).sum() <= MOST_BYTES) {
      Stream<Window> next =
          windows.unverified().stream()
              .filter(window -> window.ordinal() < end.ordinal())
              .filter(window -> window.snapshot && ledger.isSavedAt(window))
              .limit(1);
      List<PassedWindows.Joined> joined =
          Stream.concat(next, Stream.of(end))
              .map(window -> PassedWindows.Joined.of(window, ledger.savedAt(window).orElseThrow()))
              .toList();
      keeper.learn(Facts.of(new PassedWindows(windows.verified().ordinal(), passed, joined)));
    }
  }

  /**
   * A history with a gap is left out, so the next leader reads that copy again from there. It also
   * takes the snapshots that have not been read yet.
   */
  private Map<String, PassedWindow.Read> reads(Window window) {
    Map<String, PassedWindow.Read> reads = new HashMap<>();
    copies.forEach(
        (copy, audit) -> {
          TalliedRead history = window.histories.getOrDefault(copy, TalliedRead.GAP);
          TalliedRead snapshot = window.snapshots.get(copy);
          if (!history.isGap() && window.ordinal() <= audit.historyThrough()) {
            reads.put(
                copy,
                new PassedWindow.Read(
                    history.pieces().get(0).after(),
                    window.own(copy),
                    history.total(),
                    snapshot == null ? null : snapshot.total()));
          }
        });
    return reads;
  }
}

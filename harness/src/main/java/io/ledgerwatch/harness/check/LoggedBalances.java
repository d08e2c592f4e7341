package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.PossibleBalances;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;

/**
 * Holds a piece of a snapshot against the intent log, where no copy has a past left to judge it.
 */
final class LoggedBalances {

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  private record Owed(String copy, Window window, Piece piece, Runnable done) {}

  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final IntentLogReader log;
  private final IntentLogAudit ledger;
  private final IntSupplier heartbeatsSent;
  private final Duration patience;
  private final List<Owed> waiting = new ArrayList<>();

  /** By how many heartbeats had been sent, how far each stream's outcomes were known. */
  private final NavigableMap<Integer, Map<Long, Long>> decided = new TreeMap<>();

  LoggedBalances(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      IntentLogReader log,
      IntentLogAudit ledger,
      IntSupplier heartbeatsSent,
      Duration patience) {
    this.patience = patience;
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    this.log = log;
    this.ledger = ledger;
    this.heartbeatsSent = heartbeatsSent;
  }

  void marked(Window window) {
    Map.Entry<Integer, Map<Long, Long>> before = decided.lowerEntry(window.sent);
    if (before != null) {
      window.decidedBefore = window.snapshot ? before.getValue() : Map.of();
      decided.headMap(before.getKey()).clear();
    }
    decided.put(heartbeatsSent.getAsInt(), ledger.decided());
  }

  void judge(String copy, Window window, Piece piece, Runnable done) {
    waiting.add(new Owed(copy, window, piece, done));
  }

  /** {@code balances} checks a window's snapshots against the log, and bars a pass if they fail. */
  void advance(BiPredicate<Window, Join.State> balances) {
    for (Owed owed : List.copyOf(waiting)) {
      Window later =
          windows.after(owed.window.ordinal()).stream()
              .filter(one -> one.ordinal() <= ledger.cleared() && ledger.isSavedAt(one))
              .filter(one -> one.snapshots.size() == auditors.layout().copies().size())
              .findFirst()
              .orElse(null);
      if (later != null) {
        waiting.remove(owed);
        Join.State join = ledger.savedAt(later).orElseThrow();
        if (balances.test(later, join)) {
          compare(owed, later, join, loop.nanoTime() + patience.toNanos());
        } else {
          loop.execute(owed.done);
        }
      }
    }
  }

  private void compare(Owed owed, Window later, Join.State join, long giveUpAt) {
    KeyRange range = owed.piece.range();
    Map<Long, Long> before = new HashMap<>(owed.window.decidedBefore);
    ledger
        .savedAt(windows.verified())
        .ifPresent(
            start ->
                start.floors().forEach((stream, floor) -> before.merge(stream, floor, Math::max)));

    CompletableFuture<Capture> served = auditors.captured(List.of(owed.piece), range);
    CompletableFuture<Capture> sound =
        auditors.captured(Objects.requireNonNull(later.snapshots.get(owed.copy)).pieces(), range);
    CompletableFuture<Optional<PossibleBalances>> possible =
        PossibleBalances.read(log, range, before, join, transfer -> side(owed, transfer), loop);
    loop.when(
        CompletableFuture.allOf(served, sound, possible),
        (all, failure) -> {
          if (failure == null && possible.join().isPresent()) {
            file(
                owed,
                possible
                    .join()
                    .orElseThrow()
                    .contradicted(served.join().rowsIn(range), sound.join().rowsIn(range)));
          } else if (loop.nanoTime() - giveUpAt < 0) {
            loop.schedule(BETWEEN_TRIES, () -> compare(owed, later, join, giveUpAt));
            return;
          } else {
            keeper.ruleOutPass(
                new Reason(
                    ReasonCode.HISTORY_LOST,
                    "Part of a snapshot of %s could not be judged. No copy has the history for it, and the nodes that had those rows, or the transfers since, stayed out of reach."
                        .formatted(owed.copy)));
          }
          owed.done.run();
        });
  }

  private PossibleBalances.Side side(Owed owed, Transfer transfer) {
    Layout layout = auditors.layout();
    if (layout.isNumbered(owed.copy)
        && layout.repliesHavePositions()
        && !transfer.settled()
        && transfer.version() > 0) {
      return transfer.version() > owed.window.own(owed.copy)
          ? PossibleBalances.Side.AFTER
          : PossibleBalances.Side.BEFORE;
    }
    return ledger.cameAfter(TransferId.of(transfer), owed.window.ordinal())
        ? PossibleBalances.Side.AFTER
        : PossibleBalances.Side.EITHER;
  }

  private void file(Owed owed, List<WrongReads.Row> wrong) {
    if (!wrong.isEmpty()) {
      long position = windows.position(owed.window);
      keeper.file(
          List.of(new ReadsExhibit(new WrongReads(owed.copy, 1, 0, wrong), position - 1, position)),
          Check.LEDGER,
          keeper.now(),
          List.of("No copy had the history, so the rows were held against the intent log."));
    }
  }
}

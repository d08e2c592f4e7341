package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.facts.FactKeeper;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges what a copy served of a snapshot that it then called collected. Such a piece must be the
 * same rows of its last snapshot, plus its history since. If those are gone too, it must be what
 * another copy has there. Until it is judged its window is not sound.
 */
final class PieceAudit {
  private record Served(String copy, Window window, TalliedRead piece) {
    KeyRange range() {
      return piece.pieces().get(0).range();
    }
  }

  private final Windows windows;
  private final PartAudit parts;
  private final FactKeeper keeper;
  private final Runnable moved;

  /** Those with no past, until every copy has come to their window. */
  private final List<Served> waiting = new ArrayList<>();

  /** Those that failed, until the history that a search needs has been read. */
  private final Map<Served, Window.Failure> wrong = new LinkedHashMap<>();

  PieceAudit(Windows windows, PartAudit parts, FactKeeper keeper, Runnable moved) {
    this.windows = windows;
    this.parts = parts;
    this.keeper = keeper;
    this.moved = moved;
  }

  void judge(String copy, Window window, TalliedRead piece) {
    Served served = new Served(copy, window, piece);
    long start = windows.lastSnapshot(window, copy).own(copy);
    window.partsOwed++;
    parts.tally(
        Piece.snapshot(copy, served.range(), start),
        was ->
            parts.tally(
                Piece.history(copy, served.range(), start, window.own(copy)),
                since -> {
                  if (was.isGap() || since.isGap()) {
                    waiting.add(served);
                    moved.run();
                  } else {
                    require(served, was.plus(since).total().rows(), Check.CONTINUITY);
                  }
                }));
  }

  /** Takes the window through which every copy has been read. */
  void advance(long readThrough) {
    for (Served served : List.copyOf(wrong.keySet())) {
      if (served.window.readOn().contains(served.copy)) {
        served.window.wrongPieces.putIfAbsent(served.copy, served.piece);
        served.window.failedSnapshots.putIfAbsent(served.copy, wrong.remove(served));
        served.window.partsOwed--;
      }
    }
    List<Served> due =
        waiting.stream().filter(served -> served.window.ordinal() <= readThrough).toList();
    waiting.removeAll(due);
    for (Served served : due) {
      ask(
          served,
          served.window.positions.keySet().stream()
              .filter(peer -> !peer.equals(served.copy))
              .sorted()
              .toList());
    }
  }

  private void ask(Served served, List<String> peers) {
    if (peers.isEmpty()) {
      keeper.ruleOutPass(
          new Reason(
              ReasonCode.HISTORY_LOST,
              "%s gave a part of its snapshot at version %d. Neither its history nor another copy was left to check that against."
                  .formatted(served.copy, windows.position(served.window))));
      done(served);
      return;
    }
    String peer = peers.get(0);
    parts.tally(
        Piece.snapshot(peer, served.range(), served.window.own(peer)),
        theirs -> {
          if (theirs.isGap()) {
            ask(served, peers.subList(1, peers.size()));
          } else {
            require(served, theirs.total().rows(), Check.AGREEMENT);
          }
        });
  }

  private void require(Served served, Tally right, Check check) {
    if (served.piece.total().rows().equals(right)) {
      done(served);
    } else {
      keeper.suspect(check, windows.position(served.window));
      wrong.put(served, new Window.Failure(check, keeper.now()));
      moved.run();
    }
  }

  private void done(Served served) {
    served.window.partsOwed--;
    moved.run();
  }
}

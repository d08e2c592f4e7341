package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.facts.FactKeeper;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Judges what a copy served of a snapshot that it then called collected. Such a piece must be the
 * same rows of its last snapshot, plus its history since. If those are gone too, it must be what
 * another copy has there, or what follows from the past of that. Until it is judged its window is
 * not sound. Where no copy has either, the intent log judges it.
 */
final class PieceAudit {
  private record Served(String copy, Window window, TalliedRead piece) {}

  private final Windows windows;
  private final PartAudit parts;
  private final LoggedBalances logged;
  private final FactKeeper keeper;
  private final Runnable moved;

  /** Those with no past, until every copy has come to their window. */
  private final List<Served> waiting = new ArrayList<>();

  /** Those that failed, until the history that a search needs has been read. */
  private final Map<Served, Window.Failure> wrong = new LinkedHashMap<>();

  PieceAudit(
      Windows windows, PartAudit parts, LoggedBalances logged, FactKeeper keeper, Runnable moved) {
    this.windows = windows;
    this.parts = parts;
    this.logged = logged;
    this.keeper = keeper;
    this.moved = moved;
  }

  void judge(String copy, Window window, TalliedRead piece) {
    Served served = new Served(copy, window, piece);
    window.partsOwed++;
    byItsPast(
        copy,
        served,
        () -> {
          waiting.add(served);
          moved.run();
        });
  }

  /** Takes a piece that is known not to follow from its past. */
  void fail(String copy, Window window, TalliedRead piece) {
    window.partsOwed++;
    fail(new Served(copy, window, piece), Check.CONTINUITY);
  }

  private void byItsPast(String copy, Served served, Runnable ifGone) {
    long start = windows.lastSnapshot(served.window, copy).own(copy);
    tally(
        served,
        range -> Piece.snapshot(copy, range, start),
        was ->
            tally(
                served,
                range -> Piece.history(copy, range, start, served.window.own(copy)),
                since -> {
                  if (was.isGap() || since.isGap()) {
                    ifGone.run();
                  } else if (copy.equals(served.copy)) {
                    require(served, was.plus(since).total().rows(), Check.CONTINUITY);
                  } else {
                    requireByAPeersPast(served, was.plus(since).total().rows());
                  }
                }));
  }

  /** Tallies the same keys as were served. One answer may have had several ranges of them. */
  private void tally(Served served, Function<KeyRange, Piece> work, Consumer<TalliedRead> done) {
    List<TalliedRead> read = new ArrayList<>();
    for (Piece piece : served.piece.pieces()) {
      parts.tally(
          work.apply(piece.range()),
          one -> {
            read.add(one);
            if (read.size() == served.piece.pieces().size()) {
              done.accept(read.stream().reduce(TalliedRead::plus).orElseThrow());
            }
          });
    }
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
      byTheLog(served);
      return;
    }
    String peer = peers.get(0);
    tally(
        served,
        range -> Piece.snapshot(peer, range, served.window.own(peer)),
        theirs -> {
          if (theirs.isGap()) {
            byItsPast(peer, served, () -> ask(served, peers.subList(1, peers.size())));
          } else {
            require(served, theirs.total().rows(), Check.AGREEMENT);
          }
        });
  }

  private void require(Served served, Tally right, Check check) {
    if (served.piece.total().rows().equals(right)) {
      done(served);
    } else {
      fail(served, check);
      moved.run();
    }
  }

  private void fail(Served served, Check check) {
    keeper.suspect(check, windows.position(served.window));
    wrong.put(served, new Window.Failure(check, keeper.now()));
  }

  /** No copy has those rows for a search, so the log has to name the wrong one. */
  private void requireByAPeersPast(Served served, Tally right) {
    if (served.piece.total().rows().equals(right)) {
      done(served);
    } else {
      keeper.suspect(Check.AGREEMENT, windows.position(served.window));
      byTheLog(served);
    }
  }

  private void byTheLog(Served served) {
    for (Piece piece : served.piece.pieces()) {
      served.window.partsOwed++;
      logged.judge(served.copy, served.window, piece, () -> done(served));
    }
    done(served);
  }

  private void done(Served served) {
    served.window.partsOwed--;
    moved.run();
  }
}

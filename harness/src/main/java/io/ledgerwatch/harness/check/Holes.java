package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.copy.HistoryEdges;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.CopyCoverage;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds out which part of a copy's history is gone, and whether it was replaced or lost. */
final class Holes {
  /**
   * A loss is no reason to stop, as another leader may have covered that stretch. A copy that loses
   * its history this often keeps too little, and the gaps would have no bound.
   */
  private static final int MAX_LOSSES = 8;

  private final Auditors auditors;
  private final FactKeeper keeper;
  private final String copy;
  private final List<String> holders;
  private final Set<Hole> known = new LinkedHashSet<>();

  /** The one of them that last answered. */
  private String holder;

  Holes(Auditors auditors, FactKeeper keeper, String copy) {
    this.auditors = auditors;
    this.keeper = keeper;
    this.copy = copy;
    holders = auditors.layout().historyHolders(copy);
    holder = holders.get(0);
  }

  /** The state of the history that serves the copy. */
  CompletableFuture<CopyState> state() {
    return stateFrom(0)
        .thenApply(
            state -> {
              if (state.history().isEmpty() && !coverage().served().isEmpty()) {
                throw unavailable("it cannot tell now which history it has");
              }
              return state;
            });
  }

  private CompletableFuture<CopyState> stateFrom(int index) {
    CompletableFuture<CopyState> state =
        auditors
            .state(holders.get(index))
            .thenApply(
                answer -> {
                  holder = holders.get(index);
                  return answer;
                });
    return index + 1 == holders.size()
        ? state
        : state.exceptionallyCompose(away -> stateFrom(index + 1));
  }

  List<Hole> in(Piece work) {
    return known.stream().filter(hole -> hole.spoils(work)).toList();
  }

  /** The parts of some work that lie in no hole, in order. */
  List<Piece> served(Piece work) {
    List<Piece> left = List.of(work);
    for (Hole hole : known) {
      left = hole.cut(left);
    }
    return left;
  }

  /** Notes that a history was served from a position. A cache may serve what the store does not. */
  void sawServed(CopyState state, long position) {
    CopyCoverage seen =
        CopyCoverage.serving(state.history(), Math.max(position, state.historyStart()));
    keeper.learn(Facts.of(HistoryCoverage.of(copy, seen)));
  }

  /** Whether the copy has served another history, and none of this one yet. */
  boolean isNew(CopyState state) {
    return !coverage().served().isEmpty() && !coverage().served().containsKey(state.history());
  }

  /** Gives up the positions up to one, which the copy now uses for other commits. */
  void renumbered(CopyState state, long through) {
    add(
        state,
        new Hole(0, through, replacement(state.begunAt(CopyState.NOT_RECORDED), 0, through), ""));
  }

  /** Adds the first hole in a piece that was refused as "collected", if it has one. */
  CompletableFuture<Void> search(Piece refused, String why) {
    KeyRange key = KeyRange.single(refused.range().from());
    return state()
        .thenCompose(
            state ->
                firstLacked(key, refused, state.historyStart())
                    .thenCompose(
                        lacked ->
                            lacked > refused.through()
                                ? completedFuture(null)
                                : measure(key, state, lacked - 1, why)))
        .thenRun(this::giveUpIfTooMany);
  }

  /** Above the piece if it is all served. */
  private CompletableFuture<Long> firstLacked(KeyRange key, Piece piece, long start) {
    long after = piece.after();
    return after < start
        ? completedFuture(after + 1)
        : edges(key).firstLacked(after, piece.through());
  }

  /** A new history that serves nothing yet has not shown where it starts. */
  private CompletableFuture<Void> measure(KeyRange key, CopyState before, long after, String why) {
    long from = Math.max(after + 1, before.historyStart());
    CompletableFuture<Long> newest = auditors.newest(holder);
    CompletableFuture<Long> served = newest.thenCompose(last -> edges(key).firstServed(from, last));
    return served
        .thenCompose(measured -> state())
        .thenAccept(
            now -> {
              Hole hole =
                  new Hole(after, served.join(), replacement(now, after, served.join()), why);
              if (now.history().equals(before.history())
                  && (hole.through() < newest.join() || !hole.replaced())) {
                add(now, hole);
              }
            });
  }

  private void add(CopyState state, Hole hole) {
    known.add(hole);
    sawServed(state, hole.through());
  }

  private String replacement(CopyState state, long after, long through) {
    long from = Math.max(through, state.historyStart());
    boolean begunThere =
        from <= state.historyBegan() && coverage().isReplacement(state.history(), from);
    return state.breaks().stream()
        .filter(at -> after < at && at <= through)
        .map(at -> "the crash at " + at)
        .findFirst()
        .orElse(begunThere ? state.history() : "");
  }

  private void giveUpIfTooMany() {
    List<Hole> lost = known.stream().filter(hole -> !hole.replaced()).toList();
    if (lost.stream().map(Hole::through).distinct().count() > MAX_LOSSES) {
      Hole first = lost.get(0);
      keeper.ruleOutPass(
          keeper
              .facts()
              .part(HistoryCoverage.NONE)
              .lost(copy, first.after(), first.through(), first.refusal()));
    }
  }

  private HistoryEdges edges(KeyRange key) {
    return new HistoryEdges(
        (after, through) -> auditors.read(Piece.history(holder, key, after, through)));
  }

  private CopyCoverage coverage() {
    return keeper.facts().part(HistoryCoverage.NONE).on(copy);
  }

  static StoreException unavailable(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why);
  }
}

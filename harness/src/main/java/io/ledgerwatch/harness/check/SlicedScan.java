package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.PieceSet;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;

/**
 * A slow snapshot that is read in several waves of small calls, always in the same order. Each
 * slice is held against the last snapshot and the history since, as soon as it comes. So damage at
 * rest waits for one reading and one wave, and not for two readings.
 *
 * <p>This only makes a check fail sooner. The whole snapshot is judged as ever, so a slice whose
 * past is not at hand is simply left to that.
 */
final class SlicedScan {
  static final int WAVES = 8;

  private final Loop loop;
  private final Auditors auditors;
  private final String copy;
  private final int atOnce;
  private final List<PieceSet> calls = new ArrayList<>();
  private final Queue<TalliedRead> unjudged = new ArrayDeque<>();
  private final Map<Piece, Tally> expected = new HashMap<>();
  private final Duration patience;
  private boolean stalled;
  private boolean divides = true;
  private boolean askedForThePast;

  SlicedScan(Loop loop, Auditors auditors, Piece accounts, int atOnce, Duration patience) {
    this.patience = patience;
    this.loop = loop;
    this.auditors = auditors;
    this.atOnce = atOnce;
    copy = accounts.copy();
    Layout layout = auditors.layout();
    List<Piece> pieces = layout.split(accounts);
    int cuts = Math.min(WAVES, 1 + (WAVES * atOnce - 1) / pieces.size());
    for (PieceSet set : auditors.sets(pieces)) {
      for (Piece piece : set.pieces()) {
        layout
            .cut(piece, cuts)
            .forEach(slice -> calls.add(new PieceSet(List.of(slice), set.cell(), set.turn())));
      }
    }
    calls.sort(Comparator.comparingLong(call -> call.first().range().from()));
    // In key order, every auditor would ask the same storage node at once.
    Collections.shuffle(calls, new Random(0));
  }

  /** One for each slice, in the order in which they are to be made. */
  List<PieceSet> calls() {
    return calls;
  }

  /** In key order. */
  List<Piece> slices() {
    return calls.stream()
        .map(PieceSet::first)
        .sorted(Comparator.comparingLong(slice -> slice.range().from()))
        .toList();
  }

  /** No more than a whole reading makes, so the copy is no busier than it was. */
  int callsAtOnce() {
    return Math.min(atOnce, 1 + (calls.size() - 1) / WAVES);
  }

  /** The time with no slice after which it has stalled. */
  Duration patience() {
    return patience;
  }

  /** A copy that was away meanwhile says nothing about slices. */
  void stalled() {
    long since = loop.nanoTime() - patience.toNanos();
    stalled = true;
    divides &= auditors.scanningNanos(copy, since) < patience.toNanos() / 2;
  }

  boolean hasStalled() {
    return stalled;
  }

  /** False if one slice has taken much of the time that the whole does. */
  boolean divides() {
    return divides;
  }

  void take(TalliedRead slice) {
    unjudged.add(slice);
  }

  /** Hands on each slice so far that is wrong. The copy's history must be read through the end. */
  void judge(Windows windows, Window end, Runnable moved, Consumer<TalliedRead> wrong) {
    if (!askedForThePast) {
      askedForThePast = true;
      Window start = windows.lastSnapshot(end, copy);
      expect(
          Objects.requireNonNull(start.snapshots.get(copy)),
          windows.between(start, end, copy),
          moved);
    }
    while (!expected.isEmpty() && !unjudged.isEmpty()) {
      TalliedRead slice = unjudged.remove();
      if (!slice.total().rows().equals(expected.get(slice.pieces().get(0)))) {
        wrong.accept(slice);
      }
    }
  }

  private void expect(TalliedRead base, TalliedRead history, Runnable moved) {
    // To read the base again would take as long as this snapshot does.
    if (history.isGap() || !auditors.holds(base.pieces())) {
      return;
    }
    List<Piece> slices = slices();
    List<Piece> past = new ArrayList<>(base.pieces());
    past.addAll(inFewCalls(history));
    loop.when(
        auditors.parts(
            past,
            KeyRange.table(Keys.ACCOUNTS),
            slices.stream().mapToLong(slice -> slice.range().from()).toArray()),
        (parts, failure) -> {
          // Second answers count only if they add up to the first.
          Tally whole = base.total().rows().plus(history.total().rows());
          if (failure == null && parts.stream().reduce(Tally.ZERO, Tally::plus).equals(whole)) {
            for (int i = 0; i < slices.size(); i++) {
              expected.put(slices.get(i), parts.get(i));
            }
            moved.run();
          }
        });
  }

  /** History that a copy can list again is not kept, and need not be asked for window by window. */
  private List<Piece> inFewCalls(TalliedRead history) {
    Layout layout = auditors.layout();
    return layout.kind(copy).oldReads() && layout.listsCommits(copy)
        ? layout.split(
            Piece.history(copy, KeyRange.table(Keys.ACCOUNTS), history.after(), history.through()))
        : history.pieces();
  }
}

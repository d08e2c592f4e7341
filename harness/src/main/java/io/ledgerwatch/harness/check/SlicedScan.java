package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.PieceSet;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * A slow snapshot that is read in several waves of small calls, each of which gets a {@link
 * SliceCheck} at once. So damage at rest waits for one reading and one wave, and not for two
 * readings.
 */
final class SlicedScan {
  static final int WAVES = 8;

  private final Loop loop;
  private final Auditors auditors;
  private final String copy;
  private final int atOnce;
  private final List<PieceSet> calls;
  private final SliceCheck check;
  private final Duration patience;
  private boolean stalled;
  private boolean divides = true;

  /** Takes the {@link ScanOrder#ofSlices} of any snapshot of the copy. */
  SlicedScan(
      Loop loop,
      Auditors auditors,
      Piece accounts,
      List<PieceSet> order,
      int atOnce,
      Duration patience) {
    this.patience = patience;
    this.loop = loop;
    this.auditors = auditors;
    this.atOnce = atOnce;
    copy = accounts.copy();
    calls =
        order.stream()
            .map(
                call ->
                    new PieceSet(
                        List.of(accounts.within(call.first().range())), call.cell(), call.turn()))
            .toList();
    check = new SliceCheck(loop, auditors, slices());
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

  SliceCheck check() {
    return check;
  }
}

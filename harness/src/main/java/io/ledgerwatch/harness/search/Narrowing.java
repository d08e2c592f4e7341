package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.TalliedRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The versions of a failed window whose rows a search needs. A slice in which every copy has the
 * same tally, and in which that passes the commit check, is left out. What a search can still need
 * from such a slice is the transfer before a wrong one, and another receipt of the same transfer.
 * If the wrong slices are more than the leader has room for, the earliest are taken.
 *
 * @param readings each distinct reading, whole ones first; none if all of the window is needed
 * @param chosen a bit for each slice that is needed
 * @param leavesOutDifferences whether slices in which the copies differ did not fit
 * @param withTransfers a bit for each slice in which all copies are alike and show a transfer
 */
record Narrowing(
    List<Sliced> readings, long chosen, boolean leavesOutDifferences, long withTransfers) {
  static final Narrowing NONE = new Narrowing(List.of(), -1, false, 0);

  /**
   * One reading, tallied slice by slice.
   *
   * @param numbered whether it lists each commit at the members' position
   */
  record Sliced(TalliedRead reading, Versions cut, List<PieceTally> slices, boolean numbered) {
    boolean isLike(Sliced other, int slice) {
      PieceTally mine = slices.get(slice);
      PieceTally theirs = other.slices.get(slice);
      return (numbered && other.numbered)
          ? mine.equals(theirs)
          : mine.rows().equals(theirs.rows()) && mine.transfers().equals(theirs.transfers());
    }

    /** Whether the slice lies wholly in a gap of its copy's history. */
    boolean lacks(int slice) {
      return reading.isGap()
          && reading.pieces().stream()
              .noneMatch(
                  piece ->
                      Math.max(piece.after(), cut.after(slice))
                          < Math.min(piece.through(), cut.through(slice)));
    }
  }

  /**
   * Takes each distinct reading. The last version has the heartbeat.
   *
   * @param room in transfers. Half of it is left for the slices that the wrong ones need
   */
  static Narrowing of(List<Sliced> readings, long room) {
    long wrongTransfers = 0;
    boolean allFit = true;
    List<Integer> wrong = new ArrayList<>();
    long withTransfers = 0;
    for (int slice = 0; slice < Versions.SLICES; slice++) {
      long transfers = transfers(readings, slice);
      if (isWrong(readings, slice)) {
        wrongTransfers += transfers;
        allFit &= wrong.isEmpty() || wrongTransfers <= room / 2;
        if (allFit) {
          wrong.add(slice);
        }
      } else if (transfers > 0) {
        withTransfers |= 1L << slice;
      }
    }
    long last = 0;
    for (Sliced one : readings) {
      last |= 1L << one.cut.slice(one.reading.through());
    }
    return new Narrowing(readings, last, !allFit && readings.size() > 1, withTransfers).with(wrong);
  }

  private static long transfers(List<Sliced> readings, int slice) {
    return readings.stream()
        .mapToLong(one -> one.slices.get(slice).transfers().count())
        .max()
        .orElse(0);
  }

  private static boolean isWrong(List<Sliced> all, int slice) {
    List<Sliced> serving = all.stream().filter(one -> !one.lacks(slice)).toList();
    return serving.stream()
        .anyMatch(
            one ->
                !one.slices.get(slice).commitsMatchReceipts()
                    || !serving.stream().allMatch(other -> one.isLike(other, slice)));
  }

  /** How many transfers a copy has in the chosen slices, at most. */
  long transfers() {
    return IntStream.range(0, Versions.SLICES)
        .filter(slice -> (chosen >>> slice & 1) != 0)
        .mapToLong(slice -> transfers(readings, slice))
        .sum();
  }

  /** What is needed of one of the readings. */
  Versions versions(TalliedRead reading) {
    return new Versions(sliced(reading).map(Sliced::cut).orElse(Versions.ALL).ends(), chosen);
  }

  /** The pieces whose slices were tallied for one of the readings. */
  List<Piece> pieces(TalliedRead reading) {
    return sliced(reading)
        .map(Sliced::reading)
        .filter(sliced -> sliced.copy().equals(reading.copy()))
        .orElse(reading)
        .pieces();
  }

  private Optional<Sliced> sliced(TalliedRead reading) {
    return readings.stream().filter(one -> one.reading.total().equals(reading.total())).findFirst();
  }

  /** Adds every slice in which the receipt of one of some transfers was written. */
  CompletableFuture<Narrowing> withReceiptsOf(Auditors auditors, List<TransferId> ids, int slots) {
    boolean oneSpeaksForAll =
        !leavesOutDifferences && readings.stream().noneMatch(one -> one.reading.isGap());
    return Futures.all(
            readings.stream()
                .limit(oneSpeaksForAll ? 1 : readings.size())
                .map(Sliced::reading)
                .flatMap(
                    speaker ->
                        ids.stream()
                            .map(id -> writesOf(auditors, speaker.pieces(), id, slots))
                            .map(read -> read.thenApply(rows -> slicesOf(speaker, rows, ids))))
                .toList())
        .thenApply(slices -> with(slices.stream().flatMap(List::stream).toList()));
  }

  /** A receipt that is not in its own slot may be in any other of its stream. */
  private static CompletableFuture<Capture> writesOf(
      Auditors auditors, List<Piece> pieces, TransferId id, int slots) {
    return auditors
        .captured(pieces, KeyRange.single(Streams.slotKey(id.stream(), id.sequence(), slots)))
        .thenCompose(
            own ->
                IntStream.range(0, receipts(own).size())
                        .mapToObj(receipts(own)::id)
                        .anyMatch(id::equals)
                    ? CompletableFuture.completedFuture(own)
                    : auditors.captured(pieces, Streams.slotKeys(id.stream())));
  }

  private static Receipts receipts(Capture slots) {
    return Receipts.of(slots, 0, Streams.MAX_SLOTS, stream -> true);
  }

  /** The slices in which a reading's slots took the receipts of some transfers. */
  List<Integer> slicesOf(TalliedRead reading, Capture slots, List<TransferId> ids) {
    Receipts shown = receipts(slots);
    Versions cut = versions(reading);
    return IntStream.range(0, shown.size())
        .filter(i -> ids.contains(shown.id(i)))
        .mapToObj(i -> cut.slice(shown.positions().get(i)))
        .toList();
  }

  /** Adds some slices, each with the last sound one before it that has a transfer. */
  Narrowing with(List<Integer> slices) {
    long more = chosen;
    for (int slice : slices) {
      more |= 1L << slice | Long.highestOneBit(withTransfers & ((1L << slice) - 1));
    }
    return new Narrowing(readings, more, leavesOutDifferences, withTransfers);
  }
}

package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The versions of a failed window whose rows a search needs. A slice in which every copy has the
 * same tally, and in which that passes the commit check, is left out. What a search can still need
 * from such a slice is the transfer before a wrong one, and another receipt of the same transfer.
 * If the wrong slices are more than the leader has room for, the earliest are taken.
 *
 * @param cuts by the tally of a copy's whole window, how that is cut
 * @param chosen a bit for each slice that is needed
 * @param speakers the copies that speak for all in the slices that are left out
 * @param withTransfers a bit for each slice in which all copies are alike and show a transfer
 */
record Narrowing(
    Map<PieceTally, Versions> cuts, long chosen, List<TalliedRead> speakers, long withTransfers) {
  static final Narrowing NONE = new Narrowing(Map.of(), -1, List.of(), 0);

  /** A window with no more transfers than this is quicker to fetch than to narrow. */
  static final long WHOLE_TRANSFERS = 20_000;

  /** At most what one transfer's changes take of an answer. */
  private static final long TRANSFER_BYTES = 128;

  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** For a window that cannot be fetched whole, so that there is no quicker way to give up for. */
  private static final Duration ALIGNING_LIMIT = Duration.ofSeconds(20);

  /**
   * One reading, tallied slice by slice.
   *
   * @param numbered whether its copy promises the members' positions
   */
  record Sliced(TalliedRead reading, Versions cut, List<PieceTally> slices, boolean numbered) {
    boolean isLike(Sliced other, int slice) {
      PieceTally mine = slices.get(slice);
      PieceTally theirs = other.slices.get(slice);
      return (numbered && other.numbered)
          ? mine.equals(theirs)
          : mine.rows().equals(theirs.rows()) && mine.transfers().equals(theirs.transfers());
    }
  }

  /**
   * Narrows readings that list every commit of the window. Any others are needed whole, and so are
   * those whose slices cannot be had. Readings of different versions are cut only if they may not
   * fit, as that takes all their receipts.
   */
  static CompletableFuture<Narrowing> of(
      Loop loop, Auditors auditors, Executor slowWork, Map<String, TalliedRead> readings) {
    Layout layout = auditors.layout();
    Map<PieceTally, TalliedRead> byTally = new LinkedHashMap<>();
    readings.values().forEach(reading -> byTally.putIfAbsent(reading.total(), reading));
    List<TalliedRead> distinct = List.copyOf(byTally.values());
    Set<List<Long>> spans =
        readings.values().stream()
            .flatMap(reading -> reading.pieces().stream())
            .map(piece -> List.of(piece.after(), piece.through()))
            .collect(Collectors.toSet());
    boolean alike = spans.size() == 1 && readings.keySet().stream().allMatch(layout::isNumbered);
    long room = auditors.room().answerBytes() / TRANSFER_BYTES;
    long whole = alike ? Math.min(room, WHOLE_TRANSFERS) : room;
    if (readings.values().stream().anyMatch(TalliedRead::isGap)
        || !readings.keySet().stream().allMatch(layout::listsCommits)
        || distinct.stream().allMatch(one -> one.total().transfers().count() <= whole)) {
      return CompletableFuture.completedFuture(NONE);
    }
    Piece first = distinct.get(0).pieces().get(0);
    CompletableFuture<List<Versions>> cuts =
        alike
            ? CompletableFuture.completedFuture(
                Collections.nCopies(distinct.size(), Versions.cut(first.after(), first.through())))
            : new AlignedCuts(loop, auditors, slowWork).of(distinct);
    return auditors
        .patience()
        .within(
            loop,
            alike ? LIMIT : ALIGNING_LIMIT,
            cuts.thenCompose(
                each ->
                    Futures.all(
                        IntStream.range(0, each.size())
                            .mapToObj(i -> slice(auditors, readings, distinct.get(i), each.get(i)))
                            .toList())))
        .thenApply(sliced -> sliced.map(each -> of(each, room)).orElse(NONE));
  }

  private static CompletableFuture<Sliced> slice(
      Auditors auditors, Map<String, TalliedRead> all, TalliedRead reading, Versions cut) {
    boolean numbered =
        all.entrySet().stream()
            .filter(copy -> copy.getValue().total().equals(reading.total()))
            .anyMatch(copy -> auditors.layout().isNumbered(copy.getKey()));
    return auditors
        .slices(reading.pieces(), cut)
        .thenApply(slices -> new Sliced(reading, cut, slices, numbered));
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
    for (int i = 0; i < Versions.SLICES; i++) {
      int slice = i;
      long transfers =
          readings.stream()
              .mapToLong(one -> one.slices.get(slice).transfers().count())
              .max()
              .orElse(0);
      if (readings.stream().anyMatch(one -> isWrong(one, readings, slice))) {
        wrongTransfers += transfers;
        allFit &= wrong.isEmpty() || wrongTransfers <= room / 2;
        if (allFit) {
          wrong.add(slice);
        }
      } else if (transfers > 0) {
        withTransfers |= 1L << slice;
      }
    }
    Map<PieceTally, Versions> cuts = new HashMap<>();
    long last = 0;
    for (Sliced one : readings) {
      cuts.put(one.reading.total(), one.cut);
      long through = one.reading.pieces().stream().mapToLong(Piece::through).max().orElseThrow();
      last |= 1L << one.cut.slice(through);
    }
    List<TalliedRead> all = readings.stream().map(Sliced::reading).toList();
    return new Narrowing(cuts, last, allFit ? all.subList(0, 1) : all, withTransfers).with(wrong);
  }

  private static boolean isWrong(Sliced one, List<Sliced> all, int slice) {
    return !one.slices.get(slice).commitsMatchReceipts()
        || !all.stream().allMatch(other -> one.isLike(other, slice));
  }

  /**
   * Whether slices in which the copies differ did not fit, so that no copy speaks for the others.
   */
  boolean leavesOutDifferences() {
    return speakers.size() > 1;
  }

  /** What is needed of one of the readings. */
  Versions versions(TalliedRead reading) {
    return new Versions(cuts.getOrDefault(reading.total(), Versions.ALL).ends(), chosen);
  }

  /** Adds every slice in which the receipt of one of some transfers was written. */
  CompletableFuture<Narrowing> withReceiptsOf(Auditors auditors, List<TransferId> ids, int slots) {
    return Futures.all(
            speakers.stream()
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
    return new Narrowing(cuts, more, speakers, withTransfers);
  }
}

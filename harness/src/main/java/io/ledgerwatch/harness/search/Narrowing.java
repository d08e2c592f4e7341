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
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The versions of a failed window whose rows a search needs. A slice in which every copy has the
 * same tally, and in which that passes the commit check, is left out. What a search can still need
 * from such a slice is the transfer before a wrong one, and another receipt of the same transfer.
 * If the wrong slices are more than the leader has room for, the earliest are taken.
 *
 * @param speakers the pieces of the copies that speak for all in the slices that are left out
 * @param withTransfers a bit for each slice in which all copies are alike and show a transfer
 */
record Narrowing(Versions versions, List<List<Piece>> speakers, long withTransfers) {
  static final Narrowing NONE = new Narrowing(Versions.ALL, List.of(), 0);

  /** A window with no more transfers than this is quicker to fetch than to narrow. */
  static final long WHOLE_TRANSFERS = 20_000;

  /** At most what one transfer's changes take of an answer. */
  private static final long TRANSFER_BYTES = 128;

  private static final Duration LIMIT = Duration.ofSeconds(2);

  /**
   * Narrows readings that are of the same versions, on copies that promise the same positions. Any
   * others are needed whole, and so are those whose slices cannot be had.
   */
  static CompletableFuture<Narrowing> of(
      Loop loop, Auditors auditors, Map<String, TalliedRead> readings) {
    Map<PieceTally, TalliedRead> distinct = new LinkedHashMap<>();
    readings.values().forEach(reading -> distinct.putIfAbsent(reading.total(), reading));
    Set<List<Long>> spans =
        readings.values().stream()
            .flatMap(reading -> reading.pieces().stream())
            .map(piece -> List.of(piece.after(), piece.through()))
            .collect(Collectors.toSet());
    long room = auditors.room().answerBytes() / TRANSFER_BYTES;
    if (spans.size() != 1
        || readings.values().stream().anyMatch(TalliedRead::isGap)
        || !readings.keySet().stream().allMatch(auditors.layout()::isNumbered)
        || distinct.keySet().stream()
            .allMatch(total -> total.transfers().count() <= Math.min(room, WHOLE_TRANSFERS))) {
      return CompletableFuture.completedFuture(NONE);
    }
    List<List<Piece>> pieces = distinct.values().stream().map(TalliedRead::pieces).toList();
    List<Piece> first = pieces.get(0);
    Versions cut = Versions.cut(first.get(0).after(), first.get(0).through());
    return auditors
        .patience()
        .within(
            loop,
            LIMIT,
            Futures.all(
                distinct.values().stream()
                    .map(reading -> auditors.slices(reading.pieces(), cut))
                    .toList()))
        .thenApply(slices -> slices.map(each -> of(cut, pieces, each, room)).orElse(NONE));
  }

  /**
   * Takes the pieces and the slices of each distinct reading. The last version has the heartbeat.
   *
   * @param room in transfers. Half of it is left for the slices that the wrong ones need
   */
  static Narrowing of(
      Versions cut, List<List<Piece>> pieces, List<List<PieceTally>> readings, long room) {
    long wrongTransfers = 0;
    boolean allFit = true;
    List<Integer> wrong = new ArrayList<>();
    long withTransfers = 0;
    for (int i = 0; i < Versions.SLICES; i++) {
      int slice = i;
      PieceTally one = readings.get(0).get(slice);
      if (!one.commitsMatchReceipts()
          || readings.stream().anyMatch(other -> !other.get(slice).equals(one))) {
        wrongTransfers +=
            readings.stream().mapToLong(its -> its.get(slice).transfers().count()).max().orElse(0);
        allFit &= wrong.isEmpty() || wrongTransfers <= room / 2;
        if (allFit) {
          wrong.add(slice);
        }
      } else if (one.transfers().count() > 0) {
        withTransfers |= 1L << slice;
      }
    }
    return new Narrowing(
            cut.with(cut.slice(pieces.get(0).get(0).through())),
            allFit ? pieces.subList(0, 1) : pieces,
            withTransfers)
        .with(wrong);
  }

  /** Adds every slice in which the receipt of one of some transfers was written. */
  CompletableFuture<Narrowing> withReceiptsOf(Auditors auditors, List<TransferId> ids, int slots) {
    return Futures.all(
            speakers.stream()
                .flatMap(pieces -> ids.stream().map(id -> writesOf(auditors, pieces, id, slots)))
                .toList())
        .thenApply(answers -> with(Capture.join(answers), ids));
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

  Narrowing with(Capture slots, List<TransferId> ids) {
    Receipts shown = receipts(slots);
    return with(
        IntStream.range(0, shown.size())
            .filter(i -> ids.contains(shown.id(i)))
            .mapToObj(i -> versions.slice(shown.positions().get(i)))
            .toList());
  }

  private Narrowing with(List<Integer> slices) {
    Versions more = versions;
    for (int slice : slices) {
      long earlier = withTransfers & ((1L << slice) - 1);
      more =
          earlier == 0
              ? more.with(slice)
              : more.with(slice).with(Long.SIZE - 1 - Long.numberOfLeadingZeros(earlier));
    }
    return new Narrowing(more, speakers, withTransfers);
  }
}

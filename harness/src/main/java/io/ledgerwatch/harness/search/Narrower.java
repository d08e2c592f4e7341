package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.search.Narrowing.Sliced;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the {@link Narrowing} for one search of a window. It cuts the window into slices, and then
 * cuts the slices that are needed again, until those fit the leader's room.
 */
final class Narrower {
  /** A window with no more transfers than this is quicker to fetch than to narrow. */
  private static final long WHOLE_TRANSFERS = 20_000;

  /** At most what one transfer's changes take of an answer. */
  private static final long TRANSFER_BYTES = 128;

  /** Each slice of a history that is worked out from reads costs two scans of the slots. */
  private static final int ENDS_FROM_READS = 12;

  /** Commits that share a position cannot be cut apart, however often that is tried. */
  private static final int MOST_CUTS = 8;

  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** For a window that cannot be fetched whole, so that there is no quicker way to give up for. */
  private static final Duration LONG_LIMIT = Duration.ofSeconds(20);

  private final Loop loop;
  private final Auditors auditors;
  private final Layout layout;
  private final AlignedCuts aligned;
  private final int slots;
  private final Collection<TalliedRead> all;
  private final List<TalliedRead> distinct;
  private final long room;
  private final boolean samePositions;
  private final boolean listed;

  /** The transfers whose receipts a search has asked for. */
  private final Set<TransferId> wanted = new LinkedHashSet<>();

  private int cuts;

  Narrower(
      Loop loop,
      Auditors auditors,
      Executor slowWork,
      int slots,
      Collection<TalliedRead> readings) {
    this.loop = loop;
    this.auditors = auditors;
    this.slots = slots;
    layout = auditors.layout();
    all = readings;
    Map<PieceTally, TalliedRead> byTally = new LinkedHashMap<>();
    readings.stream()
        .sorted(Comparator.comparing(TalliedRead::isGap))
        .forEach(reading -> byTally.putIfAbsent(reading.total(), reading));
    distinct = List.copyOf(byTally.values());
    aligned = new AlignedCuts(loop, auditors, slowWork, slots);
    room = auditors.room().answerBytes() / TRANSFER_BYTES;
    listed = readings.stream().map(TalliedRead::copy).allMatch(layout::listsCommits);
    samePositions =
        readings.stream()
            .allMatch(
                one ->
                    layout.isNumbered(one.copy())
                        && (one.isGap()
                            || (one.after() == distinct.get(0).after()
                                && one.through() == distinct.get(0).through())));
  }

  /** The slices that a search begins with. The whole window is needed if they cannot be had. */
  CompletableFuture<Narrowing> first() {
    long transfers =
        distinct.stream().mapToLong(one -> one.total().transfers().count()).max().orElse(0);
    boolean cheap = samePositions && listed && all.stream().noneMatch(TalliedRead::isGap);
    if (transfers <= (cheap ? Math.min(room, WHOLE_TRANSFERS) : room)) {
      return completedFuture(Narrowing.NONE);
    }
    return auditors
        .patience()
        .within(loop, transfers <= room ? LIMIT : LONG_LIMIT, cutAgain(Narrowing.NONE))
        .thenCompose(cut -> cut.map(this::fitted).orElse(completedFuture(Narrowing.NONE)));
  }

  /** The same or more slices, with every receipt of some transfers. */
  CompletableFuture<Narrowing> widen(Narrowing narrowing, List<TransferId> ids) {
    wanted.addAll(ids);
    return auditors
        .patience()
        .within(loop, LIMIT, narrowing.withReceiptsOf(auditors, ids, slots))
        .thenCompose(
            wider ->
                wider.equals(Optional.of(narrowing))
                    ? completedFuture(narrowing)
                    : wider.map(this::fitted).orElse(completedFuture(Narrowing.NONE)));
  }

  /** The room is a cautious figure, so slices that cannot be cut again are still worth a try. */
  private CompletableFuture<Narrowing> fitted(Narrowing narrowing) {
    if (narrowing.transfers() <= room || cuts >= MOST_CUTS) {
      return completedFuture(narrowing);
    }
    return auditors
        .patience()
        .within(loop, LONG_LIMIT, cutAgain(narrowing))
        .thenCompose(
            finer ->
                finer
                    .filter(some -> some.transfers() < narrowing.transfers())
                    .map(this::fitted)
                    .orElse(completedFuture(narrowing)));
  }

  private CompletableFuture<Narrowing> cutAgain(Narrowing before) {
    cuts++;
    List<Versions> needed = distinct.stream().map(before::versions).toList();
    int free = Versions.SLICES - 1 - needed.get(0).borders().size();
    int most = listed ? free : Math.min(free, ENDS_FROM_READS);
    CompletableFuture<List<List<Long>>> ends =
        samePositions
            ? completedFuture(Collections.nCopies(distinct.size(), evenEnds(needed.get(0), most)))
            : aligned.ends(
                distinct.stream().map(one -> inPieces(one, before.pieces(one))).toList(),
                needed,
                most);
    return ends.thenCompose(
            each ->
                Futures.all(
                    IntStream.range(0, each.size())
                        .mapToObj(i -> slice(distinct.get(i), needed.get(i).cutAgain(each.get(i))))
                        .toList()))
        .thenCompose(
            sliced ->
                Narrowing.of(sliced, room).withReceiptsOf(auditors, List.copyOf(wanted), slots));
  }

  private List<Long> evenEnds(Versions needed, int most) {
    return needed.evenEnds(
        distinct.stream().mapToLong(TalliedRead::after).min().orElseThrow(),
        distinct.stream().mapToLong(TalliedRead::through).max().orElseThrow(),
        most);
  }

  private CompletableFuture<Sliced> slice(TalliedRead reading, Versions cut) {
    boolean lists = layout.listsCommits(reading.copy());
    boolean numbered =
        lists
            && all.stream()
                .anyMatch(
                    one -> one.total().equals(reading.total()) && layout.isNumbered(one.copy()));
    TalliedRead asked = lists ? reading : inPieces(reading, apart(reading.pieces(), cut));
    return auditors
        .slices(asked.pieces(), cut)
        .thenApply(slices -> new Sliced(asked, cut, slices, numbered));
  }

  /**
   * A history that is worked out from reads has all sound commits at the end of its piece. So each
   * slice is worked out anew, as a piece of its own.
   */
  private static List<Piece> apart(List<Piece> pieces, Versions cut) {
    return IntStream.rangeClosed(0, cut.ends().size())
        .boxed()
        .flatMap(slice -> pieces.stream().flatMap(piece -> part(piece, cut, slice)))
        .toList();
  }

  private static Stream<Piece> part(Piece piece, Versions cut, int slice) {
    long after = Math.max(piece.after(), cut.after(slice));
    long through = Math.min(piece.through(), cut.through(slice));
    return after < through
        ? Stream.of(Piece.history(piece.copy(), piece.range(), after, through))
        : Stream.empty();
  }

  private static TalliedRead inPieces(TalliedRead reading, List<Piece> pieces) {
    return new TalliedRead(pieces, reading.total(), reading.holes());
  }
}

package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.search.Mending;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Turns a snapshot that failed a check into exhibits. It bisects the captured rows by key, against
 * an earlier snapshot and the history between, down to the rows that do not follow from those.
 */
final class SnapshotExaminer {
  private static final int WAYS = 64;
  private static final long RAW_ROWS = 40_000;
  private static final int MAX_RANGES = 4;
  private static final int MAX_ROWS = 4;
  private static final Duration LIMIT = Duration.ofSeconds(20);

  /** A snapshot that should lead, through some history, to the one that failed. */
  private record Base(String copy, Window window, TalliedRead snapshot, List<Piece> history) {}

  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final Executor slowWork;
  private final RowWatcher watcher;

  SnapshotExaminer(Auditors auditors, Audit audit, FactKeeper keeper, Executor slowWork) {
    this.loop = audit.scope();
    this.auditors = auditors;
    this.windows = audit.windows();
    this.keeper = keeper;
    this.slowWork = slowWork;
    watcher = new RowWatcher(loop, auditors, windows, keeper);
  }

  /** Files what a copy's snapshot shows. Completes with whether it showed anything. */
  CompletableFuture<Boolean> examine(Window end, String copy, Window.Failure failure) {
    CompletableFuture<List<RowExhibit>> found = CompletableFuture.completedFuture(List.of());
    for (Base base : bases(end, copy)) {
      found =
          found.thenCompose(
              rows ->
                  rows.isEmpty()
                      ? auditors
                          .patience()
                          .within(loop, LIMIT, search(end, copy, base))
                          .thenApply(some -> some.orElse(List.of()))
                      : CompletableFuture.completedFuture(rows));
    }
    List<String> steps =
        List.of(
            "The %s check failed on %s at version %d."
                .formatted(
                    failure.check().name().toLowerCase(Locale.ROOT), copy, windows.position(end)),
            "Bisected the captured snapshot by key, against an earlier one and the history between.",
            "Read the wrong rows again, at the copy's newest version.");
    Consumer<Exhibit> file = row -> keeper.file(List.of(row), failure.check(), failure.at(), steps);
    return found.thenCompose(
        rows -> rows.isEmpty() ? beforeItSpread(end, copy, file) : watch(end, rows, file));
  }

  private CompletableFuture<Boolean> watch(
      Window end, List<RowExhibit> rows, Consumer<Exhibit> file) {
    AddedRows added = new AddedRows(loop, auditors, windows, keeper.judge().setting());
    return Futures.all(
            rows.stream()
                .map(
                    row ->
                        added
                            .place(row)
                            .thenCompose(
                                step -> {
                                  step.ifPresent(file);
                                  return step.isPresent()
                                      ? CompletableFuture.<Void>completedFuture(null)
                                      : watcher.watch(row, end.own(row.copy()), file::accept);
                                }))
                .toList())
        .thenApply(done -> !rows.isEmpty());
  }

  /**
   * By its first snapshot after a gap, a copy's damage may have reached all the others. The first
   * row that went wrong on one of those is then compared at the heartbeat before that.
   */
  private CompletableFuture<Boolean> beforeItSpread(
      Window end, String copy, Consumer<Exhibit> file) {
    Window start = windows.lastSnapshot(end, copy);
    Anomaly first =
        anomalies()
            .filter(one -> !one.accounts().isEmpty() && !one.copies().isEmpty())
            .min(Comparator.comparingLong(Anomaly::goodThrough))
            .orElse(null);
    if (first == null || !windows.between(start, end, copy).isGap()) {
      return CompletableFuture.completedFuture(false);
    }
    String other = first.copies().get(0);
    KeyRange key = KeyRange.single(first.accounts().get(0).account());
    return windows.unverified().stream()
        .filter(one -> one.ordinal() > start.ordinal() && one.ordinal() < end.ordinal())
        .filter(one -> one.readOn().containsAll(List.of(copy, other)))
        .filter(one -> windows.isPlaced(one) && windows.position(one) <= first.goodThrough())
        .reduce((one, later) -> later)
        .map(
            at ->
                auditors
                    .patience()
                    .within(loop, LIMIT, compare(at, copy, other, key))
                    .thenCompose(rows -> watch(at, rows.orElse(List.of()), file)))
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /** Holds a row against another copy's, if that one follows from its own snapshot and history. */
  private CompletableFuture<List<RowExhibit>> compare(
      Window at, String copy, String other, KeyRange key) {
    Window start = windows.lastSnapshot(at, other);
    TalliedRead history = windows.between(start, at, other);
    if (history.isGap()) {
      return CompletableFuture.completedFuture(List.of());
    }
    TalliedRead checked = Objects.requireNonNull(start.snapshots().get(other));
    List<Piece> theirs = auditors.layout().split(Piece.snapshot(other, key, at.own(other)));
    List<Piece> own = auditors.layout().split(Piece.snapshot(copy, key, at.own(copy)));
    Base base = new Base(other, at, new TalliedRead(theirs, PieceTally.ZERO, List.of()), List.of());
    return rows(at, other, new Base(other, start, checked, history.pieces()), theirs, key)
        .thenComposeAsync(
            wrong ->
                wrong.isEmpty()
                    ? rows(at, copy, base, own, key)
                    : CompletableFuture.completedFuture(List.<RowExhibit>of()),
            loop)
        .thenComposeAsync(rows -> acrossGap(at, copy, base, rows), loop);
  }

  private Stream<Anomaly> anomalies() {
    return keeper.facts().filings().stream()
        .flatMap(filing -> keeper.judge().anomalies(filing.exhibit()).stream());
  }

  /** The copy's own last snapshot, then equal ones, then another copy's at the same heartbeat. */
  private List<Base> bases(Window end, String copy) {
    Window start = windows.lastSnapshot(end, copy);
    TalliedRead history = windows.between(start, end, copy);
    TalliedRead own = Objects.requireNonNull(start.snapshots().get(copy));
    List<Base> bases = new ArrayList<>();
    if (!history.isGap()) {
      start
          .snapshots()
          .forEach(
              (other, snapshot) -> {
                if (snapshot.total().rows().equals(own.total().rows())) {
                  bases.add(
                      other.equals(copy) ? 0 : bases.size(),
                      new Base(
                          other,
                          start,
                          atHand(snapshot, end.failedPieces(copy)),
                          history.pieces()));
                }
              });
    }
    Bank bank = keeper.judge().setting().bank();
    end.snapshots()
        .forEach(
            (other, snapshot) -> {
              boolean sound =
                  history.isGap()
                      || own.total()
                          .rows()
                          .plus(history.total().rows())
                          .equals(snapshot.total().rows());
              if (sound
                  && !end.failedSnapshots().containsKey(other)
                  && snapshot.total().conserves(bank)) {
                bases.add(new Base(other, end, snapshot, List.of()));
              }
            });
    return bases;
  }

  /** What a search needs of a sound snapshot, so that little of it has to be read again. */
  private TalliedRead atHand(TalliedRead sound, List<Piece> failed) {
    return sound.calls().isEmpty()
        ? new TalliedRead(auditors.asHeld(sound.pieces()), sound.total(), sound.holes())
        : sound.around(failed);
  }

  private CompletableFuture<List<RowExhibit>> search(Window end, String copy, Base base) {
    List<Piece> snapshot = end.failedPieces(copy);
    // A base that nobody kept is read again, and may have been damaged since it passed.
    return auditors
        .retally(base.snapshot.pieces())
        // Otherwise each question would have the failed one's lost pieces read once more.
        .thenCombine(
            auditors.retally(snapshot).exceptionally(gone -> PieceTally.ZERO),
            (again, failed) -> again)
        .thenCompose(
            again ->
                again.rows().equals(base.snapshot.total().rows())
                    ? bisect(end, copy, base, snapshot)
                    : mend(end, copy, base, snapshot, again))
        .thenComposeAsync(rows -> acrossGap(end, copy, base, rows), loop);
  }

  /** The base's tally is kept with the progress, and gives back one row that is lost. */
  private CompletableFuture<List<RowExhibit>> mend(
      Window end, String copy, Base base, List<Piece> snapshot, PieceTally again) {
    Mending mending = new Mending(keeper.judge().setting().bank(), base.snapshot.total(), again);
    CompletableFuture<List<RowExhibit>> none = CompletableFuture.completedFuture(List.of());
    return CompletableFuture.supplyAsync(mending::account, slowWork)
        .thenComposeAsync(
            account -> {
              if (account.isEmpty()
                  || served(snapshot).stream()
                      .noneMatch(range -> range.contains(account.getAsLong()))) {
                return none;
              }
              KeyRange key = KeyRange.single(account.getAsLong());
              return auditors
                  .captured(base.snapshot.pieces(), key)
                  .thenCompose(
                      read ->
                          mending
                              .row(key.from(), read)
                              .map(CompletableFuture::completedFuture)
                              .map(was -> rows(end, copy, base, was, snapshot, key))
                              .orElse(none));
            },
            loop);
  }

  private CompletableFuture<List<RowExhibit>> bisect(
      Window end, String copy, Base base, List<Piece> snapshot) {
    KeyRange all = KeyRange.table(Keys.ACCOUNTS);
    // An auditor with no room for the rows has kept only their tally, and reads them again.
    return auditors
        .parts(base.snapshot.pieces(), all, new long[] {0})
        .thenCompose(
            sum ->
                sum.get(0).equals(base.snapshot.total().rows())
                    ? narrow(base, snapshot, served(snapshot))
                    : CompletableFuture.completedFuture(List.<KeyRange>of()))
        .thenCompose(ranges -> rowsOf(end, copy, base, snapshot, ranges));
  }

  private CompletableFuture<List<RowExhibit>> rowsOf(
      Window end, String copy, Base base, List<Piece> snapshot, List<KeyRange> ranges) {
    return Futures.all(
            ranges.stream()
                .limit(MAX_RANGES)
                .map(range -> rowsOrParts(end, copy, base, snapshot, range))
                .toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  /** Hot accounts can have more history than one answer holds. Their range is then cut again. */
  private CompletableFuture<List<RowExhibit>> rowsOrParts(
      Window end, String copy, Base base, List<Piece> snapshot, KeyRange range) {
    return rows(end, copy, base, snapshot, range)
        .exceptionallyComposeAsync(
            failure ->
                failure.getCause() instanceof StoreException && width(range) > 1
                    ? differingParts(base, snapshot, range)
                        .thenCompose(parts -> rowsOf(end, copy, base, snapshot, parts))
                    : CompletableFuture.failedFuture(failure),
            loop);
  }

  /** The keys of a failed snapshot, of which the copy may have served only a piece so far. */
  private static List<KeyRange> served(List<Piece> snapshot) {
    List<KeyRange> ranges = new ArrayList<>();
    for (Piece piece : snapshot) {
      KeyRange range = piece.range();
      if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).to() == range.from()) {
        range = new KeyRange(ranges.remove(ranges.size() - 1).from(), range.to());
      }
      ranges.add(range);
    }
    return ranges;
  }

  /** Another copy's row at the same heartbeat does not say until when this copy's was right. */
  private CompletableFuture<List<RowExhibit>> acrossGap(
      Window end, String copy, Base base, List<RowExhibit> rows) {
    Window start = windows.lastSnapshot(end, copy);
    if (!base.window.equals(end)) {
      return CompletableFuture.completedFuture(rows);
    }
    GapExaminer bridge = new GapExaminer(loop, auditors, windows, start, end, base.copy);
    return Futures.all(rows.stream().map(bridge::explain).toList());
  }

  private CompletableFuture<List<KeyRange>> narrow(
      Base base, List<Piece> snapshot, List<KeyRange> ranges) {
    if (ranges.stream().allMatch(range -> width(range) <= RAW_ROWS)) {
      return CompletableFuture.completedFuture(ranges);
    }
    return Futures.all(ranges.stream().map(range -> differingParts(base, snapshot, range)).toList())
        .thenCompose(
            lists ->
                narrow(
                    base,
                    snapshot,
                    lists.stream().flatMap(List::stream).limit(MAX_RANGES).toList()));
  }

  private CompletableFuture<List<KeyRange>> differingParts(
      Base base, List<Piece> snapshot, KeyRange range) {
    long[] starts = starts(snapshot, range);
    List<Piece> expected =
        Stream.concat(base.snapshot.pieces().stream(), base.history.stream()).toList();
    return auditors
        .parts(expected, range, starts)
        .thenCombine(
            auditors.parts(snapshot, range, starts),
            (should, is) ->
                IntStream.range(0, starts.length)
                    .filter(i -> !should.get(i).equals(is.get(i)))
                    .mapToObj(
                        i ->
                            new KeyRange(
                                starts[i], i + 1 < starts.length ? starts[i + 1] : range.to()))
                    .toList());
  }

  /** A range of many pieces is cut between them, where their tallies answer and no row is read. */
  private long[] starts(List<Piece> snapshot, KeyRange range) {
    long[] edges =
        snapshot.stream()
            .mapToLong(piece -> piece.range().from())
            .filter(key -> key > range.from() && key < range.from() + width(range))
            .sorted()
            .toArray();
    if (edges.length >= MAX_RANGES) {
      int stride = 1 + edges.length / WAYS;
      return LongStream.concat(
              LongStream.of(range.from()),
              IntStream.range(0, edges.length)
                  .filter(i -> (i + 1) % stride == 0)
                  .mapToLong(i -> edges[i]))
          .toArray();
    }
    long step = Math.max(1, (width(range) + WAYS - 1) / WAYS);
    return LongStream.iterate(
            range.from(),
            key -> key == range.from() || key < range.from() + width(range),
            key -> key + step)
        .toArray();
  }

  /** How many accounts a range has. The last range also takes in the keys beyond them. */
  private long width(KeyRange range) {
    return keeper.judge().setting().bank().endIn(range) - range.from();
  }

  private CompletableFuture<List<RowExhibit>> rows(
      Window end, String copy, Base base, List<Piece> snapshot, KeyRange range) {
    return rows(end, copy, base, auditors.captured(base.snapshot.pieces(), range), snapshot, range);
  }

  private CompletableFuture<List<RowExhibit>> rows(
      Window end,
      String copy,
      Base base,
      CompletableFuture<Capture> was,
      List<Piece> snapshot,
      KeyRange range) {
    RowSearch.Scale scale = windows.scale(copy);
    long position = windows.position(base.window);
    return Futures.all(
            List.of(was, history(base.history, range), auditors.captured(snapshot, range)))
        .thenApplyAsync(
            raw ->
                RowSearch.wrongRows(
                    keeper.judge(),
                    scale,
                    new RowSearch.Base(base.copy, position, raw.get(0)),
                    raw.get(1),
                    raw.get(2),
                    end.own(copy),
                    MAX_ROWS),
            slowWork);
  }

  /** One account cannot be cut any further by key, so its history is fetched a piece at a time. */
  private CompletableFuture<Capture> history(List<Piece> pieces, KeyRange range) {
    if (range.to() - range.from() > 1) {
      return auditors.captured(pieces, range);
    }
    CompletableFuture<Capture> all = CompletableFuture.completedFuture(new Capture());
    for (Piece piece : pieces) {
      all =
          all.thenCompose(
              earlier ->
                  auditors
                      .captured(List.of(piece), range)
                      .thenApply(more -> Capture.join(List.of(earlier, more)).changesIn(range))
                      .thenApply(
                          both -> new Capture(List.of(), List.of(RowSearch.condensed(both)))));
    }
    return all;
  }
}

package io.ledgerwatch.harness.capture;

import static io.ledgerwatch.harness.capture.CaptureCalls.serve;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.SlotTallier;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.audit.copy.ConcurrencyLimit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.EqualAnswers.Tallied;
import io.ledgerwatch.harness.capture.HistoryInHand.Hold;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads and tallies the pieces that a leader hands to this node. The store's first answer to a
 * piece is kept until the leader releases it, and it is what any leader gets who asks for that
 * piece again. No row is tallied on a network thread, or the node would be taken for dead.
 * Thread-safe.
 */
public final class CaptureServer {
  private static final long SMALL_ANSWER_BYTES = 256 << 10;

  /** A scan of fewer keys than this takes no memory to speak of. */
  private static final long FEW_KEYS = 50_000;

  private static final int SCANS_OF_A_COPY = 4;

  /** A piece whose receipts are wanted, for one cell or for all. */
  private record Asked(Piece piece, long cell) {}

  private final Bank bank;
  private final Workload workload;
  private final int slots;
  private final Cells cells;
  private final Map<String, ConcurrencyLimit> scans = new ConcurrentHashMap<>();
  private final Store store;
  private final Layout layout;
  private final SpreadScans spread;
  private final Executor tallying;
  private final Map<String, Watched> watched;
  private final EqualAnswers equal = new EqualAnswers();
  private final Captures kept;
  private final HistoryInHand inHand;
  private final Map<Asked, CompletableFuture<Receipts>> receiptsUnderWay =
      new ConcurrentHashMap<>();

  /** {@code watched} gives the accounts of a copy whose history the tallies spell out. */
  public CaptureServer(
      RunSpec spec,
      Store store,
      Map<String, Watched> watched,
      SpreadScans spread,
      Network network,
      Executor tallying,
      AuditorRoom room) {
    kept = new Captures(room.keptBytes());
    inHand = new HistoryInHand(room.inHandBytes());
    this.spread = spread;
    this.tallying = tallying;
    layout = new Layout(store, spec.bank());
    this.watched = watched;
    bank = spec.bank();
    workload = new Workload(bank);
    slots = spec.slots();
    cells = new Cells(spec);
    this.store = store;
    serve(
        network,
        CaptureCalls.NEWEST,
        in -> store.newest(in.text()).thenApply(newest -> new Out().unsigned(newest)));
    serve(
        network,
        CaptureCalls.STATE,
        in -> store.state(in.text()).thenApply(state -> new Out().json(state)));
    serve(
        network,
        CaptureCalls.TALLY,
        in -> {
          List<Piece> pieces = CaptureCalls.pieces(in);
          hearTerms(pieces.get(0), in);
          return tally(pieces).thenApply(CaptureCalls::encode);
        });
    serve(
        network,
        CaptureCalls.KEPT,
        in -> CompletableFuture.completedFuture(CaptureCalls.encode(kept.pieces())));
    serve(
        network,
        CaptureCalls.OPENING,
        in -> {
          KeyRange range = CaptureCalls.range(in);
          return CompletableFuture.supplyAsync(
              () -> CaptureCalls.encode(Tallier.opening(bank, range)), tallying);
        });
    serve(network, CaptureCalls.RECEIPTS, in -> receipts(CaptureCalls.pieces(in), in.signed()));
    serve(
        network,
        CaptureCalls.PARTS,
        in -> {
          Piece piece = CaptureCalls.piece(in);
          KeyRange range = CaptureCalls.range(in);
          long[] starts = Columns.longs(in).toArray();
          hearTerms(piece, in);
          return parts(piece, range, starts);
        });
    serve(
        network,
        CaptureCalls.ROWS,
        in -> {
          Piece piece = CaptureCalls.piece(in);
          KeyRange range = CaptureCalls.range(in);
          boolean again = in.flag();
          Versions versions = CaptureCalls.versions(in);
          hearTerms(piece, in);
          return inHand.question(hold -> rows(piece, range, again, versions, hold));
        });
    serve(
        network,
        CaptureCalls.HELD,
        in -> {
          Piece piece = CaptureCalls.piece(in);
          SoughtBalances sought = new SoughtBalances(Columns.longs(in), Columns.longs(in));
          hearTerms(piece, in);
          return held(piece, sought);
        });
    serve(
        network,
        CaptureCalls.REACHED,
        in -> {
          Piece piece = CaptureCalls.piece(in);
          hearTerms(piece, in);
          return inHand.question(hold -> reached(piece, hold));
        });
    serve(
        network,
        CaptureCalls.SLICES,
        in -> slices(CaptureCalls.pieces(in), CaptureCalls.versions(in)));
  }

  public void release(Map<String, Released> released) {
    kept.release(released);
  }

  /** Takes the rest of a call about a piece. */
  private void hearTerms(Piece piece, In rest) {
    if (layout.isSpread(piece)) {
      spread.hear(piece.copy(), rest);
    }
  }

  private CompletableFuture<PieceTally> tally(List<Piece> pieces) {
    return Futures.all(
            pieces.stream().map(piece -> kept.tally(piece, () -> readAndTally(piece))).toList())
        .thenApply(tallies -> tallies.stream().reduce(PieceTally::plus).orElseThrow());
  }

  private CompletableFuture<Captures.Reading> readAndTally(Piece piece) {
    return inHand.audit(
        hold ->
            read(piece, layout.isSpread(piece), hold)
                .thenComposeAsync(capture -> tallied(piece, capture), tallying),
        () ->
            sumOfPages(
                    List.of(piece),
                    KeyRange.ALL,
                    page -> tallyOf(page, watchedOn(piece)),
                    PieceTally::plus)
                .thenApply(tally -> new Captures.Reading(null, tally)));
  }

  private Watched watchedOn(Piece piece) {
    return watched.getOrDefault(piece.copy(), Watched.NONE);
  }

  /**
   * Works on history that is too large to hold. Each page is dealt with on the thread that brings
   * it, since pages that waited for another thread would pile up.
   */
  private <T> CompletableFuture<T> sumOfPages(
      List<Piece> pieces, KeyRange range, Function<Capture, T> work, BinaryOperator<T> plus) {
    AtomicReference<T> sum = new AtomicReference<>(work.apply(new Capture()));
    Consumer<Changes> add =
        page -> sum.set(plus.apply(sum.get(), work.apply(new Capture(List.of(), List.of(page)))));
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (Piece piece : pieces) {
      for (KeyRange part : piece.range().intersect(range).stream().toList()) {
        done = done.thenCompose(next -> list(piece.within(part), add));
      }
    }
    return done.thenApply(all -> sum.get());
  }

  private CompletableFuture<Void> list(Piece piece, Consumer<Changes> pages) {
    return store
        .history()
        .orElseThrow()
        .changes(piece.copy(), piece.range(), piece.after(), piece.through(), pages);
  }

  private static <T> BinaryOperator<List<T>> pairwise(BinaryOperator<T> plus) {
    return (some, others) ->
        IntStream.range(0, some.size())
            .mapToObj(i -> plus.apply(some.get(i), others.get(i)))
            .toList();
  }

  private CompletableFuture<Captures.Reading> tallied(Piece piece, Capture capture) {
    Watched spelledOut = watchedOn(piece);
    if (piece.snapshot() && Text.isAccount(piece.range().from())) {
      return equal.of(piece, capture, () -> packed(capture));
    }
    Supplier<Tallied> tally = () -> new Tallied(tallyOf(capture, spelledOut), null);
    return !piece.snapshot() && spelledOut.equals(Watched.NONE)
        ? equal.of(piece, capture, tally)
        : CompletableFuture.completedFuture(tally.get().reading(capture));
  }

  private Tallied packed(Capture accounts) {
    Tallier tallier = new Tallier(bank);
    PackedCapture packed = new PackedCapture(accounts, tallier::add);
    return new Tallied(tallier.result(), packed);
  }

  /** Of history, or of a snapshot of slots and markers. */
  private PieceTally tallyOf(Capture capture, Watched spelledOut) {
    Tallier tallier = new Tallier(bank, spelledOut);
    SlotTallier others = new SlotTallier(bank, workload);
    capture.rows().forEach(others::add);
    for (Changes page : capture.changes()) {
      tallier.add(page);
      others.add(page);
    }
    return tallier.result().with(others.result());
  }

  private CompletableFuture<Out> receipts(List<Piece> pieces, long cell) {
    return Futures.all(pieces.stream().map(piece -> receipts(new Asked(piece, cell))).toList())
        .thenApply(CaptureCalls::encodeReceipts);
  }

  /** A deputy asks again when the answer is slow, which must not make it slower still. */
  private CompletableFuture<Receipts> receipts(Asked asked) {
    CompletableFuture<Asked> start = new CompletableFuture<>();
    CompletableFuture<Receipts> answer =
        receiptsUnderWay.computeIfAbsent(
            asked,
            none ->
                start
                    .thenCompose(this::readReceipts)
                    .whenComplete((receipts, failure) -> receiptsUnderWay.remove(asked)));
    start.complete(asked);
    return answer;
  }

  private CompletableFuture<Receipts> readReceipts(Asked asked) {
    LongPredicate wanted =
        stream -> asked.cell == ReceiptSource.EVERY_CELL || cells.ofStream(stream) == asked.cell;
    KeyRange range = KeyRange.table(Keys.RECEIPTS);
    Function<Capture, Receipts> work =
        capture -> Receipts.of(capture, Hash.key(bank.seed()), slots, wanted);
    return inHand.audit(
        hold -> captured(asked.piece, range, hold).thenApplyAsync(work, tallying),
        () -> sumOfPages(List.of(asked.piece), range, work, Receipts::followedBy));
  }

  private CompletableFuture<Out> parts(Piece piece, KeyRange range, long[] starts) {
    PieceTally whole = kept.tallyOfRows(piece);
    List<Tally> known = whole == null ? List.of() : inOnePart(piece, whole, starts, range.to());
    Function<Capture, List<Tally>> work =
        capture -> Tallier.parts(bank, capture, starts, range.to());
    return (known.isEmpty()
            ? inHand.audit(
                hold -> captured(piece, range, hold).thenApplyAsync(work, tallying),
                () -> sumOfPages(List.of(piece), range, work, pairwise(Tally::plus)))
            : CompletableFuture.completedFuture(known))
        .thenApply(
            parts -> {
              Out out = new Out();
              parts.forEach(part -> CaptureCalls.write(out, part));
              return out;
            });
  }

  /** The parts of a piece that no part's edge cuts, without a look at its rows; otherwise none. */
  private static List<Tally> inOnePart(Piece piece, PieceTally tally, long[] starts, long end) {
    int part = (int) Arrays.stream(starts).filter(key -> key <= piece.range().from()).count() - 1;
    if (part < 0 || piece.range().to() > (part + 1 < starts.length ? starts[part + 1] : end)) {
      return List.of();
    }
    return IntStream.range(0, starts.length)
        .mapToObj(i -> i == part ? tally.rows() : Tally.ZERO)
        .toList();
  }

  private CompletableFuture<Out> held(Piece piece, SoughtBalances sought) {
    KeyRange range = bank.keys();
    if (piece.snapshot() && kept.rows(piece) == null) {
      // The store is asked about the few accounts, which costs less than a scan.
      return CompletableFuture.completedFuture(new Out().bytes(new byte[0]));
    }
    return inHand
        .audit(
            hold -> captured(piece, range, hold).thenApplyAsync(sought::foundIn, tallying),
            () -> sumOfPages(List.of(piece), range, sought::foundIn, SoughtBalances::either))
        .thenApply(found -> new Out().bytes(found.toByteArray()));
  }

  private CompletableFuture<Out> slices(List<Piece> pieces, Versions versions) {
    Function<Capture, List<PieceTally>> work = capture -> Tallier.slices(bank, capture, versions);
    return inHand
        .audit(
            hold ->
                Futures.all(
                        pieces.stream().map(piece -> captured(piece, KeyRange.ALL, hold)).toList())
                    .thenApplyAsync(work.compose(Capture::join), tallying),
            () -> sumOfPages(pieces, KeyRange.ALL, work, pairwise(PieceTally::plus)))
        .thenApply(
            slices -> {
              Out out = new Out();
              slices.forEach(slice -> CaptureCalls.write(out, slice));
              return out;
            });
  }

  private CompletableFuture<Out> rows(
      Piece piece, KeyRange range, boolean again, Versions versions, Hold hold) {
    hold.keepOnly(versions);
    return (again ? read(piece, range, hold) : captured(piece, range, hold))
        .thenCompose(
            capture -> answer(capture, () -> CaptureCalls.encode(capture, range, versions)));
  }

  private CompletableFuture<Out> reached(Piece piece, Hold hold) {
    return read(piece, piece.range(), hold)
        .thenCompose(
            capture ->
                answer(
                    capture,
                    () ->
                        Codec.write(
                            new Out(),
                            capture.within(piece.range()).reached(slots),
                            Codec::writeNumbers)));
  }

  /** A search asks for a few rows many times in a row, and must not wait behind a backlog. */
  private CompletableFuture<Out> answer(Capture capture, Supplier<Out> words) {
    return CompletableFuture.supplyAsync(
        words, capture.bytes() < SMALL_ANSWER_BYTES ? Runnable::run : tallying);
  }

  /** The first answer if this node has it, and otherwise a new one for the range. */
  private CompletableFuture<Capture> captured(Piece piece, KeyRange range, Hold hold) {
    Captures.Kept first = kept.rows(piece);
    if (first != null) {
      return CompletableFuture.supplyAsync(() -> first.including(range), tallying);
    }
    return read(piece, range, hold)
        .whenComplete(
            (capture, failure) -> {
              if (failure != null
                  && StoreException.of(failure).kind() == StoreException.Kind.COLLECTED) {
                kept.forgetBareTallies(piece.copy());
              }
            });
  }

  private CompletableFuture<Capture> read(Piece piece, KeyRange range, Hold hold) {
    return piece
        .range()
        .intersect(range)
        .map(part -> read(piece.within(part), layout.isSpread(piece), hold))
        .orElseGet(() -> CompletableFuture.completedFuture(new Capture()));
  }

  private CompletableFuture<Capture> read(Piece piece, boolean isSpread, Hold hold) {
    Capture capture = new Capture();
    CompletableFuture<Void> done =
        piece.snapshot()
            ? (isSpread
                ? spread.scan(piece, capture.rows()::add)
                : scan(piece, capture.rows()::add))
            : hold.read(pages -> list(piece, pages)).thenAccept(capture.changes()::addAll);
    return done.thenApply(
        nothing -> {
          if (capture.rows().stream().anyMatch(page -> page.version() != piece.through())) {
            throw new StoreException(
                StoreException.Kind.UNAVAILABLE, "the store answered at another version");
          }
          return capture;
        });
  }

  /**
   * Large scans take turns, so the rows in flight have a bound whatever any leader asks for. A copy
   * without old reads has such a bound in its snapshots.
   */
  private CompletableFuture<Void> scan(Piece piece, Consumer<Rows> pages) {
    Supplier<CompletableFuture<Void>> scan =
        () -> store.scan(piece.copy(), piece.through(), piece.range(), pages);
    long accounts = bank.endIn(piece.range()) - piece.range().from();
    return accounts < FEW_KEYS || !store.kind(piece.copy()).oldReads()
        ? scan.get()
        : scans
            .computeIfAbsent(piece.copy(), copy -> new ConcurrencyLimit(SCANS_OF_A_COPY))
            .run(scan);
  }
}

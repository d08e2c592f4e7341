package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The auditors that are up, as the leader's one way to read the store. Used on its loop, where the
 * futures complete. They fail with a {@link StoreException}.
 */
public final class Auditors {
  private static final int SNAPSHOT_PIECES_EACH = 4;
  private static final int MOST_FOR_THE_DISTANCE = 8;

  /** The snapshots that one copy has open for a spread reading: for each reader, and in all. */
  private static final int SPREAD_EACH = 3;

  private static final int SPREAD_IN_ALL = 16;
  private static final Duration KEPT_TIMEOUT = Duration.ofSeconds(5);

  private record Reading(String copy, boolean snapshots) {}

  private final Loop loop;
  private final Network network;
  private final Layout layout;
  private final Cells cells;
  private final AuditorRoom room;
  private final Dispatcher dispatcher;
  private final Map<Piece, String> holders = new HashMap<>();
  private final Queue<Runnable> waitingSnapshots = new ArrayDeque<>();
  private final Map<Reading, Activity> activities = new HashMap<>();
  private final Map<String, Integer> refusals = new HashMap<>();
  private final Retries retries;
  private final Patience patience = new Patience();
  private final Owners owners = new Owners();
  private final Set<String> met = new HashSet<>();
  private Map<String, Long> verified = Map.of();
  private int snapshotsRunning;
  private Function<Piece, Integer> areas = piece -> 0;

  public Auditors(Loop loop, Network network, Layout layout, Cells cells, AuditorRoom room) {
    this.room = room;
    this.cells = cells;
    this.loop = loop;
    this.network = network;
    this.layout = layout;
    retries = new Retries(loop);
    dispatcher = new Dispatcher(loop, network, cells, owners, retries);
  }

  public Layout layout() {
    return layout;
  }

  public Cells cells() {
    return cells;
  }

  public AuditorRoom room() {
    return room;
  }

  public Network network() {
    return network;
  }

  /** How long to wait for an answer that can be done without. */
  public Patience patience() {
    return patience;
  }

  /** The nodes that should take new work. */
  public List<String> readers() {
    return dispatcher.readers();
  }

  /** Says which nodes should take new work, and which are up at all. */
  public void review(List<String> readers, Set<String> up) {
    dispatcher.review(readers, up);
    startSnapshots();
    up.stream().sorted().filter(met::add).forEach(this::askWhatItKeeps);
  }

  /** Work that was done for an earlier leader is fetched from where it lies. */
  private void askWhatItKeeps(String node) {
    loop.when(
        network.call(node, CaptureCalls.KEPT, new Out(), KEPT_TIMEOUT),
        (reply, failure) -> {
          if (failure != null) {
            met.remove(node);
            return;
          }
          for (Piece piece : CaptureCalls.pieces(reply)) {
            holders.putIfAbsent(piece, node);
            if (comesFromAFeed(piece)) {
              owners.adopt(layout.source(piece.copy()), node);
            }
          }
        });
  }

  /** When a copy's history, or its snapshots, last waited for the copy and not for an auditor. */
  public long excusedAt(String copy, boolean snapshots) {
    return activity(copy, snapshots).excusedAt(loop.nanoTime());
  }

  public void release(Map<String, Released> released) {
    Map<String, Long> now = new HashMap<>();
    released.forEach((copy, its) -> now.put(copy, its.verified()));
    if (!now.equals(verified)) {
      verified = now;
      holders.keySet().removeIf(piece -> Released.coversTally(released, piece));
    }
  }

  public CompletableFuture<Long> newest(String copy) {
    long askedAt = loop.nanoTime();
    return about(copy, CaptureCalls.NEWEST)
        .whenComplete(
            (answer, failure) ->
                patience.roundTrip(copy, failure == null ? loop.nanoTime() - askedAt : 0))
        .thenApply(In::unsigned);
  }

  public CompletableFuture<CopyState> state(String copy) {
    return about(copy, CaptureCalls.STATE).thenApply(reply -> reply.json(CopyState.class));
  }

  /** One auditor asks for as long as it gets answers, since it needs a link to every shard. */
  private CompletableFuture<In> about(String copy, Method method) {
    int index = layout.copies().indexOf(copy);
    Piece any = Piece.history(copy, KeyRange.ALL, 0, 0);
    PieceSet set =
        new PieceSet(
            List.of(any),
            index % cells.count(),
            layout.copies().size() + index + refusals.getOrDefault(copy, 0));
    return send(method, set, new Out().text(copy))
        .whenComplete(
            (answer, failure) -> refusals.merge(copy, failure == null ? 0 : 1, Integer::sum))
        .thenApply(Dispatcher.Answer::body);
  }

  /** Has the opening balances of some accounts tallied, by the auditor whose turn that is. */
  public CompletableFuture<PieceTally> opening(KeyRange accounts, int turn) {
    Method method = CaptureCalls.OPENING;
    Out body = CaptureCalls.write(new Out(), accounts);
    int cell = turn % cells.count();
    return dispatcher
        .send(
            new Dispatcher.Call(
                method,
                () -> body,
                method.name(),
                cell,
                turn / cells.count(),
                0,
                null,
                null,
                false,
                false))
        .thenApply(answer -> CaptureCalls.pieceTally(answer.body()));
  }

  /** From now on, no call tallies the history of two areas together. */
  public void tallyApart(Function<Piece, Integer> areas) {
    this.areas = areas;
  }

  /** The calls in which one reading's pieces are to be tallied. */
  public List<PieceSet> sets(List<Piece> pieces) {
    if (pieces.isEmpty()) {
      return List.of();
    }
    int copy = layout.copies().indexOf(pieces.get(0).copy());
    List<PieceSet> sets =
        layout.isSpread(pieces.get(0))
            ? PieceSet.spread(pieces, copy, scansOfACopy(readers().size()))
            : PieceSet.of(pieces, cells, copy, layout.copies().size());
    return pieces.get(0).snapshot()
        ? sets
        : sets.stream().flatMap(set -> set.groupedBy(areas).stream()).toList();
  }

  /** How many snapshots of one copy some readers have open for a spread reading. */
  public static int scansOfACopy(int readers) {
    return Math.min(SPREAD_IN_ALL, SPREAD_EACH * Math.max(1, readers));
  }

  /** How many calls of a snapshot may be under way, for a copy that is due so many. */
  public int callsAtOnce(Piece snapshot, int due) {
    if (layout.isSpread(snapshot)) {
      return scansOfACopy(readers().size());
    }
    return layout.kind(snapshot.copy()).oldReads()
        ? due * scansForTheDistance(snapshot.copy())
        : Math.max(due, Copies.READS_IN_A_SNAPSHOT);
  }

  /**
   * Has pieces read, tallied and kept. Snapshots wait their turn, so history never queues behind
   * them.
   */
  public CompletableFuture<PieceTally> tally(PieceSet set) {
    // With no old reads, each second of waiting is a second of history to roll back.
    if (!set.first().snapshot() || !layout.kind(set.first().copy()).oldReads()) {
      return tallyNow(set);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waitingSnapshots.add(() -> turn.complete(null));
    startSnapshots();
    return turn.thenCompose(now -> tallyNow(set))
        .whenComplete(
            (tally, failure) -> {
              snapshotsRunning--;
              startSnapshots();
            });
  }

  /**
   * The tally of a snapshot's pieces as the auditors have them now. Those whose auditor is gone are
   * read again, and kept.
   */
  public CompletableFuture<PieceTally> retally(List<Piece> pieces) {
    Map<String, List<Piece>> byHolder = new TreeMap<>();
    for (Piece piece : pieces) {
      byHolder
          .computeIfAbsent(holders.getOrDefault(piece, ""), none -> new ArrayList<>())
          .add(piece);
    }
    return Futures.all(
            byHolder.values().stream()
                .flatMap(its -> sets(its).stream())
                .map(this::tallyNow)
                .toList())
        .thenApply(tallies -> tallies.stream().reduce(PieceTally.ZERO, PieceTally::plus));
  }

  /** Whether each of these pieces was tallied by an auditor that is still up. */
  public boolean holds(List<Piece> pieces) {
    return pieces.stream()
        .map(holders::get)
        .allMatch(node -> node != null && dispatcher.isUp(node));
  }

  /**
   * The pieces in which auditors that are up have a whole snapshot. They are these, unless an
   * earlier leader had it read in others.
   */
  public List<Piece> asHeld(List<Piece> snapshot) {
    Piece first = snapshot.get(0);
    Map<Long, Piece> byStart = new HashMap<>();
    holders.keySet().stream()
        .filter(piece -> piece.equals(first.within(piece.range())) && holds(List.of(piece)))
        .sorted(Comparator.comparingLong(piece -> piece.range().to()))
        .forEach(piece -> byStart.put(piece.range().from(), piece));
    long end = snapshot.get(snapshot.size() - 1).range().to();
    List<Piece> held =
        Stream.iterate(
                byStart.get(first.range().from()),
                piece -> piece != null && piece.range().from() < end,
                piece -> byStart.get(piece.range().to()))
            .toList();
    return held.stream().anyMatch(piece -> piece.range().to() == end) ? held : snapshot;
  }

  /** How much of the time since then a copy's snapshots were read, and not waited for. */
  public long scanningNanos(String copy, long since) {
    long now = loop.nanoTime();
    return Math.min(now - since, now - excusedAt(copy, true));
  }

  /** Whom to ask for the receipts that some streams have in some pieces. */
  public List<ReceiptSource> sources(List<Piece> pieces, Collection<Long> streams) {
    Map<String, List<Piece>> byNode = new TreeMap<>();
    for (Piece piece : pieces) {
      if (streams.stream()
          .anyMatch(stream -> Streams.slotKeys(stream).intersect(piece.range()).isPresent())) {
        String node = dispatcher.first(call(CaptureCalls.RECEIPTS, alone(piece), new Out()));
        byNode
            .computeIfAbsent(node == null ? network.self() : node, none -> new ArrayList<>())
            .add(piece);
      }
    }
    return byNode.entrySet().stream()
        .map(one -> new ReceiptSource(one.getKey(), one.getValue()))
        .toList();
  }

  /**
   * The account rows of some pieces, tallied in the parts of a range that start at the keys given.
   */
  public CompletableFuture<List<Tally>> parts(List<Piece> pieces, KeyRange range, long[] starts) {
    Longs column = new Longs(starts.length);
    Arrays.stream(starts).forEach(column::add);
    return each(
            pieces,
            range,
            piece -> {
              Out question = CaptureCalls.write(CaptureCalls.encode(piece), range);
              Columns.write(question, column);
              return send(CaptureCalls.PARTS, alone(piece), question);
            })
        .thenApply(
            answers -> {
              List<Tally> sums = new ArrayList<>(Collections.nCopies(starts.length, Tally.ZERO));
              answers.forEach(
                  answer -> sums.replaceAll(sum -> sum.plus(CaptureCalls.tally(answer.body()))));
              return sums;
            });
  }

  /**
   * The first answers to some pieces, within a range. Those that nobody has kept are read again.
   */
  public CompletableFuture<Capture> captured(List<Piece> pieces, KeyRange range) {
    return rows(pieces, range, false, Versions.ALL);
  }

  /** The same for some versions of history. */
  public CompletableFuture<Capture> captured(List<Piece> pieces, Versions versions) {
    return rows(pieces, KeyRange.ALL, false, versions);
  }

  /** The first answers to one window's pieces, tallied slice by slice. */
  public CompletableFuture<List<PieceTally>> slices(List<Piece> pieces, Versions versions) {
    return Futures.all(
            sets(pieces).stream()
                .map(
                    set ->
                        send(
                            CaptureCalls.SLICES,
                            set,
                            CaptureCalls.write(CaptureCalls.encode(set.pieces()), versions)))
                .toList())
        .thenApply(
            answers -> {
              List<PieceTally> sums =
                  new ArrayList<>(Collections.nCopies(Versions.SLICES, PieceTally.ZERO));
              answers.forEach(
                  answer ->
                      sums.replaceAll(sum -> sum.plus(CaptureCalls.pieceTally(answer.body()))));
              return sums;
            });
  }

  /**
   * The reads whose balance is in none of some pieces, of history or of a snapshot. A piece that
   * cannot be read has no balance.
   */
  public CompletableFuture<List<Row>> notIn(List<Piece> pieces, List<Row> reads) {
    Longs accounts = new Longs(reads.size());
    Longs balances = new Longs(reads.size());
    for (Row read : reads) {
      accounts.add(read.key());
      balances.add(Long.parseLong(String.valueOf(read.got())));
    }
    return each(
            pieces,
            KeyRange.table(Keys.ACCOUNTS),
            piece -> {
              Out question = CaptureCalls.encode(piece);
              Columns.write(question, accounts);
              Columns.write(question, balances);
              return send(CaptureCalls.HELD, alone(piece), question)
                  .thenApply(answer -> BitSet.valueOf(answer.body().bytes()))
                  .exceptionally(unread -> new BitSet());
            })
        .thenApply(found -> found.stream().reduce(new BitSet(), SoughtBalances::either))
        .thenApply(
            found ->
                IntStream.range(0, reads.size())
                    .filter(i -> !found.get(i))
                    .mapToObj(reads::get)
                    .toList());
  }

  /** A new answer of the store, which replaces no capture. */
  public CompletableFuture<Capture> read(Piece whole) {
    return rows(layout.split(whole), whole.range(), true, Versions.ALL);
  }

  /**
   * The same for a snapshot of slots, as {@link Capture#reached} gives it. That is a few bytes for
   * each slot, and a fleet's leader needs millions to count a loss.
   */
  public CompletableFuture<Map<Long, long[]>> reached(Piece whole) {
    return each(
            layout.split(whole),
            whole.range(),
            piece ->
                send(CaptureCalls.REACHED, alone(piece), CaptureCalls.encode(piece))
                    .thenApply(answer -> Codec.map(answer.body(), Codec::numbers)))
        .thenApply(
            pieces -> {
              Map<Long, long[]> rings = new HashMap<>();
              pieces.forEach(
                  some ->
                      some.forEach((stream, ring) -> rings.merge(stream, ring, Auditors::join)));
              return rings;
            });
  }

  /** Two pieces may share a ring. Each has 0 for the other's slots. */
  private static long[] join(long[] ring, long[] rest) {
    Arrays.setAll(ring, slot -> ring[slot] + rest[slot]);
    return ring;
  }

  private CompletableFuture<Capture> rows(
      List<Piece> pieces, KeyRange range, boolean again, Versions versions) {
    AtomicLong changeBytes = new AtomicLong();
    return each(
            pieces,
            range,
            piece ->
                send(
                        CaptureCalls.ROWS,
                        alone(piece),
                        CaptureCalls.write(
                            CaptureCalls.write(CaptureCalls.encode(piece), range).flag(again),
                            versions))
                    .thenApply(answer -> take(answer.body(), changeBytes)))
        .thenApply(Capture::join);
  }

  /** A search knows how many rows it asks for, but not how much history. */
  private Capture take(In answer, AtomicLong changeBytes) {
    int bytes = answer.remaining();
    Capture capture = CaptureCalls.capture(answer);
    // A search asks each piece of a window, and most have none of the versions that it wants.
    boolean hasChanges = capture.changes().stream().anyMatch(page -> page.size() > 0);
    if (hasChanges && changeBytes.addAndGet(bytes) > room.answerBytes()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "the leader has no room for so much history");
    }
    return capture;
  }

  private static <T> CompletableFuture<List<T>> each(
      List<Piece> pieces, KeyRange range, Function<Piece, CompletableFuture<T>> ask) {
    return Futures.all(
        pieces.stream()
            .filter(piece -> piece.range().intersect(range).isPresent())
            .map(ask)
            .toList());
  }

  /** The same as {@link #tally}, with no wait for a turn. */
  public CompletableFuture<PieceTally> tallyNow(PieceSet set) {
    return send(CaptureCalls.TALLY, set, CaptureCalls.encode(set.pieces()))
        .thenApply(
            answer -> {
              set.pieces().forEach(piece -> holders.put(piece, answer.node()));
              return CaptureCalls.pieceTally(answer.body());
            });
  }

  /** A scan waits a round trip for each page, so a far copy needs more of them at once. */
  private int scansForTheDistance(String copy) {
    return Math.min(MOST_FOR_THE_DISTANCE, Math.max(1, patience.tenthsAway(copy)));
  }

  private int mostSnapshots() {
    int inAll = layout.copies().stream().mapToInt(this::scansForTheDistance).sum();
    return SNAPSHOT_PIECES_EACH * readers().size() * inAll / layout.copies().size();
  }

  private void startSnapshots() {
    while (!waitingSnapshots.isEmpty() && snapshotsRunning < mostSnapshots()) {
      snapshotsRunning++;
      waitingSnapshots.remove().run();
    }
  }

  /**
   * A store with no shards has one feed for a copy's history, which only one auditor should open. A
   * copy that cannot read the past needs that feed for its snapshots too, unless they are spread.
   */
  private boolean comesFromAFeed(Piece piece) {
    if (layout.isSpread(piece)) {
      return false;
    }
    return !layout.kind(piece.copy()).oldReads()
        || !layout.source(piece.copy()).equals(piece.copy())
        || (layout.partitions() == 1 && !piece.snapshot());
  }

  /** A question goes to the reader of that history, whose links are warm, unless it is a scan. */
  private PieceSet alone(Piece piece) {
    KeyRange range = piece.range();
    boolean scan =
        piece.snapshot()
            && Keys.table(range.from()) == Keys.ACCOUNTS
            && range.to() - range.from() > 1;
    int turn =
        layout.copies().indexOf(piece.copy())
            + (scan ? (int) (Hash.mix(1, range.from()) >>> 34) : 0);
    return new PieceSet(List.of(piece), cells.ofKey(range.from()), turn);
  }

  private Dispatcher.Call call(Method method, PieceSet set, Out body) {
    Piece piece = set.first();
    String feed = comesFromAFeed(piece) ? layout.source(piece.copy()) : null;
    // A history that is worked out from reads is worked out once for all pieces of a window.
    boolean whole = !piece.snapshot() && !layout.listsCommits(piece.copy());
    int turn = whole ? layout.copies().indexOf(piece.copy()) : set.turn();
    boolean spread = layout.isSpread(piece);
    return new Dispatcher.Call(
        method,
        () -> spread ? terms(piece.copy()).after(body) : body,
        method.name() + piece.snapshot() + (spread && holders.containsKey(piece) ? " kept" : ""),
        whole ? 0 : set.cell(),
        turn,
        (int) (Hash.mix(0, piece.through()) >>> 34),
        holders.get(piece),
        feed,
        spread,
        piece.snapshot() && isOpening());
  }

  private boolean isOpening() {
    return verified.isEmpty();
  }

  private SpreadScans.Terms terms(String copy) {
    return new SpreadScans.Terms(
        owners.of(layout.source(copy), readers()), verified.getOrDefault(copy, 0L));
  }

  private CompletableFuture<Dispatcher.Answer> send(Method method, PieceSet set, Out body) {
    Piece piece = set.first();
    Activity activity = activity(piece.copy(), piece.snapshot());
    activity.began(loop.nanoTime());

    return dispatcher
        .send(call(method, set, body))
        .whenComplete(
            (answer, failure) -> {
              activity.ended(loop.nanoTime(), failure != null);
              if (failure != null) {
                retries.note(
                    (piece.snapshot() ? "snapshots of " : "history of ") + piece.copy(),
                    String.valueOf(StoreException.of(failure).getMessage()));
              }
            });
  }

  private Activity activity(String copy, boolean snapshots) {
    return activities.computeIfAbsent(
        new Reading(copy, snapshots), reading -> new Activity(loop.nanoTime()));
  }
}

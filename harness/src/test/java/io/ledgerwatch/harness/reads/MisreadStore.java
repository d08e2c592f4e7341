package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A store of two copies and four partitions in memory, whose answers a test can spoil. */
public final class MisreadStore {
  /** Gives the position from which a copy really takes a row; 0 for no row. */
  public interface Misread {
    long position(String copy, long key, long asked);
  }

  public static final Misread NONE = (copy, key, asked) -> asked;

  @SuppressWarnings("ArrayRecordComponent")
  private record Write(long position, long key, byte[] before, byte[] after) {}

  public Misread misread = NONE;
  public Misread misreadLatest = NONE;

  /** Alters each value that replica-1 reads. */
  public BiFunction<Long, byte[], byte[]> garble = (key, value) -> value;

  /** Reads at lower positions are not altered. */
  long garbledFrom;

  /** The position that reads for writing come from; the newest if that is lower. */
  public long latestAt = Long.MAX_VALUE;

  public boolean namesSources = true;

  /** Is given each answer to a commit, and the transaction's place in it. */
  public ObjIntConsumer<Commits> remark = (answers, transaction) -> {};

  public final Set<Promise> promises =
      EnumSet.of(Promise.SAME_POSITIONS, Promise.POSITION_IN_REPLY);
  public CopyKind kind = CopyKind.MEMBER;
  public CopyState state = CopyState.UNKNOWN;
  boolean timestamps;
  public long collectedBelow;
  int changesToLeaveOut;
  long changesListed;
  boolean sharded = true;
  int accountShards = 2;

  /** What every answer takes, beyond its way. */
  public Duration slowness = Duration.ZERO;

  /** What a list of changes takes besides. */
  Duration listTime = Duration.ZERO;

  /** The nodes to which it does. */
  Predicate<String> listsSlowlyTo = node -> true;

  /** And for each of its changes. */
  Duration timeOfAChange = Duration.ZERO;

  /** Is waited for before the receipts are listed. */
  CompletableFuture<Void> receiptsListed = CompletableFuture.completedFuture(null);

  /** For each copy, the nodes that have asked for its history. */
  final Map<String, Set<String>> historyReaders = new HashMap<>();

  private final World world;
  private final Bank bank;
  private final Map<Long, NavigableMap<Long, byte[]>> rows = new HashMap<>();
  private final NavigableMap<Long, List<Write>> history = new TreeMap<>();
  private long last = 1;

  public MisreadStore(World world, Bank bank) {
    this.world = world;
    this.bank = bank;
  }

  /** With timestamps it follows the clock, also when nothing commits. */
  public long newest() {
    last = timestamps ? Math.max(last, world.nowNanos()) : last;
    return last;
  }

  /** Commits the rows, and returns the position. */
  public long commit(Map<Long, byte[]> written) {
    last = newest() + 1;
    List<Write> writes = new ArrayList<>();
    written.forEach((key, value) -> writes.add(new Write(last, key, at(key, last), value)));
    written.forEach((key, value) -> versions(key).put(last, value));
    history.put(last, writes);
    return last;
  }

  /** Changes a stored row in place. */
  void damage(long key, byte[] value) {
    versions(key).put(versions(key).lastKey(), value);
  }

  /** Takes back the commits above a position, whose numbers are then used again. */
  void takeBack(long position) {
    history.tailMap(position, false).clear();
    rows.values().forEach(versions -> versions.tailMap(position, false).clear());
    last = position;
  }

  public byte[] at(long key, long position) {
    Map.Entry<Long, byte[]> version = versions(key).floorEntry(position);
    return version == null ? null : version.getValue();
  }

  List<KeyRange> partitions() {
    if (!sharded) {
      return List.of(KeyRange.ALL);
    }
    long size = bank.accounts() / accountShards;
    Stream<KeyRange> accounts =
        IntStream.rangeClosed(1, accountShards)
            .mapToObj(
                n ->
                    new KeyRange(
                        (n - 1) * size, n < accountShards ? n * size : Keys.of(Keys.RECEIPTS, 0)));
    return Stream.concat(
            accounts, Stream.of(KeyRange.table(Keys.RECEIPTS), KeyRange.table(Keys.MARKERS)))
        .toList();
  }

  public Store connect(SimNode node) {
    return new Connection(node);
  }

  private NavigableMap<Long, byte[]> versions(long key) {
    return rows.computeIfAbsent(
        key,
        unused ->
            bank.keys().contains(key)
                ? new TreeMap<>(Map.of(1L, Decimal.bytes(bank.openingBalance(key))))
                : new TreeMap<>());
  }

  private Rows read(String copy, long position, long[] keys) {
    requireHeld(position, position);
    Rows answer = new Rows(position, keys.length);
    for (long key : keys) {
      byte[] value = at(key, misread.position(copy, key, position));
      boolean right = value == null || copy.equals("primary") || position < garbledFrom;
      answer.add(key, right ? value : garble.apply(key, value));
    }
    return answer;
  }

  private LatestRows readLatest(long[] keys) {
    long position = Math.min(latestAt, newest());
    LatestRows answer = new LatestRows(keys.length);
    for (long key : keys) {
      answer.add(at(key, misreadLatest.position("primary", key, position)), 0, 0);
      if (namesSources) {
        answer.sources().add(0);
        answer.readAt().add(position);
      }
    }
    return answer;
  }

  private Commits commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    for (int t = 0; t < batch.size(); t++) {
      Map<Long, byte[]> written = new TreeMap<>();
      boolean holds = true;
      for (int i = batch.firstWrite(t); i < batch.endWrite(t); i++) {
        holds &= Arrays.equals(at(batch.keys().get(i), last), batch.expected().get(i));
        written.put(batch.keys().get(i), batch.values().get(i));
      }
      answers.set(
          t,
          holds ? Commits.Status.COMMITTED : Commits.Status.REFUSED,
          holds ? commit(written) : 0);
      remark.accept(answers, t);
    }
    return answers;
  }

  private Changes changes(KeyRange range, long after, long through) {
    requireHeld(after, through);
    Changes page = new Changes(16);
    history.subMap(after, false, through, true).values().stream()
        .flatMap(List::stream)
        .filter(write -> range.contains(write.key()) && changesToLeaveOut-- <= 0)
        .forEach(write -> page.add(write.position(), write.key(), write.before(), write.after()));
    changesListed += page.size();
    return page;
  }

  private void requireHeld(long oldest, long latest) {
    if (latest > newest() || oldest < collectedBelow) {
      throw new StoreException(
          latest > newest() ? StoreException.Kind.NOT_YET : StoreException.Kind.COLLECTED, "gone");
    }
  }

  private final class Connection implements Store, Snapshots {
    private final SimNode node;

    Connection(SimNode node) {
      this.node = node;
    }

    @Override
    public List<String> copies() {
      return List.of("primary", "replica-1");
    }

    @Override
    public List<KeyRange> partitions() {
      return MisreadStore.this.partitions();
    }

    @Override
    public Set<Promise> promises() {
      return promises;
    }

    @Override
    public CopyKind kind(String copy) {
      return kind;
    }

    @Override
    public CompletableFuture<LatestRows> readLatest(long[] keys) {
      return call(() -> MisreadStore.this.readLatest(keys));
    }

    @Override
    public CompletableFuture<Commits> commit(Transactions batch) {
      return call(() -> MisreadStore.this.commit(batch));
    }

    @Override
    public CompletableFuture<CopyState> state(String copy) {
      return call(() -> state);
    }

    @Override
    public CompletableFuture<Long> newest(String copy) {
      return call(MisreadStore.this::newest);
    }

    @Override
    public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
      return call(() -> MisreadStore.this.read(copy, version, keys));
    }

    @Override
    public Optional<RowHistory> history() {
      return Optional.of(
          (copy, range, after, through, pages) -> {
            historyReaders.computeIfAbsent(copy, first -> new TreeSet<>()).add(node.self());
            return (range.equals(KeyRange.table(Keys.RECEIPTS))
                    ? receiptsListed
                    : CompletableFuture.completedFuture(null))
                .thenCompose(
                    due ->
                        call(
                            () -> changes(range, after, through),
                            listsSlowlyTo.test(node.self()) ? listTime : Duration.ZERO))
                .thenCompose(this::carry)
                .thenAccept(pages);
          });
    }

    private CompletableFuture<Changes> carry(Changes page) {
      return timeOfAChange.isZero()
          ? CompletableFuture.completedFuture(page)
          : Futures.after(node, timeOfAChange.multipliedBy(page.size())).thenApply(carried -> page);
    }

    @Override
    public Optional<Snapshots> snapshots() {
      return Optional.of(this);
    }

    @Override
    public CompletableFuture<Snapshot> open(String copy) {
      return newest(copy).thenApply(position -> new View(copy, position));
    }

    @Override
    public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> scan(String copy, long at, KeyRange range, Consumer<Rows> to) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    private <T> CompletableFuture<T> call(Supplier<T> work) {
      return call(work, Duration.ZERO);
    }

    private <T> CompletableFuture<T> call(Supplier<T> work, Duration more) {
      CompletableFuture<Void> arrived = new CompletableFuture<>();
      CompletableFuture<Void> returned = new CompletableFuture<>();
      long oneWay = world.nanosBetween(0, 3);
      node.schedule(Duration.ofNanos(oneWay), () -> arrived.complete(null));
      node.schedule(slowness.plus(more).plusNanos(2 * oneWay), () -> returned.complete(null));
      return arrived.thenApply(ignored -> work.get()).thenCombine(returned, (answer, at) -> answer);
    }

    private final class View implements Snapshot {
      private final String copy;
      private final long position;

      View(String copy, long position) {
        this.copy = copy;
        this.position = position;
      }

      @Override
      public boolean isPrefix() {
        return true;
      }

      @Override
      public CompletableFuture<Rows> read(long[] keys) {
        return Connection.this.read(copy, position, keys);
      }

      @Override
      public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void close() {}
    }
  }
}

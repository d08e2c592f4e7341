package io.ledgerwatch.audit.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.ShardLogs;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A store with a sound {@code primary}, and a copy whose rows a test feeds as it likes. */
public final class Model extends ForwardingStore implements Notebook {
  public static final String COPY = "copy";

  /** That of the slots which an earlier run may have left. */
  public static final int EARLIER_EPOCH = 9;

  public final Clock clock;
  public final Set<TransferId> verified = new HashSet<>();
  public final Source source;
  public final NavigableMap<Long, String> rows;
  public CopyKind primary = CopyKind.MEMBER;
  public Set<Promise> promises = Set.of(Promise.SAME_POSITIONS, Promise.POSITION_IN_REPLY);
  boolean prefix = true;
  public int openSnapshots;
  int scannedSnapshots;
  long longestSnapshotMillis;

  /** The copy's token; empty if it cannot tell. */
  String life = "";

  /** How long a call for some changes takes. */
  IntUnaryOperator historyMillis = changes -> 0;

  /** Whether the copy applies nothing while a snapshot is open, as a standby may. */
  boolean snapshotsHoldUpCommits;

  /** Whether its newest position then stands still too. */
  boolean newestIsHeldUp;

  public Mark mark;
  public String token = "first";
  public final List<String> losses = new ArrayList<>();
  public final List<String> strangers = new ArrayList<>();
  public final List<Long> untraced = new ArrayList<>();

  /** Where the histories of the primary and of the copy start, and where the primary's ends. */
  public long lentFrom;

  long ownFrom;
  public long lentThrough = Long.MAX_VALUE;

  /** The commits that the copy does not apply. */
  public Predicate<Source.Commit> skips = commit -> false;

  private final CopyKind kind;
  private final Queue<Source.Commit> heldUp = new ArrayDeque<>();
  private long busyUntil;

  /** The history of a copy that is not atomic: one position for each write. */
  private final List<Source.Commit> own = new ArrayList<>();

  public Model(long seed, int ring, CopyKind kind) {
    super(null);
    this.kind = kind;
    clock = new Clock(seed);
    source = new Source(clock, ring);
    rows = new TreeMap<>(source.rows);
  }

  /** The store as one more auditor sees it. */
  public Store uniform() {
    return Copies.uniform(this, source, Source.BANK, source.ring, this, clock::timer);
  }

  @Override
  public List<String> blindSpots() {
    return List.of();
  }

  @Override
  public Optional<Mark> mark(String follower) {
    return Optional.ofNullable(mark);
  }

  @Override
  public boolean isVerified(TransferId transfer, String copy, long position) {
    return verified.contains(transfer);
  }

  @Override
  public boolean mayBeLeftOver(long slot) {
    return Streams.epoch(Streams.ofSlotKey(slot)) == EARLIER_EPOCH;
  }

  @Override
  public void note(String follower, Mark latest) {
    mark = latest;
  }

  @Override
  public void stranger(String follower, long slot, String receipt) {
    strangers.add(receipt);
  }

  @Override
  public long verifiedPosition(String copy) {
    return 0;
  }

  @Override
  public void untraced(String follower, long account, long balance) {
    untraced.add(balance);
  }

  @Override
  public void writesLost(String follower, boolean wasReplaced) {
    losses.add(wasReplaced ? "replaced" : "collected");
  }

  /** Makes the copy drop its own history. */
  public void compact() {
    ownFrom = own.size();
  }

  /** Takes the copy back to an earlier position, which it then uses again. 0 is a wipe. */
  public void restore(int position) {
    NavigableMap<Long, String> then = ownAt(position);
    rows.clear();
    rows.putAll(position == 0 ? Map.of() : then);
    own.subList(position, own.size()).clear();
    ownFrom = 0;
  }

  public int ownPosition() {
    return own.size();
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    LatestRows read = new LatestRows(1);
    read.add(bytes(source.rows.get(keys[0])), 0, 0);
    return clock.call(() -> read);
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    source.write(Map.of(batch.keys().get(0), text(batch.values(), 0)));
    Commits answers = new Commits(1);
    answers.set(0, Commits.Status.COMMITTED, source.newest());
    return clock.call(() -> answers);
  }

  /** Applies whole commits in order, some time later. */
  public void feedInOrder(int lagMillis) {
    source.listeners.add(
        commit -> {
          busyUntil = Math.max(busyUntil, clock.now + lagMillis + clock.random.nextInt(20));
          clock.after(busyUntil - clock.now, () -> apply(commit));
        });
  }

  /** Sends each table's rows through a queue of its own. */
  public void feedByTable(IntUnaryOperator lagMillis) {
    source.listeners.add(
        commit ->
            commit
                .after()
                .forEach(
                    (key, value) ->
                        clock.after(
                            lagMillis.applyAsInt(Keys.table(key)), () -> write(key, value))));
  }

  /** Shows commits out of order, as a primary does whose backends are slow to wake. */
  void feedOutOfOrder() {
    prefix = false;
    source.listeners.add(
        commit -> {
          source.locked.addAll(commit.after().keySet());
          clock.after(
              clock.random.nextInt(clock.random.nextInt(50) == 0 ? 1500 : 15),
              () -> {
                apply(commit);
                source.locked.removeAll(commit.after().keySet());
              });
        });
  }

  public void apply(Source.Commit commit) {
    heldUp.add(commit);
    applyHeldUp();
  }

  private void applyHeldUp() {
    while (!heldUp.isEmpty() && !(snapshotsHoldUpCommits && openSnapshots > 0)) {
      Source.Commit commit = heldUp.remove();
      if (!skips.test(commit)) {
        commit.after().forEach((key, value) -> Source.put(rows, key, value));
      }
    }
  }

  public void write(long key, String value) {
    own.add(
        new Source.Commit(
            own.size() + 1,
            Collections.singletonMap(key, rows.get(key)),
            Collections.singletonMap(key, value),
            null));
    Source.put(rows, key, value);
  }

  private boolean isOwn(String copy) {
    return !kind(copy).atomic();
  }

  private NavigableMap<Long, String> ownAt(long position) {
    NavigableMap<Long, String> then = new TreeMap<>(rows);
    for (int i = own.size() - 1; i >= position; i--) {
      own.get(i).before().forEach((key, value) -> Source.put(then, key, value));
    }
    return then;
  }

  public static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(StandardCharsets.US_ASCII);
  }

  public static String text(Values values, int i) {
    return values.isAbsent(i) ? null : SeenHeartbeat.text(values, i);
  }

  /** All rows of the copy at a position, or nothing if the answer stays "not yet". */
  public Optional<Map<Long, String>> scanned(Store store, long position) {
    return clock.ask(
        () -> {
          Rows all = new Rows(position, 16);
          return store
              .scan(
                  COPY,
                  position,
                  KeyRange.ALL,
                  page -> {
                    assertThat(page.version()).isEqualTo(position);
                    WantedRows.into(all).accept(page);
                  })
              .thenApply(
                  done -> {
                    assertThat(all.keys().toArray()).isSorted().doesNotHaveDuplicates();
                    Map<Long, String> map = new TreeMap<>();
                    IntStream.range(0, all.size())
                        .forEach(i -> map.put(all.keys().get(i), text(all.values(), i)));
                    return map;
                  });
        });
  }

  public Optional<Changes> listed(Store store, KeyRange range, long after, long through) {
    return clock.ask(
        () -> new Copy.Plain(store, COPY).changes(WantedRows.all(range), after, through));
  }

  @Override
  public List<String> copies() {
    return List.of("primary", COPY);
  }

  @Override
  public CopyKind kind(String copy) {
    return copy.equals(COPY) ? kind : primary;
  }

  @Override
  public Set<Promise> promises() {
    return promises;
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return CompletableFuture.completedFuture(new CopyState(life, "", token, 0));
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    if (newestIsHeldUp && copy.equals(COPY) && !heldUp.isEmpty()) {
      long applied = heldUp.element().position() - 1;
      return clock.call(() -> applied);
    }
    return clock.call(() -> isOwn(copy) ? own.size() : Math.min(lentThrough, source.newest()));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    assertThat(kind(copy).oldReads()).isTrue();
    return clock.call(
        () ->
            pick(
                version,
                LongStream.of(keys),
                isOwn(copy) ? ownAt(version)::get : key -> source.at(version, key)));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    assertThat(kind(copy).oldReads()).isTrue();
    return page(version, isOwn(copy) ? ownAt(version) : source.at(version), range, pages);
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(
        (copy, range, after, through, pages) -> {
          assertThat(kind(copy).history()).isNotEqualTo(History.NONE);
          if (after < (isOwn(copy) ? ownFrom : lentFrom)) {
            return CompletableFuture.failedFuture(
                new StoreException(StoreException.Kind.COLLECTED, "gone"));
          }
          Changes changes = new Changes(16);
          for (Source.Commit commit : isOwn(copy) ? own : source.commits) {
            if (commit.position() > after && commit.position() <= through) {
              commit
                  .after()
                  .forEach(
                      (key, value) -> {
                        if (range.contains(key)) {
                          changes.add(
                              commit.position(),
                              key,
                              bytes(commit.before().get(key)),
                              bytes(value));
                        }
                      });
            }
          }
          int millis = historyMillis.applyAsInt(changes.size());
          return (millis == 0 ? clock.call(() -> null) : clock.timer(millis))
              .thenRun(() -> pages.accept(changes));
        });
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return Optional.of(copy -> clock.call(() -> new Frozen(new TreeMap<>(rows))));
  }

  private CompletableFuture<Void> page(
      long version, NavigableMap<Long, String> all, KeyRange range, Consumer<Rows> pages) {
    List<Long> keys = List.copyOf(all.subMap(range.from(), range.to()).keySet());
    return clock
        .timer(5)
        .thenRun(
            () -> {
              for (int at = 0; at < keys.size(); at += 151) {
                pages.accept(
                    pick(
                        version,
                        keys.stream().skip(at).limit(151).mapToLong(key -> key),
                        all::get));
              }
            });
  }

  private static Rows pick(long version, LongStream keys, LongFunction<String> values) {
    Rows picked = new Rows(version, 16);
    keys.forEach(key -> picked.add(key, bytes(values.apply(key))));
    return picked;
  }

  private final class Frozen implements Snapshot {
    private final NavigableMap<Long, String> frozen;
    private final long openedAt = clock.now;
    private boolean scanned;

    Frozen(NavigableMap<Long, String> frozen) {
      this.frozen = frozen;
      openSnapshots++;
    }

    @Override
    public boolean isPrefix() {
      return prefix;
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return clock.call(() -> pick(0, LongStream.of(keys), frozen::get));
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      scannedSnapshots += scanned ? 0 : 1;
      scanned = true;
      return page(0, frozen, range, pages);
    }

    @Override
    public void close() {
      openSnapshots--;
      longestSnapshotMillis = Math.max(longestSnapshotMillis, clock.now - openedAt);
      applyHeldUp();
    }
  }

  @Override
  public Optional<ShardLogs> shards() {
    return Optional.empty();
  }
}

package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A store made of blocking parts. The members become the copies {@code primary}, {@code replica-1}
 * and so on. Each has threads of its own, so one that hangs holds up no other.
 */
public class BlockingStore implements Store {
  private static final int READ_THREADS = 8;

  /**
   * During an outage a worker keeps up to 56 single tries open beside its load, and each may hang
   * on a shard that is down. A try that queued behind them would make the outage seem longer.
   */
  private static final int FEWEST_LATEST_READ_THREADS = 64;

  private static final Duration COMMIT_WAIT = Duration.ofSeconds(1);
  private static final int FILL_THREADS = 8;

  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Writer writer;
  private final int together;
  private final Semaphore open;
  private final Pool commits;
  private final Pool latestReads;
  private final Pool fills = new Pool("fill", FILL_THREADS, Duration.ofMinutes(1));
  private final RotatingStream stream;

  private record Copy(Member member, Pool quick, Pool bulk, StreamedHistory history) {}

  /** Keeps at most {@code inFlight} transactions open at once; the others wait briefly. */
  public BlockingStore(List<? extends Member> members, Writer writer, int inFlight) {
    this.writer = writer;
    together = Math.min(inFlight, writer.together());
    open = new Semaphore(inFlight, true);
    commits = new Pool("commit", inFlight, COMMIT_WAIT);
    latestReads =
        new Pool(
            "read-latest", Math.max(FEWEST_LATEST_READ_THREADS, inFlight), Duration.ofSeconds(2));
    stream = new RotatingStream(members.stream().map(BlockingStore::followerFeeds).toList());
    for (Member member : members) {
      String name = copyName(copies.size());
      copies.put(
          name,
          new Copy(
              member,
              new Pool(name + "-read", READ_THREADS, Duration.ofSeconds(2)),
              new Pool(name + "-scan", READ_THREADS, Duration.ofSeconds(10)),
              StreamedHistory.of(name, FeedSource.of(member))));
    }
  }

  @Override
  public List<String> copies() {
    return List.copyOf(copies.keySet());
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return latestReads.call(
        () -> {
          LatestRows rows = new LatestRows(keys.length);
          for (int at = 0; at < keys.length; at += writer.maxNames()) {
            writer.readLatest(Names.of(keys, at, writer.maxNames()), rows);
          }
          // A writer may be able to tell for only some of its reads.
          return new LatestRows(
              rows.values(),
              rows.stamps(),
              rows.writtenAt(),
              rows.sources().size() == keys.length ? rows.sources() : new Longs(0),
              rows.readAt().size() == keys.length ? rows.readAt() : new Longs(0));
        });
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    List<CompletableFuture<Void>> tries = new ArrayList<>();
    for (int at = 0; at < batch.size(); at += together) {
      int from = at;
      int to = Math.min(batch.size(), at + together);
      mark(answers, from, to, Commits.Status.REFUSED); // Stands only if they are never sent.
      tries.add(commits.run(() -> send(batch, from, to, answers)));
    }
    return CompletableFuture.allOf(tries.toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> answers);
  }

  private void send(Transactions batch, int from, int to, Commits answers)
      throws InterruptedException {
    if (open.tryAcquire(to - from, COMMIT_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
      try {
        mark(answers, from, to, Commits.Status.UNKNOWN);
        writer.commit(batch, from, to, answers);
        long now = System.nanoTime();
        IntStream.range(from, to).forEach(transaction -> answers.heard(transaction, now));
      } finally {
        open.release(to - from);
      }
    }
  }

  private static void mark(Commits answers, int from, int to, Commits.Status status) {
    for (int transaction = from; transaction < to; transaction++) {
      answers.set(transaction, status, 0);
    }
  }

  @Override
  public Map<String, IngredientSupport.Count> spellingCounts() {
    return writer.spellingCounts();
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    int step = writer.maxNames();
    return CompletableFuture.allOf(
        IntStream.range(0, FILL_THREADS)
            .mapToObj(
                thread ->
                    fills.run(
                        () -> {
                          for (long at = range.from() + (long) thread * step;
                              at < range.to();
                              at += (long) FILL_THREADS * step) {
                            long[] keys =
                                LongStream.range(at, Math.min(range.to(), at + step)).toArray();
                            writer.fill(Names.of(keys, 0, step), value);
                          }
                        }))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Long> newest(String name) {
    Copy copy = copy(name);
    return copy.quick.call(copy.history::newest);
  }

  @Override
  public CompletableFuture<CopyState> state(String name) {
    Copy copy = copy(name);
    return copy.quick.call(copy.member::state);
  }

  @Override
  public CompletableFuture<Rows> read(String name, long version, long[] keys) {
    Copy copy = copy(name);
    return copy.quick.call(() -> Names.read(copy.member, version, keys, writer.maxNames()));
  }

  @Override
  public CompletableFuture<Void> scan(
      String name, long version, KeyRange range, Consumer<Rows> pages) {
    Copy copy = copy(name);
    return copy.bulk.run(() -> Names.scan(copy.member, version, range, pages));
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(
        (name, range, after, through, pages) -> {
          Copy copy = copy(name);
          return copy.bulk.run(() -> copy.history.changes(range, after, through, pages));
        });
  }

  @Override
  public Optional<ChangeStream> changeStream() {
    return Optional.of(stream);
  }

  @Override
  public void close() {
    stream.close();
    List.of(commits, latestReads, fills).forEach(Pool::close);
    for (Copy copy : copies.values()) {
      copy.quick.close();
      copy.bulk.close();
      copy.history.close();
    }
    writer.close();
  }

  /** Throws "not yet" unless a member has reached a version. */
  public static void requireReached(long newest, long version) {
    if (newest < version) {
      throw new StoreException(
          StoreException.Kind.NOT_YET, "it is at version " + newest + ", below " + version);
    }
  }

  /** The endpoint of the member behind a copy; empty for the follower. */
  public static Optional<String> endpointOf(String copy, List<String> endpoints) {
    return IntStream.range(0, endpoints.size())
        .filter(i -> copyName(i).equals(copy))
        .mapToObj(endpoints::get)
        .findFirst();
  }

  private static LongFunction<Feed> followerFeeds(Member member) {
    return after -> member.feed(after, Feed.Purpose.FOLLOWER);
  }

  /** The name of the copy behind the endpoint with this index. */
  public static String copyName(int member) {
    return member == 0 ? "primary" : "replica-" + member;
  }

  private Copy copy(String name) {
    Copy copy = copies.get(name);
    if (copy == null) {
      throw new IllegalArgumentException("no copy is named " + name + "; there are " + copies());
    }
    return copy;
  }
}

package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.ShardLogs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** A store whose shards share one clock, made of blocking parts. */
public class ShardedStore extends BlockingStore implements ShardLogs {
  private static final int THREADS = 16;
  private static final Duration KEEP_UP = Duration.ofSeconds(1);

  private final List<String> names;
  private final List<? extends List<? extends ShardReplica>> replicas;
  private final Ownership ownership;
  private final Runnable tick;
  private final Pool logs = new Pool("shard-log", THREADS, Duration.ofSeconds(2));
  private final Pool ticks = new Pool("tick", THREADS, Duration.ofSeconds(1));
  private final Pool moves = new Pool("shard-moves", 1, Duration.ofSeconds(10));
  private final AtomicLong keepUpAt = new AtomicLong(System.nanoTime());

  /**
   * Keeps at most {@code inFlight} transactions open at once.
   *
   * @param copies for each, one member of every shard. These lists, and then the names, may grow
   *     when a shard is added
   * @param tick makes a durable entry in every shard's log, above all that this process has heard
   *     of. What the writer commits afterwards must be above those entries
   */
  public ShardedStore(
      List<String> names,
      List<? extends List<? extends ShardReplica>> copies,
      Ownership ownership,
      Writer writer,
      Runnable tick,
      int inFlight) {
    super(
        copies.stream().map(shards -> new ShardedMember(shards, ownership)).toList(),
        writer,
        inFlight);
    this.names = names;
    replicas = copies;
    this.ownership = ownership;
    this.tick = tick;
  }

  /**
   * A heartbeat writes to every shard, before and after its row. Otherwise it could sort below a
   * commit that another router has acknowledged, and an idle shard would not get past it.
   */
  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    if (IntStream.range(0, batch.keys().size())
        .noneMatch(i -> Keys.table(batch.keys().get(i)) == Keys.MARKERS)) {
      return super.commit(batch);
    }
    return ticks
        .run(tick::run)
        .thenCompose(before -> super.commit(batch))
        .thenCompose(answers -> ticks.run(tick::run).thenApply(after -> answers))
        .exceptionally(failure -> new Commits(batch.size()));
  }

  /**
   * Whoever audits asks this all the time, however old the versions that it reads. So this is where
   * moves are noted, in the background: no answer waits for the servers that record them.
   */
  @Override
  public CompletableFuture<Long> newest(String copy) {
    keepUp();
    return super.newest(copy);
  }

  /** A process that audits nothing learns here that the shard which fails it has been removed. */
  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return super.state(copy)
        .whenComplete(
            (state, failure) -> {
              if (failure != null) {
                keepUp();
              }
            });
  }

  private void keepUp() {
    long due = keepUpAt.get();
    long now = System.nanoTime();
    if (now - due >= 0 && keepUpAt.compareAndSet(due, now + KEEP_UP.toNanos())) {
      // If it fails, the read that needs those owners asks again, and reports why.
      var unused = moves.run(ownership::keepUp);
    }
  }

  /** A follower would only be fed from the logs that the audit reads anyway. */
  @Override
  public Optional<ChangeStream> changeStream() {
    return Optional.empty();
  }

  @Override
  public Optional<ShardLogs> shards() {
    return Optional.of(this);
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public CompletableFuture<Long> lastEntry(String copy, int shard, long version) {
    return logs.call(
        () ->
            version < ownership.readSince(shard)
                ? NO_PART
                : past(version, copy, shard).lastEntry(version));
  }

  @Override
  public CompletableFuture<Long> decidedAt(String copy, int shard, long version) {
    return logs.call(() -> past(version, copy, shard).decidedAt(version));
  }

  @Override
  public CompletableFuture<Changes> applied(String copy, int shard, long after, long through) {
    return logs.call(
        () -> {
          long since = ownership.readSince(shard);
          long start = since <= after || ownership.holders(after).test(shard) ? after : since;
          return start > through
              ? new Changes(0)
              : past(through, copy, shard).applied(start, through);
        });
  }

  @Override
  public CompletableFuture<String> owner(long key, long version) {
    return logs.call(
        () -> {
          int owner = ownership.certain(version).applyAsInt(Keys.name(key));
          if (owner == Ownership.ANY) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "no shard owned it then");
          }
          return names.get(owner);
        });
  }

  private ShardReplica past(long version, String copy, int shard) {
    ShardReplica replica = replicas.get(copies().indexOf(copy)).get(shard);
    requireReached(replica.newest(), version);
    return replica;
  }

  @Override
  public void close() {
    logs.close();
    ticks.close();
    moves.close();
    super.close();
  }
}

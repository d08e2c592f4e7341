package io.ledgerwatch.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A connection to a replicated, transactional key-value store.
 *
 * <p>On each copy a committed transaction has a version, its position there: a positive number, no
 * lower than that of any transaction that was acknowledged before it was sent. Versions may be
 * sparse, and several commits may share one. A read at any number sees exactly the transactions at
 * or below it. {@link #promises} and {@link #kind} say what more, or less, holds.
 *
 * <p>Every method is thread-safe and returns at once. Every future completes within seconds, and
 * fails only with a {@link StoreException}. Code that waits on them may run on the thread that
 * completes them.
 */
public interface Store extends AutoCloseable {
  /** The names of the copies. The first is {@code primary}. */
  List<String> copies();

  /**
   * Reads recent rows, for writing. They may be stale; a write based on them is then refused. A key
   * may be asked for twice.
   */
  CompletableFuture<LatestRows> readLatest(long[] keys);

  /** Tries each transaction once. The future never fails: in doubt, the answer is unknown. */
  CompletableFuture<Commits> commit(Transactions batch);

  /**
   * Gives this value to every key of the range that has no row, and leaves the others alone. It may
   * be called twice, and from two nodes at once. It need not be atomic.
   */
  CompletableFuture<Void> fill(KeyRange range, byte[] value);

  /**
   * Whether a {@link #fill} of any size is one short commit. Otherwise a bank is filled in parts.
   */
  default boolean fillsAtOnce() {
    return false;
  }

  /**
   * The highest version through which the whole of this copy, or its history, can be read now. A
   * copy that shares a history says how far it has applied it.
   */
  CompletableFuture<Long> newest(String copy);

  /** The same for some of its {@link #partitions}, which a store can tell without the others. */
  default CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return newest(copy);
  }

  /**
   * What this copy, alone, says of its continuity now. It is asked several times a second. Without
   * it, a gap in a copy's history is inconclusive, and so are replies that were lost with a worker.
   */
  default CompletableFuture<CopyState> state(String copy) {
    return CompletableFuture.completedFuture(CopyState.UNKNOWN);
  }

  /**
   * What this copy knows to be amiss above one of its versions. It is asked about once a second,
   * while the copy shows no more heartbeats or after a check has failed. Without it, a follower
   * that has halted ends the run as inconclusive.
   */
  default CompletableFuture<Mishaps> mishaps(String copy, long after) {
    return CompletableFuture.completedFuture(Mishaps.NONE);
  }

  /** Present for a follower that has no history of its own, and counts what it leaves out. */
  default Optional<Drops> drops(String copy) {
    return Optional.empty();
  }

  /** Reads one row for each key, in that order, from this copy alone. A missing row is absent. */
  CompletableFuture<Rows> read(String copy, long version, long[] keys);

  /** Reads the rows of a range from this copy alone: one page at a time, in key order. */
  CompletableFuture<Void> scan(String copy, long version, KeyRange range, Consumer<Rows> pages);

  /** Ranges that cover all keys in order, each best read by itself, such as a store's shards. */
  default List<KeyRange> partitions() {
    return List.of(KeyRange.ALL);
  }

  /**
   * Whether {@link #commit} tries a batch in order, and tests a {@link Transactions#CHAINED} write
   * by its expected value. Without chains, an account commits once for each read. They are used in
   * banks of up to 32,768 accounts.
   */
  default boolean takesChains() {
    return false;
  }

  /**
   * Whether any number of transfers on one account can commit together, since the store adds each
   * one's difference without a lock. If it {@link #takesChains}, it then gets them in any bank.
   */
  default boolean addsDifferences() {
    return false;
  }

  /** How often this connection has used each spelling, and each statement that is not routine. */
  default Map<String, IngredientSupport.Count> spellingCounts() {
    return Map.of();
  }

  /** The copies' own record of changes. Without it, a run gets the snapshot checks only. */
  default Optional<RowHistory> history() {
    return Optional.empty();
  }

  /** Former leaders' logs. They name a commit that was lost unread, if its reply did not. */
  default Optional<AbandonedLogs> abandonedLogs() {
    return Optional.empty();
  }

  /** What the store promises. */
  default Set<Promise> promises() {
    return Set.of(Promise.SAME_POSITIONS, Promise.POSITION_IN_REPLY);
  }

  /** What a copy can give. It never changes during a run. */
  default CopyKind kind(String copy) {
    return history().isPresent() ? CopyKind.MEMBER : CopyKind.MEMBER.with(CopyKind.History.NONE);
  }

  /** Reads of the present, for the copies that cannot read the past. */
  default Optional<Snapshots> snapshots() {
    return Optional.empty();
  }

  /** The logs of a sharded store's shards. */
  default Optional<ShardLogs> shards() {
    return Optional.empty();
  }

  /** The sums that the store can make by itself: at most one for each copy, and one for none. */
  default List<OwnTotal> ownTotals() {
    return List.of();
  }

  /** The questions whose answers must agree. A run owes each of them after its load. */
  default List<BankStatement> statements() {
    return List.of();
  }

  /**
   * Whether a team's setup has made tables on the members. A run then owes a comparison of their
   * {@link Snapshots.Snapshot#digestTables} after its load.
   */
  default boolean hasLedgerTables() {
    return false;
  }

  /** Only for members that share one history, and that have {@link #snapshots}. */
  default LongForks longForks() {
    return LongForks.UNSOUGHT;
  }

  /** Sentences for the report, on what cannot be checked because of how this adapter works. */
  default List<String> blindSpots() {
    return List.of();
  }

  /** A way to say which old versions are still needed. */
  default Optional<Pins> pins() {
    return Optional.empty();
  }

  /** A change stream, from which Ledgerwatch feeds a {@code follower} copy of its own. */
  default Optional<ChangeStream> changeStream() {
    return Optional.empty();
  }

  @Override
  void close();
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls that all readers make, to some partitions of one copy. */
record CopyCalls(Store store, String copy, List<KeyRange> partitions) {
  CopyCalls(Store store, String copy) {
    this(store, copy, store.partitions());
  }

  static boolean isBalance(Values values, int i) {
    return Decimal.read(values, i) != Decimal.MALFORMED;
  }

  static boolean isCollected(Throwable failure) {
    return StoreException.of(failure).kind() == StoreException.Kind.COLLECTED;
  }

  static int count(List<Changes> pages) {
    return pages.stream().mapToInt(Changes::size).sum();
  }

  boolean readsThePast() {
    return store.kind(copy).oldReads();
  }

  /** Whether its reads at a position can be held against a history of its own. */
  boolean hasOwnPast() {
    return readsThePast() && store.kind(copy).history() == CopyKind.History.OWN;
  }

  CompletableFuture<Long> newest() {
    return store.newest(copy, partitions);
  }

  CompletableFuture<CopyState> state() {
    return store.state(copy);
  }

  /** The rows at a position. An answer to another question is no answer. */
  CompletableFuture<Rows> read(long position, long[] keys) {
    return store
        .read(copy, position, keys)
        .thenApply(rows -> require(rows.version() == position && rows.size() == keys.length, rows));
  }

  /** The rows as they are now, at position 0 if the copy cannot read at a position. */
  CompletableFuture<Rows> readNow(long[] keys) {
    return readNow(() -> CompletableFuture.completedFuture(keys));
  }

  /** The same, for keys that are chosen once the copy has fixed what it will show. */
  CompletableFuture<Rows> readNow(Supplier<CompletableFuture<long[]>> chosen) {
    if (readsThePast()) {
      return newest()
          .thenCompose(position -> chosen.get().thenCompose(keys -> read(position, keys)));
    }
    return store
        .snapshots()
        .orElseThrow()
        .open(copy)
        .thenCompose(
            snapshot ->
                chosen
                    .get()
                    .thenCompose(keys -> read(snapshot, keys))
                    .whenComplete((rows, failure) -> snapshot.close()));
  }

  private CompletableFuture<Rows> read(Snapshots.Snapshot snapshot, long[] keys) {
    return snapshot
        .read(keys)
        .thenApply(
            rows -> require(rows.size() == keys.length, new Rows(0, rows.keys(), rows.values())));
  }

  CompletableFuture<Heartbeat> heartbeat() {
    return readNow(new long[] {Heartbeat.KEY}).thenApply(rows -> Heartbeat.read(rows.values(), 0));
  }

  /** The other members that must have this member's rows at each of its positions. */
  List<CopyCalls> othersAtItsPositions() {
    boolean numbered =
        store.promises().contains(Promise.SAME_POSITIONS) && !store.kind(copy).downstream();
    return store.copies().stream()
        .filter(other -> numbered && !other.equals(copy) && !store.kind(other).downstream())
        .map(other -> new CopyCalls(store, other))
        .filter(CopyCalls::readsThePast)
        .toList();
  }

  /** A heartbeat above a position that both copies have, so that no failover parts them there. */
  CompletableFuture<Optional<Heartbeat>> laterHeartbeatSharedWith(CopyCalls other, long position) {
    return newest()
        .thenCombine(other.newest(), Math::min)
        .thenCompose(
            at ->
                Futures.all(List.of(heartbeatAt(position), heartbeatAt(at), other.heartbeatAt(at))))
        .thenApply(
            shown ->
                Optional.of(shown.get(1))
                    .filter(
                        later ->
                            later.ordinal() > shown.get(0).ordinal()
                                && later.equals(shown.get(2))));
  }

  /** How many heartbeats were committed after one position and through another. */
  CompletableFuture<Long> heartbeatsBetween(long after, long through) {
    return heartbeatAt(after)
        .thenCombine(heartbeatAt(through), (first, last) -> last.ordinal() - first.ordinal());
  }

  private CompletableFuture<Heartbeat> heartbeatAt(long position) {
    return read(position, new long[] {Heartbeat.KEY})
        .thenApply(rows -> Heartbeat.read(rows.values(), 0));
  }

  /** The pages of several ranges, with up to {@code most} changes of each. */
  CompletableFuture<List<Changes>> changes(
      List<KeyRange> ranges, long after, long through, int most) {
    return Futures.all(ranges.stream().map(range -> changes(range, after, through, most)).toList())
        .thenApply(some -> some.stream().flatMap(List::stream).toList());
  }

  /** Pages of changes, which end once there are {@code most}. */
  CompletableFuture<List<Changes>> changes(KeyRange range, long after, long through, int most) {
    List<Changes> pages = new ArrayList<>();
    if (after >= through) {
      return CompletableFuture.completedFuture(pages);
    }
    int[] count = {0};
    return store
        .history()
        .orElseThrow()
        .changes(
            copy,
            range,
            after,
            through,
            page -> {
              if (page.size() > 0 && count[0] < most) {
                count[0] += page.size();
                pages.add(page);
              }
            })
        .thenApply(done -> pages);
  }

  private Rows require(boolean asAsked, Rows rows) {
    if (!asAsked) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, copy + " gave other rows");
    }
    return rows;
  }
}

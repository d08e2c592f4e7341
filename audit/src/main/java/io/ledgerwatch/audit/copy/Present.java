package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot of a copy as it is now, not rolled to any heartbeat.
 *
 * @param position the copy's own; 0 unless it reads by position
 * @param reached what each slot that has a row has {@link Receipt#reached}
 * @param accounts empty unless they were asked for
 */
public record Present(
    Heartbeat heartbeat, long position, Map<Long, Long> reached, List<Rows> accounts) {
  /** One row of such a snapshot. */
  public static CompletableFuture<Values> row(Store store, String copy, long key) {
    return new CurrentSnapshots(store, copy)
        .look((snapshot, shown) -> WantedRows.keys(key).from(snapshot))
        .thenApply(Rows::values);
  }

  public static CompletableFuture<Present> read(Store store, String copy, boolean withAccounts) {
    List<Rows> accounts = new ArrayList<>();
    return read(store, copy, withAccounts ? accounts::add : null, accounts);
  }

  /** Shows each page of accounts to a reader, and holds on to them only if asked to. */
  public static CompletableFuture<Present> scan(
      Store store, String copy, Consumer<Rows> reader, boolean hold) {
    List<Rows> accounts = new ArrayList<>();
    return read(store, copy, hold ? reader.andThen(accounts::add) : reader, accounts);
  }

  /**
   * Some rows as they are now. It fails unless the copy still has a heartbeat that it has shown.
   */
  public static CompletableFuture<Capture> rows(
      Store store, String copy, KeyRange range, Heartbeat shown) {
    Capture rows = new Capture();
    return new CurrentSnapshots(store, copy)
        .look(
            (snapshot, text) ->
                WantedRows.HEARTBEAT
                    .from(snapshot)
                    .thenCompose(
                        marker -> {
                          if (Heartbeat.read(marker.values(), 0).lacks(shown)) {
                            throw Waits.notYet("it has gone back");
                          }
                          return snapshot.scan(range, rows.rows()::add);
                        })
                    .thenApply(done -> rows));
  }

  private static CompletableFuture<Present> read(
      Store store, String copy, @Nullable Consumer<Rows> reader, List<Rows> accounts) {
    Map<Long, Long> reached = slotTable();
    return new CurrentSnapshots(store, copy)
        .look(
            (snapshot, shown) ->
                WantedRows.SLOTS
                    .from(snapshot, page -> note(page, reached))
                    .thenCompose(
                        slots ->
                            (reader != null
                                    ? snapshot.scan(KeyRange.table(Keys.ACCOUNTS), reader)
                                    : CompletableFuture.<Void>completedFuture(null))
                                .thenCompose(done -> WantedRows.HEARTBEAT.from(snapshot))
                                .thenApply(
                                    marker ->
                                        new Present(
                                            Heartbeat.read(marker.values(), 0),
                                            CurrentSnapshots.position(snapshot),
                                            reached,
                                            accounts))));
  }

  /** What the slot of a transfer has reached, in a ring of so many slots. */
  public long reached(TransferId id, int slots) {
    return reached.getOrDefault(Streams.slotKey(id.stream(), id.sequence(), slots), 0L);
  }

  /** The same for each slot of each stream. */
  public Map<Long, long[]> rings(int slots) {
    Map<Long, long[]> rings = new HashMap<>();
    reached.forEach((key, sequence) -> Streams.putInRing(rings, key, sequence, slots));
    return rings;
  }

  /**
   * The same, but with the slots as they were earlier.
   *
   * @param since every change of the slots from then to this snapshot or beyond, in order
   */
  public Present withSlotsBefore(List<Exhibit.Change> since) {
    Map<Long, Long> then = slotTable();
    since.forEach(
        change ->
            then.putIfAbsent(
                change.key(), Receipt.reached(Text.receipt(change.key(), change.before()))));
    reached.forEach(then::putIfAbsent);
    return new Present(heartbeat, position, then, accounts);
  }

  /** The same, less the slots with these keys. */
  public Present without(LongPredicate slots) {
    Map<Long, Long> others = slotTable();
    reached.forEach(
        (key, sequence) -> {
          if (!slots.test(key)) {
            others.put(key, sequence);
          }
        });
    return new Present(heartbeat, position, others, accounts);
  }

  /** Whether some slot of another snapshot has got further. */
  public boolean isBehind(Present other) {
    return other.reached.entrySet().stream()
        .anyMatch(slot -> slot.getValue() > reached.getOrDefault(slot.getKey(), 0L));
  }

  /** A fleet has a million slots, and most of their keys collide in a {@link HashMap}. */
  private static Map<Long, Long> slotTable() {
    return new Long2LongHashMap(16, 0.65f, Long.MIN_VALUE, false);
  }

  /** Pages may come on a node's only network thread, which one pass over them all would block. */
  private static void note(Rows slots, Map<Long, Long> reached) {
    for (int i = 0; i < slots.size(); i++) {
      reached.put(slots.keys().get(i), Receipt.reached(Receipt.read(slots.values(), i)));
    }
  }
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.judge.BookkeepingRule;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Markers;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Looks for each acknowledged fence and marker, once a later heartbeat has been acknowledged: from
 * then on the store cannot lose the one without the other. The progress waits for it.
 */
final class Bookkeeping {
  private static final int MAX_KEYS = 4096;
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** A read may be stale, so only what so many reads lack is looked for on each copy. */
  private static final int READS = 3;

  /** The fence on a sequence number, or a marker's count. */
  private record Write(long key, long written) {}

  /** When it became known, by the heartbeats sent and the last window, and what became of it. */
  private static final class Sought {
    final int sent;
    final long window;
    final long after;
    int misses;
    boolean found;

    Sought(int sent, long window, long after) {
      this.sent = sent;
      this.window = window;
      this.after = after;
    }
  }

  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final IntSupplier heartbeatsSent;
  private final int slots;
  private Map<Write, Sought> writes = Map.of();
  private Markers markers = Markers.NONE;
  private boolean looking;

  Bookkeeping(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      IntSupplier sent,
      int slots) {
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    this.heartbeatsSent = sent;
    this.slots = slots;
  }

  /**
   * Takes the settlements that one log group lists, by stream, in place of the earlier ones.
   *
   * @param sent any heartbeat after so many was sent after all of their fences. An outage at top
   *     speed leaves a hundred thousand, which cannot each wait for a new heartbeat in their turn
   */
  void seekFences(Map<Long, Set<Long>> fences, int sent) {
    Map<Write, Sought> now = new LinkedHashMap<>();
    long verified = fences.isEmpty() ? 0 : windows.position(windows.verified());
    fences.forEach(
        (stream, sequences) ->
            sequences.forEach(
                sequence ->
                    seek(
                        now,
                        new Write(Streams.slotKey(stream, sequence, slots), sequence),
                        sent,
                        verified)));
    writes = now;
    look();
  }

  /** Those of them that have been found. */
  Map<Long, Set<Long>> foundFences() {
    Map<Long, Set<Long>> found = new TreeMap<>();
    writes.forEach(
        (write, sought) -> {
          if (sought.found) {
            found
                .computeIfAbsent(Streams.ofSlotKey(write.key), none -> new TreeSet<>())
                .add(write.written);
          }
        });
    return found;
  }

  /** Takes the markers that the facts have, in place of the earlier ones. */
  void seekMarkers() {
    Markers latest = keeper.facts().part(Markers.NONE);
    if (!latest.equals(markers)) {
      markers = latest;
      Map<Write, Sought> now = new LinkedHashMap<>();
      latest
          .byKey()
          .forEach(
              (key, marker) ->
                  seek(
                      now,
                      new Write(key, marker.count()),
                      heartbeatsSent.getAsInt(),
                      marker.after()));
      writes = now;
    }
    look();
  }

  /** Once the store has lost commits, a write that is gone would show nothing new. */
  boolean isSeeking() {
    return keeper.facts().loss().isEmpty();
  }

  /** The last window that no write is still sought for. */
  long clearedThrough() {
    return writes.values().stream()
        .filter(one -> !one.found)
        .mapToLong(one -> one.window)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void seek(Map<Write, Sought> now, Write write, int sent, long after) {
    Sought known = writes.get(write);
    Sought sought = known != null ? known : new Sought(sent, windows.last().ordinal() - 1, after);
    now.put(write, sought);
  }

  private void look() {
    Window last = windows.last();
    List<Map.Entry<Write, Sought>> due =
        writes.entrySet().stream()
            .filter(one -> !one.getValue().found && one.getValue().sent < last.sent)
            .limit(MAX_KEYS)
            .toList();
    if (looking || due.isEmpty() || !isSeeking()) {
      return;
    }
    looking = true;
    long[] keys = due.stream().mapToLong(one -> one.getKey().key).toArray();
    auditors
        .patience()
        .within(loop, LIMIT, auditors.layout().store().readLatest(keys))
        .thenCompose(
            read -> {
              for (int i = 0; i < keys.length; i++) {
                int row = i;
                Write write = due.get(i).getKey();
                Sought sought = due.get(i).getValue();
                sought.found = read.filter(rows -> shows(write, rows, row)).isPresent();
                sought.misses += read.isPresent() && !sought.found ? 1 : 0;
              }
              return due.stream()
                  .filter(one -> !one.getValue().found && one.getValue().misses >= READS)
                  .findFirst()
                  .map(one -> examine(one.getKey(), one.getValue(), last.heartbeat))
                  .orElse(CompletableFuture.completedFuture(null));
            })
        .whenComplete(
            (done, failure) -> {
              looking = false;
              loop.execute(() -> Futures.crashOn(failure));
            });
  }

  private static boolean shows(Write write, LatestRows rows, int row) {
    return row < rows.size()
        && BookkeepingRule.shows(write.key, write.written, Text.of(rows.values(), row));
  }

  /** What only some copies lack is left to the checks on their histories. */
  private CompletableFuture<Void> examine(Write write, Sought sought, Heartbeat later) {
    return auditors
        .patience()
        .some(loop, LIMIT, auditors.layout().copies(), copy -> row(copy, write, later))
        .thenAccept(
            rows -> {
              sought.found =
                  rows.values().stream()
                      .filter(
                          row -> row.current() && auditors.layout().members().contains(row.copy()))
                      .anyMatch(
                          row -> BookkeepingRule.shows(write.key, write.written, row.value()));
              List<Exhibit.Slot> lacking =
                  rows.values().stream()
                      .filter(
                          row ->
                              row.current()
                                  && !BookkeepingRule.shows(write.key, write.written, row.value()))
                      .toList();
              if (lacking.stream()
                  .map(Exhibit.Slot::copy)
                  .toList()
                  .containsAll(auditors.layout().members())) {
                keeper.file(
                    List.of(
                        new LostMarker(
                            write.key, write.written, sought.after, Finding.UNBOUNDED, lacking)),
                    Check.LEDGER,
                    keeper.now(),
                    List.of("Read the row on each copy that shows a later heartbeat."));
              }
            });
  }

  private CompletableFuture<Exhibit.Slot> row(String copy, Write write, Heartbeat later) {
    return auditors
        .newest(copy)
        .thenCompose(
            own ->
                auditors
                    .read(Piece.snapshot(copy, KeyRange.single(Heartbeat.KEY), own))
                    .thenCombine(
                        auditors.read(Piece.snapshot(copy, KeyRange.single(write.key), own)),
                        (marker, row) -> {
                          Rows shown = marker.rowsIn(KeyRange.ALL);
                          boolean current =
                              shown.size() > 0
                                  && Heartbeat.read(shown.values(), 0).ordinal() >= later.ordinal();
                          return new Exhibit.Slot(
                              copy, current, RowSearch.values(row).get(write.key));
                        }));
  }
}

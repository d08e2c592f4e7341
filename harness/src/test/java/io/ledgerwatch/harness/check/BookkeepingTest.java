package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Markers;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Marker 2 was acknowledged in window 5. Members a and b feed a follower; each holds marker 1. */
class BookkeepingTest {
  private static final long MARKER = Keys.of(Keys.MARKERS, 1);
  private static final List<String> COPIES = List.of("a", "b", "sink");

  private final World world = new World(1);
  private final Map<String, String> held = new HashMap<>(Map.of("a", "1", "b", "1", "sink", "1"));
  private final Set<String> behind = new HashSet<>();
  private final FactKeeper keeper;
  private final Bookkeeping bookkeeping;
  private Window last = window(5);

  /** What a read for writing gives; null while the store does not answer. */
  private String latest = "1";

  private int reads;

  BookkeepingTest() {
    SimNode node = world.start("auditor-1");
    FactKeeper.Shelf shelf = mock(FactKeeper.Shelf.class);
    when(shelf.save(any())).thenReturn(completedFuture(true));
    Setting setting = new Setting(new Bank(7, 3, 301, 0, 5), COPIES, false, true);
    keeper = new FactKeeper(node, setting, shelf, Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));
    keeper.learn(Facts.of(new Markers(Map.of(MARKER, new Markers.Written(2, 0)))));
    Store store = mock(Store.class);
    when(store.readLatest(any())).then(call -> readLatest());
    Layout layout = mock(Layout.class);
    when(layout.store()).thenReturn(store);
    when(layout.copies()).thenReturn(COPIES);
    when(layout.members()).thenReturn(COPIES.subList(0, 2));
    Auditors auditors = mock(Auditors.class);
    when(auditors.layout()).thenReturn(layout);
    when(auditors.patience()).thenReturn(new Patience());
    when(auditors.newest(any())).thenReturn(completedFuture(9L));
    when(auditors.read(any())).then(call -> completedFuture(read(call.getArgument(0))));
    Windows windows = mock(Windows.class);
    when(windows.last()).then(call -> last);
    bookkeeping = new Bookkeeping(node, auditors, windows, keeper, () -> last.sent, 8);
  }

  private static Window window(int ordinal) {
    return new Window(new Heartbeat(ordinal, 0, 0), 0, ordinal, false);
  }

  private CompletableFuture<LatestRows> readLatest() {
    reads++;
    if (latest == null) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Kind.UNAVAILABLE, "down"));
    }
    LatestRows rows = new LatestRows(1);
    rows.add(latest.getBytes(StandardCharsets.US_ASCII), 0, 0);
    return completedFuture(rows);
  }

  private Capture read(Piece piece) {
    Rows rows = new Rows(9, 1);
    if (piece.range().contains(Heartbeat.KEY)) {
      rows.add(Heartbeat.KEY, (behind.contains(piece.copy()) ? window(5) : last).heartbeat.bytes());
    } else {
      rows.add(MARKER, held.get(piece.copy()).getBytes(StandardCharsets.US_ASCII));
    }
    return new Capture(List.of(rows), List.of());
  }

  private void poll(int times, Runnable seek) {
    for (int i = 0; i < times; i++) {
      seek.run();
      world.run(Duration.ofMillis(100));
    }
  }

  private void pollAfterAHeartbeat(int times) {
    poll(1, bookkeeping::seekMarkers);
    last = window(6);
    poll(times, bookkeeping::seekMarkers);
  }

  private void assertStillSought() {
    assertThat(bookkeeping.clearedThrough()).isEqualTo(4);
    assertThat(keeper.facts().filings()).isEmpty();
  }

  @Test
  void aWriteIsFoundOnlyAfterALaterHeartbeatAndThenOnce() {
    latest = "2";
    poll(5, bookkeeping::seekMarkers);
    assertStillSought();

    pollAfterAHeartbeat(5);
    assertThat(bookkeeping.clearedThrough()).isEqualTo(Long.MAX_VALUE);
    assertThat(reads).isEqualTo(1);
  }

  @Test
  void oneThatEveryMemberLacksIsAFindingAfterThreeReads() {
    pollAfterAHeartbeat(2);
    assertStillSought();

    held.put("sink", "2");
    poll(1, bookkeeping::seekMarkers);
    assertThat(bookkeeping.clearedThrough()).isEqualTo(4);
    LostMarker unkept = (LostMarker) keeper.facts().filings().get(0).exhibit();
    assertThat(unkept.rows()).extracting(Exhibit.Slot::copy).containsExactly("a", "b");
  }

  @Test
  void aStoreThatDoesNotAnswerNeitherShowsNorLacksIt() {
    latest = null;
    pollAfterAHeartbeat(9);
    assertStillSought();
  }

  @Test
  void oneThatOnlyAStaleReadLacksIsFoundOnAMember() {
    held.put("b", "2");
    pollAfterAHeartbeat(3);
    assertThat(bookkeeping.clearedThrough()).isEqualTo(Long.MAX_VALUE);
    assertThat(keeper.facts().filings()).isEmpty();
  }

  @Test
  void aMemberWithoutTheLaterHeartbeatNeitherShowsNorLacksIt() {
    behind.add("b");
    pollAfterAHeartbeat(9);
    assertStillSought();

    held.put("b", "2");
    poll(9, bookkeeping::seekMarkers);
    assertStillSought();
  }

  @Test
  void aFenceThatWasKnownBeforeTheLastHeartbeatWaitsForNoFurtherOne() {
    Map<Long, Set<Long>> fences = Map.of(Streams.id(0, 1), Set.of(3L));
    latest = Receipt.fence(3, null).text();
    poll(1, () -> bookkeeping.seekFences(fences, 4));
    assertThat(bookkeeping.foundFences()).isEqualTo(fences);
  }

  @Test
  void aFenceThatWasFoundIsNotReadAgainWhileItIsListed() {
    latest = Receipt.fence(3, null).text();
    poll(3, () -> bookkeeping.seekFences(Map.of(Streams.id(0, 1), Set.of(3L)), 4));
    assertThat(reads).isEqualTo(1);
  }

  @Test
  void aFenceIsFoundOnlyInItsOwnTurn() {
    long stream = Streams.id(0, 1);
    Runnable seek = () -> bookkeeping.seekFences(Map.of(stream, Set.of(3L)), 5);
    latest = new Receipt(3, 0, 1, 2).text();
    poll(1, seek);
    last = window(6);
    poll(2, seek);
    assertThat(bookkeeping.foundFences()).isEmpty();

    latest = Receipt.fence(3, null).text();
    poll(1, seek);
    assertThat(bookkeeping.foundFences()).isEqualTo(Map.of(stream, Set.of(3L)));
  }
}

package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.ArgumentMatchers.anyInt;
import static org.mockito.ArgumentMatchers.anyLong;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.mockStatic;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.mockito.MockedStatic;

class ReceiptMemoryTest {
  private static final TransferId LOST = new TransferId(1, 0);

  @Test
  void aWindowThatWasReadHalfBeforeARestoreCannotSayWhichTransferWasLostFirst() {
    assertThat(firstLost(true)).contains(new RecentReceipts.Place(LOST, 7));
    assertThat(firstLost(false)).isEmpty();
  }

  private static Optional<RecentReceipts.Place> firstLost(boolean legsMatchReceipts) {
    Layout layout = mock(Layout.class);
    when(layout.copies()).thenReturn(List.of("a"));
    when(layout.listsCommits("a")).thenReturn(true);
    when(layout.hasMembersPositions("a")).thenReturn(true);
    Auditors auditors = mock(Auditors.class);
    when(auditors.layout()).thenReturn(layout);
    PieceTally total = mock(PieceTally.class);
    when(total.transfers()).thenReturn(new Tally(1, 1, 1));
    when(total.commitsMatchReceipts()).thenReturn(legsMatchReceipts);
    Window window = new Window(new Heartbeat(1, 7, 0), 0, 1, false);
    window.histories.put(
        "a", new TalliedRead(List.of(Piece.history("a", KeyRange.ALL, 0, 9)), total));
    Windows windows =
        new Windows(
            layout,
            new Progress(Heartbeat.NONE, 0, Map.of(), Tally.ZERO, Join.State.opening(0)),
            0);
    windows.add(window);
    Longs positions = new Longs(1);
    positions.add(7);
    Receipts receipts = mock(Receipts.class);
    when(receipts.size()).thenReturn(1);
    when(receipts.id(0)).thenReturn(LOST);
    when(receipts.positions()).thenReturn(positions);

    World world = new World(1);
    ReceiptMemory memory =
        new ReceiptMemory(
            world.start("auditor-1"),
            auditors,
            windows,
            windows.verified().ordinal(),
            true,
            () -> {});
    try (MockedStatic<ReceiptSource> sources = mockStatic(ReceiptSource.class)) {
      sources
          .when(() -> ReceiptSource.fetch(any(), any(), anyInt(), anyLong()))
          .thenReturn(completedFuture(List.of(receipts)));
      memory.advance(1, 1);
    }
    world.run(Duration.ofSeconds(1));
    return memory.kept().firstLost(LOST::equals);
  }
}

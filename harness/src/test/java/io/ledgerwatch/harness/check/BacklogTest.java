package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long NEWEST = 1_000_000;

  @Test
  void aBacklogThatIsNeverServedWholeIsAskedForInParts() {
    List<Piece> asked = new ArrayList<>();
    Layout layout = mock(Layout.class);
    Auditors auditors = mock(Auditors.class);
    when(layout.historyHolders("a")).thenReturn(List.of("a"));
    when(auditors.layout()).thenReturn(layout);
    when(auditors.newest("a")).thenReturn(completedFuture(NEWEST));
    when(auditors.read(any()))
        .thenAnswer(
            call -> {
              asked.add(call.getArgument(0));
              return failedFuture(
                  new StoreException(StoreException.Kind.UNAVAILABLE, "it restarted"));
            });
    World world = new World(1);

    new CopyReader(world.start("auditor-1"), auditors, mock(FactKeeper.class), "a", 1)
        .heartbeats(0, heartbeat -> true, shown -> {});
    world.run(Duration.ofSeconds(5));

    assertThat(asked.get(asked.size() - 1).through()).isLessThan(NEWEST);
  }

  @Test
  void aLongBacklogIsAskedForInPartsFromTheStart() {
    Layout layout = mock(Layout.class);
    Auditors auditors = mock(Auditors.class);
    when(layout.historyHolders("a")).thenReturn(List.of("a"));
    when(auditors.layout()).thenReturn(layout);
    when(auditors.newest("a")).thenReturn(completedFuture(NEWEST));
    List<Long> asked = new ArrayList<>();
    when(auditors.read(any()))
        .thenAnswer(
            call -> {
              asked.add(call.<Piece>getArgument(0).through());
              return new CompletableFuture<>();
            });
    SimNode node = new World(1).start("auditor-1");

    for (long behind : List.of(63L, 64L, 320L, 1_000_000L)) {
      new CopyReader(node, auditors, mock(FactKeeper.class), "a", 1)
          .heartbeats(200_000, null, behind, any -> true, newest -> Map.of(), shown -> {});
    }

    assertThat(asked).containsExactly(NEWEST, 600_000L, 280_000L, 201_024L);
  }

  @Test
  void aPartWithNoHeartbeatIsWidenedUntilItHasOne() {
    Heartbeat first = new Heartbeat(1, 2, 3);
    Layout layout = mock(Layout.class);
    Auditors auditors = mock(Auditors.class);
    FactKeeper keeper = mock(FactKeeper.class);
    when(keeper.facts()).thenReturn(Facts.NONE);
    when(layout.historyHolders("a")).thenReturn(List.of("a"));
    when(auditors.layout()).thenReturn(layout);
    when(auditors.newest("a")).thenReturn(completedFuture(NEWEST));
    when(auditors.state("a")).thenReturn(completedFuture(CopyState.UNKNOWN));
    World world = new World(1);
    when(auditors.read(any()))
        .thenAnswer(
            call -> {
              long through = call.<Piece>getArgument(0).through();
              Changes page = new Changes(1);
              if (through >= 30_000) {
                page.add(30_000, Heartbeat.KEY, null, first.bytes());
              }
              return through > 100_000 || world.nowNanos() < 4000 * World.MILLISECOND
                  ? failedFuture(
                      new StoreException(StoreException.Kind.UNAVAILABLE, "it restarted"))
                  : completedFuture(new Capture(List.of(), List.of(page)));
            });
    Map<Heartbeat, Long> found = new HashMap<>();

    new CopyReader(world.start("auditor-1"), auditors, keeper, "a", 1)
        .heartbeats(0, heartbeat -> true, found::putAll);
    world.run(Duration.ofSeconds(5));

    assertThat(found).isEqualTo(Map.of(first, 30_000L));
  }
}

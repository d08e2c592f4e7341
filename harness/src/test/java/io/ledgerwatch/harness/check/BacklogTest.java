package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.sim.World;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long NEWEST = 1_000_000;

  @Test
  @KnownIssue(
      value = "a copy that restarts before it has served its whole backlog makes no headway",
      failsWith = "Expecting actual:\\s+1000000L\\s+to be less than")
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
}

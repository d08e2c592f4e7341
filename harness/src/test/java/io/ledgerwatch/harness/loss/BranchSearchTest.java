package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.verifyNoInteractions;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.offchain.BranchSearch;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** While heartbeats stand still, member c applies a marker and a transfer of the others. */
class BranchSearchTest {
  private static final long STREAM = Streams.id(0, 1);
  private static final long SLOT = Streams.slotKey(STREAM, 0, 8);
  private static final long MARKER = Keys.of(Keys.MARKERS, 1);
  private static final Heartbeat LAST = new Heartbeat(5, 5, 5);
  private static final HistoryTail TAIL =
      new HistoryTail(
          List.of(
              new Exhibit.Change(11, MARKER, null, "1"),
              new Exhibit.Change(12, SLOT, null, "0 1 2 1"),
              new Exhibit.Change(13, MARKER, "1", "2")));

  private final BranchSearch search = search(Map.of(SLOT, 1L));

  @Test
  void itsOwnBranchBeginsAfterWhatItShares() {
    BranchExhibit branch = stalledAt(12);
    assertThat(branch.own()).isEqualTo(13);
    assertThat(branch.wentOn()).isTrue();
    assertThat(search.followsTheOthers("c", TAIL, branch.own())).isFalse();
  }

  @Test
  void oneThatHasAppliedTheirTransferSinceItStalledMayOnlyBeBehind() {
    assertThat(stalledAt(11).wentOn()).isFalse();
  }

  @Test
  void oneThatLacksATransferWhichItsOwnHistoryHasUndoneHasNotLeft() {
    BranchSearch lacking = search(Map.of());

    assertThat(lacking.followsTheOthers("c", TAIL, 13)).isTrue();
    assertThat(lacking.followsTheOthers("c", HistoryTail.NONE, 13)).as("it never had it").isFalse();
  }

  @Test
  void membersWhoseSlotsAreAlikeAreClearedWithoutGoingThroughTheLog() {
    Present same = new Present(LAST, 0, Map.of(SLOT, 1L), List.of());
    Unverified log = mock(Unverified.class);

    assertThat(
            new BranchSearch(
                    3, log, Map.of("a", same, "b", same, "c", same), "a", Map.of(), null, Map.of())
                .suspects())
        .isEmpty();
    verifyNoInteractions(log);
  }

  private BranchExhibit stalledAt(long position) {
    BranchSearch.Timeline timeline = mock(BranchSearch.Timeline.class);
    when(timeline.stalledAt("c", LAST)).thenReturn(Optional.of(position));
    return search.exhibit("c", TAIL, Optional.empty(), timeline);
  }

  private static BranchSearch search(Map<Long, Long> slotsOfC) {
    IntentLogReader.Outcomes one =
        new IntentLogReader.Outcomes(
            STREAM,
            0,
            1,
            true,
            new byte[] {IntentLogReader.Outcomes.ACKNOWLEDGED},
            new long[] {12},
            new int[1]);
    IntentLogReader ledger = mock(IntentLogReader.class);
    when(ledger.outcomes(any()))
        .thenReturn(completedFuture(new IntentLogReader.Page(true, List.of(one))));
    Unverified log =
        Unverified.ask(ledger, new Bank(7, 3, 300, 0, 5), 8, Join.State.opening(0))
            .join()
            .orElseThrow();
    Present ahead = new Present(new Heartbeat(9, 9, 9), 0, Map.of(SLOT, 1L), List.of());
    Present behind = new Present(LAST, 0, slotsOfC, List.of());
    return new BranchSearch(
        3,
        log,
        Map.of("a", ahead, "b", ahead, "c", behind),
        "a",
        Map.of(),
        null,
        Map.of(MARKER, 0L));
  }
}

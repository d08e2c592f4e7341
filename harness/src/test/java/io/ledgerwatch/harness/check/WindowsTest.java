package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WindowsTest {
  @Test
  void aCopyIsNotVerifiedWhereNoOtherWasRead() {
    World world = new World(1);
    Bank bank = new Bank(1, 100, 10_000, 0.9, 5);
    Layout layout = new Layout(new Cluster(world, bank, Set.of()).connect(world.start("a")), bank);
    Progress from = new Progress(Heartbeat.NONE, 0, Map.of(), Tally.ZERO, Join.State.opening(0));
    Windows windows = new Windows(layout, from, 0);
    Window window = new Window(new Heartbeat(1, 7, 0), 0, 1, true);
    windows.add(window);

    read(window, "follower");
    assertThat(windows.lastPassed("follower", 1)).isSameAs(windows.verified());
    read(window, "primary");
    assertThat(windows.lastPassed("follower", 1)).isSameAs(window);
  }

  @Test
  void membersThatHadTheFirstOnesNumbersCarryThemOnWhileItIsAway() {
    Windows windows = verifiedAt(100, 100);
    Window window = shownAt(windows, 150, 150, 150);

    assertThat(windows.position(window)).isEqualTo(150);
    assertThat(windows.isPlaced(window)).isTrue();
  }

  @Test
  void numbersThatMostDoNotShareOrThatTheFirstNeverHadAreNotTaken() {
    Windows split = verifiedAt(100, 100);
    assertThat(split.position(shownAt(split, 150, 151, 152))).isEqualTo(100);

    Windows shifted = verifiedAt(90, 100);
    assertThat(shifted.isPlaced(shownAt(shifted, 150, 150, 150))).isFalse();
  }

  @Test
  void aHeartbeatThatTheFirstMemberHasNotShownHasNoUpperBound() {
    Windows windows = verifiedAt(90, 100);
    Window window = shownAt(windows, 150, 150, 150);
    assertThat(windows.upperBound(window)).isEqualTo(Finding.UNBOUNDED);
    assertThat(windows.isPlaced("replica-1", 150)).isFalse();

    window.positions.put("primary", 140L);
    assertThat(windows.upperBound(window)).isEqualTo(140);
    assertThat(windows.isPlaced("replica-1", 150)).isTrue();
  }

  @Test
  void onlyHistoryThatWasLostHasARefusal() {
    Windows windows = verifiedAt(100, 100);
    Window window = shownAt(windows, 150, 150, 150);

    lack(window, "primary", new Hole(100, 120, "a new history", "it was reseeded"));
    lack(window, "replica-1", new Hole(100, 120, "", ""));
    assertThat(windows.firstRefusal()).isEmpty();
    lack(window, "replica-2", new Hole(100, 120, "", "a table was swapped"));
    assertThat(windows.firstRefusal()).contains("a table was swapped");
  }

  private static void lack(Window window, String copy, Hole hole) {
    window.histories.put(copy, new TalliedRead(List.of(), PieceTally.ZERO, List.of(hole)));
  }

  private static Windows verifiedAt(long first, long others) {
    World world = new World(1);
    Bank bank = new Bank(1, 100, 10_000, 0.9, 5);
    Cluster cluster = new Cluster(world, bank, Set.of(Mode.OWN_POSITIONS));
    Map<String, Long> positions =
        Map.of("primary", first, "replica-1", others, "replica-2", others, "follower", others);
    return new Windows(
        new Layout(cluster.connect(world.start("a")), bank),
        new Progress(Heartbeat.NONE, first, positions, Tally.ZERO, Join.State.opening(0)),
        0);
  }

  /** Adds a window that all members but the first have shown. */
  private static Window shownAt(Windows windows, long second, long third, long fourth) {
    Window window = new Window(new Heartbeat(1, 7, 0), 0, 1, true);
    window.positions.putAll(Map.of("replica-1", second, "replica-2", third, "follower", fourth));
    windows.add(window);
    return window;
  }

  private static void read(Window window, String copy) {
    TalliedRead whole =
        new TalliedRead(List.of(Piece.history(copy, KeyRange.ALL, 0, 1)), PieceTally.ZERO);
    window.histories.put(copy, whole);
    window.snapshots.put(copy, whole);
  }
}

package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The run as the launcher knows it. Nodes may be out of date, and two may lead, so no answer takes
 * back a finding that another gave.
 */
final class KnownState {
  private @Nullable RunState state;

  Optional<RunState> state() {
    return Optional.ofNullable(state);
  }

  List<Finding> findings() {
    return state == null ? List.of() : state.findings();
  }

  /** Takes a node's answer, and says whether the phase or the findings have changed. */
  boolean takePolled(RunState polled) {
    RunState before = state;
    if (before == null) {
      state = polled;
      return true;
    }
    // A member that has just restarted may tell of an earlier stage than the run has reached.
    boolean stale = polled.phase().compareTo(before.phase()) < 0 && !polled.reachesStore();
    state = stale ? withEarliest(before, polled) : withEarliest(polled, before);
    return state.phase() != before.phase() || !state.findings().equals(before.findings());
  }

  /** Takes what was read from disks, which may be older than any answer. */
  void takeKept(RunState kept) {
    state = state == null ? kept : withEarliest(state, kept);
  }

  /** A node that hears the leader knows all exhibits. Any other may lack the earliest. */
  private static RunState withEarliest(RunState newer, RunState older) {
    boolean informed = newer.reachesStore() && !newer.findings().isEmpty();
    return !informed && firstBad(older) < firstBad(newer) ? newer.with(older.findings()) : newer;
  }

  private static long firstBad(RunState state) {
    return state.findings().stream().mapToLong(Finding::badAt).min().orElse(Long.MAX_VALUE);
  }
}

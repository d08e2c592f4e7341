package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import java.time.Duration;

/**
 * How often a launcher asks the auditors. In a large fleet most launchers ask seldom, or they would
 * load the auditors more than the run does. See journal/outside-the-load.md.
 *
 * @param usual the time between two polls
 * @param nearTheEnd the same, while a leader works and the ending may come at any moment
 */
record Polling(Duration usual, Duration nearTheEnd) {
  private static final Duration SHORTEST = Duration.ofMillis(200);

  static final Polling CLOSELY = new Polling(SHORTEST, SHORTEST);

  /** While no leader works, every poll also goes to some of the candidates. */
  private static final long MILLIS_FOR_A_HOST_OF_A_CANDIDATE = 75;

  private static final int FEWEST_CANDIDATES = 15;

  /** While one works, a poll goes to one contact only. This allows each contact 25 a second. */
  private static final long MILLIS_FOR_A_HOST_OF_A_CONTACT = 40;

  /** That of a fleet's hosts, but for the few that watch closely. */
  static Polling among(int hosts, Roster roster) {
    int candidates = Math.max(FEWEST_CANDIDATES, roster.candidates().size());
    long usual =
        Math.max(SHORTEST.toMillis(), MILLIS_FOR_A_HOST_OF_A_CANDIDATE * hosts / candidates);
    int contacts = (roster.isLarge() ? roster.relayed() : roster.auditors()).size();
    long quick = Math.max(SHORTEST.toMillis(), MILLIS_FOR_A_HOST_OF_A_CONTACT * hosts / contacts);
    return new Polling(Duration.ofMillis(usual), Duration.ofMillis(Math.min(usual, quick)));
  }

  /**
   * The time until the poll after one that had this answer. A search is left the auditors' time.
   */
  Duration after(RunState state, Duration plannedLoad) {
    boolean near =
        switch (state.phase()) {
          case OPENING -> false;
          case LOAD -> plannedLoad.minus(usual).toMillis() < state.loadMillis();
          case CLOSING -> state.findings().isEmpty();
          case ENDED -> true;
        };
    return near && state.reachesStore() ? nearTheEnd : usual;
  }
}

package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host saw 20 s of load at second 100 of its clock, and crashed. The plan allows 40 s. */
class OutageTest {
  @TempDir Path dir;

  private List<RunState.Pause> pauses = List.of();
  private long durationMillis = Long.MAX_VALUE;
  private LongFunction<Counts> counts = load -> new Counts(load, 0, 10, 0);

  @BeforeEach
  void crash() throws IOException {
    Files.createDirectories(new RunFolder(dir).state());
    assertThat(launch(99, 19, 20)).isEmpty();
  }

  /** A new launcher, which from this second on hears each second of so many seconds of load. */
  private List<String> launch(int second, int... loads) {
    Outages outages = outages(second);
    List<String> reasons = new ArrayList<>();
    for (int i = 0; i < loads.length; i++) {
      RunState state = state(1000L * loads[i]);
      outages.saw(state, 1000L * i).map(Reason::text).ifPresent(reasons::add);
      if (outages.loadGoesOn()) {
        outages.keep(state, Instant.ofEpochSecond(second + i));
      }
    }
    return reasons;
  }

  private Outages outages(int second) {
    return new Outages(
        new RunFolder(dir),
        Duration.ofSeconds(40),
        Duration.ofSeconds(3),
        Instant.ofEpochSecond(second),
        0);
  }

  private RunState state(long loadMillis) {
    long paused = pauses.stream().mapToLong(RunState.Pause::millis).sum();
    RunState.Phase phase =
        loadMillis < durationMillis ? RunState.Phase.LOAD : RunState.Phase.CLOSING;
    return States.of(
        phase, true, loadMillis + paused, loadMillis, counts.apply(loadMillis), pauses);
  }

  @Test
  void shortPausesThatTheLeadersCountedAreNotAddedUp() {
    Reason why = new Reason(ReasonCode.STORE_UNAVAILABLE, "");
    pauses =
        List.of(
            new RunState.Pause(21_000, 28_000, why, false),
            new RunState.Pause(52_000, 28_000, why, false));
    assertThat(launch(162, 26, 27, 28, 29, 30, 31)).isEmpty();
  }

  @Test
  void timeInWhichEveryHostWasDownIsAPause() {
    assertThat(launch(150, 20, 21, 22, 23, 24, 25, 26)).singleElement().asString().contains("50");
  }

  @Test
  void soItIsJustBeforeTheEndOfLoad() {
    durationMillis = 22_000;
    assertThat(launch(150, 20, 21, 22)).hasSize(1);
  }

  @Test
  void anOutageAfterTheEndOfLoadIsNone() {
    durationMillis = 21_000;
    assertThat(launch(150, 21, 21, 21)).isEmpty();
  }

  /** The harness is gone for 30 s. After 5 s of load a pause of 25 s follows. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void onlyTheCommitOfANewTransferPartsAnOutageFromTheNextPause(boolean killed, boolean commits)
      throws IOException {
    Files.delete(new RunFolder(dir).loadSeen());
    if (!commits) {
      // Ten that were in flight turn out to have committed, and all later ones abort.
      counts = load -> load < 23_000 ? new Counts(500, load, 20, 0) : new Counts(510, load, 10, 10);
    }
    Outages outages = outages(0);
    assertThat(outages.saw(state(20_000), 0)).isEmpty();
    Reason why = new Reason(ReasonCode.LOAD_LOST, "");
    pauses = new ArrayList<>();
    if (!killed) {
      pauses.add(new RunState.Pause(20_000, 30_000, why, false));
    }
    for (long load = 1000; load <= 5000; load += 1000) {
      assertThat(outages.saw(state(20_000 + load), 30_000 + load)).isEmpty();
    }
    pauses.add(new RunState.Pause(state(25_000).elapsedMillis(), 25_000, why, true));
    assertThat(outages.saw(state(25_000), 60_000).isPresent()).isEqualTo(!commits);
  }

  @Test
  @ExpectedToFail(
      value = "a new commit is known only from two counts of the log",
      withExceptions = AssertionError.class)
  void soDoCommitsThatOnlyOneCountShows() throws IOException {
    Files.delete(new RunFolder(dir).loadSeen());
    counts = load -> new Counts(load < 25_000 ? 500 : 5000, 0, 10, 0);
    Outages outages = outages(0);
    outages.saw(state(20_000), 0);
    outages.saw(state(21_000), 31_000);
    Reason why = new Reason(ReasonCode.QUORUM_LOST, "");
    pauses = List.of(new RunState.Pause(25_000, 25_000, why, true));
    assertThat(outages.saw(state(25_000), 60_000)).isEmpty();
  }

  @Test
  void aShortOutageIsAllowed() {
    assertThat(launch(130, 20, 21, 22, 23, 24, 25, 26)).isEmpty();
  }

  @Test
  void aRestartThatSeesNoLoadDoesNotShortenIt() {
    assertThat(launch(130, 20, 20)).isEmpty();
    assertThat(launch(150, 20, 21, 22, 23, 24, 25)).hasSize(1);
  }

  @Test
  void aRunThatWentOnWithoutTheHostIsLeftToItsLeaders() {
    assertThat(launch(1000, 20, 21, 22, 800, 801, 802, 803, 804)).isEmpty();
  }
}

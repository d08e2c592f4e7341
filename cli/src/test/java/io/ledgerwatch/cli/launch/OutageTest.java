package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host saw 20 s of load at second 100 of its clock, and crashed. The plan allows 40 s. */
class OutageTest {
  @TempDir Path dir;

  private List<RunState.Pause> pauses = List.of();

  @BeforeEach
  void crash() throws IOException {
    Files.createDirectories(new RunFolder(dir).state());
    assertThat(launch(99, 19, 20)).isEmpty();
  }

  /** A new launcher, which from this second on hears each second of so many seconds of load. */
  private List<String> launch(int second, int... loads) {
    Outage outage = new Outage(new RunFolder(dir), Duration.ofSeconds(40));
    return IntStream.range(0, loads.length)
        .mapToObj(i -> outage.saw(state(1000L * loads[i]), Instant.ofEpochSecond(second + i)))
        .flatMap(reason -> reason.map(Reason::text).stream())
        .toList();
  }

  private RunState state(long loadMillis) {
    long paused = pauses.stream().mapToLong(RunState.Pause::millis).sum();
    return States.loading(loadMillis + paused, loadMillis, 0, pauses);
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
  @ExpectedToFail(
      value = "an outage is judged only after 4 s of load, which the run may no longer have",
      withExceptions = AssertionError.class)
  void soItIsJustBeforeTheEndOfLoad() {
    assertThat(launch(150, 20, 21, 22)).hasSize(1);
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

package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Phase;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownStateTest {
  private final KnownState known = new KnownState();

  @Test
  void anotherLeadersLaterFindingDoesNotHideTheFirstBadCommit() {
    known.takePolled(States.of(Phase.CLOSING, true).with(badAt(5)));
    known.takePolled(States.of(Phase.LOAD, true));
    known.takePolled(States.of(Phase.ENDED, true).with(badAt(9)));

    assertThat(known.findings()).extracting(Finding::badAt).containsExactly(5L, 9L);
  }

  @Test
  void aNodeThatIsOutOfDateCountsOnlyForItsFindings() {
    known.takePolled(States.of(Phase.CLOSING, true));

    assertThat(known.takePolled(States.of(Phase.OPENING, false))).isFalse();
    assertThat(known.takePolled(States.of(Phase.LOAD, false).with(badAt(5)))).isTrue();
    assertThat(known.state().map(RunState::phase)).contains(Phase.CLOSING);
    assertThat(known.findings()).hasSize(1);
  }

  @Test
  void aFindingOnADiskCountsThoughTheRunEndedWithoutIt() {
    known.takePolled(States.of(Phase.ENDED, true));
    known.takeKept(States.of(Phase.LOAD, false).with(badAt(5)));

    assertThat(known.state().map(RunState::phase)).contains(Phase.ENDED);
    assertThat(known.findings()).hasSize(1);
  }

  private static List<Finding> badAt(long version) {
    String name = "fault-" + version;
    return List.of(
        new Finding(
            name,
            name,
            Check.TOTAL,
            "",
            List.of("primary"),
            version,
            true,
            version - 1,
            version,
            1,
            List.of(),
            List.of(),
            List.of(),
            Instant.EPOCH,
            Instant.EPOCH,
            List.of(),
            null));
  }
}

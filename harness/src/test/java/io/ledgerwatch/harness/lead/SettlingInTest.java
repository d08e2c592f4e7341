package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettlingInTest {
  private final World world = new World(1);

  private static Audit behindBy(long seconds) {
    Audit audit = mock(Audit.class);
    when(audit.inheritedBacklog()).thenReturn(Duration.ofSeconds(seconds));
    return audit;
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 3, false",
    "false, false, 7, true",
    "false, true, 3, true",
    "true, true, 7, false"
  })
  void aSmallRunHurriesIfItIsBehindOrCloses(
      boolean large, boolean closing, long backlog, boolean hurries) {
    SettlingIn settling = new SettlingIn(world.start("auditor-1"), large);
    settling.begin(behindBy(backlog), closing);

    world.run(Duration.ofMillis(200));
    assertThat(settling.isOver()).isEqualTo(hurries);
    world.run(Duration.ofMillis(500));
    assertThat(settling.isOver()).isTrue();
  }

  @Test
  void loadWaitsForALongBacklogUntilALeaderHasLasted() {
    SettlingIn settling = new SettlingIn(world.start("auditor-1"), false);

    assertThat(settling.hindrance(behindBy(14))).isNull();
    assertThat(settling.hindrance(behindBy(16)).code()).isEqualTo(ReasonCode.AUDIT_BEHIND);
    world.run(Duration.ofSeconds(6));
    assertThat(settling.hindrance(behindBy(16))).isNull();
  }
}

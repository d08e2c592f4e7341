package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.Greeting.Stage;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LobbyTest {
  @Test
  void aHostThatHasStoodStillByEitherClockNoLongerVouchesForItsRun() {
    Lobby.Shown shown =
        new Lobby.Shown(new Greeting(Stage.ENTERS, new Identity("1", "plan")), 0, Instant.EPOCH);
    Duration moment = Duration.ofSeconds(1);
    Duration night = Duration.ofHours(8);

    assertThat(shown.at(moment.toNanos(), Instant.EPOCH.plus(moment))).isEqualTo(shown.greeting());
    assertThat(shown.at(night.toNanos(), Instant.EPOCH.plus(moment)).stage()).isEqualTo(Stage.IN);
    assertThat(shown.at(moment.toNanos(), Instant.EPOCH.plus(night)).stage()).isEqualTo(Stage.IN);
  }
}

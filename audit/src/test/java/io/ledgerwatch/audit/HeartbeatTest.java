package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeartbeatTest {
  @Test
  @KnownIssue(value = "the checksum has 12 bits", failsWith = "made-up heartbeats that pass")
  void noHeartbeatWithAnAlteredNonceHasARightChecksum() {
    Heartbeat real = Heartbeat.NONE.next(1234567890123L, 7);

    assertThat(
            LongStream.rangeClosed(1, 20_000)
                .mapToObj(by -> new Heartbeat(real.ordinal(), real.nonce() + by, real.floor()))
                .filter(Heartbeat::hasChecksum))
        .as("made-up heartbeats that pass")
        .isEmpty();
  }
}

package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.cluster.SourceElection.Holds;
import io.ledgerwatch.mariadb.cluster.SourceElection.Voter;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceElectionTest {
  private static final Voter<String> SOURCE = new Voter<>("source", Holds.EVERYTHING, true);
  private static final Voter<String> RESTORED = new Voter<>("restored", Holds.UNKNOWN, false);
  private static final Voter<String> ONE = new Voter<>("one", Holds.ITS_SHARE, false);
  private static final Voter<String> TWO = new Voter<>("two", Holds.ITS_SHARE, false);
  private static final Voter<String> RESTARTED = new Voter<>("restarted", Holds.UNKNOWN, false);

  @Test
  void bothReplicasNeedNoDeposedSource() {
    assertThat(SourceElection.candidates(List.of(ONE, TWO), 3, true)).containsExactly("one", "two");
    assertThat(SourceElection.candidates(List.of(ONE, TWO, SOURCE), 3, true))
        .containsExactly("one", "two");
  }

  @Test
  void aReplicaThatLostItsRelayLogWaitsForTheSource() {
    assertThat(SourceElection.candidates(List.of(ONE, RESTARTED), 3, true)).isEmpty();
    assertThat(SourceElection.candidates(List.of(ONE, RESTARTED, SOURCE), 3, true))
        .contains("source");
  }

  @Test
  void aSourceThatWentBackWaitsForBothReplicas() {
    assertThat(SourceElection.candidates(List.of(ONE, RESTORED), 3, true)).isEmpty();
    assertThat(SourceElection.candidates(List.of(ONE, RESTARTED, RESTORED), 3, true)).hasSize(3);
  }

  @Test
  void nobodyWaitsForAMemberWithNoData() {
    assertThat(SourceElection.candidates(List.of(ONE, RESTARTED), 2, true)).hasSize(2);
  }

  @Test
  void anyTwoAsynchronousReplicasWillDo() {
    assertThat(SourceElection.candidates(List.of(ONE, RESTARTED), 3, false)).hasSize(2);
    assertThat(SourceElection.candidates(List.of(ONE), 3, false)).isEmpty();
  }
}

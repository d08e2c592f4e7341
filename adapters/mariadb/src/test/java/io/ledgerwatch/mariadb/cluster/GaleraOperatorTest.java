package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.cluster.GaleraOperator.Phase;
import io.ledgerwatch.mariadb.cluster.GaleraOperator.State;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class GaleraOperatorTest {
  @Test
  void theMostAdvancedNodeFoundsTheCluster() {
    assertThat(founder(waiting(5), waiting(9), waiting(-1))).hasValue(1);
    assertThat(founder(waiting(5), waiting(-1), stranded(5, 1))).hasValue(2);
    assertThat(founder(stranded(4, 3), stranded(5, 3), stranded(4, 3))).hasValue(1);
  }

  @Test
  void noneDoesWhileANodeThatMayBeAheadIsSilent() {
    assertThat(founder(waiting(5), waiting(9), State.SILENT)).isEmpty();
  }

  @Test
  void noneDoesBesideALiveClusterOrAcrossAPartition() {
    assertThat(founder(waiting(9), waiting(9), new State(Phase.PRIMARY, 5, 1))).isEmpty();
    assertThat(founder(stranded(5, 1), stranded(5, 1), stranded(5, 1))).isEmpty();
  }

  @Test
  void aNodeJoinsOnlyAClusterThatHasMovedOn() {
    assertThat(GaleraOperator.mayJoin(waiting(5), List.of(new State(Phase.PRIMARY, 5, 2))))
        .isFalse();
    assertThat(GaleraOperator.mayJoin(waiting(5), List.of(new State(Phase.PRIMARY, 6, 2))))
        .isTrue();
    assertThat(GaleraOperator.mayJoin(waiting(5), List.of(stranded(6, 1)))).isFalse();
  }

  @Test
  void aNodeThatLeftTheGroupIsNotOneThatLacksAQuorum() {
    assertThat(GaleraOperator.phase(Map.of("wsrep_connected", "OFF")))
        .isEqualTo(Phase.DISCONNECTED);
    assertThat(GaleraOperator.phase(Map.of("wsrep_connected", "ON"))).isEqualTo(Phase.STRANDED);
  }

  private static OptionalInt founder(State... states) {
    return GaleraOperator.founder(List.of(states));
  }

  private static State waiting(long seqno) {
    return new State(Phase.WAITING, seqno, 0);
  }

  private static State stranded(long seqno, int peers) {
    return new State(Phase.STRANDED, seqno, peers);
  }
}

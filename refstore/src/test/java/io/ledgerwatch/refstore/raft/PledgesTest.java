package io.ledgerwatch.refstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PledgesTest {
  private final Pledges pledges = new Pledges();

  @Test
  void aLatePledgeIsNotTakenAfterItsGiverWithdrewOrRestarted() {
    long withdrawn = pledges.offer("b").ticket();
    pledges.letGo("b");
    assertThat(pledges.take("b", withdrawn)).isFalse();

    long beforeRestart = pledges.offer("b").ticket();
    long fresh = pledges.offer("b").ticket();
    assertThat(pledges.take("b", beforeRestart)).isFalse();
    assertThat(pledges.take("b", fresh)).isTrue();
    assertThat(pledges.offer("c").heldFrom()).isEqualTo("b");
  }

  @Test
  void aMemberNeverBothHoldsAndGives() {
    assertThat(pledges.take("b", pledges.offer("b").ticket())).isTrue();
    pledges.letGo("c");
    assertThat(pledges.give("c")).isFalse();
    pledges.letGo("b");
    assertThat(pledges.give("c")).isTrue();
    assertThat(pledges.offer("b").shutsOut()).isTrue();
    assertThat(pledges.offer("c").shutsOut()).isFalse();
    assertThat(pledges.take("b", pledges.offer("b").ticket())).isFalse();
  }
}

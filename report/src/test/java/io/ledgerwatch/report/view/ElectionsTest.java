package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Story;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  private static final List<Story.Lead> A_B_A_C =
      List.of(
          new Story.Lead("a", 0, 5000, ""),
          new Story.Lead("b", 6000, 9000, ""),
          new Story.Lead(null, 10_000, 11_000, ""),
          new Story.Lead("b", 12_000, 19_000, ""),
          new Story.Lead("a", 20_000, 30_000, ""),
          new Story.Lead(null, 31_000, 50_000, ""),
          new Story.Lead("c", 51_000, 60_000, ""));

  private static long after(String action, String node, long at) {
    return Elections.in(
        A_B_A_C, List.of(new AppliedFault(1, action, List.of(node), at, at + 900, "")));
  }

  @Test
  void aLeaderThatComesBackIsNoElection() {
    assertThat(after("kill", "a", 5200)).isEqualTo(3);
  }

  @Test
  void aFailoverAccountsForOneChangeFromItsOwnLeader() {
    assertThat(after("failover", "a", 5200)).isEqualTo(2);
    assertThat(after("failover", "a", 30_200)).isEqualTo(2);
    assertThat(after("failover", "c", 60_200)).isEqualTo(3);
  }
}

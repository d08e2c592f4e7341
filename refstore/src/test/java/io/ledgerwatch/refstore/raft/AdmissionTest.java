package io.ledgerwatch.refstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.refstore.raft.Admission.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final Standing OLD = new Standing(5, 2, 10, false);
  private static final Standing BEHIND = new Standing(4, 4, 80, false);
  private static final Standing AHEAD = new Standing(5, 5, 60, false);
  private static final Standing EMPTIED = new Standing(0, 0, 0, true);

  private final Admission admission = new Admission();

  @Test
  void votesOnlyInLaterTermsAndForALogAsRecentAsBothPeers() {
    assertThat(admission.mayVoteFor(false, 6, AHEAD.last())).isFalse();
    admission.heard(OLD, List.of(BEHIND, AHEAD));
    assertThat(admission.mayVoteFor(false, 5, AHEAD.last())).isFalse();
    assertThat(admission.mayVoteFor(false, 6, BEHIND.last())).isFalse();
    assertThat(admission.mayVoteFor(false, 6, OLD.last())).isFalse();
    assertThat(admission.mayVoteFor(false, 6, AHEAD.last())).isTrue();
    assertThat(admission.caughtUp()).isFalse();
    admission.progressed(AHEAD);
    assertThat(admission.caughtUp()).isTrue();
  }

  @Test
  void doesNotWaitForEntriesThatAPeerNeverSynced() {
    admission.heard(OLD, List.of(BEHIND, new Standing(5, 5, 61, false)));
    assertThat(admission.mayVoteFor(false, 6, AHEAD.last())).isFalse();
    admission.heard(OLD, List.of(BEHIND, AHEAD));
    assertThat(admission.mayVoteFor(false, 6, AHEAD.last())).isTrue();
  }

  @Test
  void followsNoLeaderThatItMayHaveHelpedToDepose() {
    assertThat(admission.mayFollow(5)).isFalse();
    admission.heard(EMPTIED, List.of(BEHIND, AHEAD));
    assertThat(admission.mayFollow(4)).isFalse();
    assertThat(admission.mayFollow(5)).isTrue();
  }

  @Test
  void tellsTwoLostDisksFromOneAndFromAFirstStart() {
    assertThat(admission.heard(EMPTIED, List.of(EMPTIED, AHEAD))).isFalse();
    assertThat(admission.mayFollow(5)).isFalse();
    assertThat(new Admission().heard(EMPTIED, List.of(BEHIND, AHEAD))).isTrue();
    assertThat(new Admission().heard(EMPTIED, List.of(EMPTIED, EMPTIED))).isTrue();
  }
}

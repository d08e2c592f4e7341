package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.log.LedgerKeeper;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunSimulationTest {
  @Test
  void anHonestStorePassesWhateverFails() {
    assertThat(Schedules.requireAllHold(400, RunSchedule::new))
        .containsKeys(
            "new leader",
            "a stand-in led",
            "paused: store-unavailable",
            "paused: quorum-lost",
            "settled as COMMITTED",
            "late transfer stopped by its fence");
  }

  @Test
  void aLostCommitIsCaughtIfAnyRecordOfItsReplySurvives() {
    assertThat(Schedules.requireAllHold(200, LostCommitSchedule::new))
        .containsKeys("caught by the ledger", "caught by a dispute");
  }

  @Test
  void aCopyThatASearchMissedIsExaminedOnItsReturnAndNotWaitedForForEver() {
    assertThat(Schedules.requireAllHold(40, ReturningCopySchedule::new))
        .containsKeys("examined on its return", "never examined", "new leader");
  }

  @Test
  void rivalsThatLeadForAMomentReadNothing() {
    assertThat(Schedules.requireAllHold(20, RivalLeadersSchedule::new)).containsKeys("a rival led");
  }

  @Test
  void aWrongReadBarsAPassEvenIfItsLeaderNeverFinishesTheSearch() {
    assertThat(Schedules.requireAllHold(20, WrongReadSchedule::new)).containsKeys("new leader");
  }

  @Test
  void lostDisksEndTheRunAndNeverEarnAFalsePass() {
    assertThat(Schedules.requireAllHold(200, LostDisks::new)).containsKeys("inconclusive");
  }

  /** Any number of log nodes may come back with an old or empty disk. */
  private static final class LostDisks extends RunSchedule {
    LostDisks(long seed) {
      super(seed, true);
    }

    @Override
    LedgerKeeper ledger(LedgerKeeper real) {
      return real;
    }

    @Override
    Investigator.Result investigate(Suspicion suspicion, long verified) {
      super.investigate(suspicion, verified);
      return new Investigator.Result(Conclusion.RECORDS_LOST, List.of(), "Records are missing.");
    }

    @Override
    void judge(RunState state) {
      if (state.ending().verdict() == Verdict.PASS) {
        requireEarned(state);
      } else {
        world.mark("inconclusive");
      }
    }
  }
}

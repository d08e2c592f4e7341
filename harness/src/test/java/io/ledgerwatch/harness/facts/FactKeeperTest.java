package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.World;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FactKeeperTest {
  private static final Setting SETTING =
      new Setting(new Bank(7, 3, 301, 0, 5), List.of("primary"), false, true);
  private static final Exhibit WRONG =
      new ListingExhibit(
          "primary", 4, 9, List.of(), List.of(new Exhibit.Change(5, 1, "100", "104")));
  private static final Facts PASSED = Facts.of(new RunState.Ending(Verdict.PASS, List.of()));

  private final World world = new World(1);

  @TempDir Path dir;

  @Test
  void anEndingBringsItsFindingsToANodeThatHasLostThem() {
    FactKeeper leader = keeper("leader");
    leader.file(List.of(WRONG), Check.COMMITS, Instant.EPOCH, List.of());
    Facts.Digest beforeTheWipe = leader.facts().digest();
    leader.learn(Facts.of(new RunState.Ending(Verdict.INCONCLUSIVE, List.of())));

    FactKeeper wiped = keeper("wiped");
    wiped.learn(leader.facts().beyond(beforeTheWipe));

    assertThat(wiped.all().state(true).ending().verdict()).isEqualTo(Verdict.FAIL);
  }

  @Test
  void anEndingIsReportedWithTheCountsOfTheLeaderThatReachedIt() {
    FactKeeper keeper = keeper("rival");
    keeper.see(view(10));
    keeper.learn(PASSED, view(90));
    keeper.see(view(20));
    keeper.learn(PASSED, view(30));

    assertThat(keeper.all().state(true).counts().committed()).isEqualTo(90);
  }

  @Test
  void aFailedCheckOutranksAnotherLeadersPassThoughItsRowsAreGone() {
    FactKeeper keeper = keeper("auditor");
    keeper.suspect(Check.TOTAL, 12);
    keeper.learn(PASSED);

    RunState.Ending ending = keeper.all().state(true).ending();
    assertThat(ending.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(ending.reasons()).extracting(Reason::code).containsExactly(ReasonCode.UNEXPLAINED);
  }

  @Test
  void lostHistoryOutranksAnotherLeadersProof() {
    FactKeeper keeper = keeper("auditor");
    Reason lost = new Reason(ReasonCode.HISTORY_LOST, "Gone.");
    keeper.ruleOutPass(lost);
    keeper.learn(PASSED);

    assertThat(keeper.all().state(true).ending())
        .isEqualTo(new RunState.Ending(Verdict.INCONCLUSIVE, List.of(lost)));
  }

  @Test
  void aHeartbeatByItselfIsWorthSaving() {
    Heartbeat heartbeat = new Heartbeat(9, 8, 7);
    keeper("auditor").learn(Facts.of(heartbeat, SearchExtent.NONE));

    assertThat(keeper("auditor").facts().heartbeat()).isEqualTo(heartbeat);
  }

  private FactKeeper keeper(String node) {
    return new FactKeeper(
        world.start(node),
        SETTING,
        new FactFiles(dir.resolve(node), Runnable::run),
        Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));
  }

  private static LeaderView view(long committed) {
    return new LeaderView(
        "leader",
        new Counts(committed, 0, 0, 0),
        0,
        Map.of(),
        Map.of(),
        0,
        ReadCounts.ZERO,
        List.of(),
        LeaderView.NONE.gauges());
  }
}

package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.Outcome.COMMITTED;
import static io.ledgerwatch.audit.Outcome.UNKNOWN;
import static io.ledgerwatch.audit.judge.Court.MARKER;
import static io.ledgerwatch.audit.judge.Court.line;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.BranchExhibit.Side;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Member a against the others. They last shared a heartbeat at 40. */
class BranchRuleTest {
  private static final Heartbeat OLD = new Heartbeat(5, 1, 30);
  private static final Heartbeat NEW = new Heartbeat(6, 1, 40);
  private static final Heartbeat RIVAL = new Heartbeat(6, 2, 40);
  private static final Side LEFT = new Side("a", OLD, null, true, false);

  private int members = 3;
  private long own = 50;
  private Transfer transfer = transfer(COMMITTED, 50);
  private Transfer lacking;
  private Change bookkeeping;
  private boolean exact = true;
  private Heartbeat missed;
  private boolean wentOn = true;
  private BranchExhibit.Unlisted unlisted;

  @Test
  void theBoundsBeginBeforeTheFirstTransferThatTheMemberLacks() {
    lacking = transfer(COMMITTED, 38);
    assertThat(ruling(outvoted())).endsWith("(37,50]");

    lacking = transfer(COMMITTED, 0);
    assertThat(ruling(outvoted())).endsWith("(40,50]");
  }

  @Test
  void aMemberThatWritesAfterMostHaveGoneOnWithoutItIsToBlame() {
    Anomaly anomaly = only(outvoted());

    assertThat(line(anomaly)).isEqualTo("SPLIT_BRAIN [a] OWN 50 (40,50]");
    assertThat(anomaly.remark())
        .startsWith("It has 2 acknowledged transfers that b and c lack,")
        .endsWith("a's own.");
  }

  @Test
  void untilItDoesItOnlyKeepsWhatTheyLost() {
    wentOn = false;
    assertThat(ruling(outvoted())).isEmpty();

    missed = NEW;
    assertThat(ruling(outvoted())).startsWith("SPLIT_BRAIN [a]");
  }

  @Test
  void itMustHoldATransferThatWasAcknowledged() {
    assertThat(ruling(branch(new Side("a", OLD, null, false, false), ahead("b"), ahead("c"))))
        .isEmpty();

    transfer = transfer(UNKNOWN, 0);
    assertThat(ruling(outvoted())).isEmpty();
  }

  @Test
  void membersThatHaveItOrMerelyLagAreNotApart() {
    Side lags = new Side("b", OLD, null, false, false);
    Side hasBoth = new Side("b", NEW, null, true, true);
    Side hasAnother = new Side("b", OLD, null, false, true);

    assertThat(ruling(branch(LEFT))).isEmpty();
    assertThat(ruling(branch(LEFT, lags, ahead("c")))).isEmpty();
    assertThat(ruling(branch(LEFT, hasBoth, ahead("c")))).isEmpty();
    assertThat(ruling(branch(LEFT, hasAnother, ahead("c")))).startsWith("SPLIT_BRAIN [a]");
    assertThat(ruling(branch(new Side("a", OLD, null, true, true), hasAnother, ahead("c"))))
        .isEmpty();
  }

  @Test
  void withNoMajorityBothSidesAreNamed() {
    members = 2;
    Anomaly anomaly = only(branch(LEFT, ahead("b")));

    assertThat(line(anomaly)).isEqualTo("SPLIT_BRAIN [a, b] UNPROVEN 50 (40,50]");
    assertThat(anomaly.remark()).startsWith("No side has most").contains("b lacks,");
  }

  @Test
  void withNoPositionOrNoExactCountNothingIsProvenFirst() {
    own = 35;
    exact = false;
    assertThat(ruling(outvoted())).isEqualTo("SPLIT_BRAIN [a] UNPROVEN 35 (34,35]");
    assertThat(only(outvoted()).remark()).contains("at least 2");

    own = 0;
    exact = true;
    assertThat(ruling(outvoted())).isEqualTo("SPLIT_BRAIN [a] UNPROVEN - (40,41]");
    assertThat(only(outvoted()).remark()).doesNotContain("own");
  }

  @Test
  void aHeartbeatOfItsOwnOrAFenceIsSuchAWriteToo() {
    transfer = null;
    Side beat = new Side("a", RIVAL, RIVAL, false, false);
    Side other = new Side("b", NEW, NEW, false, false);
    Side third = new Side("c", NEW, NEW, false, false);

    assertThat(ruling(branch(beat, other, third))).startsWith("SPLIT_BRAIN [a]");
    assertThat(ruling(branch(beat, ahead("b"), third))).isEmpty();
    assertThat(ruling(branch(LEFT, other, third))).isEmpty();

    bookkeeping = new Change(50, MARKER, "1", "2");
    assertThat(ruling(outvoted())).startsWith("SPLIT_BRAIN [a]");
  }

  @Test
  void aCommitInNoHistoryBlamesItsMemberThoughTheOthersAreNoFurther() {
    unlisted = new BranchExhibit.Unlisted("sql_log_bin = 0", 45, 60);
    Side lags = new Side("b", OLD, null, false, false);
    Side other = new Side("c", OLD, null, false, false);

    assertThat(ruling(branch(LEFT, lags, other))).isEqualTo("SPLIT_BRAIN [a] UNPROVEN - (45,60]");
    assertThat(only(branch(LEFT, lags, other)).remark())
        .contains("as it has sql_log_bin = 0", "are 2 ", "b and c lack,");
    assertThat(ruling(branch(LEFT, lags, new Side("c", OLD, null, true, false)))).isEmpty();

    unlisted = new BranchExhibit.Unlisted("", 45, 60);
    exact = false;
    assertThat(only(branch(new Side("a", OLD, null, false, false), lags)).remark())
        .contains("history. Among them are at least 2", "that b lacks, which moved 9");

    transfer = null;
    assertThat(only(branch(LEFT, lags)).remark())
        .endsWith("Among them is an acknowledged write that b lacks.");
  }

  private static Side ahead(String copy) {
    return new Side(copy, NEW, null, false, false);
  }

  private Exhibit outvoted() {
    return branch(LEFT, ahead("b"), ahead("c"));
  }

  private Exhibit branch(Side... sides) {
    return new BranchExhibit(
        "a",
        members,
        40,
        own,
        transfer,
        bookkeeping,
        List.of(sides),
        new Finding.Lost(2, 9, exact),
        3,
        lacking,
        missed,
        wentOn,
        unlisted);
  }
}

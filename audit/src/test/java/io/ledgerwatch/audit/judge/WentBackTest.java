package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.Outcome.COMMITTED;
import static io.ledgerwatch.audit.Outcome.UNKNOWN;
import static io.ledgerwatch.audit.judge.Court.COPIES;
import static io.ledgerwatch.audit.judge.Court.STREAM;
import static io.ledgerwatch.audit.judge.Court.entry;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.BranchExhibit.Side;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Member a had shown a transfer at 50, was checked through 60, and lacks it now. */
class WentBackTest {
  private static final Transfer FIRST = transfer(COMMITTED, 50);
  private static final Transfer OTHER = new Transfer(STREAM, 71, 1, 2, 5, COMMITTED, 55, false);
  private static final Map<String, Long> ON_B = Map.of("a", 7L, "b", 71L);
  private static final Exhibit LOSS =
      new LossExhibit(null, FIRST, 50, 40, 60, lost(true), List.of());

  private Transfer first = FIRST;
  private long position = 50;
  private boolean startKnown = true;
  private Map<String, Long> reached = ON_B;
  private long passed = 60;
  private Transfer later;
  private boolean exact = true;

  @Test
  void itIsToBlameOnceItHasGoneOnBeyondThatTransfer() {
    assertThat(ruling(lapse())).isEqualTo("LOST_HISTORY [a] OWN 50 (49,50]");
    passed = 45;
    assertThat(ruling(lapse())).isEmpty();
    later = OTHER;
    assertThat(ruling(lapse())).isNotEmpty();
  }

  @Test
  void itMustLackATransferThatCommitted() {
    reached = Map.of("a", 71L, "b", 71L);
    assertThat(ruling(lapse())).isEmpty();

    reached = ON_B;
    first = transfer(UNKNOWN, 0);
    assertThat(ruling(lapse())).isEmpty();
  }

  @Test
  void onlyAKnownStartIsNamedAndOnlyAnExactCountProvesIt() {
    exact = false;
    assertThat(ruling(lapse())).isEqualTo("LOST_HISTORY [a] UNPROVEN 50 (0,50]");
    exact = true;
    startKnown = false;
    assertThat(ruling(lapse())).isEqualTo("LOST_HISTORY [a] UNPROVEN - (0,50]");
    startKnown = true;
    position = 0;
    assertThat(ruling(lapse())).isEqualTo("LOST_HISTORY [a] UNPROVEN - (0,60]");
  }

  @Test
  void aLossThatHasItFromAsEarlyOnAndSaysMoreTakesItsPlace() {
    assertThat(left(loss("ab", "ab", false, 55L, FIRST))).containsExactly("loss");
    assertThat(left(loss("ab", "ab", false, 45L, OTHER))).containsExactly("loss");
    assertThat(left(loss("a", "a", true, 50L, FIRST))).containsExactly("loss");
    assertThat(left(loss("a", "a", false, 50L, FIRST))).containsExactly("lapse of a");
  }

  @Test
  void aLaterOrUnplacedLossOfSeveralCopiesStandsBesideIt() {
    assertThat(left(loss("ab", "ab", false, 55L, OTHER))).containsExactly("lapse of a", "loss");
    assertThat(left(loss("ab", "ab", false, null, OTHER))).containsExactly("lapse of a", "loss");

    startKnown = false;
    assertThat(left(loss("ab", "ab", false, null, OTHER))).containsExactly("loss");
  }

  @Test
  void aLossThatIsNotSeenOnItComesOfItsAnswers() {
    assertThat(left(loss("bc", "abc", true, 50L, FIRST))).containsExactly("lapse of a");
    assertThat(left(loss("ab", "b", true, 50L, FIRST))).containsExactly("lapse of a");
    assertThat(left(loss("ab", "ab", true, 45L))).containsExactly("lapse of a");
  }

  @Test
  void soDoesASplitUnlessMostHaveLeftAnotherMember() {
    assertThat(left(branch("a", 3))).containsExactly("lapse of a");
    assertThat(left(branch("b", 4))).containsExactly("lapse of a");
    assertThat(left(branch("b", 3))).containsExactly("lapse of a", "branch of b");
  }

  @Test
  void withNoSuchMemberLossesStand() {
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>(List.of(branch("b", 4)));
    MemberRollbackRule.apply(all);

    assertThat(all).hasSize(1);
  }

  private List<String> left(Map.Entry<Anomaly, Filing> other) {
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>(List.of(entry(lapse()), other));
    MemberRollbackRule.apply(all);
    return all.stream().map(entry -> entry.getValue().exhibit().subject()).toList();
  }

  /** Each letter is a copy. */
  private static Map.Entry<Anomaly, Filing> loss(
      String blamed, String examined, boolean proven, Long commit, Transfer... first) {
    Anomaly.Blame blame = proven ? Anomaly.Blame.OWN : Anomaly.Blame.UNPROVEN;
    return entry(
        new Anomaly(
            Kind.LOST_HISTORY,
            List.of(blamed.split("")),
            List.of(examined.split("")),
            blame,
            commit,
            0,
            commit == null ? 45 : commit,
            List.of(first),
            List.of(),
            lost(proven),
            ""),
        LOSS);
  }

  private static Map.Entry<Anomaly, Filing> branch(String copy, int members) {
    List<Side> sides =
        COPIES.stream()
            .map(
                one ->
                    new Side(
                        one,
                        new Heartbeat(one.equals(copy) ? 5 : 6, 1, 0),
                        null,
                        one.equals(copy),
                        false))
            .toList();
    return entry(
        new BranchExhibit(
            copy, members, 40, 50, FIRST, null, sides, lost(true), 0, null, null, true, null));
  }

  private Exhibit lapse() {
    return new MemberRollback(
        "a",
        60,
        first,
        position,
        startKnown,
        reached,
        passed,
        later,
        false,
        lost(exact),
        true,
        false);
  }

  private static Finding.Lost lost(boolean exact) {
    return new Finding.Lost(2, 9, exact);
  }
}

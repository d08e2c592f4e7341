package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.BANK;
import static io.ledgerwatch.audit.judge.Court.COPIES;
import static io.ledgerwatch.audit.judge.Court.MARKER;
import static io.ledgerwatch.audit.judge.Court.PLAIN;
import static io.ledgerwatch.audit.judge.Court.SLOT;
import static io.ledgerwatch.audit.judge.Court.STREAM;
import static io.ledgerwatch.audit.judge.Court.accounts;
import static io.ledgerwatch.audit.judge.Court.entry;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Snapshots.Mismatch;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import io.ledgerwatch.audit.exhibit.PathsExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.SlotsExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that hold one answer of a copy against one other. */
class TwoAnswersTest {
  @Test
  void theIndexAndAScanMustGiveTheSameRows() {
    Exhibit differing =
        paths(
            new Mismatch(1, "100", "7"),
            new Mismatch(2, null, "7"),
            new Mismatch(MARKER, "1", "2"));

    assertThat(ruling(paths(new Mismatch(1, "100", "100")))).isEmpty();
    assertThat(ruling(differing)).isEqualTo("DAMAGED_ROW [b] UNPROVEN - (40,60]");
    assertThat(accounts(only(differing))).isEqualTo("1=100 {b=7}; 2=null {b=7}");
  }

  @Test
  void aFollowersCountOfWhatItLeftOutMustNotRise() {
    assertThat(ruling(new DropsExhibit("b", 3, 3, 40, 60, false))).isEmpty();
    assertThat(ruling(new DropsExhibit("b", 3, 4, 40, 60, false)))
        .isEqualTo("MISSING_LEG [b] UNPROVEN - (40,60]");
  }

  @Test
  void thatCountFollowsFromAStoredFaultAndExplainsAWrongRead() {
    Event dropped = event(new DropsExhibit("b", 3, 4, 40, 60, false));
    Event damage = event(paths(new Mismatch(1, "100", "7")));

    assertThat(DropRule.explains(damage, dropped)).isTrue();
    assertThat(DropRule.explains(dropped, dropped)).isFalse();
    assertThat(DropRule.explains(dropped, damage)).isFalse();
    assertThat(DropRule.explains(dropped, event(new DropsExhibit("b", 4, 5, 60, 70, false))))
        .isFalse();
    assertThat(DropRule.explains(dropped, event(reads("b", 50)))).isTrue();
    assertThat(DropRule.explains(event(reads("b", 50)), dropped)).isFalse();
    assertThat(DropRule.explains(dropped, event(reads("b", 30)))).isFalse();
    assertThat(DropRule.explains(dropped, event(reads("c", 50)))).isFalse();
    assertThat(DropRule.explains(dropped, event(reads(null, 50)))).isFalse();
  }

  @Test
  void aHeartbeatIsWhereMostMembersHaveIt() {
    Setting fed = new Setting(BANK, List.of("a", "b", "follower"), true, true);

    assertThat(ruling(numbering(Map.of("a", 50L, "b", 50L)))).isEmpty();
    assertThat(ruling(numbering(Map.of("a", 52L, "b", 50L, "c", 50L))))
        .isEqualTo("RENUMBERED [a] UNPROVEN - (40,50]");
    assertThat(ruling(fed, numbering(Map.of("a", 52L, "b", 50L, "follower", 50L))))
        .isEqualTo("RENUMBERED [a, b, follower] UNPROVEN - (40,52]");
    assertThat(
            ruling(
                new Setting(BANK, COPIES, false, true, List.of("c")),
                numbering(Map.of("a", 50L, "b", 50L, "c", 52L))))
        .isEmpty();
  }

  @Test
  void aSlotHoldsWhatItsWitnessHasAndWhatAWorkerDrew() {
    String drawn = new Workload(BANK).draw(STREAM, 70).text();

    assertThat(ruling(stored(SLOT, drawn, true, null, null))).isEmpty();
    assertThat(ruling(stored(SLOT, null, true, "a", null))).isEmpty();
    assertThat(ruling(stored(MARKER, "7", true, "a", "7"))).isEmpty();
    assertThat(ruling(stored(SLOT, null, true, "a", drawn)))
        .isEqualTo("DAMAGED_ROW [b] UNPROVEN - (40,60]");
    assertThat(ruling(stored(SLOT, "x", false, null, null)))
        .isEqualTo("WRONG_READ [b] UNPROVEN - (40,60]");
    assertThat(only(stored(MARKER, "7", true, "a", "8")).remark()).contains("where a has");
    assertThat(only(stored(MARKER, "7", true, "b", "8")).remark()).contains("its own history");
  }

  @Test
  void theSlotsFingerprintFollowsFromTheCommits() {
    assertThat(ruling(new SlotsExhibit("b", 1, 1, 40, 60))).isEmpty();
    assertThat(ruling(new SlotsExhibit("b", 1, 2, 40, 60)))
        .isEqualTo("DAMAGED_ROW [b] UNPROVEN - (40,60]");
  }

  @Test
  void onlyHistorySaysWhatAWrongReadShouldHaveGiven() {
    WrongReads.Row same = new WrongReads.Row(WrongReads.How.HISTORY, SLOT, 50, "7", "7");
    Anomaly mixed =
        only(
            reads(
                "b",
                50,
                same,
                new WrongReads.Row(WrongReads.How.HISTORY, 4, 50, "7", "7"),
                new WrongReads.Row(WrongReads.How.HISTORY, 1, 50, "7", "100"),
                new WrongReads.Row(WrongReads.How.HISTORY, 2, 50, "7", null),
                new WrongReads.Row(WrongReads.How.SECOND_READ, 3, 50, "7", "100"),
                new WrongReads.Row(WrongReads.How.HISTORY, MARKER, 50, "7", "8")));

    assertThat(ruling(reads("b", 50, same))).isEmpty();
    assertThat(accounts(mixed)).isEqualTo("1=100 {b=7}; 2=null {b=7}; 3=null {}");
    assertThat(mixed.remark()).isEmpty();
    assertThat(accounts(only(reads(null, 50)))).isEqualTo("1=null {}");
    assertThat(
            only(reads("b", 50, new WrongReads.Row(WrongReads.How.HISTORY, SLOT, 50, "7", "8")))
                .remark())
        .contains("written again");
  }

  @Test
  void whatWasWorkedOutFromTheReadsOfACopyThatMisreadsIsVoid() {
    Setting byReads = new Setting(BANK, COPIES, false, false);
    Exhibit placement = new PlacementExhibit(new TransferId(STREAM, 70), null, List.of());

    assertThat(isVoid(byReads, step("b", Grain.READS), "b")).isTrue();
    assertThat(isVoid(byReads, step("c", Grain.READS), "c")).isFalse();
    assertThat(isVoid(byReads, step("b", Grain.POSITION), "b")).isFalse();
    assertThat(isVoid(byReads, placement, "b")).isTrue();
    assertThat(isVoid(byReads, placement, "c")).isFalse();
    assertThat(isVoid(byReads, placement, null)).isFalse();
    assertThat(isVoid(PLAIN, placement, "b")).isFalse();
    assertThat(isVoid(byReads, paths(), "b")).isFalse();
  }

  @Test
  void aSecondListTakesBackWhatRestsOnTheFirst() {
    Exhibit list =
        new ListingExhibit("b", 40, 60, List.of(new Change(50, 1, "100", "95")), List.of());
    Exhibit step = step("b", Grain.POSITION);
    Exhibit placement = new PlacementExhibit(new TransferId(STREAM, 70), null, List.of());

    assertThat(ReadRule.takesBack(list, step, only(reads("b", 50)))).isTrue();
    assertThat(ReadRule.takesBack(list, placement, only(reads("b", 60)))).isTrue();
    assertThat(ReadRule.takesBack(list, step, only(reads("b", 40)))).isFalse();
    assertThat(ReadRule.takesBack(list, step, only(reads("b", 61)))).isFalse();
    assertThat(ReadRule.takesBack(list, step, only(reads("c", 50)))).isFalse();
    assertThat(ReadRule.takesBack(list, paths(), only(reads("b", 50)))).isFalse();
    assertThat(ReadRule.takesBack(list, new RowExhibit("b", 1, List.of()), only(reads("b", 70))))
        .isTrue();
    assertThat(ReadRule.takesBack(list, new RowExhibit("b", 2, List.of()), only(reads("b", 50))))
        .isFalse();
  }

  private static boolean isVoid(Setting setting, Exhibit exhibit, String blamed) {
    return ReadRule.misread(setting, List.of(entry(reads("b", 50)).getValue()))
        .test(exhibit, only(reads(blamed, 50)));
  }

  private static Event event(Exhibit exhibit) {
    return Event.of(new Judge(PLAIN), List.of(entry(exhibit).getValue())).get(0);
  }

  private static Exhibit step(String copy, Grain grain) {
    return new StepExhibit(copy, grain, 50, 50, List.of(), List.of(), List.of(), List.of());
  }

  private static Exhibit paths(Mismatch... rows) {
    return new PathsExhibit("b", 40, 60, List.of(rows));
  }

  private static Exhibit numbering(Map<String, Long> positions) {
    return new NumberingExhibit(new Heartbeat(3, 1, 20), 40, positions);
  }

  private static Exhibit stored(
      long key, String held, boolean lasted, String witness, String witnessed) {
    return new StoredRowExhibit("b", key, held, lasted, witness, witnessed, 40, 60);
  }

  private static Exhibit reads(String copy, long at) {
    return reads(copy, at, new WrongReads.Row(WrongReads.How.HISTORY, 1, at, "7", "100"));
  }

  private static Exhibit reads(String copy, long at, WrongReads.Row... rows) {
    return new ReadsExhibit(new WrongReads(copy, 1, 0, List.of(rows)), at - 1, at);
  }
}

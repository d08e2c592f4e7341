package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementRuleTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 8, 800, 0, 5), List.of("a", "b", "c"), false, true));

  private static Shown having(String copy) {
    Change slot = new Change(9, Streams.slotKey(1, 0, 256), null, "0 3 4 5");
    List<Change> rows = List.of(new Change(9, 3, "100", "95"), new Change(9, 4, "100", "105"));
    return new Shown(copy, true, 10, List.of(new PlacementExhibit.Write(9, 9, slot)), rows);
  }

  private static Shown lacking(String copy, String balance) {
    return new Shown(copy, true, 10, List.of(), List.of(new Change(8, 3, balance, balance)));
  }

  private static List<String> judged(Outcome outcome, boolean settled, Shown... copies) {
    Transfer logged = new Transfer(1, 0, 3, 4, 5, outcome, 0, settled);
    return JUDGE
        .anomalies(new PlacementExhibit(TransferId.of(logged), logged, List.of(copies)))
        .stream()
        .map(one -> one.kind().label() + " " + one.copies() + " " + one.blame())
        .toList();
  }

  @Test
  void aCopyWhoseRowsDifferedAlreadyDidNotBeginIt() {
    assertThat(judged(Outcome.COMMITTED, false, having("a"), having("b"), lacking("c", "100")))
        .containsExactly("missing-commit [c] OWN");
    assertThat(judged(Outcome.COMMITTED, false, having("a"), having("b"), lacking("c", "101")))
        .containsExactly("missing-commit [c] INHERITED");
  }

  @Test
  void withNoHeartbeatOnlyTheMembersPositionsSayThatATransferWasDue() {
    List<PlacementExhibit.Write> receipts = having("c").receipts();

    assertThat(
            judged(
                Outcome.COMMITTED,
                false,
                lacking("a", "100"),
                new Shown("c", true, 0, receipts, List.of())))
        .containsExactly("missing-commit [a] OWN");
    assertThat(
            judged(
                Outcome.COMMITTED,
                false,
                lacking("a", "100"),
                new Shown("c", false, 0, receipts, List.of())))
        .isEmpty();
  }

  @Test
  void twoTransfersAtOneVersionOfDivergedCopiesAreTwoEvents() {
    List<Filing> filings =
        Stream.of(
                placed(0, lacking("a", "101"), having("b"), having("c")),
                placed(1, having("a"), lacking("b", "101"), lacking("c", "101")))
            .map(one -> new Filing(one, Check.AGREEMENT, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    assertThat(Event.of(JUDGE, filings))
        .extracting(Event::copies)
        .containsExactlyInAnyOrder(Set.of("a"), Set.of("b", "c"));
  }

  @Test
  void ofCommitsThatNoMemberHasTheCopysOwnFirstIsNamed() {
    List<Filing> filings =
        Stream.of(keptAlone(1, 72), keptAlone(2, 71), keptAlone(3, 73))
            .map(one -> new Filing(one, Check.AGREEMENT, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    assertThat(Event.of(JUDGE, filings).get(0).anomaly().commit()).isEqualTo(71);
  }

  /** All such commits lie at the members' position after the last heartbeat. */
  private static Exhibit keptAlone(long stream, long own) {
    Transfer logged = new Transfer(stream, 0, 3, 4, 5, Outcome.ABORTED, 0, false);
    Change slot = new Change(own, Streams.slotKey(stream, 0, 256), null, "0 3 4 5");
    Shown kept =
        new Shown("c", false, 80, List.of(new PlacementExhibit.Write(9, own, slot)), List.of());
    return new PlacementExhibit(TransferId.of(logged), logged, List.of(kept));
  }

  private static Exhibit placed(long stream, Shown... copies) {
    Transfer logged = new Transfer(stream, 0, 3, 4, 5, Outcome.COMMITTED, 0, false);
    return new PlacementExhibit(TransferId.of(logged), logged, List.of(copies));
  }

  @Test
  void aReceiptWithNoRecordThatOnlyAFollowerHasBlamesNoMember() {
    Bank bank = JUDGE.setting().bank();
    Judge withFollower =
        new Judge(
            new Setting(bank, List.of("a", "b", "c"), false, true, List.of(), 256, List.of("c")));
    String receipt = new Workload(bank).draw(1, 0).text();
    Change slot = new Change(9, Streams.slotKey(1, 0, 256), null, receipt);
    Shown follower =
        new Shown("c", false, 10, List.of(new PlacementExhibit.Write(9, 9, slot)), List.of());
    List<Shown> copies = List.of(lacking("a", "100"), lacking("b", "100"), follower);
    assertThat(withFollower.anomalies(new PlacementExhibit(new TransferId(1, 0), null, copies)))
        .singleElement()
        .satisfies(one -> assertThat(one.copies()).containsExactly("c"));
    Transfer logged = Transfer.unknown(1, new Workload(bank).draw(1, 0));
    assertThat(withFollower.anomalies(new PlacementExhibit(new TransferId(1, 0), logged, copies)))
        .flatMap(Anomaly::copies)
        .containsExactly("a", "b");
  }

  @Test
  void aBorrowerIsNoSecondWitnessOfAnAbortThatWasReadFromItsLender() {
    Setting setting =
        new Setting(
            new Bank(1, 8, 800, 0, 5), List.of("a", "b", "c", "f"), false, true, List.of("f"));
    Transfer fenced = new Transfer(1, 0, 3, 4, 5, Outcome.ABORTED, 0, true);
    List<Shown> copies =
        List.of(lacking("a", "100"), having("b"), having("c"), lacking("f", "100"));

    assertThat(
            new Judge(setting)
                .anomalies(new PlacementExhibit(TransferId.of(fenced), fenced, copies)))
        .isNotEmpty()
        .allMatch(one -> one.kind().label().equals("missing-commit"));
  }

  @Test
  void anAbortThatWasReadFromOneSlotDoesNotOutvoteAllOtherCopies() {
    assertThat(judged(Outcome.ABORTED, true, lacking("a", "100"), having("b"), having("c")))
        .containsExactly("missing-commit [a] OWN");
    assertThat(judged(Outcome.ABORTED, false, lacking("a", "100"), having("b"), having("c")))
        .containsExactly("aborted-commit [b] OWN", "aborted-commit [c] OWN");
    assertThat(judged(Outcome.ABORTED, true, lacking("a", "100"), lacking("b", "100"), having("c")))
        .containsExactly("aborted-commit [c] OWN");
  }
}

package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transfer at version 181 is in no copy's slot, and no heartbeat went with it. */
class LossOfOneTransferTest {
  private static final List<String> ALL = List.of("a", "b", "c", "follower");
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true));
  private static final Transfer TOLD = new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 181, false);
  private static final Exhibit LOSS =
      new LossExhibit(
          null,
          TOLD,
          181,
          150,
          190,
          new Finding.Lost(1, 5, true),
          ALL.stream().map(copy -> new Exhibit.Slot(copy, true, null)).toList());

  @Test
  void whatAMemberMayHaveTakenAloneIsNotAlsoMissingOnTheOthers() {
    Exhibit.Slot keeps = new Exhibit.Slot("c", false, "0 3 4 5");
    List<Exhibit> placements =
        List.of(
            onlyOn("c", Outcome.COMMITTED),
            onlyOn("b", Outcome.COMMITTED),
            onlyOn("c", Outcome.ABORTED));

    assertThat(leftBeside(keeps, placements)).containsAll(placements);
    assertThat(leftBeside(keeps.perhapsTakenAlone(), placements))
        .hasSize(3)
        .doesNotContain(placements.get(0));
  }

  @Test
  void noCopyIsBlamedIfEitherSideMayBeAtFault() {
    Exhibit.Slot keeps = new Exhibit.Slot("c", false, "0 3 4 5");

    Finding certain = findings(lossBeside(keeps)).get(0);
    assertThat(certain.copies()).containsExactly("a");
    assertThat(certain.sides()).isEmpty();

    Finding open = findings(lossBeside(keeps.perhapsTakenAlone())).get(0);
    assertThat(open.copies()).isEmpty();
    assertThat(open.sides()).containsExactly(List.of("a"), List.of("c"));
    assertThat(open.firstBadCommit()).isEqualTo(181);
    assertThat(open.summary()).startsWith("On one of two sides,").contains(": a lost it,");
    assertThat(ALL).as("no version of these counts as verified").allMatch(open::mayBeOn);
  }

  @Test
  void thereAreNoSidesWhileNoOtherCopyHasBeenRead() {
    Exhibit loss =
        new LossExhibit(
            new LossExhibit.Fork(new Heartbeat(2, 2, 0), Heartbeat.NONE),
            TOLD,
            181,
            150,
            190,
            new Finding.Lost(1, 5, true),
            List.of(new Exhibit.Slot("c", false, "0 3 4 5").perhapsTakenAlone()));

    Finding found = findings(loss).get(0);
    assertThat(found.sides()).isEmpty();
    assertThat(found.summary()).contains(": the others lost it,");
  }

  @Test
  void theMemberThatMayHaveTakenItAloneIsOnOneSideOnly() {
    Exhibit loss = lossBeside(new Exhibit.Slot("c", false, "0 3 4 5").perhapsTakenAlone());
    Filing filing = new Filing(loss, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of());

    assertThat(LossRule.sides(Event.of(JUDGE, List.of(filing)).get(0), List.of("a", "c")))
        .containsExactly(List.of("a"), List.of("c"));
  }

  private static Exhibit onlyOn(String copy, Outcome outcome) {
    Transfer other =
        new Transfer(1, 0, 3, 4, 5, outcome, outcome == Outcome.COMMITTED ? 181 : 0, false);
    return new PlacementExhibit(
        TransferId.of(other),
        other,
        ALL.stream().map(one -> shown(one, one.equals(copy))).toList());
  }

  private static Exhibit lossBeside(Exhibit.Slot keeper) {
    return new LossExhibit(
        null,
        TOLD,
        181,
        150,
        190,
        new Finding.Lost(1, 5, true),
        List.of(new Exhibit.Slot("a", true, null), keeper));
  }

  private static List<Exhibit> leftBeside(Exhibit.Slot keeper, List<Exhibit> others) {
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>();
    Stream.concat(Stream.of(lossBeside(keeper)), others.stream())
        .forEach(one -> all.add(Court.entry(JUDGE.anomalies(one).get(0), one)));
    LossRule.apply(all);
    return all.stream().map(entry -> entry.getValue().exhibit()).toList();
  }

  @Test
  void itIsLostHistoryIfSomeCopiesHadShownIt() {
    Exhibit placement =
        new PlacementExhibit(
            TransferId.of(TOLD),
            TOLD,
            List.of(
                shown("a", true), shown("b", false), shown("c", true), shown("follower", false)));
    assertThat(entries(LOSS, placement)).containsExactly("lost-history-181-a-b-c-follower");
  }

  /**
   * The feeds of b and the follower delivered the transfer before a restore. The others' delivered
   * the next transfer or heartbeat, which took its version afterwards.
   */
  @ParameterizedTest
  @CsvSource({"true, 190", "true, 0", "false, 190", "false, 0"})
  void aVersionThatIsUsedAgainAfterARestoreIsNoSecondEntry(boolean byATransfer, long heartbeatAt) {
    Transfer next = new Transfer(0, 0, 7, 8, 5, Outcome.COMMITTED, 181, false);
    List<String> early = List.of("b", "follower");
    List<Exhibit> all = new ArrayList<>(List.of(LOSS, placed(TOLD, early, early, heartbeatAt)));
    if (byATransfer) {
      all.add(placed(next, List.of("a", "c"), early, heartbeatAt));
    } else {
      Exhibit.Change beat = new Exhibit.Change(181, Heartbeat.KEY, null, "9 9 180");
      List<StepExhibit.Peer> peers =
          List.of(new StepExhibit.Peer("a", beat), new StepExhibit.Peer("c", beat));
      for (String copy : early) {
        all.add(
            new StepExhibit(
                copy,
                StepExhibit.Grain.POSITION,
                181,
                181,
                List.of(Heartbeat.KEY),
                List.of(),
                peers,
                List.of()));
      }
    }
    assertThat(entries(all.toArray(Exhibit[]::new)))
        .containsExactly("lost-history-181-a-b-c-follower");
  }

  private static Exhibit placed(
      Transfer transfer, List<String> on, List<String> early, long heartbeatAt) {
    long key = Streams.slotKey(transfer.stream(), 0, 64);
    PlacementExhibit.Write write =
        new PlacementExhibit.Write(
            181, 181, new Exhibit.Change(181, key, null, transfer.receipt().text()));
    return new PlacementExhibit(
        TransferId.of(transfer),
        transfer,
        ALL.stream()
            .map(
                copy ->
                    new PlacementExhibit.Shown(
                        copy,
                        true,
                        early.contains(copy) ? heartbeatAt : 190,
                        on.contains(copy) ? List.of(write) : List.of(),
                        List.of()))
            .toList());
  }

  @Test
  void otherwiseItMayNeverHaveBeenApplied() {
    assertThat(entries(LOSS)).containsExactly("missing-commit-181-a-b-c-follower");
  }

  /** Each feed has delivered another commit at that version, from before the restore or after. */
  @Test
  void whatTheCopiesLackAtThatVersionIsOneEntryBeforeTheSlotsAreRead() {
    List<String> fed = List.of("a", "c");
    List<Exhibit> exhibits = new ArrayList<>();
    exhibits.add(
        new PlacementExhibit(
            TransferId.of(TOLD),
            TOLD,
            ALL.stream().map(copy -> shown(copy, fed.contains(copy))).toList()));
    for (String copy : ALL) {
      exhibits.add(lacksAMarker(copy, fed.contains(copy) ? List.of("b", "follower") : fed));
    }
    assertThat(entries(exhibits.toArray(Exhibit[]::new)))
        .containsExactly("missing-commit-181-a-b-c-follower");
  }

  private static Exhibit lacksAMarker(String copy, List<String> peers) {
    long key = Keys.of(Keys.MARKERS, 1 + ALL.indexOf(peers.get(0)));
    Exhibit.Change write = new Exhibit.Change(181, key, null, "7");
    return new StepExhibit(
        copy,
        StepExhibit.Grain.POSITION,
        181,
        181,
        List.of(key),
        List.of(),
        peers.stream().map(peer -> new StepExhibit.Peer(peer, write)).toList(),
        List.of());
  }

  /** The store gave that version to a heartbeat, which a feed that had the transfer passed over. */
  private static PlacementExhibit.Shown shown(String copy, boolean has) {
    Exhibit.Change slot = new Exhibit.Change(181, Streams.slotKey(1, 0, 64), null, "0 3 4 5");
    List<PlacementExhibit.Write> writes =
        has ? List.of(new PlacementExhibit.Write(181, 181, slot)) : List.of();
    return new PlacementExhibit.Shown(copy, true, has ? 0 : 181, writes, List.of());
  }

  private static List<String> entries(Exhibit... exhibits) {
    return findings(exhibits).stream().map(Finding::id).toList();
  }

  private static List<Finding> findings(Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, SearchExtent.through(ALL, 200)).stream()
        .map(entry -> entry.finding())
        .toList();
  }
}

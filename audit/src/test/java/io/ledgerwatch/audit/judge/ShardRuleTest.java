package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.ShardLossExhibit;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.search.ShardSearch;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Transfer n has version 100 + n. The shard "east" has gone back. */
class ShardRuleTest {
  private static final List<String> ALL = List.of("a", "b");
  private static final Setting SETTING =
      new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true, List.of(), 64, List.of());
  private static final Judge JUDGE = new Judge(SETTING);
  private static final long STREAM = Streams.id(1, 1);
  private static final Finding.Lost LOST = new Finding.Lost(9, 45, false);

  private final Changes left = new Changes(0);

  @Test
  void aCommitThatKeptEveryRowIsNoLoss() {
    keep(1, "debit", "credit", "receipt");
    left.add(102, slot(2), null, Receipt.fence(2, null).text().getBytes(StandardCharsets.UTF_8));
    assertThat(damaged(1)).isEmpty();
    Transfer whole = transfer(1);
    assertThat(
            JUDGE.anomalies(
                loss(
                    new ShardLossExhibit.Remnant(
                        101, List.of(whole), List.of(whole.from(), whole.to(), slot(1))),
                    101)))
        .isEmpty();
  }

  @Test
  void aCopyInWhichTheShardWasNotReadIsNotBlamed() {
    keep(1, "credit", "receipt");
    Exhibit loss = new ShardLossExhibit(List.of(), damaged().get(0), 100, LOST, List.of("b"));

    Finding entry = findings(SearchExtent.NONE, loss).get(0);

    assertThat(entry.copies()).containsExactly("b");
    assertThat(entry.unexamined()).containsExactly("a");
  }

  @Test
  void eachMissingRowTearsACommitWhetherOrNotTheAuditHadSeenIt() {
    keep(1, "credit", "receipt");
    keep(2, "debit", "receipt");
    keep(3, "debit", "credit");
    assertThat(damaged())
        .extracting(ShardLossExhibit.Remnant::version)
        .containsExactly(101L, 102L, 103L);
    assertThat(damaged(1, 2, 3))
        .extracting(ShardLossExhibit.Remnant::version)
        .containsExactly(101L, 102L, 103L);
    Finding torn = findings(SearchExtent.NONE, loss(damaged().get(0), 100)).get(0);
    assertThat(torn.kind()).isEqualTo("lost-history");
    assertThat(torn.firstBadCommit()).isEqualTo(101);
    assertThat(torn.goodThrough()).isEqualTo(100);
    assertThat(torn.transfers()).containsExactly(transfer(1));
    assertThat(torn.lost()).isEqualTo(LOST);
    assertThat(torn.summary())
        .contains("The shard east went back to version 99")
        .endsWith("is torn: other shards keep their part of it.");
  }

  @Test
  void oneThatLeftNoRowIsKnownFromTheAuditAndComesFirst() {
    keep(2, "debit");
    Finding gone = findings(SearchExtent.NONE, loss(damaged(1, 2).get(0), 102)).get(0);
    assertThat(gone.firstBadCommit()).isEqualTo(101);
    assertThat(gone.goodThrough()).isEqualTo(100);
    assertThat(gone.summary()).endsWith("version 101 is gone.");
  }

  @Test
  void beyondWhatTheAuditHadSeenThereAreOnlyBounds() {
    keep(5, "debit");
    Finding torn = findings(SearchExtent.NONE, loss(damaged().get(0), 102)).get(0);
    assertThat(torn.firstBadCommit()).isNull();
    assertThat(List.of(torn.goodThrough(), torn.badAt())).containsExactly(102L, 105L);
  }

  @Test
  void whatCameLaterIsItsEffectAndWhatCameEarlierIsNot() {
    keep(1, "debit", "receipt");
    Exhibit slots =
        new LossExhibit(
            null,
            transfer(7),
            0,
            0,
            190,
            LOST,
            ALL.stream().map(copy -> new Exhibit.Slot(copy, true, null)).toList());
    Exhibit earlier = new DropsExhibit("b", 0, 1, 40, 50, false);
    assertThat(findings(SearchExtent.NONE, slots, loss(damaged().get(0), 101), earlier))
        .extracting(Finding::badAt)
        .containsExactly(50L, 101L);
  }

  @Test
  void aFindingNamesTheShardsOfItsAccounts() {
    keep(1, "debit", "receipt");
    SearchExtent owners =
        SearchExtent.placing(new Anomaly.AccountAt(transfer(1).from(), 101), "west")
            .merge(SearchExtent.placing(new Anomaly.AccountAt(transfer(1).to(), 101), "east"));
    assertThat(findings(owners, loss(damaged().get(0), 101)).get(0).summary())
        .endsWith("It has accounts on east and west.");
  }

  private void keep(long sequence, String... rows) {
    Transfer it = transfer(sequence);
    for (String row : rows) {
      long key = row.equals("debit") ? it.from() : row.equals("credit") ? it.to() : slot(sequence);
      left.add(it.version(), key, null, it.receipt().text().getBytes(StandardCharsets.UTF_8));
    }
  }

  private List<ShardLossExhibit.Remnant> damaged(long... seen) {
    List<RecentReceipts.Place> places =
        LongStream.of(seen)
            .mapToObj(n -> new RecentReceipts.Place(new TransferId(STREAM, n), 100 + n))
            .toList();
    return new ShardSearch(SETTING.bank(), SETTING.slots(), List.of(left), places).damaged();
  }

  private static long slot(long sequence) {
    return Streams.slotKey(STREAM, sequence, SETTING.slots());
  }

  private static Transfer transfer(long sequence) {
    return Transfer.of(
        STREAM,
        new Workload(SETTING.bank()).draw(STREAM, sequence),
        Outcome.COMMITTED,
        100 + sequence,
        false);
  }

  private static Exhibit loss(ShardLossExhibit.Remnant first, long seenThrough) {
    return new ShardLossExhibit(
        List.of(new ShardLossExhibit.Setback("east", 99, 180)), first, seenThrough, LOST, ALL);
  }

  private static List<Finding> findings(SearchExtent more, Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.HEARTBEAT, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, SearchExtent.through(ALL, 200).merge(more)).stream()
        .map(Grouping.Entry::finding)
        .toList();
  }
}

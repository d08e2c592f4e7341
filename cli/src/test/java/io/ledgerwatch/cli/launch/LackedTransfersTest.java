package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.harness.facts.SurvivingSlots;
import io.ledgerwatch.report.LostPayments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log has one stream, in which every tenth transfer aborted, and each moves 3. */
class LackedTransfersTest {
  private static final int SLOTS = 64;
  private static final long STREAM = Streams.id(7, 1);
  private static final LackedTransfers.Log LOG =
      sink -> LongStream.range(0, 200).mapToObj(LackedTransfersTest::transfer).forEach(sink);

  @Test
  void whatOnlyTheOldLeaderHasIsLostIfTheAuditCountedIt() throws IOException {
    LackedTransfers list = lacked(new Finding.Lost(90, 270, true), 200, 100, 100);
    assertThat(list.shortfall()).isNull();
    assertThat(list.transfers())
        .map(Transfer::sequence)
        .containsExactlyElementsOf(
            LongStream.range(100, 200).filter(i -> i % 10 != 0).boxed().toList());
  }

  @Test
  void whatOneSlowMemberLacksIsNotLost() throws IOException {
    LackedTransfers list = lacked(new Finding.Lost(45, 135, true), 150, 150, 20);
    assertThat(list.shortfall()).isNull();
    assertThat(list.transfers()).hasSize(45).allMatch(one -> one.sequence() > 150);
  }

  @Test
  void aListThatTheAuditsCountDoesNotProveSaysThatItIsAPart() throws IOException {
    LackedTransfers fewer = lacked(new Finding.Lost(60, 180, true), 150, 100);
    assertThat(fewer.transfers()).hasSize(45);
    assertThat(fewer.shortfall()).contains("counted 60");
    assertThat(lacked(new Finding.Lost(45, 136, true), 150).shortfall()).isNotNull();
    assertThat(lacked(new Finding.Lost(45, 135, false), 150).shortfall())
        .contains("more were lost");
    assertThat(lacked(new Finding.Lost(45, 135, true)).shortfall()).contains("No member");
  }

  @Test
  void whatAMemberOutOfReachMayHaveIsNotListed() throws IOException {
    List<Present> behind = List.of(member(100));
    LackedTransfers list =
        LackedTransfers.of(LOG, behind, false, SLOTS, new Finding.Lost(45, 135, true));
    assertThat(list.transfers()).isEmpty();
    assertThat(list.shortfall()).contains("out of reach");
    assertThat(
            LackedTransfers.of(LOG, behind, false, SLOTS, new Finding.Lost(90, 270, true))
                .transfers())
        .hasSize(90);
  }

  @Test
  void theSlotsThatTheAuditCountedWithNeedNoMember() throws IOException {
    Map<Long, long[]> rings = member(150).rings(SLOTS);
    SurvivingSlots closed = SurvivingSlots.of(1, true, Map.of(), rings);
    LackedTransfers whole =
        LackedTransfers.asCounted(LOG, closed, new Finding.Lost(45, 135, true)).orElseThrow();
    assertThat(whole.shortfall()).isNull();
    assertThat(whole.transfers()).hasSize(45).allMatch(one -> one.sequence() > 150);

    SurvivingSlots early = SurvivingSlots.of(1, false, Map.of(STREAM, 160L), rings);
    LackedTransfers part =
        LackedTransfers.asCounted(LOG, early, new Finding.Lost(9, 27, false)).orElseThrow();
    assertThat(part.transfers()).hasSize(9).allMatch(one -> one.sequence() < 160);
    assertThat(part.shortfall()).contains("more were lost");

    assertThat(LackedTransfers.asCounted(LOG, closed, new Finding.Lost(9, 27, true))).isEmpty();
    assertThat(LackedTransfers.asCounted(LOG, SurvivingSlots.NONE, new Finding.Lost(9, 27, true)))
        .isEmpty();
  }

  @Test
  void aWholeListIsPreferredToALongerOneThatTheCountDoesNotProve() {
    LostPayments whole = new LostPayments(5, null, List.of());
    LostPayments longer = new LostPayments(9, "The audit counted 5.", List.of());
    LostPayments shorter = new LostPayments(2, "The audit counted 5.", List.of());
    assertThat(Stream.of(whole, longer, shorter).sorted(LostPayments.FULLNESS))
        .containsExactly(shorter, longer, whole);
  }

  @Test
  void theFileHasEveryPaymentAndNoTextThatASpreadsheetWouldCompute(@TempDir Path dir)
      throws IOException {
    Instant at = Instant.parse("2027-01-05T02:00:07Z");
    LostPayments list =
        LostPayments.write(
            dir,
            LongStream.range(0, 100_000)
                .mapToObj(i -> LostPayments.Payment.of(transfer(i), at, at, "member-1"))
                .toList(),
            null);
    assertThat(list.first()).hasSize(LostPayments.MOST_SHOWN);
    assertThat(LostPayments.ids(dir)).hasSize(100_000).contains("w7-1-99999");
    assertThat(Files.readAllLines(dir.resolve("lost.csv")))
        .startsWith(
            "id,legs,amount,sent_at,acknowledged_at,acknowledged_by",
            "w7-1-0,account 4: -3 | account 5: +3,3,2027-01-05T02:00:07.000Z,2027-01-05T02:00:07.000Z,member-1");
  }

  /** Each member has the transfers below its number, of the log's 200. */
  private static LackedTransfers lacked(Finding.Lost counted, Integer... members)
      throws IOException {
    return LackedTransfers.of(
        LOG, Stream.of(members).map(LackedTransfersTest::member).toList(), true, SLOTS, counted);
  }

  private static Present member(int below) {
    Map<Long, Long> reached = new HashMap<>();
    LongStream.range(0, below)
        .filter(i -> i % 10 != 0)
        .forEach(i -> reached.put(Streams.slotKey(STREAM, i, SLOTS), i + 1));
    return new Present(Heartbeat.NONE, 0, reached, List.of());
  }

  private static Transfer transfer(long sequence) {
    Outcome outcome = sequence % 10 == 0 ? Outcome.ABORTED : Outcome.COMMITTED;
    return new Transfer(STREAM, sequence, 4, 5, 3, outcome, 0, false);
  }
}

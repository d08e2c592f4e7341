package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.wire.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SettlementsTest {
  private final Random random = new Random(1);

  private static Transfer transfer(long stream, long sequence, Outcome outcome, long version) {
    return new Transfer(stream, sequence, 3, 4, 5, outcome, version, outcome != Outcome.UNKNOWN);
  }

  /** The first half of each stream's open transfers reached the store, which refused some. */
  private List<Transfer> settled(int streams, int each) {
    List<Transfer> all = new ArrayList<>();
    for (int worker = 0; worker < streams; worker++) {
      long stream = Streams.id(worker, 1 + random.nextInt(30));
      long sequence = random.nextInt(1 << 30);
      long version = random.nextLong(1, 1L << 40);
      for (int i = 0; i < each; i++) {
        sequence += random.nextInt(50) == 0 ? 3 : 1;
        version += random.nextInt(-2, 9);
        all.add(
            2 * i < each && random.nextInt(5) > 0
                ? transfer(stream, sequence, Outcome.COMMITTED, version)
                : transfer(stream, sequence, i == 7 ? Outcome.UNKNOWN : Outcome.ABORTED, 0));
      }
    }
    return all;
  }

  private static Proof proof(List<Transfer> unheard) {
    return new Proof(9, Map.of(), Settlements.of(unheard));
  }

  @Test
  void eachSettlementIsFoundAgainAndNoOtherIs() {
    List<Transfer> all = settled(5, 400);
    List<Transfer> kept = all.stream().filter(one -> random.nextInt(9) > 0).toList();
    String json = Json.MAPPER.writeValueAsString(proof(kept));
    Settlements.Finder finder = Json.MAPPER.readValue(json, Proof.class).unheard().finder();

    for (Transfer one : all) {
      assertThat(finder.settlement(Transfer.unknown(one.stream(), one.receipt())))
          .isEqualTo(Optional.of(one).filter(kept::contains));
    }
    assertThat(finder.settlement(transfer(Streams.id(9, 1), 0, Outcome.ABORTED, 0))).isEmpty();
  }

  @Test
  void twoProofsMergeInEitherOrder() {
    List<Transfer> all = settled(3, 100);
    Transfer last = all.get(149);
    List<Transfer> others = new ArrayList<>(all.subList(150, 300));
    others.add(Transfer.unknown(last.stream(), last.receipt()));
    Proof one = proof(all.subList(0, 170));

    assertThat(one.merge(proof(others))).isEqualTo(proof(all)).isEqualTo(proof(others).merge(one));
  }

  @Test
  void aMillionUnansweredTransfersTakeAFortiethOfAFrame() {
    assertThat(Json.MAPPER.writeValueAsBytes(proof(settled(4000, 250))).length)
        .isLessThan((64 << 20) / 40);
  }

  @Test
  void theListThatAnEarlierReleaseStoredIsRead() {
    List<Transfer> all = settled(2, 10);
    String stored =
        "{\"part\":\"proof\",\"position\":9,\"ends\":{},\"unheard\":%s}"
            .formatted(Json.MAPPER.writeValueAsString(all));

    assertThat(FactFiles.STORED.readValue(stored, Proof.class)).isEqualTo(proof(all));
  }
}

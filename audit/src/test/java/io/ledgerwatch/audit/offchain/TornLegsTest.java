package io.ledgerwatch.audit.offchain;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.join.RecentReceipts.Place;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Six transfers on accounts of their own, at positions 10 to 15. Those from 13 on are lost. */
class TornLegsTest {
  private static final long STREAM = 7;
  private static final Workload WORKLOAD = new Workload(new Bank(1, 1_000_000, 100_000_000, 0, 5));
  private static final List<Place> PAST =
      LongStream.of(5, 4, 3, 2, 1, 0)
          .mapToObj(sequence -> new Place(new TransferId(STREAM, sequence), 10 + sequence))
          .toList();

  private final Map<Long, Long> errors = new HashMap<>();

  @Test
  void theEarliestKeptTransferThatLacksItsLegsIsFirst() {
    lacks(1);
    lacks(2);
    assertThat(first()).contains(11L);
  }

  @Test
  void legsOfLostTransfersLeaveTheLossWhereItsReceiptsEnd() {
    keeps(3);
    assertThat(first()).contains(13L);
    keeps(5);
    assertThat(first()).contains(13L);
  }

  @Test
  void besideThemAKeptTransferMayStillLackItsLegs() {
    keeps(4);
    lacks(2);
    assertThat(first()).contains(12L);
  }

  @Test
  void noneIsNamedUnlessEveryAccountIsExplained() {
    assertThat(first()).isEmpty();
    keeps(3);
    errors.put(-1L, 1L);
    assertThat(first()).isEmpty();
  }

  private void lacks(long sequence) {
    WORKLOAD.draw(STREAM, sequence).forEachLeg((account, move) -> errors.put(account, -move));
  }

  private void keeps(long sequence) {
    WORKLOAD.draw(STREAM, sequence).forEachLeg(errors::put);
  }

  private Optional<Long> first() {
    return new TornLegs(WORKLOAD, PAST, id -> id.sequence() < 3, 13)
        .first(errors)
        .map(Transfer::version);
  }
}

package io.ledgerwatch.audit.offchain;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each transfer of one stream moved 1 from account 3 to 4. The copy has kept the first ten. */
class UndoneTransfersTest {
  private static final Bank BANK = new Bank(1, 99, 9900, 0, 5);
  private static final long SENT = 1_200_010;
  private static final Present COPY =
      new Present(
          Heartbeat.NONE,
          0,
          Map.of(Streams.slotKey(1, 0, 2), 9L, Streams.slotKey(1, 1, 2), 10L),
          List.of());

  @Test
  void aLossOfMoreThanCanBeListedIsWeighed() {
    expectAll(new Join.State(Map.of(1L, new Join.Floor(SENT, new long[0])), Map.of(), SENT, 0));
  }

  @Test
  void aRetiredStreamIsFollowedToItsEnd() {
    expectAll(new Join.State(Map.of(), Map.of(1L, 7L), SENT, 0));
  }

  private static void expectAll(Join.State verified) {
    UndoneTransfers undone = new UndoneTransfers(BANK, verified, COPY, 2);
    for (var page = undone.nextPage(); !page.isEmpty(); page = undone.nextPage()) {
      assertThat(page.get(1L).length).isLessThanOrEqualTo(200_000);
      undone.add(
          Arrays.stream(page.get(1L))
              .filter(one -> one < SENT)
              .mapToObj(one -> new Transfer(1, one, 3, 4, 1, Outcome.COMMITTED, one, false))
              .toList(),
          id -> true);
    }
    assertThat(undone.count()).isEqualTo(1_200_000);
    assertThat(undone.areListed()).isFalse();
    assertThat(undone.weight())
        .isEqualTo(Weights.move(0, Hash.key(BANK.seed()), new Receipt(0, 4, 3, 1_200_000)));
  }
}

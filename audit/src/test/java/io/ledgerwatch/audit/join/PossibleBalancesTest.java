package io.ledgerwatch.audit.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PossibleBalancesTest {
  private PossibleBalances.Side next;
  private final PossibleBalances possible =
      new PossibleBalances(new KeyRange(0, 1), transfer -> next);

  private void credit(long amount, Outcome outcome, PossibleBalances.Side side) {
    next = side;
    possible.add(new Transfer(1, 0, 1, 0, amount, outcome, 0, false));
  }

  private static Rows rows(String... values) {
    Rows rows = new Rows(9, values.length);
    for (int key = 0; key < values.length; key++) {
      rows.add(key, values[key].getBytes(StandardCharsets.UTF_8));
    }
    return rows;
  }

  private LongStream allowed() {
    return LongStream.range(0, 200)
        .filter(one -> possible.contradicted(rows(Long.toString(one)), rows("100")).isEmpty());
  }

  @Test
  void onlyTransfersUnderWayLeaveAChoice() {
    credit(1, Outcome.COMMITTED, PossibleBalances.Side.BEFORE);
    credit(2, Outcome.ABORTED, PossibleBalances.Side.AFTER);
    credit(10, Outcome.COMMITTED, PossibleBalances.Side.AFTER);
    assertThat(allowed()).containsExactly(90L);

    credit(3, Outcome.COMMITTED, PossibleBalances.Side.EITHER);
    credit(20, Outcome.COMMITTED, PossibleBalances.Side.EITHER);
    assertThat(allowed()).containsExactly(67L, 70L, 87L, 90L);
  }

  @Test
  void manyOfThemLeaveBounds() {
    IntStream.range(0, 20).forEach(i -> credit(2, Outcome.COMMITTED, PossibleBalances.Side.EITHER));
    assertThat(allowed()).hasSize(41).startsWith(60L).endsWith(100L);
  }

  @Test
  void aMissingAnExtraAndAnUnreadableRowAreWrong() {
    assertThat(possible.contradicted(rows(), rows("100"))).hasSize(1);
    assertThat(possible.contradicted(rows("100", "0"), rows("100"))).hasSize(1);
    assertThat(possible.contradicted(rows("x"), rows("100"))).hasSize(1);
  }
}

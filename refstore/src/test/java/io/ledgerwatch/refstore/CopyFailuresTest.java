package io.ledgerwatch.refstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The bugs that get one copy's numbers or reads wrong. */
@Execution(ExecutionMode.CONCURRENT)
class CopyFailuresTest {
  @TempDir Path dir;

  @Test
  void numbersSlipAndBalancesRound() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(1L << 57);
      long before = bank.commit();
      bank.arm(Bug.SLIPPED_NUMBERS, "primary", 0, 0);
      long told = bank.commit();
      Bank.until(() -> bank.strikes().size() == 1);
      assertThat(bank.strikes().get(0).version()).isEqualTo(told - 1);
      assertThat(bank.receipts("primary", before, told)).containsExactly(told);
      assertThat(bank.receipts("replica-1", before, told - 1)).containsExactly(told - 1);
      assertThat(bank.rows("primary")).isEqualTo(bank.rows("follower"));

      bank.arm(Bug.ROUNDED_BALANCE, null, 0, 0);
      long rounded = bank.commit() - 1;
      Bank.until(() -> bank.strikes().size() == 2);
      assertThat(bank.strikes().get(1).version()).isEqualTo(rounded);
      assertThat(bank.rows("follower", rounded)).isNotEqualTo(bank.rows("replica-1", rounded));
    }
  }

  @Test
  void wrongReadsPassAndLeaveTheRowsRight() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      bank.commit();
      for (Bug bug : List.of(Bug.EMPTY_READS, Bug.OUTDATED_READS, Bug.HIDDEN_COMMIT)) {
        int struck = bank.strikes().size();
        bank.arm(bug, "replica-2", 2000, bug.strikesOneShard() ? 2 : 0);
        Bank.until(() -> bank.commit(List.of()) > 0 && bank.strikes().size() > struck);
        long at = bank.commit(List.of("primary"));
        Map<Long, String> right = bank.rows("primary", at);
        Map<Long, String> wrong = Bank.patiently(() -> bank.rows("replica-2", at));
        assertThat(wrong).as(bug.label()).isNotEqualTo(right);
        if (bug.strikesOneShard()) {
          LongStream.range(0, Bank.ACCOUNTS / 2)
              .forEach(key -> assertThat(wrong).containsEntry(key, right.get(key)));
        }
        Bank.until(() -> bank.rows("replica-2", at).equals(right));
        assertThat(bank.strikes().get(struck).version()).isNull();
      }
    }
  }

  @Test
  void rotAddsMoreThanAnyTransferHasMoved() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      IntStream.range(0, 20).forEach(i -> bank.commit(List.of()));
      bank.arm(Bug.BIT_ROT, "replica-1", 0, 0);
      bank.commit();
      Map<Long, String> rotten = bank.rows("replica-1");
      long sum =
          LongStream.range(0, Bank.ACCOUNTS).map(key -> Long.parseLong(rotten.get(key))).sum();
      assertThat(sum - 100 * Bank.ACCOUNTS).isGreaterThan(Collections.max(bank.acknowledged));
    }
  }
}

package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Streams;
import org.junit.jupiter.api.Test;

/** Three transfers write an account and a slot each. The last row is read and not written. */
class UnprovenRowsTest {
  private static final long[] KEYS = {1, slot(0), 2, slot(1), 3, slot(2), 1};

  private final LatestRows read = new LatestRows(KEYS.length);
  private final Transactions built = new Transactions(KEYS.length);
  private final Commits answers = new Commits(3);

  UnprovenRowsTest() {
    for (int row = 0; row < KEYS.length; row++) {
      read.add(Decimal.bytes(100 + row), 0, 0);
    }
    for (int row = 0; row < 6; row += 2) {
      built.write(KEYS[row], read, row, new byte[] {'7'}, 1);
      built.write(KEYS[row + 1], read, row + 1, new byte[] {'7'}, 1);
      built.end();
    }
    answers.set(0, Commits.Status.COMMITTED, 1);
    answers.set(1, Commits.Status.REFUSED, 0);
  }

  @Test
  void onlyACommitProvesAValueAndOnlyTheOneThatItMet() {
    assertThat(new UnprovenRows(false).of(KEYS, read, built, answers))
        .containsExactly(2, 3, 4, 5, 6);
  }

  @Test
  void aCommitThatAddsTheDifferenceProvesOnlyItsSlot() {
    assertThat(new UnprovenRows(true).of(KEYS, read, built, answers))
        .containsExactly(0, 2, 3, 4, 5, 6);
  }

  private static long slot(long sequence) {
    return Streams.slotKey(1, sequence, 64);
  }
}

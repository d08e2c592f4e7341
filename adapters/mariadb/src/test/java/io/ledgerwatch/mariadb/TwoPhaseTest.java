package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TwoPhaseTest {
  @Test
  void aFenceNamesItsOwnTransferAndNoOther() {
    TwoPhase transfer = writing(Keys.of(Keys.RECEIPTS, 3), "35 1 2 10").orElseThrow();

    assertThat(writing(Keys.of(Keys.RECEIPTS, 3), "35 4 0 0")).contains(transfer);
    assertThat(writing(Keys.of(Keys.RECEIPTS, 3), "3 0 0 0")).get().isNotEqualTo(transfer);
    assertThat(writing(Keys.of(Keys.RECEIPTS, 4), "35 4 0 0")).get().isNotEqualTo(transfer);
  }

  @Test
  void aTransactionWithNoReceiptHasOnePhase() {
    assertThat(writing(Keys.of(Keys.ACCOUNTS, 3), "35")).isEmpty();
  }

  private static Optional<TwoPhase> writing(long key, String value) {
    LatestRows read = new LatestRows(1);
    read.add(null, 0, 0);
    Transactions batch = new Transactions(1);
    batch.write(key, read, 0, value.getBytes(US_ASCII), value.length());
    batch.end();
    return TwoPhase.of(batch, 0);
  }
}

package io.ledgerwatch.mongodb;

import static io.ledgerwatch.mongodb.Snapshots.A;
import static io.ledgerwatch.mongodb.Snapshots.B;
import static io.ledgerwatch.mongodb.Snapshots.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two accounts that have 10 together, and a transfer at every tenth version. */
class SeenChangesTest {
  private SeenChanges seen = new SeenChanges(1 << 20);

  @Test
  void rowsAreDatedByTheOneCommitThatLeftThemSo() {
    read(0, 9, 8, 7);
    read(10, 8, 7, 6, 5); // Another member's feed.
    read(2000, 7, 1, 2, 3, 4, 5, 6); // From the new oplog.

    assertThat(date(7, 3)).contains(20L);
    assertThat(date(6, 4)).contains(30L);
  }

  @Test
  void rowsThatFitAnEndOrHalfACommitOrTwoCommitsAreNotDated() {
    read(0, 9, 8, 7, 8, 6, 4, 6);

    assertThat(date(9, 1)).isEmpty();
    assertThat(date(6, 4)).isEmpty();
    assertThat(date(7, 2)).isEmpty();
    assertThat(date(8, 2)).isEmpty();
  }

  @Test
  void noDateIsGivenAtVersionsThatWereNotRead() {
    read(0, 9, 8, 7);
    read(30, 7, 6, 5);

    assertThat(date(7, 3)).isEmpty();
  }

  @Test
  void theOldestCommitsAreForgottenWhole() {
    seen = new SeenChanges(450);
    read(0, 9, 8, 7, 6, 5);

    assertThat(date(7, 3)).isEmpty();
    assertThat(date(6, 4)).contains(30L);
  }

  /** Takes the first account's balance at a version, and after each later transfer. */
  private void read(long after, int... balances) {
    Changes changes = new Changes(8);
    for (int i = 1; i < balances.length; i++) {
      long version = after + 10L * i;
      changes.add(version, Keys.parse(A), number(balances[i - 1]), number(balances[i]));
      changes.add(version, Keys.parse(B), number(10 - balances[i - 1]), number(10 - balances[i]));
    }
    seen.add(after, after + 10L * (balances.length - 1), changes);
  }

  private Optional<Long> date(int first, int second) {
    return seen.keptAt(1000, names -> Map.of(A, number(first), B, number(second)))
        .map(SeenChanges.Kept::through);
  }

  private static byte[] number(int value) {
    return bytes(Integer.toString(value));
  }
}

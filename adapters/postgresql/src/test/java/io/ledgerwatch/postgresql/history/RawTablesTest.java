package io.ledgerwatch.postgresql.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.postgresql.history.RawTransaction.Creates;
import io.ledgerwatch.postgresql.history.RawTransaction.Is;
import io.ledgerwatch.postgresql.history.RawTransaction.Locks;
import io.ledgerwatch.postgresql.history.RawTransaction.Removes;
import io.ledgerwatch.postgresql.history.RawTransaction.Written;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table of accounts gets two new files, either by rewrites or by swaps for other tables. */
class RawTablesTest {
  private static final RowChange WRITE = new RowChange(7, new byte[] {'1'}, new byte[] {'2'});
  private static final TableFile FIRST = file(1, 1, 700);

  /** The second commit is in the WAL, and waits for a standby, while the catalog is listed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListingThatMissedTheLatestCommitDoesNotBringBackTheOldFile(boolean swaps) throws NotPlain {
    TableFile second = file(swaps ? 2 : 1, 2, 800);
    TableFile third = file(swaps ? 3 : 1, 3, 900);
    RawTables tables =
        new RawTables(List.of(listing(10, FIRST), listing(45, second), listing(60, third)), 20);
    replace(tables, 30, FIRST, second);
    replace(tables, 40, second, third);

    assertThat(write(tables, 50, third)).containsExactly(WRITE);
    assertThat(write(tables, 51, second)).isEmpty();
    assertThat(write(tables, 70, third)).containsExactly(WRITE);
  }

  /** The reader starts after the first commit, and hears only later that it has ended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateNewsOfAnEarlierCommitDoesNotBringBackItsFile(boolean swaps) throws NotPlain {
    TableFile second = file(swaps ? 2 : 1, 2, 800);
    TableFile third = file(swaps ? 3 : 1, 3, 900);
    RawTables tables =
        new RawTables(List.of(listing(10, FIRST), listing(45, second), listing(60, third)), 42);
    replace(tables, 40, second, third);
    tables.running(41, 901);

    assertThat(write(tables, 43, third)).containsExactly(WRITE);
    assertThat(write(tables, 50, third)).containsExactly(WRITE);
  }

  @Test
  void aPartitionThatAListingLacksIsNoLongerRead() throws NotPlain {
    TableFile attached = file(2, 2, 800);
    RawTables tables =
        new RawTables(
            List.of(listing(10, FIRST), listing(35, FIRST, attached), listing(50, FIRST)), 20);
    RawTransaction attach = new RawTransaction();
    attach.acts.add(new Is(attached.since));
    commit(tables, 30, attach);

    assertThat(write(tables, 40, attached)).containsExactly(WRITE);
    assertThat(write(tables, 60, attached)).isEmpty();
    assertThat(write(tables, 61, FIRST)).containsExactly(WRITE);
  }

  @Test
  void theCommitsBeforeARewriteIntoAnUnlistedFileNeedNoLaterFile() throws NotPlain {
    RawTables tables = new RawTables(List.of(listing(10, FIRST), listing(60, file(1, 3, 900))), 20);

    assertThat(write(tables, 25, FIRST)).containsExactly(WRITE);
    assertThatThrownBy(() -> replace(tables, 30, FIRST, file(1, 2, 800)))
        .isInstanceOf(NotPlain.Unlisted.class);
    assertThat(tables.awaitsFiles()).isFalse();
  }

  private static void replace(RawTables tables, long lsn, TableFile old, TableFile next)
      throws NotPlain {
    RawTransaction transaction = new RawTransaction();
    transaction.acts.addAll(List.of(new Is(next.since), new Locks(old.oid)));
    if (old.oid == next.oid) {
      transaction.acts.addAll(List.of(new Creates(next.locator()), new Removes(old.locator())));
    }
    commit(tables, lsn, transaction);
  }

  private static List<RowChange> write(RawTables tables, long lsn, TableFile file) throws NotPlain {
    RawTransaction transaction = new RawTransaction();
    transaction.writes.add(new Written(lsn, file, WRITE, null, false));
    return commit(tables, lsn, transaction);
  }

  private static List<RowChange> commit(RawTables tables, long lsn, RawTransaction transaction)
      throws NotPlain {
    tables.reach(lsn);
    return tables.commit(lsn, transaction);
  }

  private static TableFile file(int oid, int number, int since) {
    return new TableFile(
        "ACCOUNT,%d,1663,5,%d,0,8.8.int8out.id/8.8.int8out.value,%d".formatted(oid, number, since));
  }

  private static FileListing listing(long seenAt, TableFile... files) {
    return new FileListing(
        Stream.of(files)
            .map(TableFile::toString)
            .collect(Collectors.joining(" ", seenAt + " true true ", "")));
  }
}

package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.history.RawTransaction.Act;
import io.ledgerwatch.postgresql.history.RawTransaction.Creates;
import io.ledgerwatch.postgresql.history.RawTransaction.Fills;
import io.ledgerwatch.postgresql.history.RawTransaction.Locks;
import io.ledgerwatch.postgresql.history.RawTransaction.Truncates;
import java.util.List;
import java.util.Optional;

/**
 * Finds the file into which {@code VACUUM FULL} or {@code CLUSTER} has copied a table, from the WAL
 * alone.
 *
 * <p>Both make a new relation, and then its TOAST table and that table's index if it needs them. A
 * new relation is locked, and its file has its id for a number, which a rebuilt index's has not.
 * Both fill the new file by whole pages, while {@code ALTER TABLE}, which may change the values,
 * inserts rows. A transaction that does anything more is never guessed at.
 */
final class TableCopy {
  private TableCopy() {}

  /** Takes all acts of the transaction that has removed the old file. */
  static Optional<TableFile> of(TableFile old, List<Act> acts) {
    List<TableFile.Locator> made =
        acts.stream().filter(Creates.class::isInstance).map(act -> ((Creates) act).file()).toList();
    List<TableFile.Locator> relations =
        made.stream().filter(file -> acts.contains(new Locks(file.file()))).toList();
    boolean isCopy =
        relations.size() == (old.hasToast() ? 3 : 1)
            && acts.contains(new Fills(relations.get(0)))
            && acts.stream().noneMatch(Truncates.class::isInstance)
            && made.stream().allMatch(file -> file.tablespace() == old.locator().tablespace());
    return isCopy
        ? Optional.of(
            old.movedTo(relations.get(0).file(), old.hasToast() ? relations.get(1).file() : 0))
        : Optional.empty();
  }
}

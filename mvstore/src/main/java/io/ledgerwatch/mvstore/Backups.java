package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Values;
import java.util.Objects;

/**
 * Copies of a table's rows. They lie in the table itself, under keys that no reader can name, so a
 * checkpoint holds them and a node that is rebuilt gets them.
 */
public final class Backups {
  private static final long SPAN = Long.highestOneBit(KeyRange.ALL.to()) << 1;

  /** How many can be kept at once. */
  public static final int LIMIT = (int) (Long.MAX_VALUE / SPAN) - 1;

  private Backups() {}

  /** Copies the rows as they are at the table's newest version. */
  public static void take(Table table, int number) {
    // A table that is still evening out its checkpoint has the backup from there.
    if (table.floor() <= table.applied()) {
      forEach(table, 0, (key, values, i) -> table.overwrite(offset(number) + key, values, i));
    }
  }

  /**
   * Writes, under a new version, whatever makes the rows those of a backup; none, if never taken.
   */
  public static void restore(Table table, int number, long version) {
    RowPages pages = table.pages();
    Values absent = new Values(1);
    absent.addAbsent();
    forEach(
        table,
        0,
        (key, values, i) -> {
          if (!pages.rows().has(pages.reading(offset(number) + key))) {
            table.put(version, key, absent, 0);
          }
        });
    forEach(
        table,
        offset(number),
        (key, values, i) -> {
          Values now = new Values(1);
          pages.rows().addTo(now, pages.reading(key));
          if (!now.same(0, values, i)) {
            table.put(version, key, values, i);
          }
        });
  }

  private static long offset(int number) {
    return SPAN * (1 + Objects.checkIndex(number, LIMIT));
  }

  private static void forEach(Table table, long offset, Visitor visitor) {
    RowPages pages = table.pages();
    long end = offset + KeyRange.ALL.to();
    for (KeyRange run = pages.firstRun(offset, end);
        run.from() < end;
        run = pages.firstRun(run.to(), end)) {

      Values values = new Values(RowPages.ROWS);
      for (long key = run.from(); key < run.to(); key++) {
        if (pages.rows().has(pages.reading(key))) {
          pages.rows().addTo(values, pages.reading(key));
          visitor.visit(key - offset, values, values.size() - 1);
        }
      }
    }
  }

  private interface Visitor {
    void visit(long key, Values values, int i);
  }
}

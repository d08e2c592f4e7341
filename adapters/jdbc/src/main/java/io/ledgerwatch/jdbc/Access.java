package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.IngredientSql;
import java.util.function.Function;

/**
 * How to reach a plan's database, and the run's tables in it.
 *
 * @param snapshots how the three tables are read in a snapshot
 * @param blanks what stands for the blanks of an ingredient
 * @param openers gives, for an endpoint, a way to open plain connections to it
 */
public record Access(
    JournalTables tables,
    Journal journal,
    Dialect snapshots,
    IngredientSql blanks,
    Options options,
    Function<String, Connections.Opener> openers) {

  /** For tables that are named, made and read as a dialect says, with no trigger. */
  public static Access of(
      DialectFile dialect,
      String prefix,
      Options options,
      Function<String, Connections.Opener> openers) {
    JournalTables tables = JournalTables.under(prefix, dialect);
    return new Access(
        tables,
        new InsertedJournal(tables, options.flag(JournalOptions.FOLLOWED)),
        tables,
        tables.blanks(),
        options,
        openers);
  }

  /** For an adapter that knows its database better than a dialect file can. */
  public Access readAs(Dialect own, IngredientSql ownBlanks) {
    return new Access(tables, journal, own, ownBlanks, options, openers);
  }

  Access with(JournalTables others) {
    return new Access(others, journal, snapshots, blanks, options, openers);
  }
}

package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.Connections;
import java.util.function.Function;

/**
 * How to reach a plan's database, and the run's tables in it.
 *
 * @param openers gives, for an endpoint, a way to open plain connections to it
 */
public record Access(
    JournalTables tables,
    Journal journal,
    Options options,
    Function<String, Connections.Opener> openers) {

  /** For tables that are named and made as a dialect says, with no trigger. */
  public static Access of(
      DialectFile dialect,
      String prefix,
      Options options,
      Function<String, Connections.Opener> openers) {
    JournalTables tables = JournalTables.under(prefix, dialect);
    return new Access(tables, new InsertedJournal(tables), options, openers);
  }
}

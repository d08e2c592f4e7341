package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.AccountLabels;
import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** How the accounts of a setup's table are opened, and how its functions know them. */
record LedgerAccounts(Database database) implements AccountLabels {
  /** The types of a function's parameter that take a key. */
  static final String KEY_TEXTS = "uuid|char|varchar|tinytext|text";

  /** The key as a function's argument: the account's number, unless the table has keys. */
  String argument(long account) {
    return account == LedgerCall.NO_ACCOUNT ? "NULL" : named(account, '\'');
  }

  /** The same for a list, which is passed as a JSON array. */
  String argument(List<Long> accounts) {
    return "'" + accounts.stream().map(one -> named(one, '"')).toList() + "'";
  }

  /** Inserts those that have no row. IGNORE would hide a setup's errors, and fire its triggers. */
  String open(Connection connection, long first, long last, String balance) throws SQLException {
    LedgerNames names = database.columns();
    String columns = database.quotedPair(SqlTable.ACCOUNT);
    String values = "seq, " + balance;
    if (names.accountKey().isPresent()) {
      columns += ", " + database.identifier(names.accountKey().get());
      boolean packed = type(connection, names.accountKey().get()).equals(Optional.of("binary"));
      values += packed ? ", unhex(replace(known, '-', ''))" : ", known";
    }
    if (names.accountCurrency().isPresent()) {
      columns += ", " + database.identifier(names.accountCurrency().get());
      values +=
          ", elt(1 + seq %% %d, %s)"
              .formatted(
                  names.currencyCodes().size(),
                  names.currencyCodes().stream()
                      .map(Statements::text)
                      .collect(Collectors.joining(", ")));
    }
    return """
        INSERT INTO %s (%s) SELECT %s
        FROM JSON_TABLE('%s', '$[*]' COLUMNS (seq bigint PATH '$[0]', known char(36) PATH '$[1]')) ids
        WHERE seq NOT IN (SELECT %s FROM %1$s WHERE %5$s BETWEEN %d AND %d)"""
        .formatted(
            database.name(SqlTable.ACCOUNT),
            columns,
            values,
            LongStream.rangeClosed(first, last)
                .mapToObj(one -> List.of(one, named(one, '"')))
                .toList(),
            database.quotedId(SqlTable.ACCOUNT),
            first,
            last);
  }

  /** The audit reads accounts by their numbers, so a table that has only keys gets those too. */
  void addNumbers(Connection connection) throws SQLException {
    if (type(connection, database.id(SqlTable.ACCOUNT)).isPresent()) {
      return;
    }
    // A unique index of a partitioned table must have the columns that it is partitioned by.
    String partitions =
        "SELECT partition_name FROM information_schema.partitions WHERE table_schema = ? AND table_name = ?";
    boolean partitioned =
        Sql.text(connection, partitions, database.name(), database.label(SqlTable.ACCOUNT))
            .isPresent();
    new MariaSchema(database)
        .alterTables(
            connection,
            "ALTER TABLE %s ADD COLUMN %s bigint, ADD %s (%2$s)"
                .formatted(
                    database.name(SqlTable.ACCOUNT),
                    database.quotedId(SqlTable.ACCOUNT),
                    partitioned ? "INDEX" : "UNIQUE"));
  }

  /** The type of one of the table's columns, if it has that column. */
  Optional<String> type(Connection connection, String column) throws SQLException {
    String type =
        "SELECT data_type FROM information_schema.columns WHERE table_schema = ? AND table_name = ? AND column_name = ?";
    return Sql.text(connection, type, database.name(), database.label(SqlTable.ACCOUNT), column);
  }

  /** Keys look random, as an application's would, and follow from the number. */
  private String named(long account, char quote) {
    String number = Long.toString(account);
    return database.columns().accountKey().isEmpty()
        ? number
        : quote + key(number).toString() + quote;
  }

  /** A UUID of version 4 but for its bits, which are a hash that every server can work out too. */
  private static UUID key(String number) {
    try {
      ByteBuffer hash =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(SqlTable.value(number)));
      return new UUID(
          (hash.getLong() & ~0xF000L) | 0x4000L, (hash.getLong() << 4 >>> 4) | Long.MIN_VALUE);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Dialect dialect() {
    return database;
  }

  @Override
  public String asText(String value) {
    return "convert(%s USING utf8mb4) COLLATE utf8mb4_bin".formatted(value);
  }

  @Override
  public String literal(String text) {
    return Statements.text(text);
  }

  /** It compares bytes, and only a key of the type binary has 16 of them. */
  @Override
  public String isKeyOf(String key, String number) {
    return "if(length(%1$s) = 16, unhex(hex(%1$s)), unhex(replace(%2$s, '-', ''))) = unhex(insert(insert(left(sha2(%3$s, 256), 32), 13, 1, '4'), 17, 1, '8'))"
        .formatted(key, asText(key), number);
  }
}

package io.ledgerwatch.sql;

import io.ledgerwatch.api.TableDigests;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Fetches every row of a ledger's tables, and counts and hashes them here. */
record LedgerDigest(Dialect dialect, SetupTables tables, Runnable eachRow) {
  /** Any odd number will do, as long as all members get the same. */
  private static final long KEY = 0x9E3779B97F4A7C15L;

  TableDigests read(Connection snapshot) throws SQLException {
    int usualMillis = Sql.limit(snapshot, BothPaths.WHOLE_TABLE_MILLIS);
    Map<String, String> digests = new TreeMap<>();
    Map<String, String> leftOut = new TreeMap<>();
    for (SetupTables.Table table : tables.list(snapshot)) {
      if (table.obstacle().isEmpty()) {
        PathDigest digest = new PathDigest(KEY);
        tables.eachRow(snapshot, table, into(digest));
        digests.put(table.name(), digest.toString());
      } else {
        leftOut.put(table.name(), table.obstacle());
      }
    }
    PathDigest receipts = new PathDigest(KEY);
    dialect.eachRow(
        snapshot,
        "SELECT %s FROM %s"
            .formatted(dialect.quotedPair(SqlTable.RECEIPT), dialect.name(SqlTable.RECEIPT)),
        into(receipts));
    dialect.requireAsInSnapshot(snapshot);
    Sql.limit(snapshot, usualMillis);
    return new TableDigests(receipts.toString(), digests, leftOut);
  }

  private Consumer<byte[]> into(PathDigest digest) {
    return row -> {
      digest.add(row);
      eachRow.run();
    };
  }
}

package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Decodes what the run's slot holds once more, with {@code test_decoding}. Unlike {@code pgoutput},
 * that plug-in can give the rows of a table rewrite. It prints them as inserts, so a first pass
 * without them finds the true inserts.
 */
final class RewriteScan {
  private static final Duration DECODING = Duration.ofMinutes(10);

  private static final String LINES =
      """
      SELECT lsn - '0/0', data FROM pg_logical_slot_peek_changes(?, ?::pg_lsn, NULL,
        'include-xids', '0', 'skip-empty-xacts', '1', 'include-rewrites', ?) WHERE\s""";

  private static final String INSERTS = LINES + "starts_with(data, ?) AND data LIKE '%: INSERT: %'";

  private static final String ALL =
      LINES + "starts_with(data, ?) OR data = 'COMMIT' OR data LIKE 'table %: TRUNCATE: %'";

  /**
   * @param start the lowest LSN that was decoded
   * @param through the highest
   * @param commits by its LSN, the changes of each rewrite that made some, with no version
   */
  record Result(long start, long through, NavigableMap<Long, Changes> commits) {}

  /** A commit by its last change, and the place after its own record. */
  private record Span(long lastChange, long end) {}

  /** A table or a partition, by the name that the plug-in prints. */
  private record Followed(SqlTable kind, String name, RewrittenTable rows) {}

  private final LedgerNames names;
  private final List<Followed> tables;
  private final long[] inserts;
  private final Map<Span, Changes> found = new HashMap<>();
  private long lastChange;

  private RewriteScan(LedgerNames names, List<Followed> tables, long[] inserts) {
    this.names = names;
    this.tables = tables;
    this.inserts = inserts;
  }

  static Result of(PostgresServer server) {
    return server.call(DECODING, connection -> on(server, connection));
  }

  private static Result on(PostgresServer server, Connection connection) throws SQLException {
    String slot = server.layout().runName();
    String copy = slot + "_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    String copying =
        "SELECT lsn::text FROM pg_copy_logical_replication_slot(?, ?, true, 'test_decoding')";
    long start = Lsn.parse(Sql.text(connection, copying, slot, copy).orElseThrow());
    try {
      return decode(server, connection, copy, start);
    } catch (SQLException e) {
      Slot.of(server.layout()).dropIfUnreadable(server, start, e);
      throw e;
    }
  }

  private static Result decode(
      PostgresServer server, Connection connection, String copy, long start) throws SQLException {
    String end = Sql.text(connection, "SELECT pg_current_wal_flush_lsn()::text").orElseThrow();
    String schema =
        Sql.text(connection, "SELECT quote_ident(?) || '.'", server.layout().schema())
            .orElseThrow();
    // The driver fetches rows a few at a time only in a transaction of its own.
    connection.setAutoCommit(false);
    LongStream.Builder inserts = LongStream.builder();
    Sql.each(
        connection, row -> inserts.add(row.getLong(1)), INSERTS, copy, end, "0", "table " + schema);
    RewriteScan scan =
        new RewriteScan(
            server.layout().columns(),
            tables(server, connection),
            inserts.build().sorted().toArray());
    Sql.each(
        connection,
        row -> scan.take(row.getLong(1), row.getString(2)),
        ALL,
        copy,
        end,
        "1",
        "table " + schema);
    connection.setAutoCommit(true);
    NavigableMap<Long, Changes> commits = new TreeMap<>();
    for (Map.Entry<Span, Changes> commit : scan.found.entrySet()) {
      commits.put(commitRecord(server, connection, commit.getKey()), commit.getValue());
    }
    Sql.text(connection, "SELECT pg_drop_replication_slot(?)", copy);
    return new Result(start, Lsn.parse(end) - 1, commits);
  }

  private static List<Followed> tables(PostgresServer server, Connection connection)
      throws SQLException {
    List<Followed> tables = new ArrayList<>();
    for (TableFile file : FileListing.now(connection, server.layout()).files) {
      String name = Sql.text(connection, "SELECT ?::regclass::text", file.oid).orElseThrow();
      tables.add(new Followed(file.kind, name, new RewrittenTable()));
    }
    return tables;
  }

  private void take(long lsn, String line) {
    if (line.equals("COMMIT")) {
      Changes changes = new Changes(1);
      tables.forEach(table -> table.rows.commit(changes));
      if (changes.size() > 0) {
        found.put(new Span(lastChange, lsn), changes);
      }
      return;
    }
    lastChange = lsn;
    tables.forEach(table -> take(lsn, line, table));
  }

  private void take(long lsn, String line, Followed table) {
    RewrittenTable rows = table.rows;
    String head = "table " + table.name + ": ";
    if (line.startsWith(head) && !line.startsWith("TRUNCATE", head.length())) {
      DecodedLine change = DecodedLine.parse(table.kind, names, line, head.length());
      if (change.after() != null
          && line.startsWith("INSERT", head.length())
          && Arrays.binarySearch(inserts, lsn) < 0) {
        rows.rewrite(change.after());
      } else {
        rows.write(change);
      }
    } else if (line.contains(": TRUNCATE: ") && line.contains(" " + table.name)) {
      rows.forget();
    }
  }

  /** Decoding tells only where a commit's record ends, and a version is where it starts. */
  private static long commitRecord(PostgresServer server, Connection connection, Span span)
      throws SQLException {
    long[] last = {span.lastChange};
    String unread = "a table rewrite before " + Lsn.text(span.end) + " changed rows";
    RawWal.Format format = RawWal.Format.on(connection).orElseThrow(() -> new SQLException(unread));
    try (RawWal wal = new RawWal(server, format, span.lastChange)) {
      while (wal.next() < span.end) {
        wal.read((lsn, record) -> last[0] = lsn < span.end ? lsn : last[0]);
      }
    } catch (NotPlain e) {
      throw new SQLException(unread, e);
    }
    return last[0];
  }
}

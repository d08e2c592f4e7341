package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.FeedSource;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member's changes, from its own binlog. Its methods block. */
public interface Binlog extends FeedSource, AutoCloseable {
  /** What the name of a transfer's XA transaction begins with. */
  String TRANSFERS_XID = "ledgerwatch-";

  /** As {@link #newest}, and drops the cache if the member has gone back. */
  long checkedNewest();

  /** Does what {@link io.ledgerwatch.api.RowHistory#changes} describes. */
  void changes(KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException;

  CopyState state();

  /**
   * Gives {@link io.ledgerwatch.api.Snapshots.Snapshot#isPrefix}, or fails if the rows say nothing
   * now.
   */
  default boolean showsAPrefix(Connection snapshot) throws SQLException {
    return true;
  }

  /** The first commit to the run's tables above a position that this history leaves out. */
  Mishaps.@Nullable LocalCommit localCommit(Connection connection, long after) throws SQLException;

  /** The name of the file that holds a position, if the member still has it. */
  Optional<String> fileOf(long position);

  @Override
  BinlogFeed feed(long after);

  @Override
  void close();

  /** Fails for the connections of an endpoint that is a balancer. */
  static void requireOneServer(MariaServer server, Connections connections) {
    if (connections.answerers().balances()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          server.endpoint() + " leads to several nodes in turn, each with a binlog of its own");
    }
  }

  /** The names of a server's files, oldest first. */
  static List<String> files(Connection connection) throws SQLException {
    return Sql.list(connection, row -> row.getString(1), "SHOW BINARY LOGS");
  }

  /** The same, each with its length in bytes. */
  static List<Map.Entry<String, Long>> sizes(Connection connection) throws SQLException {
    return Sql.list(
        connection, row -> Map.entry(row.getString(1), row.getLong(2)), "SHOW BINARY LOGS");
  }
}

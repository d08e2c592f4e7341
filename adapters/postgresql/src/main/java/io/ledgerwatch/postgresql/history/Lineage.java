package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The timelines of a server's WAL, the oldest first. Servers of one lineage have the same WAL. */
record Lineage(String cluster, List<Stretch> timelines) {
  /** A timeline, and where the next one took over. */
  record Stretch(long id, long end) {}

  static Lineage of(PostgresServer server) {
    try (Connection connection = server.replication(PostgresServer.USUAL)) {
      return on(connection);
    } catch (SQLException e) {
      throw server.reads().failed(e);
    }
  }

  /** Each line of a history file has a timeline, the LSN at which it ended, and the reason. */
  static Lineage on(Connection replication) throws SQLException {
    List<String> system =
        Sql.list(replication, row -> List.of(row.getString(1), row.getString(2)), "IDENTIFY_SYSTEM")
            .get(0);
    long now = Long.parseLong(system.get(1));
    List<Stretch> timelines = new ArrayList<>();
    if (now > 1) {
      Sql.list(replication, row -> row.getString(2), "TIMELINE_HISTORY " + now)
          .get(0)
          .lines()
          .filter(line -> line.matches("\\d+\t.*"))
          .map(line -> line.split("\t", -1))
          .map(fields -> new Stretch(Long.parseLong(fields[0]), Lsn.parse(fields[1])))
          .forEach(timelines::add);
    }
    timelines.add(new Stretch(now, Long.MAX_VALUE));
    return new Lineage(system.get(0), timelines);
  }
}

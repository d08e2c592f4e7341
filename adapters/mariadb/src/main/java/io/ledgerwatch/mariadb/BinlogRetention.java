package io.ledgerwatch.mariadb;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** How long a server keeps its binlog. Two managed services do not go by MySQL's own rule. */
record BinlogRetention(String endpoint, Map<String, String> variables) {
  private static final String SETTING = "binlog_expire_logs_seconds";
  private static final String ON_RDS = "binlog retention hours";

  /** Refuses a server that keeps it for less, and gives a warning for one that will not tell. */
  List<String> require(Duration needed, Connection connection) throws SQLException {
    long seconds = Math.max(1, needed.toSeconds());
    long kept = Long.parseLong(variables.getOrDefault(SETTING, "0"));
    Optional<Long> hours = hoursOnRds(connection);
    String setHours =
        "CALL mysql.rds_set_configuration('%s', %d)".formatted(ON_RDS, (seconds + 3599) / 3600);
    if (hours.isPresent() && hours.get() * 3600 < seconds) {
      throw new IllegalArgumentException(
          endpoint + " is on Amazon RDS, which would delete its binlog too soon; run " + setHours);
    }
    if (kept == 0 ? isOnAzure() : kept < needed.toSeconds()) {
      throw new IllegalArgumentException(
          "%s needs %s of %d or more%s"
              .formatted(
                  endpoint,
                  SETTING,
                  seconds,
                  kept == 0 ? ", since on Azure 0 deletes a binlog at once" : ""));
    }
    return hours.isEmpty() && variables.getOrDefault("basedir", "").startsWith("/rdsdbbin/")
        ? List.of(
            "Amazon RDS deletes a binlog within minutes by default, and this login may not ask whether that was changed: "
                + setHours)
        : List.of();
  }

  private boolean isOnAzure() {
    return variables.containsKey("aad_auth_only")
        || variables.getOrDefault("version", "").contains("azure");
  }

  /** Empty if the server has no such procedure, or the login may not call it. No value is none. */
  private static Optional<Long> hoursOnRds(Connection connection) throws SQLException {
    try {
      return Sql.list(
              connection,
              row ->
                  Map.entry(
                      row.getString("name"),
                      Objects.requireNonNullElse(row.getString("value"), "0")),
              "CALL mysql.rds_show_configuration()")
          .stream()
          .filter(row -> row.getKey().equals(ON_RDS))
          .map(row -> Long.valueOf(row.getValue()))
          .findFirst();
    } catch (SQLException e) {
      if (!"42000".equals(e.getSQLState())) {
        throw e;
      }
      return Optional.empty();
    }
  }
}

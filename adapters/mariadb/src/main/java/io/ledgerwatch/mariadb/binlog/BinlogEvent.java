package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One line of {@code SHOW BINLOG EVENTS}. It has no end, because from release 11.4 MariaDB gives 0
 * as the {@code End_log_pos} of the events inside a transaction.
 */
public record BinlogEvent(String type, long start, String info) {
  private static final Pattern GTID = Pattern.compile("GTID ([0-9]+-[0-9]+-[0-9]+)");

  /**
   * Consecutive events of one file.
   *
   * @param next where the following event starts; empty if the file has no more
   */
  public record Page(List<BinlogEvent> events, OptionalLong next) {}

  /** At most so many events from an offset, with the place at which to go on. */
  public static Page page(Connection connection, String file, long offset, int most)
      throws SQLException {
    List<BinlogEvent> events = list(connection, file, offset, most + 1);
    return events.size() > most
        ? new Page(events.subList(0, most), OptionalLong.of(events.get(most).start))
        : new Page(events, OptionalLong.empty());
  }

  public static List<BinlogEvent> list(Connection connection, String file, long offset, int most)
      throws SQLException {
    return Sql.list(
        connection,
        row ->
            new BinlogEvent(
                row.getString("Event_type"),
                row.getLong("Pos"),
                String.valueOf(row.getString("Info"))),
        "SHOW BINLOG EVENTS IN ? FROM ? LIMIT " + most,
        file,
        offset);
  }

  /**
   * Whether a running MariaDB server began the file that has these first events. Its first
   * checkpoint names the file before it, unless the server is starting.
   */
  public static boolean showRotation(List<BinlogEvent> head, String file) {
    return head.stream()
        .filter(event -> event.type().equals("Binlog_checkpoint"))
        .limit(1)
        .anyMatch(checkpoint -> fileNumber(checkpoint.info()) != fileNumber(file));
  }

  /** The 8 of {@code binlog.000008}. */
  public static long fileNumber(String name) {
    return Long.parseLong(name.substring(name.lastIndexOf('.') + 1));
  }

  /** MariaDB's GTID of the commit that this event begins, if it begins one. */
  public Optional<String> gtid() {
    Matcher gtid = GTID.matcher(info);
    return type.equals("Gtid") && gtid.find() ? Optional.of(gtid.group(1)) : Optional.empty();
  }

  /** The last part of that GTID, if it is of this domain. */
  public Optional<Long> sequenceIn(long domain) {
    return gtid().map(Gtid::ofMariadb).filter(gtid -> gtid.isIn(domain)).map(Gtid::number);
  }
}

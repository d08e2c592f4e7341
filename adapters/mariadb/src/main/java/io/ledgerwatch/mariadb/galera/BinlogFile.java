package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One file of a node's binlog.
 *
 * <p>A node that crashes may restart from before the end of its binlog. Its next file then repeats
 * GTIDs: with the same commits if it is sent them again, and with others if the whole cluster lost
 * them. Either way the later file is the truth, so a file counts only below its {@code limit}.
 *
 * @param first the position of its first commit, or {@link #NONE}
 * @param limit the lowest position at which a later file begins, or {@link #NONE}
 */
record BinlogFile(String name, long first, long limit, Head head) {
  static final long NONE = Long.MAX_VALUE;

  private static final int EVENTS_PER_QUERY = 100;

  /**
   * What the events before its first commit tell.
   *
   * @param after the last position that the server had logged before it, or 0
   * @param byRotation whether a running server began it, and not one that was starting
   * @param isAll whether the file has nothing else, not even an event that ends it
   */
  record Head(long after, boolean byRotation, boolean isAll) {}

  /**
   * The files, oldest first, from the one that holds a position; all, if none reaches back to it.
   */
  static List<BinlogFile> since(Connection connection, long domain, long position)
      throws SQLException {
    List<String> names = Sql.list(connection, row -> row.getString(1), "SHOW BINARY LOGS");
    List<BinlogFile> files = new ArrayList<>();
    long limit = NONE;
    for (int i = names.size() - 1; i >= 0 && limit > position; i--) {
      files.add(0, read(connection, domain, names.get(i), limit));
      limit = Math.min(limit, files.get(0).first);
    }
    return files;
  }

  /** One file, without regard to later ones. */
  static BinlogFile read(Connection connection, long domain, String name) throws SQLException {
    return read(connection, domain, name, NONE);
  }

  private static BinlogFile read(Connection connection, long domain, String name, long limit)
      throws SQLException {
    BinlogEvent.Page page = BinlogEvent.page(connection, name, 4, EVENTS_PER_QUERY);
    Head head = head(page.events(), domain, name);
    while (true) {
      Optional<Long> first =
          page.events().stream().flatMap(event -> event.sequenceIn(domain).stream()).findFirst();
      if (first.isPresent() || page.next().isEmpty()) {
        return new BinlogFile(name, first.orElse(NONE), limit, head);
      }
      page = BinlogEvent.page(connection, name, page.next().getAsLong(), EVENTS_PER_QUERY);
    }
  }

  /** Whether one name is the next after another, such as {@code binlog.000008}. */
  static boolean follows(String next, String name) {
    return BinlogEvent.fileNumber(next) == BinlogEvent.fileNumber(name) + 1;
  }

  private static Head head(List<BinlogEvent> events, long domain, String name) {
    return new Head(
        events.stream()
            .filter(event -> event.type().equals("Gtid_list"))
            .flatMap(event -> Stream.of(event.info().split("[\\[\\],]", -1)))
            .filter(gtid -> gtid.startsWith(domain + "-"))
            .mapToLong(gtid -> Long.parseLong(gtid.substring(gtid.lastIndexOf('-') + 1)))
            .max()
            .orElse(0),
        BinlogEvent.showRotation(events, name),
        events.stream()
            .noneMatch(event -> Set.of("Gtid", "Rotate", "Stop").contains(event.type())));
  }
}

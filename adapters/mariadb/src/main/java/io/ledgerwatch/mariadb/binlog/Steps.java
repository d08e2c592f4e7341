package io.ledgerwatch.mariadb.binlog;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The steps of a transaction that it has not rolled back. A server logs undone steps too, if the
 * transaction also wrote to a table that cannot roll back, such as one of MyISAM.
 */
public final class Steps<T> {
  private static final String SAVEPOINT = "SAVEPOINT ";
  private static final String ROLLBACK_TO = "ROLLBACK TO ";

  private final List<T> kept = new ArrayList<>();
  private final Map<String, Integer> savepoints = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public void add(T step) {
    kept.add(step);
  }

  /** Follows a statement that sets a savepoint or rolls back. False for any other. */
  public boolean follow(String sql) {
    if (sql.startsWith(SAVEPOINT)) {
      savepoints.put(name(sql, SAVEPOINT), kept.size());
    } else if (sql.startsWith(ROLLBACK_TO)) {
      // A savepoint that was set before the first write is not logged.
      kept.subList(savepoints.getOrDefault(name(sql, ROLLBACK_TO), 0), kept.size()).clear();
    } else if (sql.equals("ROLLBACK")) {
      kept.clear();
    } else {
      return false;
    }
    return true;
  }

  public List<T> kept() {
    return kept;
  }

  /** A server ignores a name's accents, as it does its case. */
  private static String name(String sql, String command) {
    String name = LoggedStatement.unquoted(sql.substring(command.length()));
    return Normalizer.normalize(name, Normalizer.Form.NFD).replaceAll("\\p{M}", "");
  }
}

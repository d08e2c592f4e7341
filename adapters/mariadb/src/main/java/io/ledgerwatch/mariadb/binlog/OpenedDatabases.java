package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * MySQL logs with each statement the databases whose tables it opened, also through views, triggers
 * and functions. MariaDB does not. The list is one of the event's status variables, which the
 * library skips: each is a byte for its code, and then a value whose form depends on that code.
 */
final class OpenedDatabases {
  static final Predicate<String> ANY = database -> true;

  /** After the event's header, and its thread, time, length of a name and error. */
  private static final int VARIABLES_AT = 19 + 4 + 4 + 1 + 2;

  /** The variables that may come before the list: the sizes of those that have a fixed one. */
  private static final Map<Integer, Integer> BYTES =
      Map.of(0, 4, 1, 8, 3, 4, 4, 6, 7, 2, 8, 2, 9, 8, 10, 4);

  /** The others hold so many strings, each after a byte for its length. */
  private static final Map<Integer, Integer> STRINGS = Map.of(5, 1, 6, 1, 11, 2);

  private static final int LIST = 12;

  /** A higher count stands for a list that the server left out. */
  private static final int MAX_LISTED = 16;

  private OpenedDatabases() {}

  /** Tells of a database whether the statement in this event may have opened it. */
  static Predicate<String> of(byte[] queryEvent) throws IOException {
    ByteArrayInputStream event = new ByteArrayInputStream(queryEvent);
    event.read(VARIABLES_AT);
    ByteArrayInputStream variables = new ByteArrayInputStream(event.read(event.readInteger(2)));
    while (variables.available() > 0) {
      int code = variables.read();
      if (BYTES.containsKey(code)) {
        variables.read(BYTES.get(code));
      } else if (STRINGS.containsKey(code)) {
        for (int i = 0; i < STRINGS.get(code); i++) {
          variables.read(variables.read());
        }
      } else {
        return code == LIST ? list(variables) : ANY;
      }
    }
    return ANY;
  }

  private static Predicate<String> list(ByteArrayInputStream value) throws IOException {
    int count = value.read();
    if (count > MAX_LISTED) {
      return ANY;
    }
    Set<String> names = new HashSet<>();
    for (int i = 0; i < count; i++) {
      names.add(value.readZeroTerminatedString());
    }
    return names::contains;
  }
}

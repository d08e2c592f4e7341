package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The words of a user's SQL, and of each function and view that it names, directly or through
 * others. The server keeps no record of what a function's body uses. This is asked only about
 * rights that no grant can take from a role.
 */
record NamedCode(Set<String> words) {
  private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_]*+");

  private static final String NAMES =
      """
      SELECT proname FROM pg_proc WHERE oid >= 16384
      UNION SELECT relname FROM pg_class WHERE oid >= 16384 AND relkind = 'v'""";

  private static final String BODIES =
      """
      WITH named (name) AS (SELECT unnest(?::name[]))
      SELECT concat_ws(' ', prosrc, pg_get_function_sqlbody(oid))
        FROM pg_proc JOIN named ON proname = name WHERE oid >= 16384
      UNION ALL SELECT concat(pg_get_viewdef(oid))
        FROM pg_class JOIN named ON relname = name WHERE oid >= 16384 AND relkind = 'v'""";

  /** They need only the attribute REPLICATION, and no rollback undoes them. */
  private static final List<String> ON_SLOTS =
      List.of(
          "pg_drop_replication_slot",
          "pg_replication_slot_advance",
          "pg_logical_slot_get_changes",
          "pg_logical_slot_get_binary_changes",
          "pg_create_logical_replication_slot",
          "pg_create_physical_replication_slot",
          "pg_copy_logical_replication_slot",
          "pg_copy_physical_replication_slot",
          "pg_sync_replication_slots");

  /** Every login may call them on its own sessions. */
  private static final List<String> ON_SESSIONS =
      List.of("pg_terminate_backend", "pg_cancel_backend");

  static NamedCode of(Connection connection, String sql) throws SQLException {
    Set<String> words = new HashSet<>(wordsOf(sql));
    Set<String> unread = new HashSet<>(Sql.list(connection, row -> row.getString(1), NAMES));
    while (true) {
      String[] named = unread.stream().filter(new NamedCode(words)::names).toArray(String[]::new);
      if (named.length == 0) {
        return new NamedCode(words);
      }
      Stream.of(named).forEach(unread::remove);
      Sql.each(connection, row -> words.addAll(wordsOf(row.getString(1))), BODIES, (Object) named);
    }
  }

  /** A name of several words counts if each is there. */
  boolean names(String name) {
    return words.containsAll(wordsOf(name));
  }

  /** A function of the server's by which it may make, move or drop a replication slot. */
  Optional<String> callOnSlots() {
    return ON_SLOTS.stream().filter(words::contains).findFirst();
  }

  /** One by which it may interrupt or end a session. */
  Optional<String> callOnSessions() {
    return ON_SESSIONS.stream().filter(words::contains).findFirst();
  }

  private static Set<String> wordsOf(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }
}

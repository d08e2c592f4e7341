package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The words of a user's SQL, and of each function and view that it names, directly or through
 * others. The server keeps no record of what a function's body uses.
 *
 * @param called those that come before a parenthesis
 */
record NamedCode(Set<String> words, Set<String> called) {
  private static final Pattern WORD = Pattern.compile("([\\p{L}_][\\p{L}\\p{N}_]*+)(\"?\\s*+\\()?");

  private static final String ALL =
      """
      SELECT oid, pronamespace::regnamespace::text, proname, true
        FROM pg_proc WHERE oid >= 16384
      UNION ALL SELECT oid, relnamespace::regnamespace::text, relname, false
        FROM pg_class WHERE oid >= 16384 AND relkind = 'v'""";

  /** A function's settings may have a search path. */
  private static final String BODY =
      "SELECT concat_ws(' ', prosrc, proconfig, pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid = ?::oid";

  private record Code(long oid, String schema, String name, boolean isFunction) {}

  static NamedCode of(Connection connection, String searchPath, String sql) throws SQLException {
    NamedCode named = new NamedCode(new HashSet<>(), new HashSet<>());
    named.read(searchPath + " ; " + sql);
    Set<Code> unread =
        new HashSet<>(
            Sql.list(
                connection,
                row ->
                    new Code(row.getLong(1), row.getString(2), row.getString(3), row.getBoolean(4)),
                ALL));
    while (true) {
      List<Code> reached = unread.stream().filter(named::reaches).toList();
      if (reached.isEmpty()) {
        return named;
      }
      for (Code code : reached) {
        unread.remove(code);
        Sql.text(connection, code.isFunction ? BODY : "SELECT pg_get_viewdef(?::oid)", code.oid)
            .ifPresent(named::read);
      }
    }
  }

  private boolean calls(String function) {
    return names(function) && wordsOf(function).stream().anyMatch(called::contains);
  }

  /** A name of several words counts if each is there. */
  boolean names(String name) {
    return words.containsAll(wordsOf(name));
  }

  private boolean reaches(Code code) {
    return names(code.schema) && (code.isFunction ? calls(code.name) : names(code.name));
  }

  private void read(String text) {
    Matcher word = WORD.matcher(text.toLowerCase(Locale.ROOT));
    while (word.find()) {
      words.add(word.group(1));
      if (word.group(2) != null) {
        called.add(word.group(1));
      }
    }
  }

  private static Set<String> wordsOf(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(word -> word.group(1))
        .collect(Collectors.toSet());
  }
}

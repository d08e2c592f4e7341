package io.ledgerwatch.mariadb.binlog;

import static java.util.regex.Pattern.CASE_INSENSITIVE;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.SqlTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A write that a session logged as its text, and not as rows.
 *
 * @param written the run's table, if that is the statement's one target
 * @param mayWrite whether it has several targets, and names a table of the run's
 */
public record LoggedStatement(Set<SqlTable> written, boolean mayWrite) {
  static final String NAME = "`(?:[^`]|``)++`|\"[^\"]++\"|[\\p{L}\\p{N}_$]++";
  private static final String TABLE =
      "(?:(?<db>" + NAME + ")\\s*+\\.\\s*+)?+(?<table>" + NAME + ")";
  private static final String MODIFIERS =
      "\\b\\s*+(?:(?:LOW_PRIORITY|HIGH_PRIORITY|DELAYED|QUICK|IGNORE|INTO|FROM)\\b\\s*+)*+";
  private static final Pattern COMMENT = Pattern.compile("(?s)/\\*.*?\\*/|(?:#|--\\s)[^\\n]*+");
  private static final Pattern ANY_TABLE = Pattern.compile(TABLE);
  private static final Pattern CHANGE = Pattern.compile("(?i)\\b(?:UPDATE|DELETE)\\b");

  /** How a backslash is read depends on the session's mode, so no constant here has one. */
  private static final String CONSTANT = "\\s*+(?:-?[0-9.]++|'[^'\\\\]*+'|NULL)\\s*+";

  private static final String PAIR = "\\s*+\\w++\\s*+=" + CONSTANT;
  private static final Pattern SYSTEM_WRITE =
      Pattern.compile(
          """
          (?:SET STATEMENT {pairs}FOR )?(?:\
          (?:INSERT|REPLACE) INTO {table}\\([\\w, ]++\\) ?VALUES ?\\({constant}(?:,{constant})*+\\)\
          (?: ON DUPLICATE KEY UPDATE{pairs})?\
          |(?:DELETE FROM {table}|UPDATE {table}SET{pairs})(?:WHERE{pair}(?:AND{pair})*+)?)"""
              .replace("{table}", "mysql\\.\\w++\\s*+")
              .replace("{pairs}", "{pair}(?:,{pair})*+")
              .replace("{pair}", PAIR)
              .replace("{constant}", CONSTANT),
          CASE_INSENSITIVE);
  private static final List<Pattern> ONE_TARGET =
      Stream.of(
              "(?:INSERT|REPLACE)" + MODIFIERS + TABLE,
              "UPDATE" + MODIFIERS + TABLE + "(?:\\s++AS)?(?:\\s++(?:" + NAME + "))??\\s++SET\\b",
              "DELETE" + MODIFIERS + TABLE + "\\s*+(?:\\z|(?:WHERE|ORDER|LIMIT|RETURNING)\\b)")
          .map(form -> Pattern.compile("\\s*+" + form, CASE_INSENSITIVE))
          .toList();

  /**
   * Whether it only writes constants to a table of the database {@code mysql}, as the housekeeping
   * of Amazon RDS does. It calls nothing, and the server allows no trigger there.
   */
  static boolean staysInTheSystem(String sql) {
    return SYSTEM_WRITE.matcher(sql).matches();
  }

  /** {@code current} is the session's database, or empty. */
  public static LoggedStatement of(Database database, String current, String sql) {
    String bare = COMMENT.matcher(sql).replaceAll(" ");
    for (Pattern form : ONE_TARGET) {
      Matcher target = form.matcher(bare);
      if (target.lookingAt()) {
        return new LoggedStatement(
            table(database, current, target).map(Set::of).orElse(Set.of()), false);
      }
    }
    boolean named = false;
    if (CHANGE.matcher(sql).find()) {
      for (Matcher name = ANY_TABLE.matcher(sql); !named && name.find(); ) {
        named = table(database, current, name).isPresent();
      }
    }
    return new LoggedStatement(Set.of(), named);
  }

  private static Optional<SqlTable> table(Database database, String current, Matcher name) {
    String its = name.group("db") == null ? current : unquoted(name.group("db"));
    return its.equals(database.name())
        ? database.table(unquoted(name.group("table")))
        : Optional.empty();
  }

  public static String unquoted(String name) {
    return name.startsWith("`") || name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("``", "`")
        : name;
  }
}

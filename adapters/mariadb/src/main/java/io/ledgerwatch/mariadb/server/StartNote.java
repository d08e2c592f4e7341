package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What was true when a run made its tables, and no server remembers. Each note is the comment of a
 * column of the markers. So every process reads the same on every member, also after a clone.
 */
public enum StartNote {
  /** The source's GTIDs. */
  COMMITS("id", "Made after "),
  /** The columns of the accounts. */
  COLUMNS("body", "Accounts had ");

  private static final int LONGEST_COMMENT = 1024;
  private static final Pattern PLAIN = Pattern.compile("[\\w,:; -]*");

  private final String column;
  private final String opening;

  StartNote(String column, String opening) {
    this.column = column;
    this.opening = opening;
  }

  /** The end of its column's definition. Empty if it has no text that a comment can hold. */
  public String clause(Map<StartNote, String> texts) {
    String text = texts.get(this);
    return text != null && canHold(text) ? " COMMENT '" + opening + text + "'" : "";
  }

  public boolean canHold(String text) {
    return opening.length() + text.length() <= LONGEST_COMMENT && PLAIN.matcher(text).matches();
  }

  public Optional<String> read(Connection connection, Database database) throws SQLException {
    return Sql.text(
            connection,
            "SELECT column_comment FROM information_schema.columns"
                + " WHERE table_schema = ? AND table_name = ? AND column_name = ?",
            database.name(),
            database.label(SqlTable.MARKER),
            column)
        .filter(comment -> comment.startsWith(opening))
        .map(comment -> comment.substring(opening.length()));
  }

  public boolean isMadeBy(String statement, Database database) {
    return statement.contains(database.name(SqlTable.MARKER)) && statement.contains(opening);
  }
}

package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.SqlTable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A row change as {@code test_decoding} prints it, such as {@code UPDATE: old-key: id[bigint]:1
 * balance[bigint]:5 new-tuple: id[bigint]:1 balance[bigint]:6}.
 */
record DecodedLine(@Nullable Row before, @Nullable Row after) {
  private static final Pattern WORD =
      Pattern.compile(
          "\\G (?:(old-key:|new-tuple:)|((?:\"[^\"]*+\")++|[^\\[ ]++)\\[.+?\\]:((?:'[^']*+')++|\\S++))",
          Pattern.DOTALL);

  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  record Row(long key, byte[] value) {}

  /** {@code start} is where the line names its kind of change. */
  static DecodedLine parse(SqlTable table, LedgerNames names, String line, int start) {
    boolean old = line.startsWith("DELETE", start);
    Matcher word = WORD.matcher(line).region(line.indexOf(':', start) + 1, line.length());
    Row before = null;
    Row after = null;
    String id = null;
    // An old row leaves out its NULLs, and a new row a long value that has not changed.
    byte[] value = SqlTable.value(null);
    for (boolean more = true; more; ) {
      more = word.find();
      if (!more || word.group(1) != null) {
        Row row = id == null ? null : new Row(RowChange.key(table, id), value);
        before = old ? row : before;
        after = old ? null : row;
        old = more && word.group(1).equals("old-key:");
      } else if (name(word.group(2)).equals(names.id(table))) {
        id = text(word.group(3));
      } else if (name(word.group(2)).equals(names.column(table))
          && !word.group(3).equals("unchanged-toast-datum")) {
        value = table.read(text(word.group(3)));
      }
    }
    return new DecodedLine(before, after);
  }

  private static String name(String printed) {
    return printed.startsWith("\"")
        ? printed.substring(1, printed.length() - 1).replace("\"\"", "\"")
        : printed;
  }

  private static @Nullable String text(String literal) {
    if (literal.startsWith("'")) {
      return literal.substring(1, literal.length() - 1).replace("''", "'");
    }
    return literal.equals("null") ? null : literal;
  }
}

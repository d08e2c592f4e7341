package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ledgerwatch.sql.SqlTable;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row before and after a transaction. Null is no row, so an insert and a delete need no form of
 * their own.
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The arrays are never changed, nor are two records compared.
record RowImages(long key, byte @Nullable [] before, byte @Nullable [] after) {
  /** The text of a transaction that changed nothing. Some databases cannot keep an empty text. */
  static final String NO_ROWS = "-";

  private static final String ABSENT = "~";

  /** A transaction's rows as one line of ASCII: {@code key,before,after;key,before,after}. */
  static String encode(List<RowImages> rows) {
    return rows.isEmpty()
        ? NO_ROWS
        : rows.stream()
            .map(row -> row.key + "," + escaped(row.before) + "," + escaped(row.after))
            .collect(Collectors.joining(";"));
  }

  /**
   * Throws an {@link IllegalArgumentException} for a line that {@link #encode} cannot have made.
   */
  static List<RowImages> decode(String line) {
    List<RowImages> rows = new ArrayList<>();
    for (String row : line.equals(NO_ROWS) ? new String[0] : line.split(";", -1)) {
      String[] fields = row.split(",", -1);
      if (fields.length != 3) {
        throw new IllegalArgumentException("a row has " + fields.length + " fields");
      }
      rows.add(
          new RowImages(Long.parseLong(fields[0]), unescaped(fields[1]), unescaped(fields[2])));
    }
    return rows;
  }

  /** The net effect of this change and a later one to the same row. */
  RowImages followedBy(RowImages later) {
    return new RowImages(key, before, later.after);
  }

  /**
   * What a row held before this change, given what it holds now. A wrong balance stays wrong by the
   * same amount, and any other unexpected value is left as it is.
   */
  byte @Nullable [] undo(byte @Nullable [] now) {
    if (Arrays.equals(now, after)) {
      return before;
    }
    if (SqlTable.of(key) != SqlTable.ACCOUNT || now == null || before == null || after == null) {
      return now;
    }
    try {
      return bytes(Math.addExact(number(before), Math.subtractExact(number(now), number(after))));
    } catch (NumberFormatException | ArithmeticException noBalance) {
      return now;
    }
  }

  static long number(byte[] balance) {
    return Long.parseLong(new String(balance, ISO_8859_1));
  }

  static byte[] bytes(long balance) {
    return Long.toString(balance).getBytes(ISO_8859_1);
  }

  private static String escaped(byte @Nullable [] value) {
    return value == null ? ABSENT : URLEncoder.encode(new String(value, ISO_8859_1), ISO_8859_1);
  }

  private static byte @Nullable [] unescaped(String text) {
    return text.equals(ABSENT) ? null : URLDecoder.decode(text, ISO_8859_1).getBytes(ISO_8859_1);
  }
}

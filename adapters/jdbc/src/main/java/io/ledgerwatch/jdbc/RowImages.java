package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ledgerwatch.sql.SqlTable;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row before and after a transaction. Null is no row, so an insert and a delete need no form of
 * their own.
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The arrays are never changed, nor are two records compared.
public record RowImages(long key, byte @Nullable [] before, byte @Nullable [] after) {
  /** The text of a transaction that changed nothing. Some databases cannot keep an empty text. */
  static final String NO_ROWS = "-";

  private static final String ABSENT = "~";

  /** A transaction's rows as one line of ASCII: {@code key,before,after;key,before,after}. */
  public static String encode(List<RowImages> rows) {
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

  /** One change for each row, in key order. */
  public static List<RowImages> net(List<RowImages> changes) {
    Map<Long, List<RowImages>> byKey = new TreeMap<>();
    changes.forEach(row -> byKey.computeIfAbsent(row.key, any -> new ArrayList<>()).add(row));
    return byKey.values().stream().map(RowImages::ends).toList();
  }

  /**
   * Nested triggers may list one row's changes out of order. So its first value is the one that is
   * left more often than it is reached, and its last the reverse. Changes that form no chain, as on
   * a faulty server, are taken in the order given.
   */
  private static RowImages ends(List<RowImages> changes) {
    RowImages first = changes.get(0);
    if (changes.size() == 1) {
      return first;
    }
    Map<String, Integer> surplus = new HashMap<>();
    for (RowImages change : changes) {
      surplus.merge(escaped(change.before), 1, Integer::sum);
      surplus.merge(escaped(change.after), -1, Integer::sum);
    }
    surplus.values().removeIf(count -> count == 0);
    if (surplus.isEmpty()) {
      return new RowImages(first.key, first.before, first.before);
    }
    if (surplus.size() != 2 || !surplus.containsValue(1)) {
      return new RowImages(first.key, first.before, changes.get(changes.size() - 1).after);
    }
    List<String> ends =
        surplus.keySet().stream().sorted(Comparator.comparing(surplus::get)).toList();
    return new RowImages(first.key, unescaped(ends.get(1)), unescaped(ends.get(0)));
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

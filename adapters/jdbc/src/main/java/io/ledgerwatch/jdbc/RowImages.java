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
import java.util.function.Consumer;
import java.util.function.LongPredicate;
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
    StringBuilder line = new StringBuilder(rows.isEmpty() ? NO_ROWS : "");
    for (RowImages row : rows) {
      line.append(line.isEmpty() ? "" : ";").append(row.key);
      line.append(',').append(escaped(row.before)).append(',').append(escaped(row.after));
    }
    return line.toString();
  }

  /**
   * Hands on the rows of a line that have a wanted key. Throws an {@link IllegalArgumentException}
   * for a line that {@link #encode} cannot have made.
   */
  static void decode(String line, LongPredicate wanted, Consumer<RowImages> rows) {
    for (int from = 0, to; from <= line.length() && !line.equals(NO_ROWS); from = to + 1) {
      to = next(line, ';', from);
      int first = next(line, ',', from);
      int second = next(line, ',', first + 1);
      if (second >= to || next(line, ',', second + 1) < to) {
        throw new IllegalArgumentException("a row does not have three fields");
      }
      long key = Long.parseLong(line, from, first, 10);
      if (wanted.test(key)) {
        rows.accept(
            new RowImages(
                key,
                unescaped(line.substring(first + 1, second)),
                unescaped(line.substring(second + 1, to))));
      }
    }
  }

  private static int next(String line, char separator, int from) {
    int at = line.indexOf(separator, from);
    return at < 0 ? line.length() : at;
  }

  /** One change for each row, in key order. */
  public static List<RowImages> net(List<RowImages> changes) {
    List<RowImages> sorted = new ArrayList<>(changes);
    sorted.sort(Comparator.comparingLong(RowImages::key));
    List<RowImages> net = new ArrayList<>();
    for (int from = 0, to = 0; from < sorted.size(); from = to) {
      while (to < sorted.size() && sorted.get(to).key == sorted.get(from).key) {
        to++;
      }
      net.add(ends(sorted.subList(from, to)));
    }
    return net;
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

  /** A balance or a receipt has only digits and spaces, and is spared the general encoder. */
  private static String escaped(byte @Nullable [] value) {
    if (value == null) {
      return ABSENT;
    }
    String text = new String(value, ISO_8859_1);
    for (byte each : value) {
      if (each != ' ' && (each < '0' || each > '9')) {
        return URLEncoder.encode(text, ISO_8859_1);
      }
    }
    return text.replace(' ', '+');
  }

  private static byte @Nullable [] unescaped(String text) {
    if (text.equals(ABSENT)) {
      return null;
    }
    return (text.indexOf('%') < 0 ? text.replace('+', ' ') : URLDecoder.decode(text, ISO_8859_1))
        .getBytes(ISO_8859_1);
  }
}

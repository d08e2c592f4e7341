package io.ledgerwatch.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a run's schema. Each has the primary key {@code id bigint} and one more column: a
 * {@code bigint} for accounts, and text for the others. A team's own table of accounts differs, as
 * its {@link LedgerNames} says.
 */
public enum SqlTable {
  ACCOUNT(Keys.ACCOUNTS, "balance"),
  RECEIPT(Keys.RECEIPTS, "body"),
  MARKER(Keys.MARKERS, "body");

  /** A number in any spelling that a numeric column gives. Its exponent is a float's at most. */
  private static final Pattern NUMBER =
      Pattern.compile("-?[0-9]+(\\.[0-9]*)?([eE][-+]?[0-9]{1,3})?");

  private final int number;
  private final String column;

  SqlTable(int number, String column) {
    this.number = number;
    this.column = column;
  }

  public static SqlTable of(long key) {
    return switch (Keys.table(key)) {
      case Keys.ACCOUNTS -> ACCOUNT;
      case Keys.RECEIPTS -> RECEIPT;
      default -> MARKER;
    };
  }

  /** The schema that a plan's prefix names: the prefix without its last slash. */
  public static String schema(String prefix, int maxBytes) {
    return requireName(
        prefix.replaceFirst("/\\z", ""), "store.prefix names a schema, so it", maxBytes);
  }

  static String requireName(String name, String subject, int maxBytes) {
    if (name.isEmpty()
        || name.getBytes(UTF_8).length > maxBytes
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          subject + " must have 1 to " + maxBytes + " bytes and no control character");
    }
    return name;
  }

  /** A column's text as a row's value. SQL's NULL is a value too, and is no balance. */
  public static byte[] value(@Nullable String text) {
    return (text == null ? "NULL" : text).getBytes(UTF_8);
  }

  /**
   * The value of one of this table's rows. A balance counts by its value, whatever type its column
   * has been given: {@code 995.0000} is {@code 995}, and a fraction stays, and is no balance.
   */
  public byte[] read(@Nullable String text) {
    byte[] value = value(text);
    return isAsRead(value, 0, value.length) ? value : value(plain(new String(value, UTF_8)));
  }

  /** Whether {@link #read} would surely leave some text as it is. */
  public boolean isAsRead(byte[] text, int from, int length) {
    if (this != ACCOUNT) {
      return true;
    }
    for (int at = from; at < from + length; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return false;
      }
    }
    return length < 2 || text[from] != '0';
  }

  /** The shortest spelling of a number with no exponent. Other text stays as it is. */
  public static String plain(String text) {
    return NUMBER.matcher(text).matches()
        ? new BigDecimal(text).stripTrailingZeros().toPlainString()
        : text;
  }

  /** Its name within the schema. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String column() {
    return column;
  }

  public KeyRange keys() {
    return KeyRange.table(number);
  }

  /** The keys of the rows whose ids Ledgerwatch could have written. */
  public KeyRange ownKeys() {
    return new KeyRange(keys().from(), Keys.of(number, Keys.FIRST_STRAY));
  }

  /** The stray key of every row with no id, such as an account that a ledger opens by itself. */
  public long keyWithoutId() {
    return key(Long.MIN_VALUE);
  }

  /** The key of a row. An id that no key can hold, such as a negative one, gets a stray key. */
  public long key(long id) {
    boolean own = id >= 0 && id < Keys.FIRST_STRAY;
    return Keys.of(number, own ? id : Keys.FIRST_STRAY + Integer.toUnsignedLong(Long.hashCode(id)));
  }
}

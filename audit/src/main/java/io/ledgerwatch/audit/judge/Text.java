package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A row's value as exhibits hold it: one character for each byte, and null for no row. */
public final class Text {
  /** No value that Ledgerwatch writes is longer. */
  private static final int MAX_LENGTH = 255;

  private Text() {}

  /** A longer value is cut short, and ends in a hash of the whole so that two still differ. */
  public static @Nullable String of(Values values, int i) {
    if (values.isAbsent(i)) {
      return null;
    }
    int length = Math.min(values.length(i), MAX_LENGTH);
    String text = new String(values.array(), values.offset(i), length, StandardCharsets.ISO_8859_1);
    return length == values.length(i)
        ? text
        : text + "...#" + Long.toHexString(Hash.mix(0, values, i));
  }

  /** Whether a row can be right, whatever came before it. Only accounts are held to anything. */
  public static boolean plausible(Bank bank, long key, @Nullable String text) {
    if (!isAccount(key)) {
      return true;
    }
    return text == null ? !bank.has(key) : bank.allows(key, balance(text));
  }

  public static long balance(@Nullable String text) {
    return Decimal.read(column(text), 0);
  }

  /** The receipt or fence that a row holds, if it is a slot and holds one. */
  public static @Nullable Receipt receipt(long key, @Nullable String text) {
    return isSlot(key) ? Receipt.read(column(text), 0) : null;
  }

  public static Heartbeat heartbeat(@Nullable String text) {
    return Heartbeat.read(column(text), 0);
  }

  /** Whether a row holds a marker or a fence. */
  public static boolean isBookkeeping(long key, @Nullable String text) {
    Receipt receipt = receipt(key, text);
    return Keys.table(key) == Keys.MARKERS || (receipt != null && receipt.fences());
  }

  public static boolean isAccount(long key) {
    return Keys.table(key) == Keys.ACCOUNTS;
  }

  public static boolean isSlot(long key) {
    return Keys.table(key) == Keys.RECEIPTS;
  }

  private static Values column(@Nullable String text) {
    Values column = new Values(1);
    column.add(text == null ? null : text.getBytes(StandardCharsets.ISO_8859_1));
    return column;
  }
}

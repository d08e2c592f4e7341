package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A store whose accounts may go below zero, shown with their overdraft limit added. A balance is
 * then negative just if it is beyond the limit, so no check has a case for overdrafts. Findings
 * take the limit off again, and give the balances that the store has. Thread-safe.
 */
public final class Overdrafts extends TranslatedRows {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,99}");

  private final Bank bank;

  private Overdrafts(Store store, Bank bank) {
    super(store);
    this.bank = bank;
  }

  /** The store itself, unless the bank has an overdraft limit. */
  static Store over(Store store, Bank bank) {
    return bank.terms().overdraft() > 0 ? new Overdrafts(store, bank) : store;
  }

  /** A finding of the checks, with the balances that the store has. */
  public static Finding asStored(Finding finding, Bank bank) {
    return bank.terms().overdraft() == 0
        ? finding
        : finding.withAccounts(
            finding.accounts().stream()
                .map(account -> asStored(account, bank.overdraft(account.account())))
                .toList());
  }

  private static Finding.Account asStored(Finding.Account account, long limit) {
    Map<String, @Nullable String> actual = new LinkedHashMap<>();
    account.actual().forEach((copy, text) -> actual.put(copy, plus(text, -limit)));
    Long expected = account.expected();
    return new Finding.Account(
        account.account(), expected == null ? null : expected - limit, actual, limit);
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return super.fill(range, plus(value, -bank.overdraft(range.from())));
  }

  @Override
  Values shown(IntToLongFunction keys, Values column) {
    return moved(keys, column, bank.terms().overdraft());
  }

  @Override
  Values stored(Longs keys, Values column) {
    return moved(keys::get, column, -bank.terms().overdraft());
  }

  @Override
  Snapshots.Mismatch shown(Snapshots.Mismatch row) {
    long limit = bank.overdraft(row.key());
    return new Snapshots.Mismatch(row.key(), plus(row.indexed(), limit), plus(row.stored(), limit));
  }

  private Values moved(IntToLongFunction keys, Values column, long by) {
    return replaced(
        column,
        i -> keys.applyAsLong(i) < bank.accounts() && !column.isAbsent(i),
        i -> plus(Objects.requireNonNull(column.get(i)), by));
  }

  private static byte[] plus(byte[] text, long by) {
    long usual = Decimal.read(text, 0, text.length);
    return usual != Decimal.MALFORMED && usual <= Long.MAX_VALUE - Math.abs(by)
        ? Decimal.bytes(usual + by)
        : Objects.requireNonNull(plus(new String(text, StandardCharsets.ISO_8859_1), by))
            .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Text that is no integer stays as it is. */
  private static @Nullable String plus(@Nullable String text, long by) {
    return text != null && INTEGER.matcher(text).matches()
        ? new BigInteger(text).add(BigInteger.valueOf(by)).toString()
        : text;
  }
}

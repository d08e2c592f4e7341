package io.ledgerwatch.sql;

import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Options;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a run's three tables and their columns are called. A name is exact, and is not yet quoted.
 *
 * @param setup the user's script that makes the table of accounts
 * @param accountKey a column of uuid or text by which the setup's functions know an account. The
 *     {@code accountId} is then a column that the run adds
 * @param accountCurrency a column that each account is opened with
 * @param currencyCodes what that column holds for each currency, in the order of their numbers
 */
public record LedgerNames(
    String accountTable,
    String accountId,
    String accountBalance,
    Optional<Path> setup,
    Optional<String> accountKey,
    Optional<String> accountCurrency,
    List<String> currencyCodes) {
  /** The options that describe a team's ledger. */
  public static final List<String> OPTIONS =
      List.of(
          "setup",
          "account_table",
          "account_id",
          "account_balance",
          "account_key",
          "account_currency",
          "currency_codes");

  /** The {@link #accountId} beside an {@link #accountKey}, unless the plan names one. */
  private static final String ADDED_ID = "ledgerwatch_number";

  /** The tables that Ledgerwatch makes itself. */
  public static final LedgerNames PLAIN =
      new LedgerNames("account", "id", "balance", Optional.empty());

  /** Accounts that are known by their numbers, and have no currency. */
  public LedgerNames(
      String accountTable, String accountId, String accountBalance, Optional<Path> setup) {
    this(
        accountTable,
        accountId,
        accountBalance,
        setup,
        Optional.empty(),
        Optional.empty(),
        List.of());
  }

  public static LedgerNames of(Options options, int maxNameBytes) {
    Optional<String> key =
        options.text("account_key").map(given -> name(options, "account_key", given, maxNameBytes));
    LedgerNames layout =
        new LedgerNames(
            name(options, "account_table", PLAIN.accountTable, maxNameBytes),
            name(options, "account_id", key.isPresent() ? ADDED_ID : PLAIN.accountId, maxNameBytes),
            name(options, "account_balance", PLAIN.accountBalance, maxNameBytes),
            options.text("setup").map(Path::of),
            key,
            options
                .text("account_currency")
                .map(given -> name(options, "account_currency", given, maxNameBytes)),
            options
                .text("currency_codes")
                .map(all -> List.of(all.strip().split("\\s*,\\s*", -1)))
                .orElse(List.of()));
    if (layout.accountTable.equals(SqlTable.RECEIPT.label())
        || layout.accountTable.equals(SqlTable.MARKER.label())) {
      throw new IllegalArgumentException(
          "store.options.account_table: receipt and marker are Ledgerwatch's own tables");
    }
    if (layout.accountId.equals(layout.accountBalance)) {
      throw new IllegalArgumentException(
          "store.options.account_id and account_balance name the same column");
    }
    return layout;
  }

  /** On a follower the tables are there. In the store, only a setup gives them other names. */
  public void requireMaker() {
    if (setup.isEmpty() && !equals(PLAIN)) {
      throw new IllegalArgumentException(
          "store.options.account_table, account_id and account_balance need store.options.setup");
    }
  }

  public void requireFor(Style style) {
    if (setup.isEmpty() && (accountKey.isPresent() || accountCurrency.isPresent())) {
      throw new IllegalArgumentException(
          "store.options.account_key and account_currency need store.options.setup");
    }
    if (setup.isEmpty() && style == Style.CUSTOM) {
      throw new IllegalArgumentException(
          "the style custom calls the function transfer, which store.options.setup must make");
    }
  }

  public void requireCodesFor(int currencies) {
    if (accountCurrency.isEmpty() ? !currencyCodes.isEmpty() : currencyCodes.size() != currencies) {
      throw new IllegalArgumentException(
          "store.options.account_currency and currency_codes go together, and bank.currencies = %d needs that many codes, separated by commas"
              .formatted(currencies));
    }
  }

  /** All that an account is opened with, as a refusal says it. */
  public String opening() {
    return "just %s%s and a balance"
        .formatted(
            accountKey.isEmpty() ? "an id" : "a key (as text, a UUID has 36 characters)",
            accountCurrency.isEmpty() ? "" : ", a currency");
  }

  /** Ends the refusal of a call that has failed, since a column that the run adds can break one. */
  public String addedColumnAdvice() {
    return accountKey.isPresent() && accountId.equals(ADDED_ID)
        ? "; if the cause is the column %s, which the run adds to the accounts, make a unique bigint column yourself and name it in store.options.account_id"
            .formatted(ADDED_ID)
        : "";
  }

  public String label(SqlTable table) {
    return table == SqlTable.ACCOUNT ? accountTable : table.label();
  }

  public String id(SqlTable table) {
    return table == SqlTable.ACCOUNT ? accountId : PLAIN.accountId;
  }

  public String column(SqlTable table) {
    return table == SqlTable.ACCOUNT ? accountBalance : table.column();
  }

  private static String name(Options options, String option, String fallback, int maxBytes) {
    return SqlTable.requireName(
        options.text(option).orElse(fallback), "store.options." + option, maxBytes);
  }
}

package io.ledgerwatch.sql;

import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Options;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What a run's three tables and their columns are called. A name is exact, and is not yet quoted.
 *
 * @param setup the user's script that makes the table of accounts
 */
public record LedgerNames(
    String accountTable, String accountId, String accountBalance, Optional<Path> setup) {
  /** The tables that Ledgerwatch makes itself. */
  public static final LedgerNames PLAIN =
      new LedgerNames("account", "id", "balance", Optional.empty());

  public static LedgerNames of(Options options, int maxNameBytes) {
    LedgerNames layout =
        new LedgerNames(
            name(options, "account_table", PLAIN.accountTable, maxNameBytes),
            name(options, "account_id", PLAIN.accountId, maxNameBytes),
            name(options, "account_balance", PLAIN.accountBalance, maxNameBytes),
            options.text("setup").map(Path::of));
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
    if (setup.isEmpty() && style == Style.CUSTOM) {
      throw new IllegalArgumentException(
          "the style custom calls the function transfer, which store.options.setup must make");
    }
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

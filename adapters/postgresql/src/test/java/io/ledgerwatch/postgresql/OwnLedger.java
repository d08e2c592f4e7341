package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Plans with a setup, and payments through them. */
final class OwnLedger {
  static final String TABLE =
      "CREATE TABLE account (id int PRIMARY KEY, balance numeric(12, 2) CHECK (balance >= 0));\n";

  private OwnLedger() {}

  /** A function that moves the money, and then runs these statements. */
  static String function(String more) {
    return """
        CREATE FUNCTION transfer(key text, source bigint, target bigint, amount bigint)
        RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
          UPDATE account SET balance = balance - amount WHERE id = source;
          UPDATE account SET balance = balance + amount WHERE id = target;
          %s
          RETURN true;
        END $$;
        """
        .formatted(more);
  }

  static StoreSettings settings(StoreSettings plain, Path dir, Style style, String setup)
      throws IOException {
    Path file = Files.writeString(Files.createTempFile(dir, "setup", ".sql"), setup);
    return new StoreSettings(
            plain.endpoints(), plain.prefix(), false, plain.options(), Map.of(), style)
        .withOptions(Map.of("setup", file.toString()));
  }

  /** Claims the schema, and gives 100 accounts 100 each. */
  static Bank open(StoreSettings settings) {
    ADAPTER.validate(settings, NEEDS);
    ADAPTER.claim(settings, NEEDS);
    Bank bank = new Bank(ADAPTER.open(settings));
    fill(bank);
    return bank;
  }

  static void fill(Bank bank) {
    bank.store().fill(new KeyRange(account(0), account(100)), "100".getBytes(UTF_8)).join();
  }

  static long account(long id) {
    return Keys.of(Keys.ACCOUNTS, id);
  }

  static long slot(long id) {
    return Keys.of(Keys.RECEIPTS, id);
  }

  /** Pays each amount from account 1 to account 2, with a receipt in the slot of that number. */
  static List<Commits.Status> pay(Bank bank, long... amounts) {
    Transactions batch = new Transactions(amounts.length);
    for (long amount : amounts) {
      Bank.write(batch, slot(amount), null, "1 1 2 " + amount);
      batch.end(new Payment("p-" + amount, 1, 2, amount, 0, 0, null));
    }
    Commits answers = bank.store().commit(batch).join();
    return IntStream.range(0, amounts.length).mapToObj(answers::status).toList();
  }
}

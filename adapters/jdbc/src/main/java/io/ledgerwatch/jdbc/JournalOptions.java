package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import java.sql.Connection;
import java.util.List;
import java.util.Map;

/**
 * The options of every store whose history is a journal.
 *
 * @param isolation the level of transfers, as JDBC numbers it
 * @param inFlight how many transfers a node may have open at once
 * @param balanced the endpoints that spread their connections over several readers
 * @param gateways whether every endpoint takes writes and serves the same rows
 */
public record JournalOptions(int isolation, int inFlight, List<String> balanced, boolean gateways) {
  public static final String BALANCED = "balanced_readers";

  /** See {@link Journal}. Ledgerwatch itself sets it, for a plan that has followers. */
  public static final String FOLLOWED = "followed";

  public static StoreSettings followed(StoreSettings settings) {
    return settings.withOptions(Map.of(FOLLOWED, "true"));
  }

  public void requireAmong(List<String> endpoints) {
    if (gateways && !balanced.isEmpty()) {
      throw new IllegalArgumentException(
          "store.options.gateways makes every endpoint a writer, so it does not go with "
              + BALANCED);
    }
    if (!endpoints.containsAll(balanced)) {
      throw new IllegalArgumentException(
          "store.options." + BALANCED + " may name only some of store.endpoints");
    }
  }

  public static JournalOptions of(Options options) {
    int isolation =
        switch (options.choice("isolation", "read-committed", "repeatable-read", "serializable")) {
          case "repeatable-read" -> Connection.TRANSACTION_REPEATABLE_READ;
          case "serializable" -> Connection.TRANSACTION_SERIALIZABLE;
          default -> Connection.TRANSACTION_READ_COMMITTED;
        };
    return new JournalOptions(
        isolation,
        (int) options.number("in_flight", 8, 1, 256),
        options
            .text(BALANCED)
            .map(text -> List.of(text.strip().split("\\s*,\\s*", -1)))
            .orElse(List.of()),
        options.flag("gateways"));
  }
}

package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Tries whether each connection keeps a session of its own, for a plan that needs this. Ingredients
 * and batches that wait once make settings that outlast a transaction, and a pooler of transactions
 * would hand those to its other clients.
 */
final class KeptSessions {
  private static final String SWAP =
      "SELECT current_setting('ledgerwatch.mark', true), set_config('ledgerwatch.mark', ?, false)";

  private KeptSessions() {}

  /** Refuses the first endpoint that is seen to share its sessions. */
  static void require(StoreSettings settings) {
    if (settings.ingredients().stream().allMatch(Ingredient::routine)
        && PostgresOptions.of(settings.options()).waitsForEach()) {
      return;
    }
    List<PostgresServer> servers = PostgresServer.all(settings);
    Pool.askEach(servers, KeptSessions::sharesSessions)
        .forEach(
            (index, shares) -> {
              if (shares) {
                throw new IllegalArgumentException(
                    servers.get(index).endpoint()
                        + " does not keep a connection's settings, as a pooler of transactions does not, and ingredients and wait_for = \"batch\" would leave theirs to its other clients; list the server itself or a pool of sessions in store.endpoints");
              }
            });
  }

  /** In this order of turns, even a pool that takes its sessions in rotation mixes the marks up. */
  private static boolean sharesSessions(PostgresServer server) {
    try (Connection one = server.dialPlainly();
        Connection other = server.dialPlainly()) {
      String first = UUID.randomUUID().toString();
      String second = UUID.randomUUID().toString();
      Sql.text(one, SWAP, first);
      Sql.text(other, SWAP, second);
      return !Sql.text(other, SWAP, second).equals(Optional.of(second))
          || !Sql.text(one, SWAP, "").equals(Optional.of(first))
          || !Sql.text(other, SWAP, "").equals(Optional.of(second));
    } catch (SQLException silent) {
      return false; // An endpoint that does not answer is left to the claim, which waits for it.
    }
  }
}

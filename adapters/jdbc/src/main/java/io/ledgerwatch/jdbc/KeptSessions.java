package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Tries whether each connection keeps a session of its own. Behind a pooler of transactions it does
 * not, so transfers would lose their isolation level, and the pool's other clients would get the
 * run's settings. The trial comes before any of those is made.
 */
public record KeptSessions(Access access) {
  /** Refuses the first endpoint that is seen to share its sessions. */
  public void require(List<String> endpoints) {
    String swap = access.tables().dialect().text("swap_mark");
    if (swap.isEmpty()) {
      return;
    }
    Pool.askEach(endpoints, endpoint -> sharesSessions(endpoint, swap))
        .forEach(
            (index, shares) -> {
              if (shares) {
                throw new IllegalArgumentException(
                    endpoints.get(index)
                        + " does not keep a connection's settings, as a pooler of transactions does not; list the server itself or a pool of sessions in store.endpoints. The kind postgresql takes such a pooler as store.write_endpoint");
              }
            });
  }

  /** In this order of turns, even a pool that takes its sessions in rotation mixes the marks up. */
  private boolean sharesSessions(String endpoint, String swap) {
    try (Connection one = open(endpoint);
        Connection other = open(endpoint)) {
      String first = UUID.randomUUID().toString();
      String second = UUID.randomUUID().toString();
      Sql.text(one, swap, first);
      Sql.text(other, swap, second);
      return !Sql.text(other, swap, second).equals(Optional.of(second))
          || !Sql.text(one, swap, "").equals(Optional.of(first))
          || !Sql.text(other, swap, "").equals(Optional.of(second));
    } catch (SQLException silent) {
      return false; // An endpoint that does not answer is left to the claim, which waits for it.
    }
  }

  private Connection open(String endpoint) throws SQLException {
    return access.openers().apply(endpoint).open();
  }
}

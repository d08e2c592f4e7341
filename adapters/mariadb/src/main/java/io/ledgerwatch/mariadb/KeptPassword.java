package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Keeps a setup from changing the password of the plan's login, which takes no privilege. */
record KeptPassword(MariaServer server, Script script) {
  private static final String ON_LOGINS =
      "(/\\*M?!\\d* )?(set password|set default role|alter user)";

  private static final String WRONG_PASSWORD = "28000";
  private static final Duration LIMIT = Duration.ofSeconds(10);

  /** Refuses a setup that would do so in plain words, before any of it runs. */
  static void requireUnmentioned(Script script) {
    for (Script.Command command : script.commands()) {
      if (command.is(ON_LOGINS)) {
        throw script.refusal(command.offset(), "a setup may not change a login");
      }
    }
  }

  /** If it has done so in any other way, puts it back through an older session, and refuses. */
  void requireUnchanged(Connection older) throws SQLException {
    try {
      server.once(LIMIT, connection -> true);
    } catch (StoreException e) {
      if (!Connections.state(e).equals(WRONG_PASSWORD)) {
        throw e;
      }
      Sql.update(
          older,
          "SET PASSWORD = " + server.product().either("PASSWORD(?)", "?"),
          server.login().password());
      throw script.refusal("it changed its login's password, which has been put back");
    }
  }
}

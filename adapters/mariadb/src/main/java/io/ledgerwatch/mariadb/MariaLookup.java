package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Commands that show a finding in the store's own tools. */
final class MariaLookup {
  private MariaLookup() {}

  /** The commit in the node's binlog or, if that is gone, the row as it is now. */
  static List<String> command(
      StoreSettings settings, Arrangement cluster, MariaServer server, long position, long key) {
    try (Connections connections = server.connections(Arrangement.QUICK);
        Binlog binlog = cluster.binlog("lookup", server, connections)) {
      Optional<Gtid> gtid = cluster.gtid(position);
      Optional<String> file = binlog.fileOf(position);
      if (gtid.isPresent() && file.isPresent()) {
        List<String> arguments = new ArrayList<>(List.of("--read-from-remote-server"));
        arguments.addAll(
            server
                .product()
                .either(
                    List.of(
                        "--start-position=" + gtid.get().previous(),
                        "--stop-position=" + gtid.get(),
                        "--skip-gtid-strict-mode"),
                    List.of("--include-gtids=" + gtid.get())));
        arguments.addAll(List.of("--base64-output=decode-rows", "--verbose", file.get()));
        return client(
            server,
            server.product().either("mariadb-binlog", "mysqlbinlog"),
            arguments.toArray(String[]::new));
      }
    } catch (StoreException down) {
      // The row can still be shown once the node is back.
    }
    String table = Database.of(server.product(), settings).name(SqlTable.of(key));
    return client(
        server,
        server.product().kind(),
        "--execute=SELECT * FROM "
            + table
            + " WHERE "
            + Database.of(server.product(), settings).quotedId(SqlTable.of(key))
            + " = "
            + Keys.index(key));
  }

  private static List<String> client(MariaServer server, String program, String... arguments) {
    Options options = server.options().all();
    List<String> words =
        new ArrayList<>(
            List.of(
                program,
                "--no-defaults",
                "--protocol=tcp",
                "--host=" + server.endpoint().host(),
                "--port=" + server.endpoint().port()));
    if (server.tls().isPresent()) {
      words.addAll(
          server
              .product()
              .either(
                  List.of("--ssl", "--ssl-verify-server-cert"),
                  List.of("--ssl-mode=VERIFY_IDENTITY")));
      for (String part : List.of("ca", "cert", "key")) {
        options.text(part + "_file").ifPresent(file -> words.add("--ssl-" + part + "=" + file));
      }
    }
    words.addAll(List.of(arguments));
    if (server.login().password().isEmpty()) {
      words.add("--user=" + server.login().user());
      return words;
    }
    // The tools take a password from the environment, but not a user.
    words.addAll(0, List.of("sh", "-c", "exec \"$@\" --user=\"$MYSQL_USER\"", "sh"));
    return options.withLogin("MYSQL_USER", "MYSQL_PWD", words);
  }
}

package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A throwaway cluster's pooler. Its script points it at whichever member is the primary. */
final class PgBouncer {
  static final String SCRIPT = "pooler.sh";

  /** Not on the path of an ordinary user. */
  private static final Path DEBIANS = Path.of("/usr/sbin/pgbouncer");

  private static final String START =
      "until [ -e \"$1/%s\" ]; do sleep 0.05; done; . \"$1/%1$s\"".formatted(SCRIPT);

  private PgBouncer() {}

  static Path program() {
    return Options.onPath("pgbouncer").isEmpty() && Files.isExecutable(DEBIANS)
        ? DEBIANS
        : Installation.onPath("pgbouncer", "install the package pgbouncer");
  }

  static Member process(Path control, int port, PostgresOptions options) {
    Path home = control.resolveSibling("pooler");
    return new Member(
        "127.0.0.1:" + port,
        home,
        List.of(
            "/bin/sh",
            "-c",
            START,
            "pooler",
            control.toString(),
            home.toString(),
            program().toString(),
            Integer.toString(port),
            options.poolMode()));
  }
}

package io.ledgerwatch.cli.stores;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A PostgreSQL subscriber with a column of its own. */
class OwnColumnIT {
  @TempDir Path dir;

  @Test
  void anUpdateOfThatColumnIsNoViolation() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    String fault = "faults=[{at='1s',action='own-column',target='follower'}]";
    try (Run run = Run.openEnded(dir, "postgresql-own-column.toml", fault)) {
      run.awaitFault();
      run.finish().expectPassAfterFaults(1);
    }
  }
}

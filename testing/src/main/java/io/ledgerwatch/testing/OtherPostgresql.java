package io.ledgerwatch.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Objects;

/** Finds a release of PostgreSQL that a test needs beside the system's. */
public final class OtherPostgresql {

  private OtherPostgresql() {}

  /**
   * The folder of its programs. If there is none, the test is skipped, unless {@code CI} is set.
   */
  public static Path bin(int release) {
    String variable = "LEDGERWATCH_TEST_POSTGRESQL_" + release;
    String folder = System.getenv(variable);
    String missing = variable + " must name the bin folder of PostgreSQL " + release;
    assumeTrue(folder != null || System.getenv("CI") != null, missing);
    return Path.of(Objects.requireNonNull(folder, missing));
  }
}

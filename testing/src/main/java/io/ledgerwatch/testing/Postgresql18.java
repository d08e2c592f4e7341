package io.ledgerwatch.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Objects;

/** Finds PostgreSQL 18, for the tests that need it beside the system's release. */
public final class Postgresql18 {
  private static final String VARIABLE = "LEDGERWATCH_TEST_POSTGRESQL_18";

  private Postgresql18() {}

  /**
   * The folder of its programs. If there is none, the test is skipped, unless {@code CI} is set.
   */
  public static Path bin() {
    String folder = System.getenv(VARIABLE);
    String missing = VARIABLE + " must name the bin folder of PostgreSQL 18";
    assumeTrue(folder != null || System.getenv("CI") != null, missing);
    return Path.of(Objects.requireNonNull(folder, missing));
  }
}

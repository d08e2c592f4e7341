package io.ledgerwatch.cli.node;

import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;

/**
 * What the nodes of a run know and nobody else. On one machine it is random, and in a file that
 * only the user can read. In a fleet it comes from the environment, and is never written down.
 */
public final class Secret {
  public static final String VARIABLE = "LEDGERWATCH_TOKEN";

  private Secret() {}

  public static void create(RunFolder folder) throws IOException {
    byte[] random = new byte[32];
    new SecureRandom().nextBytes(random);
    Files.createFile(
        folder.secret(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(folder.secret(), HexFormat.of().formatHex(random));
  }

  /** The fleet's token, which only a fleet that stays on loopback may do without. */
  public static String token(boolean loopback) {
    String token = Objects.requireNonNullElse(System.getenv(VARIABLE), "").strip();
    if (token.isEmpty() && !loopback) {
      throw new UsageException(
          "a fleet that is not on loopback needs a shared secret: set "
              + VARIABLE
              + " to the same random text on every host");
    }
    return token;
  }

  static boolean isOfFleet(RunFolder folder) {
    return !Files.exists(folder.secret());
  }

  static String of(RunFolder folder, Wiring wiring) {
    return RunFolder.read(folder.secret())
        .orElseGet(() -> inFleet(wiring, Identity.read(folder).map(Identity::run).orElse("")));
  }

  /** The run's identity is part of it, so the nodes of two runs never exchange a word. */
  public static String inFleet(Wiring wiring, String run) {
    return token(wiring.loopback()) + " in run " + run;
  }

  /** With this, a host can only ask another for its {@link Greeting}. */
  public static String ofVisitors(Wiring wiring) {
    return token(wiring.loopback()) + " as a visitor";
  }
}

package io.ledgerwatch.cli.node;

import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.TreeMap;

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

  /** A host with another plan would place nodes elsewhere, so the plan is part of the secret. */
  static String of(RunFolder folder, Wiring wiring) {
    byte[] plan =
        Json.MAPPER.writeValueAsBytes(
            Arrays.asList(
                wiring.spec(),
                wiring.size(),
                wiring.size() == null ? null : new TreeMap<>(wiring.settings().options()),
                new TreeMap<>(wiring.addresses())));
    try {
      return RunFolder.read(folder.secret()).orElseGet(() -> token(wiring.loopback()))
          + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(plan));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}

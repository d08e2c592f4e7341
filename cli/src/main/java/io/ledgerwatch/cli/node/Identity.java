package io.ledgerwatch.cli.node;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * Tells one run from every other, also from those of the same plan and token. A folder gets it
 * before its first node starts, and keeps it for good.
 *
 * @param run a random number, since a store takes only rows of numbers for a run's
 * @param plan a digest of all in the plan that the hosts of a fleet must share
 */
public record Identity(String run, String plan) {
  public static Identity draw(Plan plan) {
    return new Identity(drawNumber(), digest(plan));
  }

  public static String drawNumber() {
    return new BigInteger(63, new SecureRandom()).toString();
  }

  /** Paths are all that may differ from host to host. */
  public static String digest(Plan plan) {
    JsonNode tree = plan.toTree();
    tree.withObjectProperty("store").remove("jars");
    tree.withObjectProperty("fleet").remove(List.of("tls_certificate", "tls_key", "tls_authority"));
    return UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(tree)).toString();
  }

  /** A folder has none if no node has run in it, or if it is of release 0.2.0. */
  public static Optional<Identity> read(RunFolder folder) {
    return RunFolder.read(folder.identity(), json -> Json.MAPPER.readValue(json, Identity.class));
  }

  public void write(RunFolder folder) throws IOException {
    RunFolder.replaceDurably(folder.identity(), Json.MAPPER.writeValueAsString(this));
  }
}

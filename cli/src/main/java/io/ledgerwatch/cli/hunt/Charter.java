package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.report.Masking;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A campaign's {@code campaign.json}: all but its results that its page is made from.
 *
 * @param identity the same for the parts of one campaign
 * @param plan before faults were drawn; empty for a test of Ledgerwatch itself
 * @param leftOut what could not be drawn, each with the reason
 * @param ingredients those that a run can have
 * @param elects whether it must see an election
 */
public record Charter(
    Seeds seeds,
    String identity,
    String store,
    String plan,
    List<String> leftOut,
    List<String> ingredients,
    boolean elects,
    Stage stage) {
  static final String FILE = "campaign.json";

  /** How far it has got. */
  public enum Stage {
    UNFINISHED,
    /** It has left seeds out, as an option allows. */
    STOPPED,
    FINISHED
  }

  /** That of a campaign with no plan. */
  public static Charter ofTrials(Seeds seeds) {
    return new Charter(
        seeds, "", "Ledgerwatch itself", "", List.of(), List.of(), false, Stage.UNFINISHED);
  }

  static Charter of(Seeds seeds, Plan plan, Set<String> also, List<String> ingredients) {
    return new Charter(
        seeds,
        identity(plan, also),
        plan.store().kind(),
        Plan.toToml(Masking.ofProcess().tree(plan.toTree())),
        List.of(),
        ingredients,
        false,
        Stage.UNFINISHED);
  }

  static Charter read(Path dir) {
    return Results.read(dir.resolve(FILE), Charter.class).get(0);
  }

  public Charter at(Stage now) {
    return with(seeds, leftOut, elects, now);
  }

  Charter with(Seeds held, List<String> notDrawn, boolean mustElect, Stage now) {
    return new Charter(held, identity, store, plan, notDrawn, ingredients, mustElect, now);
  }

  /**
   * Each machine may have a cluster of its own, and its files in another place. The default counts
   * of nodes follow its cores.
   */
  private static String identity(Plan plan, Set<String> also) {
    ObjectNode tree = ((ObjectNode) plan.toTree()).without(List.of("seed", "hooks"));
    tree.withObjectProperty("harness").remove(List.of("worker_nodes", "auditors"));
    tree.withObjectProperty("store")
        .remove(
            plan.store().kind().equals(Plan.Store.DEFAULT_KIND) ? List.of("shards") : List.of());
    for (JsonNode system :
        Stream.concat(Stream.of(tree.get("store")), tree.path("followers").valueStream())
            .toList()) {
      ((ObjectNode) system)
          .remove(List.of("endpoints", "write_endpoint", "prefix", "jars", "commands"));
      if (system.get("options") instanceof ObjectNode options) {
        options.removeIf(value -> value.asString().startsWith("/"));
      }
    }
    String text =
        tree
            + " "
            + new TreeSet<>(also)
            + new TreeSet<>(plan.store().commands().keySet())
            + plan.store().endpoints().size();
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }
}

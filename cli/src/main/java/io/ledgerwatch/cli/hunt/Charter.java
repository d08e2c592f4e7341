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
 * @param release of Ledgerwatch, in words
 * @param plan before faults were drawn; empty for a test of Ledgerwatch itself
 * @param leftOut what could not be drawn, each with the reason
 * @param ingredients those that a run can have
 * @param elects whether it must see an election
 */
public record Charter(
    Seeds seeds,
    String identity,
    String release,
    String store,
    String plan,
    List<String> leftOut,
    List<String> ingredients,
    boolean elects,
    Stage stage) {
  static final String FILE = "campaign.json";

  private static final String THIS_RELEASE =
      "release " + Charter.class.getPackage().getImplementationVersion();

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
        seeds,
        "",
        THIS_RELEASE,
        "Ledgerwatch itself",
        "",
        List.of(),
        List.of(),
        false,
        Stage.UNFINISHED);
  }

  static Charter of(Seeds seeds, Plan plan, Set<String> also, List<String> ingredients) {
    return new Charter(
        seeds,
        identity(plan, also),
        THIS_RELEASE,
        plan.store().kind(),
        Plan.toToml(Masking.ofProcess().tree(plan.toTree())),
        List.of(),
        ingredients,
        false,
        Stage.UNFINISHED);
  }

  static Charter read(Path dir) {
    Path file = dir.resolve(FILE);
    Charter charter = Results.read(file, Charter.class).get(0);
    if (!charter.release.isEmpty()) {
      return charter;
    }
    // Earlier ones did not name themselves.
    boolean hadIngredients = Results.read(file, ObjectNode.class).get(0).has("ingredients");
    return charter.by(hadIngredients ? "the first build of 0.6.0" : "release 0.5.0 or earlier");
  }

  /** Whether the release of the other was the last to write this one. */
  boolean isLastOf(Charter other) {
    return release.endsWith(other.release);
  }

  Charter by(String releases) {
    return new Charter(seeds, identity, releases, store, plan, leftOut, ingredients, elects, stage);
  }

  public Charter at(Stage now) {
    return with(seeds, leftOut, elects, now);
  }

  Charter with(Seeds held, List<String> notDrawn, boolean mustElect, Stage now) {
    return new Charter(held, identity, release, store, plan, notDrawn, ingredients, mustElect, now);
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
    if (tree.get("store") instanceof ObjectNode store) {
      plan.store().upgradeTo().ifPresent(path -> store.put("upgrade_to", ""));
      if (store.get("host") instanceof ObjectNode host) {
        host.remove(List.of("data", "port"));
      }
    }
    for (JsonNode system :
        Stream.concat(Stream.of(tree.get("store")), tree.path("followers").valueStream())
            .toList()) {
      ((ObjectNode) system)
          .remove(List.of("endpoints", "write_endpoint", "prefix", "jars", "commands"));
      if (system.get("options") instanceof ObjectNode options) {
        options.removeIf(value -> value.asString().startsWith("/"));
        options.remove("balanced_readers");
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

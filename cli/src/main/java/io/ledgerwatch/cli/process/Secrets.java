package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Takes the secrets that a run knows of out of text that may be sent to someone else. */
public final class Secrets {
  private final KnownSecrets known;

  public Secrets(Plan plan, RunFolder folder, Map<String, String> environment) {
    known = new KnownSecrets(environment);
    watch(known, folder);
    watch(known, plan.store().settings(), plan.followers());
  }

  /** Has this process mask those that it can find from a run's folder alone. */
  static void learn(RunFolder folder) {
    watch(KnownSecrets.ofProcess(), folder);
    if (Files.exists(folder.wiring())) {
      Wiring wiring = Wiring.read(folder);
      watch(KnownSecrets.ofProcess(), wiring.settings(), wiring.followers());
    }
  }

  /** Has this process mask those of a plan. */
  public static void learn(Plan plan) {
    watch(KnownSecrets.ofProcess(), plan.store().settings(), plan.followers());
  }

  public String hide(String text) {
    return known.hide(text);
  }

  /** Changes only texts, so that a secret such as {@code true} leaves a file readable. */
  public JsonNode hide(JsonNode tree) {
    return hide(tree, known.hider());
  }

  private static JsonNode hide(JsonNode tree, UnaryOperator<String> hider) {
    if (tree instanceof ObjectNode object) {
      ObjectNode hidden = object.objectNode();
      object.forEachEntry((name, value) -> hidden.set(name, hide(value, hider)));
      return hidden;
    }
    if (tree instanceof ArrayNode array) {
      return array.arrayNode().addAll(array.valueStream().map(each -> hide(each, hider)).toList());
    }
    return tree.isString() ? StringNode.valueOf(hider.apply(tree.stringValue())) : tree;
  }

  private static void watch(KnownSecrets known, RunFolder folder) {
    ClusterKeys keys = ClusterKeys.under(folder.data());
    List.of(folder.secret(), keys.password(), keys.key()).forEach(known::watch);
  }

  private static void watch(KnownSecrets known, StoreSettings store, List<Follower> followers) {
    known.watch(store);
    followers.forEach(follower -> known.watch(follower.settings()));
  }
}

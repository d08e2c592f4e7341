package io.ledgerwatch.report;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.audit.Reason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Takes the known secrets out of a report or a plan before any view or file has it. Only free text
 * changes: a password such as {@code 1234} or {@code fail} must not alter a commit or a verdict.
 */
public final class Masking {
  /** The keys below which a user may write anything. Elsewhere, only a sentence is free text. */
  private static final Set<String> FREE_TEXT =
      Set.of(
          "commands",
          "command",
          "hooks",
          "options",
          "settings",
          "checks",
          "endpoints",
          "write_endpoint");

  private final UnaryOperator<String> hider;
  private final UnaryOperator<String> sparing;

  /** Masks those that are known now. */
  public Masking(KnownSecrets secrets) {
    hider = secrets.hider();
    sparing = secrets.sparingHider();
  }

  public static Masking ofProcess() {
    return new Masking(KnownSecrets.ofProcess());
  }

  public String text(String text) {
    return hider.apply(text);
  }

  /** For a plan, or a report or a part of one. */
  public JsonNode tree(JsonNode tree) {
    return tree(tree, false);
  }

  /** For what an adapter gives to be typed or searched for: a command, a name or a label. */
  String name(String name) {
    return sparing.apply(name);
  }

  Coverage coverage(Coverage known) {
    return new Coverage(
        known.ledgerwatch(),
        known.members().stream().map(this::member).toList(),
        known.followers().stream()
            .map(
                one ->
                    new Coverage.Follower(
                        one.copy(), one.fedBy(), one.endpoints().stream().map(sparing).toList()))
            .toList(),
        known.ingredients().stream()
            .map(
                one ->
                    new Coverage.IngredientUse(
                        one.name(), one.kind(), one.worked(), one.failed(), text(one.error())))
            .toList(),
        known.errors().stream()
            .map(one -> new Coverage.WriteError(text(one.message()), one.count()))
            .toList());
  }

  List<String> texts(List<String> texts) {
    return texts.stream().map(hider).toList();
  }

  List<Reason> reasons(List<Reason> reasons) {
    return reasons.stream().map(reason -> new Reason(reason.code(), text(reason.text()))).toList();
  }

  private Coverage.Member member(Coverage.Member known) {
    Map<String, String> settings = new LinkedHashMap<>(known.settings());
    settings.replaceAll((key, value) -> name(value));
    return new Coverage.Member(
        known.copy(),
        known.node(),
        name(known.endpoint()),
        known.identity() == null ? null : name(known.identity()),
        known.release() == null ? null : name(known.release()),
        settings);
  }

  private JsonNode tree(JsonNode tree, boolean free) {
    if (tree instanceof ObjectNode object) {
      ObjectNode hidden = object.objectNode();
      object.forEachEntry(
          (key, value) -> hidden.set(key, tree(value, free || FREE_TEXT.contains(key))));
      return hidden;
    }
    if (tree instanceof ArrayNode array) {
      return array.arrayNode().addAll(array.valueStream().map(each -> tree(each, free)).toList());
    }
    return tree.isString() && (free || tree.stringValue().contains(" "))
        ? StringNode.valueOf(text(tree.stringValue()))
        : tree;
  }
}

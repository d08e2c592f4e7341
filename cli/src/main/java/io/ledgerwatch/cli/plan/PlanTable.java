package io.ledgerwatch.cli.plan;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** One table of a plan. It gives typed values, and errors that say where and why. */
final class PlanTable {
  private static final Duration MAX_TIME = Duration.ofDays(30);

  private final PlanFile file;
  private final JsonPointer path;
  private final JsonNode node;

  PlanTable(PlanFile file, JsonPointer path, JsonNode node) {
    this.file = file;
    this.path = path;
    this.node = node;
  }

  /** Refuses every key but these. */
  PlanTable only(String... keys) {
    List<String> valid = List.of(keys);
    for (String key : node.propertyNames()) {
      if (!valid.contains(key)) {
        throw error(key, "unknown key; " + Spelling.hint(key, valid));
      }
    }
    return this;
  }

  PlanTable require(String... keys) {
    for (String key : keys) {
      if (!has(key)) {
        throw error(key, "is missing, and has no default");
      }
    }
    return this;
  }

  /** Refuses these keys, which mean nothing here. */
  void forbid(String cause, String... keys) {
    for (String key : keys) {
      if (has(key)) {
        throw error(key, cause);
      }
    }
  }

  boolean has(String key) {
    return node.has(key);
  }

  List<String> keys() {
    return List.copyOf(node.propertyNames());
  }

  /** The value of a key in a table beneath this one, such as {@code store.options.isolation}. */
  Optional<String> given(String dotted) {
    return Optional.of(node.at("/" + dotted.replace('.', '/')))
        .filter(JsonNode::isValueNode)
        .map(JsonNode::asString);
  }

  /** Gives such a key this value, unless it has one. */
  void supply(String dotted, String text) {
    List<String> steps = List.of(dotted.split("\\.", -1));
    PlanTable parent = this;
    for (String step : steps.subList(0, steps.size() - 1)) {
      ((ObjectNode) parent.node).putIfAbsent(step, PlanFile.TOML.createObjectNode());
      parent = parent.table(step);
    }
    ((ObjectNode) parent.node).putIfAbsent(steps.get(steps.size() - 1), StringNode.valueOf(text));
  }

  JsonNode value(String key) {
    return node.path(key);
  }

  /** A number, true or false means the same in quotes. */
  JsonNode unquoted(String key) {
    JsonNode value = value(key);
    return value.isString() ? PlanFile.value(value.stringValue().toLowerCase(Locale.ROOT)) : value;
  }

  PlanTable table(String key) {
    if (has(key) && !value(key).isObject()) {
      throw expected(key, "a table, written [" + key + "]");
    }
    return new PlanTable(file, path.appendProperty(key), value(key));
  }

  List<PlanTable> tables(String key) {
    JsonNode list = value(key);
    if (has(key) && !(list.isArray() && list.valueStream().allMatch(JsonNode::isObject))) {
      throw expected(key, "a list of tables, each written [[" + key + "]]");
    }
    return IntStream.range(0, list.size())
        .mapToObj(i -> new PlanTable(file, path.appendProperty(key).appendIndex(i), list.get(i)))
        .toList();
  }

  long whole(String key, long fallback, long min, long max) {
    JsonNode value = unquoted(key);
    if (!has(key)) {
      return fallback;
    }
    if (!value.isNumber()
        || !value.canConvertToLong()
        || value.longValue() < min
        || value.longValue() > max) {
      throw expected(key, String.format(Locale.ROOT, "a whole number from %,d to %,d", min, max));
    }
    return value.longValue();
  }

  int count(String key, int fallback, int min, int max) {
    return (int) whole(key, fallback, min, max);
  }

  double decimal(String key, double fallback, int max) {
    double value = unquoted(key).isNumber() ? unquoted(key).asDouble(Double.NaN) : Double.NaN;
    if (has(key) && !(value >= 0 && value <= max)) {
      throw expected(key, "a number from 0 to " + max);
    }
    return has(key) ? value : fallback;
  }

  boolean flag(String key, boolean fallback) {
    if (has(key) && !unquoted(key).isBoolean()) {
      throw expected(key, "true or false");
    }
    return unquoted(key).booleanValue(fallback);
  }

  String text(String key, String fallback) {
    if (has(key) && value(key).stringValue("").isBlank()) {
      throw expected(key, "text in quotes");
    }
    return value(key).stringValue(fallback);
  }

  /** A word whose case and surrounding spaces mean nothing. */
  String name(String key, String fallback) {
    return text(key, fallback).strip().toLowerCase(Locale.ROOT);
  }

  /** The value of a key that is present, as one of these names. */
  String choice(String key, Collection<String> valid) {
    String given = name(key, "");
    if (!valid.contains(given)) {
      throw error(key, value(key) + " is not known; " + Spelling.hint(given, valid));
    }
    return given;
  }

  /** The value of a key that is present, as the one of these things that it names. */
  <T> T choice(String key, List<T> valid, Function<T, String> name) {
    List<String> names = valid.stream().map(name).toList();
    return valid.get(names.indexOf(choice(key, names)));
  }

  List<String> texts(String key) {
    JsonNode list = value(key);
    if (has(key) && !(list.isArray() && list.valueStream().allMatch(JsonNode::isString))) {
      throw expected(key, "a list of text, as in [\"a\", \"b\"]");
    }
    return list.valueStream().map(each -> each.stringValue().strip()).toList();
  }

  /** Every value of this table as text, whatever its key. A dotted key stays one key. */
  Map<String, String> asTexts() {
    Map<String, String> texts = new TreeMap<>();
    for (String key : new ArrayList<>(node.propertyNames())) {
      if (value(key).isObject()) {
        table(key).asTexts().forEach((inner, text) -> texts.put(key + "." + inner, text));
      } else if (value(key).isValueNode()) {
        texts.put(key, value(key).asString());
      } else {
        throw expected(key, "text, a number, true or false");
      }
    }
    return texts;
  }

  Duration time(String key, Duration fallback, Duration min) {
    if (!has(key)) {
      return fallback;
    }
    long millis =
        Units.millis(value(key).stringValue(""))
            .orElseThrow(
                () -> expected(key, "a time such as \"500ms\", \"90s\", \"5m\" or \"8h\""));
    if (millis < min.toMillis() || millis > MAX_TIME.toMillis()) {
      throw expected(key, "a time from " + Units.timeText(min) + " to 30d");
    }
    return Duration.ofMillis(millis);
  }

  /** A time that may have a sign. */
  Duration offset(String key, Duration fallback) {
    if (!has(key)) {
      return fallback;
    }
    String text = value(key).stringValue("").strip();
    long millis = Units.millis(text.replaceFirst("^[+-]", "")).orElse(0);
    if (millis == 0 || millis > MAX_TIME.toMillis()) {
      throw expected(key, "a time such as \"30s\" or \"-5m\", up to 30d");
    }
    return Duration.ofMillis(text.startsWith("-") ? -millis : millis);
  }

  @Nullable Duration optionalTime(String key, Duration min) {
    return has(key) ? time(key, min, min) : null;
  }

  long size(String key, long fallback, long min, long max) {
    long bytes = has(key) ? Units.bytes(value(key).stringValue("")).orElse(-1) : fallback;
    if (bytes < min || bytes > max) {
      throw expected(
          key, "a size from \"%s\" to \"%s\"".formatted(Units.sizeText(min), Units.sizeText(max)));
    }
    return bytes;
  }

  /** A path in a plan starts at the plan's own folder. */
  Path resolve(String path) {
    return file.resolve(path);
  }

  UsageException expected(String key, String what) {
    return error(
        key,
        "expected %s, found %.80s".formatted(what, TypedSecrets.repeatable(value(key).toString())));
  }

  UsageException error(String key, String cause) {
    JsonPointer full = path.appendProperty(key);
    String dotted = full.toString().substring(1).replaceAll("/(\\d+)/", "[$1]/").replace('/', '.');
    return new UsageException(file.placeOf(full) + ": " + dotted + ": " + cause);
  }
}

package io.ledgerwatch.postgresql.cluster;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;

/** Writes maps, lists, texts, numbers and booleans as JSON, which is YAML too. */
final class PatroniJson {
  private PatroniJson() {}

  static String of(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(each -> of(each.getKey()) + ": " + of(each.getValue()))
          .sorted()
          .collect(joining(", ", "{", "}"));
    }
    if (value instanceof List<?> list) {
      return list.stream().map(PatroniJson::of).collect(joining(", ", "[", "]"));
    }
    return value instanceof String text
        ? text.codePoints().mapToObj(PatroniJson::escaped).collect(joining("", "\"", "\""))
        : value.toString();
  }

  private static String escaped(int point) {
    return point == '"' || point == '\\' || Character.isISOControl(point)
        ? "\\u%04x".formatted(point)
        : Character.toString(point);
  }
}

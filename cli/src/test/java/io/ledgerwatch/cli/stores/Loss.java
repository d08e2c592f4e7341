package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Holds a finding of lost history against what a store's own tools showed before and after. */
final class Loss {
  /** How many of the last transfers may have been unacknowledged, or not yet seen by the tool. */
  private static final int IN_FLIGHT = 64;

  private Loss() {}

  /** Both maps have the transfers by their versions. */
  static void expectNamed(JsonNode violation, Map<Long, String> before, Map<Long, String> after) {
    NavigableMap<Long, String> lost = new TreeMap<>(before);
    lost.entrySet().removeAll(after.entrySet());
    assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
    assertThat(Run.texts(violation.get("copies")))
        .containsExactly("primary", "replica-1", "replica-2");
    assertThat(violation.get("first_bad_commit").asString()).isEqualTo(lost.firstKey().toString());
    assertThat(violation.at("/lost/transfers").asInt())
        .isBetween(Math.max(1, lost.size() - IN_FLIGHT), lost.size() + IN_FLIGHT);
  }
}

package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Holds a finding of lost history against what a store's own tools showed before and after. */
final class Loss {
  /** At most so many commit between the last look of the store's own tool and its death. */
  private static final int UNSEEN = 64;

  private Loss() {}

  /**
   * Both maps have the transfers by their versions. The first may lack the last few before the
   * store died, and have some whose replies never came.
   */
  static void expectNamed(
      Run run, JsonNode violation, Map<Long, String> before, Map<Long, String> after)
      throws Exception {
    NavigableMap<Long, String> lost = new TreeMap<>(before);
    lost.entrySet().removeAll(after.entrySet());
    assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
    assertThat(Run.texts(violation.get("copies")))
        .containsExactly("primary", "replica-1", "replica-2");
    assertThat(violation.get("first_bad_commit").asString()).isEqualTo(lost.firstKey().toString());
    JsonNode transfers = run.report().get("transfers");
    assertThat(violation.at("/lost/transfers").asInt())
        .isPositive()
        .isGreaterThanOrEqualTo(lost.size() - transfers.get("unanswered").asInt())
        .isLessThanOrEqualTo(lost.size() + UNSEEN)
        .isEqualTo(transfers.get("committed").asInt() - after.size());
  }
}

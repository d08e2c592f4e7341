package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A heartbeat's position is the one that most members give. With no majority, all are blamed. */
final class NumberingRule {
  private NumberingRule() {}

  static List<Anomaly> anomalies(Setting setting, NumberingExhibit exhibit) {
    Map<String, Long> positions = exhibit.positions();
    List<String> examined =
        setting.copies().stream()
            .filter(positions::containsKey)
            .filter(copy -> !setting.borrowers().contains(copy))
            .toList();
    List<Long> votes =
        examined.stream().filter(copy -> !setting.isStreamFed(copy)).map(positions::get).toList();
    Optional<Long> right =
        votes.stream()
            .filter(one -> 2 * Collections.frequency(votes, one) > votes.size())
            .findFirst();
    List<String> blamed =
        examined.stream()
            .filter(copy -> !right.equals(Optional.ofNullable(positions.get(copy))))
            .toList();
    if (blamed.isEmpty()) {
      return List.of();
    }
    long badAt = right.orElseGet(() -> Collections.max(positions.values()));
    String remark =
        "The copies have one heartbeat at these versions: " + new TreeMap<>(positions) + ".";
    return List.of(
        new Anomaly(
            Kind.RENUMBERED,
            blamed,
            examined,
            Anomaly.Blame.UNPROVEN,
            null,
            Math.min(exhibit.after(), badAt - 1),
            badAt,
            List.of(),
            List.of(),
            null,
            remark));
  }
}

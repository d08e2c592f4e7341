package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.ShardLossExhibit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A shard that goes back alone loses its part of every later commit. */
final class ShardRule {
  private ShardRule() {}

  static List<Anomaly> anomalies(Setting setting, ShardLossExhibit loss) {
    ShardLossExhibit.Remnant first = loss.first();
    if (first.isWhole(setting.slots())) {
      return List.of();
    }
    String wentBack =
        loss.shards().stream()
            .map(
                one ->
                    "The shard %s went back to version %d. "
                        .formatted(Explanation.printable(one.shard()), one.kept()))
            .collect(Collectors.joining());
    String fate =
        first.keys().isEmpty() ? "is gone" : "is torn: other shards keep their part of it";
    return List.of(
        new Anomaly(
            Kind.LOST_HISTORY,
            loss.copies(),
            loss.copies(),
            Anomaly.Blame.OWN,
            loss.knowsItsStart() ? Long.valueOf(first.version()) : null,
            loss.knowsItsStart() ? first.version() - 1 : loss.seenThrough(),
            first.version(),
            first.damaged(setting.slots()),
            List.of(),
            loss.lost(),
            "%sThe commit at version %d %s.".formatted(wentBack, first.version(), fate)));
  }

  /** Whatever reaches past the start of such a loss may be its effect, and says less. */
  static void apply(List<Map.Entry<Anomaly, Filing>> all) {
    for (Map.Entry<Anomaly, Filing> loss : List.copyOf(all)) {
      if (loss.getValue().exhibit() instanceof ShardLossExhibit) {
        all.removeIf(other -> other.getKey().badAt() > loss.getKey().goodThrough());
        all.add(loss);
      }
    }
  }

  /** A sentence that names the shards of an anomaly's accounts, if those are known. */
  static String whereabouts(Anomaly anomaly, SearchExtent extent) {
    List<String> shards =
        anomaly.rows().stream()
            .flatMap(row -> extent.owner(row).stream())
            .map(Explanation::printable)
            .distinct()
            .sorted()
            .toList();
    return shards.isEmpty() ? "" : "It has accounts on %s.".formatted(Explanation.names(shards));
  }
}

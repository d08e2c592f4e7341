package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Words;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What differs between a campaign and an earlier one.
 *
 * @param earlier the earlier campaign's results; none if there is no such campaign
 * @param inThePlan a sentence for each key of the plan that has changed
 */
public record CampaignChanges(List<RunResult> earlier, List<String> inThePlan) {
  public static final CampaignChanges NONE = new CampaignChanges(List.of(), List.of());

  /** With the two campaigns' plans. */
  public static CampaignChanges since(
      List<RunResult> earlier, JsonNode planThen, JsonNode planNow) {
    Map<String, String> then = new TreeMap<>();
    Map<String, String> now = new TreeMap<>();
    flatten("", planThen, then);
    flatten("", planNow, now);
    return new CampaignChanges(
        earlier,
        Stream.concat(then.keySet().stream(), now.keySet().stream())
            .distinct()
            .filter(key -> !key.equals("seed") && !Objects.equals(then.get(key), now.get(key)))
            .map(
                key ->
                    changed(
                        "The plan's " + key,
                        then.getOrDefault(key, "not set"),
                        now.getOrDefault(key, "not set")))
            .toList());
  }

  /** What may be the cause comes first, and then what came of it. */
  List<String> sentences(List<RunResult> results) {
    List<String> changes = new ArrayList<>(inThePlan);
    Map<String, String> then = settings(earlier);
    settings(results)
        .forEach(
            (name, value) -> {
              if (!then.getOrDefault(name, value).equals(value)) {
                changes.add(changed(name, Objects.requireNonNull(then.get(name)), value));
              }
            });
    Set<String> before = CampaignPage.failures(earlier).keySet();
    Set<String> now = CampaignPage.failures(results).keySet();
    now.stream()
        .filter(one -> !before.contains(one))
        .forEach(one -> changes.add("New: " + one + "."));
    before.stream()
        .filter(one -> !now.contains(one))
        .forEach(one -> changes.add("Not seen again: " + one + "."));
    Map<Long, Verdict> verdicts = new HashMap<>();
    earlier.forEach(result -> verdicts.put(result.seed(), result.verdict()));
    for (RunResult result : results) {
      Verdict was = verdicts.getOrDefault(result.seed(), result.verdict());
      if (was != result.verdict()) {
        changes.add(
            changed("Seed " + result.seed(), Words.name(was), Words.name(result.verdict())));
      }
    }
    return changes;
  }

  private static String changed(String what, String was, String is) {
    return "%s was %s, and is now %s.".formatted(what, was, is);
  }

  /** Each value that some run saw, by the words that name the setting. */
  private static Map<String, String> settings(List<RunResult> runs) {
    Map<String, Set<String>> seen = new TreeMap<>();
    for (RunResult run : runs) {
      run.figures()
          .releases()
          .forEach(one -> seen.computeIfAbsent("The software", any -> new TreeSet<>()).add(one));
      run.settings()
          .forEach(
              (name, values) ->
                  seen.computeIfAbsent("The store's " + name, any -> new TreeSet<>())
                      .addAll(values));
    }
    return seen.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                each -> String.join(" and ", each.getValue()),
                (one, other) -> one,
                TreeMap::new));
  }

  private static void flatten(String key, JsonNode tree, Map<String, String> into) {
    if (tree.isObject()) {
      tree.forEachEntry(
          (name, below) -> flatten(key.isEmpty() ? name : key + "." + name, below, into));
    } else {
      into.put(key, tree.toString());
    }
  }
}

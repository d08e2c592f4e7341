package io.ledgerwatch.report;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the launcher saw of the store. Times count from the start of load.
 *
 * @param commits by a violation's id, when its first bad commit was made or its bounds were passed,
 *     where that is known
 * @param acknowledged by the id of a transfer, where its worker still knew
 * @param labels the versions that the violations speak of, as the store prints them if that differs
 * @param logLines what the members logged around the first violation
 */
public record Story(
    List<Lead> leaders,
    Map<String, Bounds> commits,
    Map<String, Acknowledged> acknowledged,
    Map<String, String> labels,
    List<LogLine> logLines) {
  public static final Story NONE = new Story(List.of(), Map.of(), Map.of(), Map.of(), List.of());

  /**
   * A stretch in which the store gave one answer whenever it was asked who leads.
   *
   * @param node null if it named nobody
   * @param set the shard, or {@code config}, that it led; empty if the store has one leader
   */
  public record Lead(@Nullable String node, long fromMillis, long toMillis, String set) {}

  /** The leaders of each set, in order. */
  public Collection<List<Lead>> leadersBySet() {
    return leaders.stream()
        .collect(Collectors.groupingBy(Lead::set, TreeMap::new, Collectors.toList()))
        .values();
  }

  /**
   * The store's reply that a transfer had committed.
   *
   * @param node null if the adapter does not say which member it sent the transfer to
   * @param time from when its batch was sent until all of that was answered
   */
  public record Acknowledged(@Nullable String node, Bounds time) {}

  /** The times between which something happened. */
  public record Bounds(long afterMillis, long beforeMillis) {}

  /** A line of a member's log, with the time at which the launcher read it. */
  public record LogLine(String node, long atMillis, String text) {}
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.SlotTally;
import io.ledgerwatch.harness.facts.SlotTotals;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the tallies of slots and markers, each under its copy's name. A follower need not have
 * the members' fences and markers at a heartbeat, and a derived history leaves some out.
 */
record SlotSums(Layout layout) {
  static Map<String, SlotTally> of(Map<String, TalliedRead> reads) {
    Map<String, SlotTally> tallies = new LinkedHashMap<>();
    reads.forEach((copy, read) -> tallies.put(copy, read.total().slots()));
    return tallies;
  }

  /** Whether histories between the same two heartbeats replaced the same rows. */
  boolean historiesAgree(Map<String, SlotTally> histories) {
    return agree(histories, layout::listsCommits);
  }

  /** Whether scans at one heartbeat are alike, and what is due there. */
  boolean scansPass(Map<String, SlotTally> scans, SlotTotals due) {
    return agree(scans, copy -> true)
        && scans.entrySet().stream().allMatch(scan -> isDue(scan.getKey(), scan.getValue(), due));
  }

  /**
   * Whether the members' receipts are wrong. A follower may have an earlier run's slots too, and a
   * snapshot may show a fence or a marker late.
   */
  boolean receiptsAreWrong(Map<String, SlotTally> scans, SlotTotals due) {
    Map<String, SlotTally> members = new LinkedHashMap<>(scans);
    members.keySet().retainAll(layout.members());
    return !agree(members, copy -> false)
        || members.values().stream().anyMatch(scan -> !isDue(due.reached(), scan.reached()));
  }

  /** The copies whose scans are proven right. */
  Set<String> sound(Map<String, SlotTally> scans, SlotTotals due) {
    return scans.entrySet().stream()
        .filter(scan -> due.reached() != null && (due.text() != null || !isMember(scan.getKey())))
        .filter(scan -> isDue(scan.getKey(), scan.getValue(), due))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** The copies whose slots are proven to have reached what they should, whatever their fences. */
  Set<String> receipted(Map<String, SlotTally> scans, SlotTotals due) {
    return scans.entrySet().stream()
        .filter(scan -> Long.valueOf(scan.getValue().reached()).equals(due.reached()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** The totals of scans that have passed. */
  SlotTotals totals(Map<String, SlotTally> scans, SlotTotals due, long position) {
    boolean broke = due.reached() == null && due.unprovenSince() == null;
    return new SlotTotals(
        plus(0L, scans.values().stream().map(SlotTally::reached)),
        plus(0L, texts(scans, copy -> true)),
        position,
        broke ? Long.valueOf(due.scannedAt()) : due.unprovenSince());
  }

  /** Some totals, plus histories that begin at their heartbeat. */
  SlotTotals carried(SlotTotals totals, Map<String, SlotTally> histories) {
    return new SlotTotals(
        plus(totals.reached(), histories.values().stream().map(SlotTally::reached)),
        plus(totals.text(), texts(histories, layout::listsCommits)),
        totals.scannedAt(),
        totals.unprovenSince());
  }

  private boolean isDue(String copy, SlotTally scan, SlotTotals due) {
    return scan.forged() == 0
        && isDue(due.reached(), scan.reached())
        && (!isMember(copy) || isDue(due.text(), scan.text()));
  }

  private static boolean isDue(@Nullable Long due, long is) {
    return due == null || due == is;
  }

  private boolean isMember(String copy) {
    return layout.members().contains(copy);
  }

  private boolean agree(Map<String, SlotTally> tallies, Predicate<String> hasText) {
    return tallies.values().stream().allMatch(one -> one.forged() == 0)
        && tallies.values().stream().map(SlotTally::reached).distinct().count() <= 1
        && texts(tallies, hasText).distinct().count() <= 1;
  }

  private Stream<Long> texts(Map<String, SlotTally> tallies, Predicate<String> hasText) {
    return layout.members().stream()
        .filter(hasText)
        .flatMap(copy -> Stream.ofNullable(tallies.get(copy)))
        .map(SlotTally::text);
  }

  private static @Nullable Long plus(@Nullable Long total, Stream<Long> changes) {
    return total == null ? null : changes.findFirst().map(change -> total + change).orElse(null);
  }
}

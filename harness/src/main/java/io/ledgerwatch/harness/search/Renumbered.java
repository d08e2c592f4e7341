package io.ledgerwatch.harness.search;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.FactKeeper;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copies whose numbers count no more in a window. A copy that has misnumbered one commit
 * differs in every later one. That would hide a second copy that slips, or the two would outvote a
 * sound member.
 */
record Renumbered(Layout layout, Windows windows, FactKeeper keeper) {
  /** Empty while one fault explains all the numbers. */
  Set<String> in(Window start, Window end) {
    List<Anomaly> slips =
        slips(keeper.facts().filings().stream().map(Filing::exhibit))
            .filter(one -> one.badAt() <= windows.position(end))
            .toList();
    long through =
        Math.max(windows.position(start), slips.stream().mapToLong(Anomaly::badAt).min().orElse(0));
    Set<String> slipped = copies(slips.stream().filter(one -> one.badAt() <= through));
    long voters =
        slipped.stream().filter(copy -> !keeper.judge().setting().repeatsAMember(copy)).count();
    long numberings =
        end.readOn().stream()
            .filter(copy -> layout.isNumbered(copy) && !slipped.contains(copy))
            .map(end::own)
            .distinct()
            .count();
    return numberings > 1 || (numberings == 1 && voters > 1) ? slipped : Set.of();
  }

  /** Leaves out the exhibits in which a second slip may have outvoted a sound copy. */
  List<Exhibit> upToASecondSlip(List<Exhibit> exhibits) {
    long first = slips(exhibits.stream()).mapToLong(Anomaly::badAt).min().orElse(0);
    Set<String> slipped = copies(slips(exhibits.stream()).filter(one -> one.badAt() == first));
    return exhibits.stream()
        .filter(one -> slipped.containsAll(copies(slips(Stream.of(one)))))
        .toList();
  }

  /**
   * The first two windows with transfers for each way in which the copies' numbers part. In the
   * first, only the heartbeat may have come after the slip.
   */
  Stream<Window> withANewSlip(List<Window> failed) {
    Map<Set<Set<String>>, List<Window>> byParting =
        failed.stream()
            .filter(Window::hasTransfers)
            .collect(
                Collectors.groupingBy(
                    this::numberedAlike, LinkedHashMap::new, Collectors.toList()));
    byParting.keySet().removeIf(groups -> groups.size() < 2);
    return byParting.values().stream().flatMap(alike -> alike.stream().limit(2));
  }

  /** The copies that promise the same positions, grouped by the one that they give a heartbeat. */
  private Set<Set<String>> numberedAlike(Window window) {
    List<String> numbered = layout.copies().stream().filter(layout::isNumbered).toList();
    return window.readOn().containsAll(numbered)
        ? Set.copyOf(
            numbered.stream()
                .collect(Collectors.groupingBy(window::own, Collectors.toSet()))
                .values())
        : Set.of();
  }

  private Stream<Anomaly> slips(Stream<Exhibit> exhibits) {
    return exhibits
        .filter(PlacementExhibit.class::isInstance)
        .flatMap(one -> keeper.judge().anomalies(one).stream())
        .filter(one -> one.kind() == Kind.RENUMBERED);
  }

  private static Set<String> copies(Stream<Anomaly> anomalies) {
    return anomalies.flatMap(one -> one.copies().stream()).collect(Collectors.toSet());
  }
}

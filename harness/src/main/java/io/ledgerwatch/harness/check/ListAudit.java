package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.harness.reads.AreaNumbers;
import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.FirstLists.Listing;
import io.ledgerwatch.harness.reads.ListedSums;
import io.ledgerwatch.harness.reads.Suspicions;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds the history that the audit has found sound against what readers were first given of it.
 * Where a copy was replaced before the audit read it, another copy's history between the same
 * heartbeats stands in. The list of one area is also judged by itself, in case the copy's other
 * areas went unlisted.
 */
final class ListAudit {
  /** A late list may begin many windows before it ends. */
  private static final int WINDOWS_KEPT = 4 * FirstLists.WINDOWS_OF_GRACE;

  private record Audited(long after, Heartbeat start, Heartbeat end, ListedSums sums) {}

  private record OfAnArea(int part, Heartbeat start, Heartbeat end) {}

  private record AreaOfACopy(String copy, int part) {}

  private final Layout layout;
  private final AreaNumbers areas;

  /** For each copy, its windows that have no gap, by the position at which they end. */
  private final Map<String, NavigableMap<Long, Audited>> audited = new TreeMap<>();

  /** The same by their heartbeats. */
  private final Map<String, Map<Heartbeat, Audited>> ends = new HashMap<>();

  /** The same for each area. */
  private final Map<AreaOfACopy, NavigableMap<Long, Audited>> auditedAreas = new HashMap<>();

  ListAudit(Layout layout, AreaNumbers areas) {
    this.areas = areas;
    this.layout = layout;
  }

  /** A suspicion for each copy whose past has changed, up to a window that is to be verified. */
  List<Suspicions> changedPasts(Windows windows, Window end, FirstLists first) {
    long oldest = windows.verified().ordinal() - WINDOWS_KEPT;
    Stream.concat(audited.values().stream(), auditedAreas.values().stream())
        .forEach(its -> its.values().removeIf(one -> one.end.ordinal() < oldest));
    Map<String, Window> starts = new HashMap<>();
    for (Window window : windows.unverified()) {
      for (String copy : window.ordinal() <= end.ordinal() ? window.readOn() : Set.<String>of()) {
        long through = window.own(copy);
        Window start = Objects.requireNonNullElse(starts.put(copy, window), windows.verified());
        long after = start.own(copy);
        TalliedRead read = window.history(copy);
        if (after < through && !read.isGap()) {
          audited
              .computeIfAbsent(copy, none -> new TreeMap<>())
              .put(
                  through,
                  new Audited(
                      after, start.heartbeat, window.heartbeat, ListedSums.of(read.total(), true)));
          sumsByArea(read)
              .forEach(
                  (part, sums) ->
                      auditedAreas
                          .computeIfAbsent(new AreaOfACopy(copy, part), none -> new TreeMap<>())
                          .put(
                              through,
                              new Audited(after, start.heartbeat, window.heartbeat, sums)));
        }
      }
    }
    audited.forEach(
        (copy, its) -> {
          Map<Heartbeat, Audited> byEnd = new HashMap<>();
          its.values().forEach(window -> byEnd.put(window.end, window));
          ends.put(copy, byEnd);
        });
    List<Suspicions> ofWholeCopies =
        end.positions.keySet().stream()
            .sorted()
            .flatMap(
                copy ->
                    firstChanged(
                        audited.getOrDefault(copy, Collections.emptyNavigableMap()),
                        first.ofWhole(copy),
                        this::contradictsTheWhole)
                        .stream())
            .map(ListAudit::suspicion)
            .toList();
    return ofWholeCopies.isEmpty()
        ? differingAreas(first).or(() -> changedArea(first)).stream().toList()
        : ofWholeCopies;
  }

  private Map<Integer, ListedSums> sumsByArea(TalliedRead read) {
    return read.calls().stream()
        .collect(
            Collectors.toMap(
                call -> areas.of(call.pieces().get(0)),
                call -> ListedSums.of(call.total(), true),
                ListedSums::plus));
  }

  /** Holds the lists of each area against what the audit found in that area of the same copy. */
  private Optional<Suspicions> changedArea(FirstLists first) {
    Map<AreaOfACopy, List<Listing>> listed =
        first.stretches().stream()
            .filter(one -> one.stretch().parts() > 1)
            .collect(
                Collectors.groupingBy(
                    one -> new AreaOfACopy(one.stretch().copy(), one.part()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return listed.entrySet().stream()
        .flatMap(
            area ->
                firstChanged(
                    auditedAreas.getOrDefault(area.getKey(), Collections.emptyNavigableMap()),
                    area.getValue(),
                    this::contradictsItsArea)
                    .stream())
        .findFirst()
        .map(ListAudit::suspicion);
  }

  private boolean contradictsTheWhole(NavigableMap<Long, Audited> windows, Listing one) {
    return ofItsOwn(windows, one.stretch())
        .or(() -> ofAnyCopy(one))
        .filter(one.sums()::contradict)
        .isPresent();
  }

  /**
   * An area may rightly hold one leg of a transfer, so its sums need not be those of whole ones.
   */
  private boolean contradictsItsArea(NavigableMap<Long, Audited> windows, Listing one) {
    boolean member = !layout.kind(one.stretch().copy()).downstream();
    return ofItsOwn(windows, one.stretch())
        .filter(sound -> one.sums().differFrom(sound, member))
        .isPresent();
  }

  /** Between two heartbeats that the audit has passed, every member has the same commits. */
  private Optional<Suspicions> differingAreas(FirstLists first) {
    Set<Heartbeat> passed = new HashSet<>();
    audited.values().forEach(its -> its.values().forEach(window -> passed.add(window.end)));
    Map<OfAnArea, Listing> seen = new HashMap<>();
    for (Listing one : first.stretches()) {
      FirstLists.Stretch stretch = one.stretch();
      if (stretch.parts() > 1
          && one.continues()
          && !layout.kind(stretch.copy()).downstream()
          && passed.containsAll(List.of(stretch.start(), stretch.end()))) {
        Listing other =
            seen.putIfAbsent(new OfAnArea(one.part(), stretch.start(), stretch.end()), one);
        if (other != null
            && one.sums().differFrom(other.sums(), layout.promisesPositions(stretch.copy()))) {
          return Optional.of(suspicion(other.stretch(), stretch));
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<FirstLists.Stretch> firstChanged(
      NavigableMap<Long, Audited> windows,
      List<Listing> listed,
      BiPredicate<NavigableMap<Long, Audited>, Listing> contradicts) {
    // The audit ends no window at a heartbeat that was not acknowledged, so one may span several.
    Set<Listing> begun = new LinkedHashSet<>();
    for (Listing next : listed) {
      Stream<Listing> longer =
          begun.stream().filter(one -> one.isContinuedBy(next)).map(one -> one.and(next));
      for (Listing one : Stream.concat(Stream.of(next), longer).toList()) {
        FirstLists.Stretch stretch = one.stretch();
        if (contradicts.test(windows, one)) {
          return Optional.of(stretch);
        }
        if (endsWithinAWindow(windows, stretch)) {
          begun.add(one);
        }
      }
    }
    return Optional.empty();
  }

  /** Whether it begins where a window does, and can be compared once it is continued. */
  private static boolean endsWithinAWindow(
      NavigableMap<Long, Audited> windows, FirstLists.Stretch stretch) {
    return !windows.containsKey(stretch.through())
        && windows.higherKey(stretch.through()) != null
        && Objects.requireNonNull(windows.higherEntry(stretch.after())).getValue().after
            == stretch.after();
  }

  /** What the audit found in a stretch, if its windows make up just that. */
  private static Optional<ListedSums> ofItsOwn(
      NavigableMap<Long, Audited> windows, FirstLists.Stretch stretch) {
    return Optional.ofNullable(windows.get(stretch.through()))
        .filter(last -> last.end.equals(stretch.end()))
        .flatMap(last -> sums(windows, last, window -> window.after == stretch.after()));
  }

  /** A stretch with a break in it may hold the rows with which the copy was filled again. */
  private Optional<ListedSums> ofAnyCopy(Listing listing) {
    FirstLists.Stretch stretch = listing.stretch();
    return audited.entrySet().stream()
        .filter(any -> listing.continues())
        .flatMap(
            its ->
                Stream.ofNullable(ends.getOrDefault(its.getKey(), Map.of()).get(stretch.end()))
                    .flatMap(
                        last ->
                            sums(
                                its.getValue(),
                                last,
                                window -> window.start.equals(stretch.start()))
                                .stream()))
        .findFirst();
  }

  private static Optional<ListedSums> sums(
      NavigableMap<Long, Audited> windows, Audited last, Predicate<Audited> isFirst) {
    ListedSums sums = last.sums;
    for (Audited window = last; !isFirst.test(window); sums = sums.plus(window.sums)) {
      window = windows.get(window.after);
      if (window == null) {
        return Optional.empty();
      }
    }
    return Optional.of(sums);
  }

  private static Suspicions suspicion(FirstLists.Stretch one, FirstLists.Stretch other) {
    return Suspicions.lasting(
        "the past of an area",
        "%s and %s first listed different changes of the same keys between the same heartbeats, which the former has at its positions %d and %d. No restart or failover explains that."
            .formatted(one.copy(), other.copy(), one.after(), one.through()));
  }

  private static Suspicions suspicion(FirstLists.Stretch stretch) {
    return Suspicions.lasting(
        "the past of " + stretch.copy(),
        "%s first listed other changes between its positions %d and %d than the audit later found to be right. No restart or failover explains that."
            .formatted(stretch.copy(), stretch.after(), stretch.through()));
  }
}

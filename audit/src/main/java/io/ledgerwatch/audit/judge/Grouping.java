package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.workload.Overdrafts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The one function that decides which anomalies are one entry. It sorts them first, so its result
 * depends on the set alone, and no copy's name means anything to it.
 */
public final class Grouping {
  /** A run reports its earliest entries, and beyond those only a loss or another copy. */
  public static final int MAX_ENTRIES = 20;

  /**
   * A cause comes before its effects. Commits that only one copy has share a position, and are in
   * that copy's own order.
   */
  static final Comparator<Anomaly> EARLIEST =
      Comparator.comparingLong(Anomaly::goodThrough)
          .thenComparing(anomaly -> anomaly.blame() == Anomaly.Blame.INHERITED)
          .thenComparing(Anomaly::kind)
          .thenComparingLong(Anomaly::badAt)
          .thenComparing(anomaly -> anomaly.lost() == null)
          .thenComparing(Anomaly::commit, Comparator.nullsLast(Comparator.naturalOrder()));

  /** A finding, and the exhibits that it was made from. */
  public record Entry(Finding finding, List<Filing> filings) {}

  /** An event, and its place among those with the same last right version. */
  private record Ranked(Event event, int turn, boolean metDamage) {
    static final Comparator<Ranked> ORDER =
        Comparator.comparingLong((Ranked one) -> one.event.anomaly().goodThrough())
            .thenComparingInt(Ranked::turn)
            .thenComparing(Ranked::metDamage);

    static Ranked among(List<Event> all, Set<String> diverged, Event event) {
      return new Ranked(
          event, event.turn(diverged, all), all.stream().anyMatch(row -> Effects.met(event, row)));
    }
  }

  private Grouping() {}

  public static List<Entry> entries(Judge judge, List<Filing> filings, SearchExtent coverage) {
    return FailedChecks.entries(
            judge,
            filings,
            others ->
                StatementRule.entries(judge, others, rest -> replayable(judge, rest, coverage)))
        .stream()
        .map(
            one -> new Entry(Overdrafts.asStored(one.finding, judge.setting().bank()), one.filings))
        .toList();
  }

  /** Exhibits that only another entry's hold together are parted, as a replay would part them. */
  private static List<Entry> replayable(Judge judge, List<Filing> filings, SearchExtent coverage) {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : entries(judge.setting(), Event.of(judge, filings), coverage)) {
      List<Entry> parts =
          entry.filings.size() < filings.size()
              ? replayable(judge, entry.filings, coverage)
              : List.of();
      entries.addAll(parts.size() > 1 ? parts : List.of(entry));
    }
    // An exhibit of two anomalies is in two entries, each of which then gives both.
    Set<String> ids = new HashSet<>();
    return entries.stream()
        .sorted(Comparator.comparingInt(entry -> -entry.filings.size()))
        .filter(
            entry ->
                ids.add(entry.finding.id() + entry.finding.summary() + entry.finding.transfers()))
        .toList();
  }

  static List<Entry> entries(Setting setting, List<Event> events, SearchExtent coverage) {
    Set<String> diverged = diverged(events);
    // On such a copy the next commit takes the version of a skipped one, which is the cause. An
    // event that may sort before its cause waits until every cause has its entry.
    Map<Boolean, List<Event>> waits =
        events.stream()
            .map(event -> Ranked.among(events, diverged, event))
            .sorted(Ranked.ORDER)
            .map(Ranked::event)
            .collect(Collectors.partitioningBy(event -> Effects.followAny(setting, events, event)));
    List<Group> groups = new ArrayList<>();
    for (boolean waited : List.of(false, true)) {
      List<Relation> relations = waited ? List.of(Relation.UNSETTLED) : List.of(Relation.values());
      for (Event event : waits.getOrDefault(waited, List.of())) {
        if (!joins(groups, event, relations) && hasRoom(groups, event)) {
          groups.add(new Group(setting, coverage, diverged, event));
        }
      }
    }
    DamageAtRest damage =
        DamageAtRest.in(setting, events.stream().flatMap(event -> event.anomalies().stream()));
    return merged(groups, damage).stream()
        .map(group -> new Entry(Writeup.finding(group), filings(group)))
        .sorted(Comparator.comparing(Entry::finding, Finding.ORDER))
        .toList();
  }

  /** An entry that has grown may be one with another that it was held against before. */
  private static List<Group> merged(List<Group> groups, DamageAtRest damage) {
    List<Group> merged = new ArrayList<>();
    for (Group group : groups) {
      merged.stream()
          .filter(earlier -> earlier.isRepeatedBy(group) || damage.takesIn(earlier, group))
          .findFirst()
          .ifPresentOrElse(earlier -> earlier.addAll(group), () -> merged.add(group));
    }
    return merged.size() < groups.size() ? merged(merged, damage) : merged;
  }

  private static boolean joins(List<Group> all, Event event, List<Relation> relations) {
    List<Group> groups = all.stream().filter(group -> !group.isShownApartFrom(event)).toList();
    // That an entry has the same account explains nothing if its error cannot have got here.
    List<Group> sources =
        groups.stream()
            .filter(
                group ->
                    relations.stream()
                        .anyMatch(one -> one.goesByAccount() && one.holds(group, event)))
            .toList();
    boolean ownFault =
        event.hasAFaultBeyond(
            account -> sources.stream().anyMatch(group -> group.involves(account)));
    for (Relation relation : relations) {
      for (Group group : groups) {
        if (!(ownFault && relation.goesByAccount()) && relation.holds(group, event)) {
          // An effect of two entries is in neither, as each must replay from its own evidence.
          if (!relation.goesByAccount() || !event.hasAFaultBeyond(group::involves)) {
            group.add(event, relation);
          }
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasRoom(List<Group> groups, Event event) {
    return groups.size() < MAX_ENTRIES
        || event.is(Kind.LOST_HISTORY)
        || event.is(Kind.SPLIT_BRAIN)
        || event.copies().stream()
            .anyMatch(copy -> groups.stream().noneMatch(group -> group.blamed().contains(copy)));
  }

  private static Set<String> diverged(List<Event> events) {
    return events.stream()
        .filter(Event::showsDivergence)
        .flatMap(event -> event.copies().stream())
        .collect(Collectors.toSet());
  }

  private static List<Filing> filings(Group group) {
    return group.events().stream().flatMap(event -> event.filings().stream()).distinct().toList();
  }
}

package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The one function that decides which anomalies are one entry. It sorts them first, so its result
 * depends on the set alone, and no copy's name means anything to it.
 */
public final class Grouping {
  /** The most entries that a run reports. The earliest stay. */
  public static final int MAX_ENTRIES = 20;

  /** A cause comes before its effects. */
  static final Comparator<Anomaly> EARLIEST =
      Comparator.comparingLong(Anomaly::goodThrough)
          .thenComparing(anomaly -> anomaly.blame() == Anomaly.Blame.INHERITED)
          .thenComparing(Anomaly::kind)
          .thenComparingLong(Anomaly::badAt)
          .thenComparing(anomaly -> anomaly.lost() == null);

  /** After one of these, nothing that any copy shows can be judged by itself. */
  private static final Set<Kind> SWEEPING = EnumSet.of(Kind.LOST_HISTORY, Kind.RENUMBERED);

  /** These can come of a balance that was wrong already. */
  private static final Set<Kind> OF_A_BALANCE =
      EnumSet.of(
          Kind.WRONG_AMOUNT,
          Kind.WRONG_BALANCE,
          Kind.STRAY_WRITE,
          Kind.MISPLACED_LEG,
          Kind.DAMAGED_ROW,
          Kind.UNDONE_COMMIT,
          Kind.WRONG_READ);

  /** A finding, and the exhibits that it was made from. */
  public record Entry(Finding finding, List<Filing> filings) {}

  private Grouping() {}

  public static List<Entry> entries(Judge judge, List<Filing> filings, SearchExtent coverage) {
    List<Event> events = Event.of(judge, filings);
    Event sweeping =
        events.stream()
            .filter(event -> SWEEPING.contains(event.anomaly().kind()))
            .findFirst()
            .map(first -> origin(first, events))
            .orElse(null);
    List<List<Event>> groups = new ArrayList<>();
    List<Event> swept = new ArrayList<>();
    List<Event> effects = new ArrayList<>();
    for (Event event : events) {
      if (events.stream().anyMatch(other -> unsettles(judge.setting(), other, event))) {
        effects.add(event);
        continue;
      }
      if (sweeping != null && sweeps(sweeping, event)) {
        swept.add(event.equals(sweeping) ? 0 : swept.size(), event);
        continue;
      }
      List<Event> group =
          groups.stream()
              .filter(
                  earlier ->
                      explains(judge.setting(), coverage, earlier, event)
                          || ofOneUnlistedCopy(judge.setting(), earlier.get(0), event))
              .findFirst()
              .orElse(null);
      if (group != null) {
        group.add(event);
      } else if (groups.size() < MAX_ENTRIES - 1) {
        groups.add(new ArrayList<>(List.of(event)));
      }
    }
    if (!swept.isEmpty()) {
      groups.add(swept);
    }
    for (Event effect : effects) {
      groups.stream()
          .filter(group -> group.stream().anyMatch(one -> unsettles(judge.setting(), one, effect)))
          .findFirst()
          .ifPresent(group -> group.add(effect));
    }
    return groups.stream()
        .map(group -> new Entry(Writeup.finding(judge.setting(), coverage, group), filings(group)))
        .sorted(Comparator.comparing(Entry::finding, Finding.ORDER))
        .toList();
  }

  /**
   * Once a copy has departed from a history that is borrowed or worked out from reads, that history
   * no longer tells what its rows should be.
   */
  private static boolean unsettles(Setting setting, Event departure, Event rows) {
    return !isOfARow(departure)
        && isOfARow(rows)
        && ofOneUnlistedCopy(setting, departure, rows)
        && rows.anomaly().badAt() > departure.anomaly().goodThrough();
  }

  /**
   * Where a copy lists no changes of its own, its anomalies cannot be told apart: one bad commit
   * leaves both wrong rows and wrong commits.
   */
  private static boolean ofOneUnlistedCopy(Setting setting, Event one, Event other) {
    return setting.listsCommits()
        ? one.copies().equals(other.copies()) && setting.borrowers().containsAll(one.copies())
        : !Collections.disjoint(one.copies(), other.copies()) && one.blamesAlike(other);
  }

  private static boolean isOfARow(Event event) {
    return event.filings().get(0).exhibit() instanceof Exhibit.Row;
  }

  /** Where versions count commits, a copy that skips one misnumbers all that follow. */
  private static Event origin(Event sweeping, List<Event> events) {
    return events.subList(0, events.indexOf(sweeping)).stream()
        .filter(earlier -> sweeping.anomaly().kind() == Kind.RENUMBERED)
        .filter(
            earlier ->
                earlier.anomaly().kind() == Kind.MISSING_COMMIT
                    && earlier.copies().equals(sweeping.copies()))
        .findFirst()
        .orElse(sweeping);
  }

  /** The side of a fork that lost also gave replies, which the other side may contradict sooner. */
  private static boolean sweeps(Event sweeping, Event other) {
    boolean ofAReply =
        other.anomaly().kind() == Kind.MISPLACED_COMMIT
            || other.anomaly().kind() == Kind.ABORTED_COMMIT;
    return other.anomaly().badAt() > sweeping.anomaly().goodThrough()
        || (ofAReply && other.copies().equals(sweeping.copies()));
  }

  private static boolean explains(
      Setting setting, SearchExtent coverage, List<Event> group, Event later) {
    Event first = group.get(0);
    boolean leftCopiesUnequal =
        group.stream().anyMatch(earlier -> !earlier.copies().containsAll(setting.copies()));
    // A search keeps only some strikes of an anomaly that repeats, so any account may be involved.
    boolean recurs =
        group.stream()
            .skip(1)
            .anyMatch(one -> isInherited(one) == isInherited(first) && repeats(first, one));
    // Commits that change places leave wrong amounts, and some seem missing.
    boolean shuffled =
        first.blamesAlike(later)
            && (first.anomaly().kind() == Kind.MISPLACED_COMMIT
                || later.anomaly().kind() == Kind.MISPLACED_COMMIT);
    return (isInherited(later) && leftCopiesUnequal)
        || (recurs && (shuffled || spreads(coverage, first, later)))
        || group.stream()
            .anyMatch(
                earlier ->
                    sameCommit(earlier, later)
                        || (spreads(coverage, earlier, later)
                            && !Collections.disjoint(earlier.accounts(), later.wrongAccounts())))
        || repeats(first, later);
  }

  private static boolean isInherited(Event event) {
    return event.anomaly().blame() == Anomaly.Blame.INHERITED;
  }

  private static boolean sameCommit(Event one, Event other) {
    boolean sameStep =
        one.anomaly().commit() != null
            && one.anomaly().commit().equals(other.anomaly().commit())
            && !Collections.disjoint(one.copies(), other.copies());
    return (sameStep || !Collections.disjoint(one.transfers(), other.transfers()))
        && one.blamesAlike(other);
  }

  private static boolean spreads(SearchExtent coverage, Event earlier, Event later) {
    // A wrong balance stays on its copies, unless a transfer reads it there.
    boolean wasRead =
        coverage.readForWriting().isEmpty()
            || !Collections.disjoint(earlier.copies(), coverage.readForWriting());
    boolean reaches =
        earlier.blamesAlike(later) || (wasRead && !earlier.copies().containsAll(later.copies()));
    return reaches && OF_A_BALANCE.contains(later.anomaly().kind());
  }

  /**
   * An anomaly of every copy is seen only on those within reach, so a part of several copies
   * counts.
   */
  private static boolean repeats(Event first, Event later) {
    Set<String> fewer =
        first.copies().size() <= later.copies().size() ? first.copies() : later.copies();
    Set<String> more = fewer.equals(first.copies()) ? later.copies() : first.copies();
    return first.anomaly().kind() == later.anomaly().kind()
        && more.containsAll(fewer)
        && (fewer.size() > 1 || more.size() <= 1);
  }

  private static List<Filing> filings(List<Event> group) {
    return group.stream().flatMap(event -> event.filings().stream()).distinct().toList();
  }
}

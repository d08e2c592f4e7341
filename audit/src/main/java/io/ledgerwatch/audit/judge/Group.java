package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.SlotsExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The events of one entry. A copy that any of them blames is listed by the entry, as blamed or as
 * not examined, unless it only took a wrong value from a copy that is.
 */
final class Group {
  final Setting setting;
  final SearchExtent coverage;

  /** The copies that are shown to decide or number commits otherwise than the rest. */
  private final Set<String> diverged;

  private final List<Event> events = new ArrayList<>();

  /** The events whose copies may only have been given what another got wrong. */
  private final List<Event> carried = new ArrayList<>();

  private final List<Event> presumed = new ArrayList<>();

  private final Set<String> blamed;

  Group(Setting setting, SearchExtent coverage, Set<String> diverged, Event cause) {
    this.setting = setting;
    this.coverage = coverage;
    this.diverged = diverged;
    events.add(cause);
    blamed = new HashSet<>(cause.copies());
  }

  void add(Event later, Relation relation) {
    switch (relation.reach(this, later)) {
      case ALIKE -> blamed.addAll(later.copies());
      case OWN -> later.copies().stream().filter(copy -> !accountsFor(copy)).forEach(blamed::add);
      case CARRIED -> carried.add(later);
      case PRESUMED -> presumed.add(later);
    }
    events.add(later);
  }

  /** What a copy lacks at one version is one fault, whichever commits the others have there. */
  boolean isRepeatedBy(Group later) {
    Long commit = cause().anomaly().commit();
    return cause().is(Kind.MISSING_COMMIT)
        && later.cause().is(Kind.MISSING_COMMIT)
        && commit != null
        && commit.equals(later.cause().anomaly().commit())
        && !Collections.disjoint(blamed, later.blamed);
  }

  /** Wrong reads that ended, and a row that stayed wrong, are two faults. */
  boolean isShownApartFrom(Event later) {
    // A borrower's wrong row that a commit has mended only looks like a wrong read.
    boolean mayHaveHealed =
        cause().exhibit() instanceof RowExhibit row && setting.borrowers().contains(row.copy());
    return (cause().is(Kind.WRONG_READ) && !mayHaveHealed && later.outlastedWrongReads())
        || (cause().outlastedWrongReads() && later.exhibit() instanceof ReadsExhibit);
  }

  void addAll(Group later) {
    blamed.addAll(later.blamed);
    events.addAll(later.events);
    carried.addAll(later.carried);
    presumed.addAll(later.presumed);
  }

  Event cause() {
    return events.get(0);
  }

  List<Event> events() {
    return events;
  }

  boolean any(Predicate<Event> test) {
    return events.stream().anyMatch(test);
  }

  boolean involves(long account) {
    return any(event -> event.accounts().contains(account));
  }

  Set<String> blamed() {
    return blamed;
  }

  /** Whether a copy is blamed for something that was read on it. */
  boolean isShownOn(String copy) {
    // The commits themselves break a limit, so every copy that passes the checks of them has it.
    if (cause().is(Kind.BROKEN_LIMIT) && coverage.covers(copy, cause().anomaly().badAt())) {
      return true;
    }
    return blamed.contains(copy)
        && any(
            event ->
                !carries(event)
                    && event.anomalies().stream().anyMatch(one -> one.copies().contains(copy)));
  }

  boolean carries(Event event) {
    return carried.contains(event) || presumed.contains(event);
  }

  /** The wrong amounts on other copies that are taken for effects, though no exhibit shows it. */
  List<Event> presumed() {
    return presumed.stream().filter(event -> !blamed.containsAll(event.copies())).toList();
  }

  /** The copies that may have the cause too, for all that is known. */
  List<String> unexamined() {
    Anomaly anomaly = cause().anomaly();
    // Where the copies differed already, the cause is one that this exhibit says nothing of.
    // Nor do reads at one commit show that a peer's row was right before the transfer read it.
    boolean saysNothing =
        cause().isInherited() || (!setting.listsCommits() && cause().isWrittenByATransfer());
    Set<String> examined = saysNothing ? Set.of() : cause().examined();
    // The slots speak for a loss. Any other anomaly may have a cause that only a snapshot shows.
    return setting.copies().stream()
        .filter(
            copy ->
                blamed.contains(copy)
                    || isReadThroughTheCause(copy)
                    || hasUnjudgedSlots(copy)
                    || (!examined.contains(copy)
                        && (anomaly.lost() != null || !coverage.covers(copy, anomaly.badAt()))))
        .filter(copy -> !isShownOn(copy))
        .toList();
  }

  /** Whether a transfer may have read its balances on an event's copies. */
  boolean wasRead(Event event) {
    return event.copies().isEmpty()
        || coverage.readForWriting().isEmpty()
        || !Collections.disjoint(event.copies(), coverage.readForWriting());
  }

  /** Whether a later event is on no copy that an earlier one clears. A worker may read any copy. */
  boolean onSameCopies(Event earlier, Event later) {
    return earlier.copies().isEmpty()
        ? later.is(Kind.WRONG_READ)
        : later.copies().isEmpty()
            || (!Collections.disjoint(earlier.copies(), later.copies())
                && (earlier.blamesAlike(later)
                    || (later.copies().size() > 1
                        && earlier.copies().containsAll(setting.copies())))
                && later.copies().stream()
                    .allMatch(
                        copy -> earlier.copies().contains(copy) || unexamined().contains(copy)));
  }

  /** Whether its copies lack a commit or misnumber one, and have diverged. */
  boolean hasDiverged() {
    return any(
        event ->
            (event.is(Kind.MISSING_COMMIT) || event.is(Kind.RENUMBERED))
                && !Collections.disjoint(event.copies(), diverged));
  }

  /** Whether an event sets this entry's copies against the others, whichever side it blames. */
  boolean standsApartIn(Event event) {
    return covers(event.copies())
        || (covers(event.cleared())
            && (!event.cleared().isEmpty() || !event.examined().containsAll(blamed)));
  }

  /** A stream-fed follower repeats a member, so beside one it has no say. */
  boolean covers(Set<String> copies) {
    Set<String> members =
        copies.stream().filter(copy -> !setting.isStreamFed(copy)).collect(Collectors.toSet());
    return blamed.containsAll(members.isEmpty() ? copies : members);
  }

  private boolean isReadThroughTheCause(String copy) {
    return setting.borrowers().contains(copy)
        && Lending.isLent(cause().exhibit())
        && Lending.blamesTheLenderAlone(setting, blamed);
  }

  /** A borrower's slots are scanned only at the close, and the first wrong scan is the last. */
  private boolean hasUnjudgedSlots(String copy) {
    Exhibit exhibit = cause().exhibit();
    return setting.borrowers().contains(copy)
        && (exhibit instanceof SlotsExhibit
            || (exhibit instanceof StoredRowExhibit row && Text.isSlot(row.key())));
  }

  private boolean accountsFor(String copy) {
    return unexamined().contains(copy) || any(event -> event.copies().contains(copy));
  }
}

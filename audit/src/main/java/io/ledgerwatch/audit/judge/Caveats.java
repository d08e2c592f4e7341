package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where two faults would give the same exhibits, an entry says that it may be either. */
final class Caveats {
  private Caveats() {}

  /** Sentences, of which those that do not apply are empty. */
  static Stream<String> of(Group entry) {
    return Stream.of(
        wentBackUnread(entry),
        uncomparedOrder(entry.cause()),
        readOrStored(entry),
        furtherRows(entry),
        presumed(entry));
  }

  /**
   * A copy with version numbers of its own is held only to the side of each heartbeat on which a
   * commit lies. Once it has moved one commit, it may have moved earlier ones unseen.
   */
  static boolean mayFollowUnseenSwaps(Event cause) {
    return cause.is(Kind.MISPLACED_COMMIT)
        && cause.exhibit() instanceof PlacementExhibit placement
        && placement.copies().stream()
            .anyMatch(shown -> !shown.numbered() && cause.copies().contains(shown.copy()));
  }

  private static String uncomparedOrder(Event cause) {
    return mayFollowUnseenSwaps(cause)
        ? "The order of commits between two heartbeats is not compared there, so earlier commits may be out of order too."
        : "";
  }

  /** A restore takes a member's history back with its rows, so only an earlier read can show it. */
  private static String wentBackUnread(Group entry) {
    Event cause = entry.cause();
    boolean lacksACommit =
        cause.exhibit() instanceof BranchExhibit branch
            ? branch.lacked() > 0
            : cause.is(Kind.MISSING_COMMIT)
                && (!cause.cleared().isEmpty() || cause.exhibit() instanceof LossExhibit);
    return (lacksACommit && !entry.setting.downstream().containsAll(cause.copies()))
        ? "Nothing tells whether what is missing was never applied there, or was lost again before it was read."
        : "";
  }

  /** With no history, reads are all that shows what a copy stores. */
  private static String readOrStored(Group entry) {
    boolean ofRowsAlone =
        entry.cause().exhibit() instanceof CopyStateMismatch remains
            && remains.mishaps().equals(Mishaps.NONE);
    return ofRowsAlone && !entry.setting.listsCommits()
        ? "Without row history, nothing tells whether those rows are stored, or every read of them was wrong."
        : "";
  }

  /** No history lists damage at rest, so its rows do not say which of them went wrong together. */
  private static String furtherRows(Group entry) {
    Setting setting = entry.setting;
    Anomaly first = entry.cause().anomaly();
    List<Anomaly> further =
        entry.events().stream()
            .filter(event -> !entry.carries(event))
            .flatMap(event -> event.anomalies().stream())
            .filter(one -> DamageAtRest.mayBeShownBy(setting, one) && addsTo(first, one))
            .toList();
    List<String> copies = copies(setting, further).toList();
    return (copies.isEmpty() || !DamageAtRest.mayBeShownBy(setting, first))
        ? ""
        : "More rows are wrong on %s. They are in this entry, as nothing tells whether one fault left them or several."
            .formatted(Explanation.names(copies));
  }

  /** Whether it has another wrong account, or another wrong value on another copy. */
  private static boolean addsTo(Anomaly first, Anomaly later) {
    boolean sameCopies = first.copies().containsAll(later.copies());
    return later.accounts().stream()
        .anyMatch(
            row ->
                first.accounts().stream()
                    .filter(known -> known.account() == row.account())
                    .noneMatch(
                        known ->
                            sameCopies || values(first, known).containsAll(values(later, row))));
  }

  private static List<@Nullable String> values(Anomaly anomaly, Finding.Account row) {
    return anomaly.copies().stream().map(row.actual()::get).toList();
  }

  private static String presumed(Group entry) {
    List<Event> events = entry.presumed();
    List<String> copies =
        copies(entry.setting, events.stream().flatMap(event -> event.anomalies().stream()).toList())
            .filter(copy -> !entry.blamed().contains(copy))
            .toList();
    return events.isEmpty()
        ? ""
        : "Later amounts are wrong on %s too, first at version %d. Transfers may have carried them there, so they are counted as its effects; nothing rules out a second fault."
            .formatted(Explanation.names(copies), events.get(0).anomaly().badAt());
  }

  private static Stream<String> copies(Setting setting, List<Anomaly> anomalies) {
    return setting.copies().stream()
        .filter(copy -> anomalies.stream().anyMatch(one -> one.copies().contains(copy)));
  }
}

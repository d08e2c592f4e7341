package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.CheckExhibit;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.HeldChecks;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Files the rows of a failed check at once, and then adds what takes time to learn: by when it had
 * failed, where it holds, and where the transfers that it names are. Any leader can go on with
 * that.
 */
final class FailedQueries {
  /** A check that takes over an hour gets a later bound than it might. */
  private static final int MAX_HEARTBEATS = 1 << 14;

  private final FactKeeper keeper;
  private final Windows windows;
  private final IntentLogAudit ledger;

  /** The latest heartbeats, by ordinal. A slow check outlasts their windows. */
  private final NavigableMap<Long, Mark> marks = new TreeMap<>();

  /** The subjects whose transfers have been looked for. */
  private final Set<String> looked = new HashSet<>();

  private record Mark(Heartbeat heartbeat, long position) {}

  FailedQueries(FactKeeper keeper, Windows windows, IntentLogAudit ledger) {
    this.keeper = keeper;
    this.windows = windows;
    this.ledger = ledger;
  }

  /** A snapshot that is no prefix may hold commits after the first heartbeat that it lacks. */
  void file(
      CheckQuery query,
      String copy,
      QueryAudit.Answer answer,
      QueryAudit.@Nullable Answer lastGood) {
    long shown =
        answer.shown().equals(Heartbeat.NONE)
            ? keeper.facts().heartbeat().ordinal() + 1
            : answer.shown().ordinal();
    file(
        new CheckExhibit(
            query.name(),
            KnownSecrets.ofProcess().hide(query.text()),
            copy,
            answer.rows(),
            Math.max(
                held().through(copy, query.name()), lastGood == null ? 0 : wholeThrough(lastGood)),
            shown + (answer.isPrefix() ? 1 : 2),
            Finding.UNBOUNDED,
            List.of(),
            List.of()));
  }

  boolean has(CheckQuery query, String copy) {
    return of(query).anyMatch(one -> one.copy().equals(copy));
  }

  /** Whether a check has failed, and is not known to have held on a member since. */
  boolean mayShare(CheckQuery query, String copy) {
    return of(query).anyMatch(one -> !one.heldOn().contains(copy));
  }

  Stream<String> waitingFor() {
    return all()
        .filter(one -> !looked.contains(one.subject()))
        .map(one -> "the version of the failed " + one.subject());
  }

  void advance() {
    for (Window window : windows.after(marks.isEmpty() ? 0 : marks.lastKey())) {
      if (!windows.isPlaced(window)) {
        break;
      }
      windows
          .shownAt(window)
          .ifPresent(position -> marks.put(window.ordinal(), new Mark(window.heartbeat, position)));
    }
    while (marks.size() > MAX_HEARTBEATS) {
      marks.pollFirstEntry();
    }
    all().toList().forEach(this::extend);
  }

  /** A position up to which a snapshot held every commit; 0 if its heartbeat is off the chain. */
  private long wholeThrough(QueryAudit.Answer answer) {
    Mark own = marks.get(answer.shown().ordinal());
    if (own == null || !own.heartbeat.equals(answer.shown())) {
      return 0;
    }
    Map.Entry<Long, Mark> last =
        marks.floorEntry(own.heartbeat.ordinal() - (answer.isPrefix() ? 0 : 1));
    return last == null ? 0 : last.getValue().position;
  }

  private void extend(CheckExhibit known) {
    Map.Entry<Long, Mark> next = marks.ceilingEntry(known.nextHeartbeat());
    if (next == null) {
      return;
    }
    long through = Math.min(known.through(), next.getValue().position);
    List<String> heldOn =
        keeper.judge().setting().copies().stream()
            .filter(
                copy ->
                    !copy.equals(known.copy()) && held().through(copy, known.check()) >= through)
            .toList();
    boolean look = ledger.pastThrough() >= next.getKey() && looked.add(known.subject());
    CheckExhibit fuller =
        known.with(
            through,
            heldOn,
            look && known.named().isEmpty() ? named(known.answer()) : known.named());
    if (fuller.fullness() > known.fullness()) {
      file(fuller);
    }
  }

  private List<Transfer> named(CheckRows answer) {
    Workload workload = new Workload(keeper.judge().setting().bank());
    Set<TransferId> ids = TransferId.in(answer.rows().toString()).collect(Collectors.toSet());
    return ledger.past().places(ids).stream()
        .sorted(Comparator.comparingLong(RecentReceipts.Place::position))
        .limit(CheckRows.MAX_ROWS)
        .map(
            at ->
                Transfer.of(
                    at.id().stream(),
                    workload.draw(at.id().stream(), at.id().sequence()),
                    Outcome.COMMITTED,
                    at.position(),
                    false))
        .toList();
  }

  private void file(CheckExhibit exhibit) {
    keeper.file(
        List.of(exhibit),
        Check.QUERY,
        keeper.now(),
        List.of("Ran the plan's checks in snapshots of each member, again and again."));
  }

  private HeldChecks held() {
    return keeper.facts().part(HeldChecks.NONE);
  }

  private Stream<CheckExhibit> of(CheckQuery query) {
    return all().filter(one -> one.check().equals(query.name()));
  }

  private Stream<CheckExhibit> all() {
    return keeper.facts().filings().stream()
        .map(Filing::exhibit)
        .filter(CheckExhibit.class::isInstance)
        .map(CheckExhibit.class::cast);
  }
}

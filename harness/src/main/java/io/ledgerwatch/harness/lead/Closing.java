package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.search.Searches;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * From the end of the load to the ending. It steers towards a {@link Prover proof}, and says when
 * to give up on one.
 */
final class Closing {
  /** The time that workers get to close their own streams, before those are sealed. */
  private static final long OWN_CLOSE_NANOS = Duration.ofMillis(1500).toNanos();

  /** How long a run that can no longer pass waits for a check that has stopped moving. */
  private static final Duration LOST_CAUSE_WAIT = Duration.ofSeconds(10);

  /** A worker goes on looking for a commit on a copy that lacks it for 15 s, and then says so. */
  private static final Duration WITNESS_WAIT = Duration.ofSeconds(20);

  private static final int PATIENCES_IN_ALL = 10;

  final Unfinished unfinished;

  private final Loop loop;
  private final RunSpec spec;
  private final FactKeeper keeper;
  private final LogWatch log;
  private final FinalWorkerPoll witnesses;
  private final FinalAuditorPoll auditors;
  private final Prover prover;
  private final LateFaults faults;
  private final long startedAt;

  Closing(
      Loop loop,
      RunSpec spec,
      FactKeeper keeper,
      LogWatch log,
      HeardWorkers workers,
      FinalAuditorPoll auditors,
      LateFaults faults) {
    this.loop = loop;
    this.spec = spec;
    this.keeper = keeper;
    this.log = log;
    this.auditors = auditors;
    witnesses = new FinalWorkerPoll(loop, spec, keeper, log, workers);
    prover = new Prover(loop, spec, keeper, log, witnesses, auditors);
    this.faults = faults;
    unfinished = new Unfinished(log, faults, prover, witnesses, auditors);
    startedAt = loop.nanoTime();
  }

  boolean sealsEveryStream() {
    return loop.nanoTime() - startedAt > OWN_CLOSE_NANOS;
  }

  /** Present if a heartbeat sent now should be the last; to be handed to {@link #mark}. */
  OptionalLong wantedLastHeartbeat() {
    boolean wanted =
        logIsClosed()
            ? !prover.isLastCurrent()
            : prover.last() == 0
                && (!keeper.facts().clean() || loop.nanoTime() - startedAt > 2 * OWN_CLOSE_NANOS);
    return wanted && !faults.awaited() ? OptionalLong.of(prover.recorded()) : OptionalLong.empty();
  }

  /** Takes a heartbeat, with what {@link #wantedLastHeartbeat} said when it was sent. */
  void mark(Audit audit, Heartbeats.Acknowledged beat, OptionalLong wanted) {
    long last = prover.last();
    boolean isLast = wanted.isPresent() && wanted.equals(wantedLastHeartbeat());
    // A copy that lacks the last heartbeat, or has a gap there, needs another snapshot after it.
    boolean again =
        last > 0
            && audit.progress().window() < last
            && audit.standing().needsSnapshotFrom(last, keeper.facts().clean());
    if (audit.mark(beat.heartbeat(), beat.sent(), isLast || again) && isLast) {
      prover.lastIs(beat.heartbeat().ordinal(), wanted.getAsLong());
    }
  }

  void forgetLastHeartbeat() {
    prover.lastIs(0, Prover.OPEN);
  }

  /** Whether the log will not change any more. */
  boolean logIsFinal() {
    return logIsClosed() && witnesses.isOver();
  }

  /** A number that changes whenever the closing makes headway. */
  long headway(Audit audit, Searches searches) {
    return prover.last()
        + audit.standing().headway(prover.last())
        + searches.finished()
        + faults.pulse()
        + auditors.headway()
        - witnesses.silent().size()
        + keeper.facts().headway();
  }

  /** The ending, if the time has come for one. */
  Optional<Ending> ending(Audit audit, Searches searches, boolean forked) {
    if (faults.awaited()) {
      forgetLastHeartbeat();
    }
    if (audit.hasUnjudgedReads(prover.last())) {
      // Their history may never come, and the search for why needs a log that is final.
      witnesses.call(logIsClosed());
      return giveUp(audit, searches, forked);
    }
    Optional<Ending> proven = prover.attempt(audit.progress());
    proven.ifPresent(any -> listTheSilent());
    return proven.or(() -> giveUp(audit, searches, forked));
  }

  private void listTheSilent() {
    List<String> silent =
        Stream.concat(auditors.silent().stream(), witnesses.silent().stream())
            .filter(node -> !keeper.facts().part(Witnesses.NONE).testified().contains(node))
            .distinct()
            .toList();
    if (!silent.isEmpty()) {
      keeper.learn(
          Facts.excluding(
              "Nobody spoke for %s at the close. What those nodes had read and not yet told of counts only if their disks are read."
                  .formatted(String.join(", ", silent))));
    }
  }

  private Optional<Ending> giveUp(Audit audit, Searches searches, boolean forked) {
    Facts facts = keeper.facts();
    AuditStatus standing = audit.standing();
    long last = prover.last();
    List<Reason> owed = prover.owed();
    boolean examined =
        prover.hasCounted()
            && standing.hasSnapshotFrom(last)
            && standing.hasJoined(last)
            && searches.idle();
    // The leader that saw a check fail may be out of reach with its exhibits, which are worth a
    // wait.
    boolean explained = facts.suspicion() == null || !facts.filings().isEmpty();
    if (!facts.clean() && explained && searches.knowsLosses() && (forked || examined)) {
      return Optional.of(inconclusive(List.of()));
    }
    Duration patience =
        facts.clean() || !searches.idle() || isCountingALoss() ? longest() : LOST_CAUSE_WAIT;
    if (logIsClosed() && !witnesses.isQuiet() && patience.compareTo(WITNESS_WAIT) < 0) {
      patience = WITNESS_WAIT;
    }
    // After a fork there may be no last heartbeat. The finding lists the copies that were not read.
    boolean lacksOnlySlots = examined || (forked && logIsFinal());
    // Each new leader starts over, which looks like headway, so the whole closing has a limit too.
    if (facts.clock().stalledMillis() > patience.toMillis()
        || facts.clock().waitedMillis()
            > PATIENCES_IN_ALL * longest().toMillis()
                + CheckQuery.timeFor(spec.checks()).toMillis()) {
      return Optional.of(
          inconclusive(
              !owed.isEmpty() || (lacksOnlySlots && !facts.clean())
                  ? owed
                  : List.of(stalled(audit, searches))));
    }
    return Optional.empty();
  }

  /** The count needs the log and the store, and is worth waiting for them to come back. */
  private boolean isCountingALoss() {
    return keeper.facts().canCountLosses()
        && keeper.facts().loss().filter(loss -> !loss.lost().exact()).isPresent();
  }

  private Duration longest() {
    Duration limit = spec.maxPause();
    return limit.compareTo(LOST_CAUSE_WAIT) > 0 ? limit : LOST_CAUSE_WAIT;
  }

  private boolean logIsClosed() {
    return prover.recorded() != Prover.OPEN;
  }

  private Reason stalled(Audit audit, Searches searches) {
    List<Long> atRisk = MissingReplies.atRisk(log.status(), keeper.facts());
    if (logIsClosed() && !atRisk.isEmpty()) {
      return MissingReplies.reason(atRisk, keeper.facts());
    }
    String waitingFor =
        logIsClosed() && witnesses.awaitsAWorker()
            ? "a worker to hand its replies in, or to read its last commits back"
            : audit.standing().waitingFor(prover.last());
    if (waitingFor.isEmpty()) {
      waitingFor = searches.idle() ? "the intent log" : "the search that a failed check began";
    }
    return new Reason(
        ReasonCode.CLOSING_INCOMPLETE,
        "The closing audit could not finish. Every check had passed through version %d; it waited for %s."
            .formatted(audit.progress().position(), waitingFor));
  }

  private static Ending inconclusive(List<Reason> reasons) {
    return Ending.of(List.of(), reasons, false);
  }
}

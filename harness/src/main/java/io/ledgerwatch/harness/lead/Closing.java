package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.search.Searches;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * From the end of the load to the ending. It steers towards a {@link Prover proof}, and says when
 * to give up on one. It goes on from the {@link CloseWork} that earlier leaders have saved.
 */
final class Closing {
  /** The time that workers get to close their own streams, before those are sealed. */
  private static final long OWN_CLOSE_MILLIS = 1500;

  /** How long a run that can no longer pass waits for a check that has stopped moving. */
  private static final Duration LOST_CAUSE_WAIT = Duration.ofSeconds(10);

  /** A worker goes on looking for a commit on a copy that lacks it for 15 s, and then says so. */
  private static final Duration WITNESS_WAIT = Duration.ofSeconds(20);

  /** A new leader gives silent nodes this long, however long others have waited for them. */
  private static final long HEARING_NANOS = Duration.ofMillis(1500).toNanos();

  /** A copy may never serve a closing snapshot, so only this many of an audit's are worth time. */
  private static final int MOST_SNAPSHOTS = 3;

  private static final String WORKERS_DONE = "workers done";
  private static final String AUDITORS_CALLED = "auditors called";

  final Unfinished unfinished;

  private final RunSpec spec;
  private final FactKeeper keeper;
  private final LogWatch log;
  private final FinalWorkerPoll witnesses;
  private final FinalAuditorPoll auditors;
  private final Prover prover;
  private final LateFaults faults;
  private final Deadline deadline;

  /** The heartbeat of the latest snapshot that is worth time, and how many such there have been. */
  private long goal;

  private int snapshots;

  Closing(
      Loop loop,
      RunSpec spec,
      FactKeeper keeper,
      LogWatch log,
      HeardWorkers workers,
      FinalAuditorPoll auditors,
      LateFaults faults) {
    this.spec = spec;
    this.keeper = keeper;
    this.log = log;
    this.auditors = auditors;
    deadline = new Deadline(keeper);
    witnesses = new FinalWorkerPoll(loop, spec, keeper, log, workers, waitedSince(WORKERS_DONE));
    prover = new Prover(loop, spec, keeper, log, witnesses, auditors);
    this.faults = faults;
    unfinished = new Unfinished(log, faults, prover, witnesses, auditors);
  }

  /** Begins with a new audit, at the saved last heartbeat if that still serves. */
  void takeUp(Audit audit) {
    CloseWork.Last last = saved().last();
    if (last != null && serves(last, audit)) {
      aimAt(last.heartbeat().ordinal(), last.recorded());
      auditors.resume(goal, waitedSince(AUDITORS_CALLED));
    } else {
      aimAt(0, Prover.OPEN);
    }
  }

  /** A leader that knew nothing of the close may have verified it with fewer checks. */
  private boolean serves(CloseWork.Last last, Audit audit) {
    return keeper.facts().fork() == null
        && last.pulse() == faults.pulse()
        && (audit.closesAt(last.heartbeat())
            || (last.verified() && audit.progress().window() >= last.heartbeat().ordinal()));
  }

  private void aimAt(long window, long recorded) {
    prover.lastIs(window, recorded);
    snapshots = 0;
    beginAgain(window);
  }

  private void beginAgain(long window) {
    if (snapshots++ < MOST_SNAPSHOTS) {
      goal = window;
      deadline.beginAgain();
    }
  }

  private long waitedSince(String item) {
    return Math.min(
        CloseWork.since(item, keeper.facts()).toNanos(),
        FinalWorkerPoll.GONE_NANOS - HEARING_NANOS);
  }

  boolean sealsEveryStream() {
    return keeper.facts().clock().waitedMillis() > OWN_CLOSE_MILLIS;
  }

  /** Present if a heartbeat sent now should be the last; to be handed to {@link #mark}. */
  OptionalLong wantedLastHeartbeat() {
    boolean wanted =
        logIsClosed()
            ? !prover.isLastCurrent()
            : prover.last() == 0
                && (!keeper.facts().clean()
                    || keeper.facts().clock().waitedMillis() > 2 * OWN_CLOSE_MILLIS);
    return wanted && !faults.awaited() ? OptionalLong.of(prover.recorded()) : OptionalLong.empty();
  }

  /** Takes a heartbeat, with what {@link #wantedLastHeartbeat} said when it was sent. */
  void mark(Audit audit, Searches searches, Heartbeats.Acknowledged beat, OptionalLong wanted) {
    long last = prover.last();
    boolean isLast = wanted.isPresent() && wanted.equals(wantedLastHeartbeat());
    // A copy that lacks the last heartbeat, or has a gap there, needs another snapshot after it.
    boolean again =
        last > 0
            && audit.progress().window() < last
            && audit.standing().needsSnapshotFrom(last, keeper.facts().clean());
    audit.restSnapshots(wantsNoRoutineSnapshot(searches));
    if (!audit.mark(beat.heartbeat(), beat.sent(), isLast || again)) {
      return;
    }
    if (isLast) {
      aimAt(beat.heartbeat().ordinal(), wanted.getAsLong());
      keeper.learn(Facts.of(saved().naming(beat.heartbeat(), wanted.getAsLong(), faults.pulse())));
    } else if (again) {
      beginAgain(beat.heartbeat().ordinal());
    }
  }

  /**
   * One just before the last heartbeat would only delay that one's. And a damaged copy fails every
   * one after it, each of which would be searched.
   */
  private boolean wantsNoRoutineSnapshot(Searches searches) {
    return keeper.facts().hasFailedACheck()
        ? prover.isLastCurrent() && searches.idle()
        : prover.last() == 0 && !faults.awaited();
  }

  /** Whether the log will not change any more. */
  boolean logIsFinal() {
    return logIsClosed() && witnesses.isOver();
  }

  /** Saves what has been done, and says whether anything has been since the last call. */
  boolean getsOn(Audit audit, Searches searches) {
    CloseWork.Last last = saved().last();
    if (last != null
        && last.heartbeat().ordinal() == prover.last()
        && audit.progress().window() >= prover.last()) {
      keeper.learn(Facts.of(new CloseWork(last.asVerified(), Map.of())));
    }
    return deadline.take(window -> done(window, audit, searches), goal);
  }

  /** The close's whole list of work. */
  private WorkDone done(long window, Audit audit, Searches searches) {
    Facts facts = keeper.facts();
    WorkDone done =
        new WorkDone(window)
            .add("begun", 1)
            .add("steps of faults", facts.clean() ? faults.pulse() : 0)
            .add("outcomes known", log.counts().committed() + log.counts().aborted())
            .add(
                WORKERS_DONE,
                logIsClosed() && !witnesses.awaitsAWorker() && !deadline.isNewToIt() ? 1 : 0)
            .add("witnesses heard", witnesses.heard())
            .add(AUDITORS_CALLED, auditors.hasBegun(prover.last()) ? 1 : 0);
    audit.tell(done);
    searches.tell(done);
    facts.part(Reading.NONE).tell(done);
    return done;
  }

  /** For how long the close has made no progress. */
  long stillMillis() {
    return deadline.usedMillis();
  }

  /** The ending, if the time has come for one. */
  Optional<Ending> ending(Audit audit, Searches searches, boolean forked) {
    if (faults.awaited()) {
      aimAt(0, Prover.OPEN);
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
    if (facts.clock().stalledMillis() > patience.toMillis()
        || deadline.hasPassed(Collections.max(List.of(patience, longest())))) {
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

  private CloseWork saved() {
    return keeper.facts().part(CloseWork.NONE);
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
    LogStatus status = log.status();
    String open =
        status.whole() && status.openStreams() > 0
            ? " The open transfers of %d streams could not be settled with the store."
                .formatted(status.openStreams())
            : "";
    return new Reason(
        ReasonCode.CLOSING_INCOMPLETE,
        "The closing audit could not finish. Every check had passed through version %d; it waited for %s.%s"
            .formatted(audit.progress().position(), waitingFor, open));
  }

  private static Ending inconclusive(List<Reason> reasons) {
    return Ending.of(List.of(), reasons, false);
  }
}

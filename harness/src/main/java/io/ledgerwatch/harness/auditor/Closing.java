package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.LedgerKeeper.Census;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * From the end of the load to the verdict: every stream is closed, a last marker is committed, and
 * all checks are made through it. This is the only place that can say "pass".
 */
final class Closing {
  /** The time that workers get to close their own streams, before those are sealed. */
  private static final long OWN_CLOSE_NANOS = Duration.ofMillis(1500).toNanos();

  /** How long a run that can no longer pass waits for a check that has stopped moving. */
  private static final Duration LOST_CAUSE_WAIT = Duration.ofSeconds(10);

  private static final int PATIENCES_IN_ALL = 10;

  private final Loop loop;
  private final Parts parts;
  private final LogWatch log;
  private final Reviews reviews;
  private final long startedAt;

  /** The last marker; 0 until there is one. */
  private long last;

  private long lastAt;

  /** The transfers that the log had when the last marker was sent; -1 if a stream was open. */
  private long recordedAtLast = -1;

  Closing(Loop loop, Parts parts, LogWatch log, Reviews reviews) {
    this.loop = loop;
    this.parts = parts;
    this.log = log;
    this.reviews = reviews;
    startedAt = loop.nanoTime();
  }

  boolean sealsEveryStream() {
    return loop.nanoTime() - startedAt > OWN_CLOSE_NANOS;
  }

  /** Present if a heartbeat sent now should be the last marker; to be handed to {@link #mark}. */
  OptionalLong wantedMarker() {
    boolean wanted =
        logIsClosed()
            ? recorded() != recordedAtLast
            : last == 0 && loop.nanoTime() - startedAt > 2 * OWN_CLOSE_NANOS;
    return wanted ? OptionalLong.of(recorded()) : OptionalLong.empty();
  }

  /** Takes a heartbeat, with what {@link #wantedMarker} said when it was sent. */
  void mark(Audit audit, long version, OptionalLong wanted) {
    if (wanted.isPresent() && wanted.equals(wantedMarker())) {
      if (audit.mark(version, true)) {
        last = version;
        lastAt = loop.nanoTime();
        recordedAtLast = wanted.getAsLong();
      }
    } else if (last == 0) {
      audit.mark(version, false);
    }
  }

  void forgetMarker() {
    last = 0;
    recordedAtLast = -1;
  }

  /** A number that changes whenever the closing makes headway. */
  long headway(Audit audit) {
    return last + audit.headway(last) + parts.searches().finished();
  }

  /** The ending, if the time has come for one. */
  Optional<Ending> ending(Audit audit) {
    Facts facts = parts.keeper().facts();
    boolean checked =
        last > 0 && audit.finishedThrough(last) && !parts.searches().owing() && reviews.done();
    // The census must be newer than the marker, or a stream opened in between would go unread.
    boolean counted =
        logIsClosed() && recorded() == recordedAtLast && log.censusAskedAt() - lastAt > 0;
    if (checked && counted && !facts.clean()) {
      return Optional.of(inconclusive(List.of()));
    }
    // A former leader may still be searching, and its finding is worth a wait.
    boolean searched =
        facts.suspicion() == null || facts.clock().stalledMillis() >= LOST_CAUSE_WAIT.toMillis();
    if (checked && counted && searched && audit.progress().version() >= last) {
      List<Reason> gaps = gaps(log.census().counts(), audit.progress().transfers());
      return Optional.of(gaps.isEmpty() ? new Ending(Verdict.PASS, gaps) : inconclusive(gaps));
    }
    Duration patience = facts.clean() || parts.searches().owing() ? longest() : LOST_CAUSE_WAIT;
    // Each new leader starts over, which looks like headway, so the whole closing has a limit too.
    if (facts.clock().stalledMillis() > patience.toMillis()
        || facts.clock().waitedMillis() > PATIENCES_IN_ALL * longest().toMillis()) {
      return Optional.of(inconclusive(List.of(stalled(audit))));
    }
    return Optional.empty();
  }

  private Duration longest() {
    Duration limit = parts.spec().maxPause();
    return limit.compareTo(LOST_CAUSE_WAIT) > 0 ? limit : LOST_CAUSE_WAIT;
  }

  private long recorded() {
    return logIsClosed() ? log.census().counts().recorded() : -1;
  }

  private boolean logIsClosed() {
    Census census = log.census();
    return census.whole() && census.openStreams() == 0 && log.censusAskedAt() - startedAt > 0;
  }

  private List<Reason> gaps(Counts counts, long verified) {
    List<Reason> gaps = new ArrayList<>();
    if (counts.unknown() > 0) {
      gaps.add(
          new Reason("unknown-outcomes", counts.unknown() + " outcomes could not be settled."));
    }
    if (counts.committed() != verified) {
      gaps.add(
          new Reason(
              "records-lost",
              "The log counts %d committed transfers, and the audit verified %d."
                  .formatted(counts.committed(), verified)));
    }
    RunSpec spec = parts.spec();
    double needed = Math.max(1, spec.minLoad() * spec.rate() * spec.duration().toMillis() / 1000);
    if (counts.committed() < needed) {
      gaps.add(
          new Reason(
              "too-little-load",
              String.format(
                  Locale.ROOT,
                  "%,d transfers committed, and a pass needs %,.0f. All of them were verified.",
                  counts.committed(),
                  Math.ceil(needed))));
    }
    return gaps;
  }

  private Reason stalled(Audit audit) {
    String waitingFor = audit.waitingFor(last);
    if (waitingFor.isEmpty()) {
      waitingFor =
          parts.searches().owing() ? "the search that a failed check began" : "the intent log";
    }
    return new Reason(
        "closing-incomplete",
        "The closing audit could not finish. Every check had passed through version %d; it waited for %s."
            .formatted(audit.progress().version(), waitingFor));
  }

  /** A finding turns this into a fail: see {@link Facts#verdict}. */
  private Ending inconclusive(List<Reason> more) {
    List<Reason> reasons = new ArrayList<>(parts.keeper().facts().doubts());
    reasons.addAll(more);
    return new Ending(Verdict.INCONCLUSIVE, reasons);
  }
}

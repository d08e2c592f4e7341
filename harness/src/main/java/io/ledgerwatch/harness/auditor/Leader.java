package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.worker.Load;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One node's time as lead auditor: it takes the run through opening, load and closing. */
final class Leader {
  private static final Duration WINDOW = Duration.ofMillis(250);
  private static final Duration ROUND = Duration.ofMillis(500);
  private static final Duration CLOSING_ROUND = Duration.ofMillis(100);

  /**
   * A window is one piece of work for each partition, so a wide store gets longer windows and
   * rounds.
   */
  private static final int WIDE_PARTITIONS = 24;

  /** Machines of a fleet start at different moments, so the opening is given at least this long. */
  private static final Duration OPENING_WAIT = Duration.ofSeconds(90);

  /** How long load waits for the last worker nodes once it could start without them. */
  private static final long STRAGGLER_MILLIS = 10_000;

  /**
   * How long a new leader holds its backlog. By then its rivals have heard it and stepped down, and
   * it knows who is up. Otherwise each of them reads all of it alone, at the load's expense.
   */
  private static final Duration SETTLING_IN = Beat.PERIOD.multipliedBy(3);

  private final Scope scope;
  private final Parts parts;
  private final FactKeeper keeper;
  private final HeardMembers members;
  private final Clock wallClock;
  private final HeardWorkers workers;
  private final LogWatch log;
  private final Pacing pacing;
  private final Prober prober;
  private final Reviews reviews;
  private final Viewer viewer;
  private final List<Beat.Mark> inherited;
  private @Nullable Opening opening;
  private @Nullable Audit audit;
  private @Nullable Closing closing;
  private boolean settledIn;
  private boolean running;
  private long headway;

  /** Takes over, with the marks of the last beat that this node heard. */
  Leader(
      Scope scope, Parts parts, HeardMembers members, Clock wallClock, List<Beat.Mark> inherited) {
    this.scope = scope;
    this.parts = parts;
    this.keeper = parts.keeper();
    this.members = members;
    this.wallClock = wallClock;
    this.inherited = inherited;
    workers = new HeardWorkers(scope, parts.searches());
    log = new LogWatch(scope, parts);
    pacing = new Pacing(scope, parts, workers);
    prober = new Prober(scope, parts);
    reviews = new Reviews(scope, parts);
    viewer = new Viewer(parts, workers, log);
    scope.schedule(SETTLING_IN, this::settleIn);
    boolean wide = parts.store().partitions().size() > WIDE_PARTITIONS;
    scope.every(wide ? WINDOW.multipliedBy(2) : WINDOW, this::mark);
    scope.every(wide ? ROUND.multipliedBy(2) : ROUND, this::round);
  }

  void depose() {
    scope.close();
    parts.searches().depose();
    parts.pool().retire();
  }

  void hear(Beat.Reply reply) {
    reply.workers().forEach(workers::hear);
  }

  /** Moves the run on by some time. */
  void tick(long millis) {
    Facts facts = keeper.facts();
    if (facts.phase() == Phase.ENDED) {
      running = false;
      return;
    }
    parts.pool().review(members.hands());
    // Time in which this node is cut off from the store is never held against the run.
    long stalled = parts.heartbeat().reachesStore() ? millis : 0;
    Progress progress = facts.progress();
    if (progress == null) {
      open(millis, stalled);
      return;
    }
    Audit current = auditFrom(progress);
    if (facts.phase() == Phase.CLOSING || !facts.clean() || loadIsOver(facts)) {
      close(current, millis, stalled);
    } else if (facts.phase() == Phase.LOAD) {
      load(current, millis, stalled);
    } else {
      start(millis, stalled);
    }
    advance(current);
  }

  Beat beat(Claim claim) {
    Audit current = audit;
    Map<String, Beat.Cleared> cleared = current == null ? Map.of() : current.cleared();
    parts.pool().release(cleared);
    List<Beat.Mark> marks = current == null ? inherited : current.marksToHandOn();
    return new Beat(claim, keeper.facts(), keeper.view(), order(), marks, cleared);
  }

  /** Brings this node's view of the run up to date, unless the run has ended. */
  void look(String self) {
    if (keeper.facts().phase() != Phase.ENDED) {
      keeper.see(view(self));
    }
  }

  private Load.Order order() {
    boolean over = keeper.facts().phase().compareTo(Phase.CLOSING) >= 0;
    Load.Mode mode = over ? Load.Mode.STOP : running ? Load.Mode.RUN : Load.Mode.PAUSE;
    return new Load.Order(
        mode, pacing.rateOfEachNode(), parts.heartbeat().version(), parts.pin().version());
  }

  private void mark() {
    if (keeper.facts().phase() == Phase.ENDED) {
      return;
    }
    OptionalLong last = closing == null ? OptionalLong.empty() : closing.wantedMarker();
    scope.when(
        parts.heartbeat().send(),
        (version, failure) -> {
          if (failure == null && audit != null) {
            if (closing == null) {
              audit.mark(version, false);
            } else {
              closing.mark(audit, version, last);
            }
            advance(audit);
          }
        });
  }

  private void advance(Audit current) {
    if (settledIn) {
      current.advance();
    }
  }

  private void round() {
    Facts facts = keeper.facts();
    if (facts.phase() == Phase.ENDED || audit == null) {
      return;
    }
    boolean searching = !parts.searches().idle() || !facts.findings().isEmpty();
    parts.pin().renew(members.savedTwice(), searching);
    if (parts.pin().version() > 0) {
      parts.ledger().trim(parts.pin().version());
    }
    reviews.round();
    if (closing == null) {
      log.round(false);
    }
    probe();
  }

  private void settleIn() {
    settledIn = true;
    probe();
  }

  private void probe() {
    boolean loading = keeper.facts().phase() == Phase.LOAD;
    if (settledIn && loading && audit != null && !parts.searches().owing()) {
      prober.probe(parts.pin().version(), audit.firstWindowEnd());
    }
  }

  private void open(long millis, long stalled) {
    opening = opening == null ? new Opening(scope, parts) : opening;
    RunClock clock = waited(millis, stalled, opening.headway());
    if (!keeper.facts().clean() && !parts.searches().owing()) {
      end(new Ending(Verdict.INCONCLUSIVE, keeper.facts().doubts()));
    } else if (clock.stalledMillis() > openingLimitMillis()) {
      endUnopened("The opening audit could not finish. It waited for: " + opening.waitingFor());
    }
  }

  private void start(long millis, long stalled) {
    RunClock clock = waited(millis, stalled, workers.able());
    int able = workers.able();
    if (able == parts.spec().workerNodes().size()
        || (able > 0 && clock.stalledMillis() > STRAGGLER_MILLIS)) {
      keeper.learn(Facts.NONE.with(Phase.LOAD).with(clock.started(wallClock.instant())));
      running = true;
    } else if (clock.stalledMillis() > openingLimitMillis()) {
      endUnopened("Load never started: no worker node could open a stream and reach the store.");
    }
  }

  private void load(Audit current, long millis, long stalled) {
    RunClock clock = keeper.facts().clock();
    Reason pause = pacing.pause(current);
    running = pause == null;
    if (pause == null) {
      set(clock.loaded(millis, parts.spec().duration().toMillis()));
    } else if (set(clock.paused(millis, stalled, pause)).stalledMillis()
        > parts.spec().maxPause().toMillis()) {
      keeper.doubt(
          new Reason(
              pause.code(),
              "Load was paused for longer than the plan allows. %s Every check had passed through version %d."
                  .formatted(pause.text(), current.progress().version())));
    }
  }

  private void close(Audit current, long millis, long stalled) {
    if (closing == null) {
      Closing begun = new Closing(scope, parts, log, reviews);
      closing = begun;
      running = false;
      keeper.learn(Facts.NONE.with(Phase.CLOSING));
      scope.every(CLOSING_ROUND, () -> closingRound(begun));
      headway = -1;
    }
    current.hurry();
    waited(millis, stalled, closing.headway(current));
    if (parts.heartbeat().reachesStore()) {
      closing.ending(current).ifPresent(this::end);
    }
  }

  private void closingRound(Closing begun) {
    if (keeper.facts().phase() != Phase.ENDED) {
      log.round(begun.sealsEveryStream());
    }
  }

  /** The audit under way, or a new one if another leader has verified more than it has. */
  private Audit auditFrom(Progress progress) {
    if (opening != null) {
      opening.close();
      opening = null;
    }
    if (audit == null || audit.progress().version() < progress.version()) {
      List<Beat.Mark> marks = audit == null ? inherited : audit.marksToHandOn();
      if (audit != null) {
        audit.close();
      }
      audit = new Audit(scope, parts, progress, marks);
      if (closing != null) {
        closing.forgetMarker();
      }
    }
    return audit;
  }

  private boolean loadIsOver(Facts facts) {
    return facts.clock().loadMillis() >= parts.spec().duration().toMillis();
  }

  private long openingLimitMillis() {
    return Math.max(OPENING_WAIT.toMillis(), parts.spec().maxPause().toMillis());
  }

  private RunClock waited(long millis, long stalled, long headwayNow) {
    boolean moved = headwayNow != headway;
    headway = headwayNow;
    return set(keeper.facts().clock().waited(millis, stalled, moved));
  }

  private RunClock set(RunClock clock) {
    keeper.learn(Facts.NONE.with(clock));
    return clock;
  }

  private void endUnopened(String why) {
    end(new Ending(Verdict.INCONCLUSIVE, List.of(new Reason("opening-incomplete", why))));
  }

  private void end(Ending ending) {
    keeper.see(view(keeper.view().leader()));
    keeper.learn(Facts.NONE.with(ending));
    if (audit != null) {
      audit.close();
    }
  }

  private LeaderView view(String self) {
    return viewer.view(self, audit, closing != null);
  }
}

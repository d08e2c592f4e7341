package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.borrowed.EarlierSlots;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Duty;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.LeftAccounts;
import io.ledgerwatch.harness.facts.Owed;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Tails;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.CallsToWait;
import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Readers;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes what readers and workers suspect into an auditor's facts, and files what is proven. */
final class ReadLink implements Readers.Listener {
  private static final Duration PERIOD = Duration.ofMillis(50);

  /** Each change to the facts is saved, so under load the reading is added only so often. */
  private static final int PERIODS_UNDER_LOAD = 4;

  /** The load goes on until its reading is known, so near its end the reading is added at once. */
  private static final long LAST_MILLIS = 1000;

  private static final Duration LEARN_PERIOD = Duration.ofMillis(250);

  /** A little longer than from one of a reader's calls to the next, as other nodes hear them. */
  private static final long WAIT_NANOS = Duration.ofMillis(300).toNanos();

  private final Loop loop;
  private final Store store;
  private final OpenFeeds feeds;
  private final FactKeeper keeper;
  private final SuspicionBook book;
  private final UnjudgedChanges changes;

  /** By their subject, how many wrong reads this process has filed. */
  private final Map<String, Long> filed = new HashMap<>();

  private long periods;
  private CallsToWait calls;
  private long waitUntil;
  private volatile Optional<Reading> due = Optional.empty();
  private volatile LeftAccounts left;
  private volatile boolean underLoad;
  private volatile long verifiedWindow;
  private volatile Heartbeat verifiedHeartbeat = Heartbeat.NONE;
  private volatile Map<String, Long> verifiedPositions = Map.of();
  private volatile @Nullable Instant loadStartedAt;
  private volatile @Nullable Readers readers;

  /** Takes the store as its adapter gives it. */
  ReadLink(Loop loop, Store store, FactKeeper keeper, SuspicionBook book, UnjudgedChanges changes) {
    this.changes = changes;
    this.book = book;
    this.loop = loop;
    this.store = store;
    this.keeper = keeper;
    feeds = new OpenFeeds(store, loop::nanoTime);
    calls = keeper.facts().part(CallsToWait.NONE);
    waitUntil = loop.nanoTime();
    left = keeper.facts().part(LeftAccounts.NONE);
    loop.every(
        PERIOD,
        () -> {
          left = keeper.facts().part(LeftAccounts.NONE);
          readBook();
        });
  }

  /** Through this, the readers learn which feeds they can share. */
  Store storeForTheAudit(Bank bank) {
    return EarlierSlots.holders(store).isEmpty()
        ? feeds
        : new WithoutLeftAccounts(feeds, bank, () -> left);
  }

  /** Starts this node's readers, on a loop that nothing else holds up. */
  void start(RunSpec spec, Network network, Loop own, RunTime time, BooleanSupplier leads) {
    TimeLag lag = new TimeLag(network, loop, time, Roster.of(spec).candidates(), leads);
    loop.every(PERIOD, () -> lag.tick(keeper.view().leader()));
    InstantSource clock = () -> now(time, lag);
    keeper.learn(Facts.of(Owed.duty(Duty.READS, store.copies())));
    keeper.learn(Facts.of(Reading.NONE));
    keeper.learn(Facts.of(Reading.owedFor(spec.duration())));
    loop.every(PERIOD, this::tellReaders);
    loop.every(LEARN_PERIOD, () -> learn(spec.duration()));
    own.execute(
        () ->
            readers =
                new Readers(
                    spec,
                    network,
                    own,
                    store,
                    feeds::has,
                    clock.withZone(ZoneOffset.UTC),
                    () -> lag.millis().orElse(0),
                    () -> due,
                    () -> underLoad,
                    book,
                    this));
  }

  /** Brings this node's own book and its facts up to date with each other. */
  void readBook() {
    hear(book.all());
    book.hear(known(), moment());
    if (keeper.facts().filings().isEmpty()) {
      known().open().forEach(this::file);
    }
  }

  /** Takes a node's suspicions. Once the run has failed only the proven ones matter. */
  void hear(Suspicions told) {
    told.open().forEach(this::file);
    if (keeper.facts().filings().isEmpty() && !told.equals(known().of(told.raised().keySet()))) {
      keeper.learn(Facts.of(told));
    }
  }

  Suspicions known() {
    return keeper.facts().part(Suspicions.NONE);
  }

  /** Whether some node's reader has just said that it is behind. */
  boolean loadMustWait() {
    return loop.nanoTime() - waitUntil < 0;
  }

  SuspicionBook.Moment moment() {
    Progress progress = keeper.facts().progress();
    return new SuspicionBook.Moment(
        progress == null ? 0 : progress.position(),
        progress == null ? 0 : progress.window(),
        keeper.facts().part(Tails.NONE).tokens());
  }

  /** The run's own time, which no fault of a wall clock moves; the epoch until it is known. */
  private Instant now(RunTime time, TimeLag lag) {
    Instant start = loadStartedAt;
    // After every node has been down, the time from a disk would hide for how long.
    // A read that is dated by late word would likewise seem to lie within its copy's outage.
    long millis = time.mayBeStale() || lag.millis().isEmpty() ? RunTime.UNKNOWN : time.best();
    return start == null || millis == RunTime.UNKNOWN ? Instant.EPOCH : start.plusMillis(millis);
  }

  private void tellReaders() {
    Facts facts = keeper.facts();
    loadStartedAt = facts.clock().loadStartedAt();
    verifiedWindow = facts.verifiedWindow();
    Progress progress = facts.progress();
    verifiedHeartbeat = progress == null ? Heartbeat.NONE : progress.heartbeat();
    verifiedPositions = progress == null ? Map.of() : progress.positions();
    due = Optional.of(facts.part(Reading.NONE)).filter(any -> isDue());
    underLoad = facts.phase() == Phase.LOAD && !facts.clock().paused();
    if (!facts.part(CallsToWait.NONE).equals(calls)) {
      calls = facts.part(CallsToWait.NONE);
      waitUntil = loop.nanoTime() + WAIT_NANOS;
    }
  }

  private boolean isDue() {
    return keeper.facts().progress() != null && keeper.facts().phase() != Phase.ENDED;
  }

  private void learn(Duration planned) {
    Readers started = readers;
    boolean inTurn =
        ++periods % PERIODS_UNDER_LOAD == 0
            || keeper.facts().phase() == Phase.CLOSING
            || keeper.facts().clock().loadMillis() > planned.toMillis() - LAST_MILLIS;
    if (started != null && isDue() && inTurn) {
      Reading reading = started.reading();
      // Reads count only together with what looked wrong in them.
      readBook();
      keeper.learn(Facts.of(reading));
      reading.passedOver().forEach(sentence -> keeper.learn(Facts.excluding(sentence)));
    }
  }

  @Override
  public void takenBack(TransferId transfer) {
    loop.execute(() -> keeper.learn(Witnesses.told(List.of(transfer), List.of())));
  }

  @Override
  public void changed(List<BalanceChange> seen) {
    changes.add(seen);
  }

  @Override
  public void listed(List<FirstLists.Listing> stretches) {
    loop.execute(
        () -> {
          // After a failed check nothing is verified, so they would only pile up.
          if (keeper.facts().suspicion() == null && keeper.facts().filings().isEmpty()) {
            keeper.learn(Facts.of(new FirstLists(verifiedWindow, stretches)));
            if (keeper.facts().part(FirstLists.NONE).isFull()) {
              keeper.learn(Facts.excluding(FirstLists.OVERFLOW));
            }
          }
        });
  }

  @Override
  public void behind() {
    loop.execute(() -> keeper.learn(Facts.of(keeper.facts().part(CallsToWait.NONE).next())));
  }

  @Override
  public void suspected(Suspicions theirs) {
    loop.execute(() -> hear(theirs));
  }

  @Override
  public long verifiedPosition(String copy) {
    return verifiedPositions.getOrDefault(copy, 0L);
  }

  @Override
  public Heartbeat verifiedHeartbeat() {
    return verifiedHeartbeat;
  }

  @Override
  public long verifiedWindow() {
    return verifiedWindow;
  }

  /** The changes that the leader is to be sent now. */
  List<BalanceChange> takeChanges() {
    return changes.take(keeper.facts().verifiedWindow(), keeper.facts().part(JudgedChanges.NONE));
  }

  /** For a new leader, and for the last word before a verdict. */
  void sendChangesAgain() {
    changes.sendAgain();
  }

  /** Reads that go on are filed again, at the place where they were first filed. */
  private void file(Suspicion one) {
    if (!(one.stage() instanceof Suspicion.Proven proven)
        || proven.reads().reads() <= filed.getOrDefault(proven.reads().subject(), 0L)) {
      return;
    }
    WrongReads found = proven.reads();
    filed.put(found.subject(), found.reads());
    ReadsExhibit exhibit =
        keeper.facts().filings().stream()
            .filter(filing -> filing.exhibit().subject().equals(found.subject()))
            .map(filing -> (ReadsExhibit) filing.exhibit())
            .map(old -> new ReadsExhibit(found, old.after(), old.through(), old.missed()))
            .findFirst()
            .orElseGet(() -> placed(found, one.after()));
    keeper.file(List.of(exhibit), Check.PROBE, keeper.now(), List.of());
  }

  /** A read with no position on the members gets its upper bound later, from the leader. */
  private ReadsExhibit placed(WrongReads found, long after) {
    long position = found.rows().get(0).position();
    return position > 0 && found.copy() != null && hasMembersPositions(found.copy())
        ? new ReadsExhibit(found, position - 1, position)
        : new ReadsExhibit(found, after, Finding.UNBOUNDED);
  }

  private boolean hasMembersPositions(String copy) {
    return !store.kind(copy).downstream()
        && (store.promises().contains(Promise.SAME_POSITIONS)
            || copy.equals(store.copies().get(0)));
  }
}

package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The suspicions that wait for a search, the certain ones first, then by version. Searches go on
 * after their node has stopped leading: the rows of a wrong read may be nowhere else.
 */
final class Searches {
  private static final Logger LOG = LoggerFactory.getLogger(Searches.class);

  /** Copies report a window within moments of each other, and the earliest should go first. */
  private static final Duration GATHER = Duration.ofMillis(100);

  private static final Duration RETRY = Duration.ofMillis(300);
  private static final int ATTEMPTS_WHEN_DEPOSED = 30;
  private static final int MAX_TENTATIVE = 64;
  private static final int MAX_PARKED = 64;

  private final Loop loop;
  private final Investigator investigator;
  private final Executor thread;
  private final FactKeeper keeper;
  private final List<Search> waiting = new ArrayList<>();
  private final Set<Suspicion.Dispute> disputes = new HashSet<>();

  /** The ids of the findings that the investigator has made or been given. */
  private final Set<String> onFile = new HashSet<>();

  /** Searches that found a violation without some copy, and wait for that copy. */
  private final List<Search> parked = new ArrayList<>();

  private @Nullable Search running;
  private boolean deposed;
  private long finished;

  Searches(Loop loop, Investigator investigator, Executor thread, FactKeeper keeper) {
    this.loop = loop;
    this.investigator = investigator;
    this.thread = thread;
    this.keeper = keeper;
  }

  /**
   * Adds a check that has failed for certain. The next leader's reads may all be right, so it is
   * told. A difference from the ledger is not passed on: that leader meets it again, unless it was
   * only this one's view of the ledger that was out of date.
   */
  void add(Suspicion suspicion, long version) {
    if (!(suspicion instanceof Suspicion.Receipts || suspicion instanceof Suspicion.Balances)) {
      keeper.suspect(version);
    }
    enqueue(new Search(suspicion, version, false));
  }

  /** Adds a dispute, unless it has been added before. */
  void add(Suspicion.Dispute dispute) {
    if (disputes.add(dispute)) {
      add(dispute, Math.max(dispute.told().version(), dispute.settled().version()));
    }
  }

  /** Adds a difference that may be innocent, and will be raised again if it is not. */
  void addTentative(Suspicion suspicion, long version) {
    if (waiting.size() < MAX_TENTATIVE) {
      enqueue(new Search(suspicion, version, true));
    }
  }

  /** Whether the run has an entry that another leader made, and the investigator has not seen. */
  boolean lacksEntries() {
    return keeper.facts().findings().stream().anyMatch(one -> !onFile.contains(one.id()));
  }

  /** Resumes the searches that waited for some copies, and then reviews the run's entries. */
  void review(Set<String> returned) {
    for (Search search : List.copyOf(parked)) {
      if (!Collections.disjoint(search.missed, returned)) {
        parked.remove(search);
        waiting.add(search);
      }
    }
    List<Investigator.Case> cases =
        keeper.cases().stream().filter(one -> onFile.add(one.finding().id())).toList();
    enqueue(new Search(new Suspicion.Review(cases, returned), Long.MAX_VALUE, false));
  }

  /** For each copy that a search is waiting for, the least version that it needs. */
  Map<String, Long> awaited() {
    Map<String, Long> versions = new TreeMap<>();
    parked.forEach(one -> one.missed.forEach(copy -> versions.merge(copy, one.version, Math::min)));
    return versions;
  }

  boolean reviewing() {
    return (running != null && running.isReview()) || waiting.stream().anyMatch(Search::isReview);
  }

  /** Whether a check that failed for certain has no explanation yet. */
  boolean owing() {
    return (running != null && !running.tentative)
        || waiting.stream().anyMatch(search -> !search.tentative);
  }

  boolean idle() {
    return running == null && waiting.isEmpty();
  }

  /** How many searches have ended; it grows while they make headway. */
  long finished() {
    return finished;
  }

  void depose() {
    deposed = true;
    waiting.removeIf(search -> search.tentative || search.isReview());
  }

  private void enqueue(Search search) {
    waiting.removeIf(search::replaces);
    waiting.add(search);
    delay(search, GATHER);
  }

  private void delay(Search search, Duration delay) {
    search.dueAt = loop.nanoTime() + delay.toNanos();
    loop.schedule(delay, this::startNext);
  }

  private void startNext() {
    if (running != null) {
      return;
    }
    long now = loop.nanoTime();
    if (waiting.stream().noneMatch(search -> now - search.dueAt >= 0)) {
      return;
    }
    Search next =
        waiting.stream()
            .filter(search -> search.attempts == 0 || now - search.dueAt >= 0)
            .min(
                Comparator.<Search, Boolean>comparing(search -> search.tentative)
                    .thenComparingLong(search -> search.version))
            .orElseThrow();
    waiting.remove(next);
    running = next;
    LOG.info("Search of {} begins", next);
    long verified = Math.min(keeper.facts().verifiedThrough(), next.verified);
    loop.when(
        CompletableFuture.supplyAsync(
            () -> investigator.investigate(next.suspicion, verified), thread),
        (result, failure) -> {
          running = null;
          if (failure == null) {
            conclude(next, result);
          } else if (failure.getCause() instanceof StoreException cause) {
            interrupted(next, cause);
          } else {
            Threads.crash(failure);
          }
          startNext();
        });
  }

  private void conclude(Search search, Investigator.Result result) {
    LOG.info("Search of {}: {} {}", search, result.conclusion(), result.note());
    if (!result.cases().isEmpty()) {
      result.cases().forEach(one -> onFile.add(one.finding().id()));
      keeper.found(result.cases());
    }
    // A copy that answers but has lost the version is reviewed again and again. That is no headway.
    if (search.isReview()) {
      return;
    }
    switch (result.conclusion()) {
      case VIOLATION -> finish(search, result.missed());
      case NOTHING_YET -> retry(search, result.note());
      case RECORDS_LOST -> giveUp(search, "records-lost", result.note());
      case UNEXPLAINED -> giveUp(search, "unexplained", result.note());
    }
  }

  private void finish(Search search, Set<String> missed) {
    // A copy that keeps coming and going must not look like headway for ever.
    finished += search.missed.isEmpty() ? 1 : 0;
    search.missed = missed;
    if (!missed.isEmpty() && parked.size() < MAX_PARKED) {
      parked.add(search);
    }
  }

  private void interrupted(Search search, StoreException cause) {
    LOG.info("Search of {} cannot go on: {}", search, cause.getMessage());
    String note = "A check failed, and the search could not finish: " + cause.getMessage();
    if (cause.kind() == StoreException.Kind.COLLECTED) {
      giveUp(search, "history-lost", note);
    } else {
      retry(search, note);
    }
  }

  private void retry(Search search, String note) {
    search.attempts++;
    if (deposed && search.attempts > ATTEMPTS_WHEN_DEPOSED) {
      // The leader that took over reads the same windows, and meets any lasting fault itself.
      LOG.warn("Search of {} is left to the next leader: {}", search, note);
    } else if (!search.tentative && waiting.stream().noneMatch(search::replaces)) {
      waiting.add(search);
      delay(search, RETRY);
    }
  }

  private void giveUp(Search search, String code, String note) {
    finished++;
    // A deposed leader's ledger or pin may simply be out of date.
    boolean stale = deposed && !code.equals("unexplained");
    if (!search.tentative && !stale) {
      keeper.doubt(new Reason(code, note));
    }
  }

  private final class Search {
    final Suspicion suspicion;
    final long version;
    final boolean tentative;
    final long verified = keeper.facts().verifiedThrough();
    Set<String> missed = Set.of();
    long dueAt;
    int attempts;

    Search(Suspicion suspicion, long version, boolean tentative) {
      this.suspicion = suspicion;
      this.version = version;
      this.tentative = tentative;
    }

    boolean isReview() {
      return suspicion instanceof Suspicion.Review;
    }

    /** A later suspicion of the same window and kind holds all that the earlier one did. */
    boolean replaces(Search earlier) {
      boolean ofWindow =
          suspicion instanceof Suspicion.History || suspicion instanceof Suspicion.Snapshot;
      return ofWindow
          && version == earlier.version
          && suspicion.getClass().equals(earlier.suspicion.getClass());
    }

    @Override
    public String toString() {
      return suspicion instanceof Suspicion.Review review
          ? "the entries, with " + review.returned()
          : suspicion.getClass().getSimpleName() + " at " + version;
    }
  }
}

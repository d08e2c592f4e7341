package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node starts a round, and how large it is.
 *
 * <p>The ordered rate earns credit and commits spend it. A round draws enough attempts to spend the
 * credit at the share of them that has lately committed. The attempts in flight are also limited.
 * The limit grows while rounds press against it, and shrinks while the store is slow or next to
 * nothing commits.
 *
 * <p>In a small bank, a round of chained transfers commits nearly whole or hardly at all. There a
 * node draws just what it is owed, one round at a time, and after a win it lets the others go.
 */
final class Pacer {
  /** What {@link #nanosUntilDue} gives when it is not time that is lacking. */
  static final long NEVER = Long.MAX_VALUE;

  private static final double NANOS_PER_SECOND = 1e9;

  /**
   * Messages cost more than transfers. So a paced round that is not full waits for this many and
   * for the shortest gap, or else for the longest gap.
   */
  private static final int WORTHWHILE_ROUND = 128;

  /** Each step takes a round whole, so a larger one would only be open to conflicts for longer. */
  private static final int LARGEST_ROUND = 5000;

  /** Each round may be a call to every shard, so more nodes than this send larger ones. */
  private static final int FEW_NODES = 8;

  private static final int LARGEST_ROUND_OF_MANY = 8192;

  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(35);
  private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Each round of each node may be a call to every shard, so many nodes have longer gaps. */
  private static final long GAP_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(4);

  /** Hot accounts commit once a round, so below this share of commits the gaps shrink with it. */
  private static final double CONTENDED_SHARE = 0.4;

  /** Bounds the attempts, both for each commit that is made and for each that is ordered. */
  private static final double MIN_SHARE = 1.0 / 32;

  /** How much of its weight in the share a round keeps, at each later one. */
  private static final double MEMORY = 0.9;

  /** Stalls up to this long are made up afterwards. */
  private static final double MAX_CREDIT_SECONDS = 2;

  private static final double HELD_CREDIT_SECONDS = 0.3;

  /** Makes up for the transfers that are still owed or in flight when the load ends. */
  private static final double HEAD_START_SECONDS = 0.1;

  private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A racing round costs two more calls, so all nodes together have one at most this often. */
  private static final long RACE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** It also takes the turn of a round with chains, so that many of those come in between. */
  private static final int CHAINED_ROUNDS_FOR_A_RACE = 20;

  /** A round that lost requests have broken is followed by one of so many times what it won. */
  private static final int AFTER_A_BREAK = 4;

  private static final int LEAST_AFTER_A_BREAK = 64;

  private final Limit limit;

  /** What was in flight as each open round began. Rounds end in about that order. */
  private final Queue<Integer> begunWith = new ArrayDeque<>();

  private final int otherNodes;
  private final long minGapNanos;
  private final boolean chains;

  /** So many transfers nearly always include two that share an account. */
  private final int enoughToShare;

  private double rate;
  private boolean hasRun;
  private long runUntil;
  private boolean held;
  private long heldSince;
  private double credit;
  private long earnedAt;
  private long startedAt;
  private long notBefore;
  private long racedAt;
  private long lastStoreNanos;
  private double recentAttempts = 1;
  private double recentCommits = 1;
  private int longestChain = LARGEST_ROUND_OF_MANY;
  private int inFlight;
  private long commits;

  Pacer(RunSpec spec, boolean storeTakesChains, long now) {
    Bank bank = spec.bank();
    int workerNodes = spec.workerNodes().size();
    boolean mayChain = storeTakesChains && !bank.terms().custom();
    // Every transfer with a fee writes one of a few accounts, as in a small bank.
    boolean fewAccounts = bank.terms().fee() > 0 && !bank.terms().custom();
    long accounts =
        fewAccounts ? Math.min(bank.accounts(), 2 * bank.terms().feeAccounts()) : bank.accounts();
    limit = new Limit(accounts, mayChain, spec.likelyInFlight() / workerNodes);
    enoughToShare = (int) Math.ceil(2 * Math.sqrt((double) accounts));
    otherNodes = workerNodes - 1;
    minGapNanos =
        Math.max(MIN_GAP_NANOS, Math.min(MAX_GAP_NANOS / 2, workerNodes * GAP_NANOS_PER_NODE));
    chains = mayChain && limit.isSmallBank();
    runUntil = now;
    earnedAt = now;
    startedAt = now;
    notBefore = now;
    racedAt = now;
  }

  /** In a large bank only the hottest accounts would form chains, and most of those are stale. */
  boolean chains() {
    return chains;
  }

  /** Runs at this rate, where 0 is as fast as possible, for this long from now. */
  void run(long now, double newRate, long leaseNanos) {
    earn(now);
    rate = newRate;
    runUntil = now + leaseNanos;
    if (!hasRun) {
      hasRun = true;
      credit = rate * HEAD_START_SECONDS;
    }
  }

  /** Keeps only the credit that its next rounds need, and no debt from a higher rate. */
  void forgetStalls() {
    double slack = rate * HELD_CREDIT_SECONDS;
    credit = Math.max(-slack, Math.min(credit, 1 + inFlight * expectedShare() + slack));
  }

  boolean runs(long now) {
    return runUntil - now > 0;
  }

  /** While it is held it starts no round, and goes on earning credit. */
  void hold(boolean holds, long now) {
    heldSince = held ? heldSince : now;
    held = holds;
  }

  /** Whether it has been held for longer than is made up, so that the time is a pause. */
  boolean isHeldForLong(long now) {
    return held && now - heldSince > MAX_CREDIT_SECONDS * NANOS_PER_SECOND;
  }

  long commits() {
    return commits;
  }

  void pause(long now) {
    earn(now);
    runUntil = now;
  }

  /** How long until the next round may start; 0 if it may now. */
  long nanosUntilDue(long now) {
    earn(now);
    if (!runs(now) || held || !hasRoom()) {
      return NEVER;
    }
    long wait = notBefore - now;
    if (rate > 0) {
      long worthwhile = Math.max(gapLeft(minGapNanos, now), nanosToEarn(WORTHWHILE_ROUND));
      long overdue = Math.max(gapLeft(MAX_GAP_NANOS, now), nanosToEarn(1));
      wait = Math.max(wait, Math.min(nanosToEarn(largestRound()), Math.min(worthwhile, overdue)));
    }
    return Math.max(0, wait);
  }

  /** What the next round waits for, if it is not due. */
  Holdup.Cause hold(long now) {
    if (!runs(now)) {
      return Holdup.Cause.PAUSE;
    }
    return held ? Holdup.Cause.READERS : hasRoom() ? Holdup.Cause.RATE : Holdup.Cause.ANSWERS;
  }

  int roundSize() {
    double wanted = rate == 0 ? largestRound() : credit / expectedShare() - inFlight;
    return (int) Math.max(1, Math.min(wanted, Math.min(longestChain, largestRound())));
  }

  /**
   * How many slots a far store's attempts may need, and 0 for a near one. A slot is still taken
   * while its outcome goes to the log.
   */
  long slotsForTheDistance() {
    return limit.isFar() ? 2L * limit.attempts(mostOwed()) : 0;
  }

  /** Says whether the round that starts now is a {@link Sharing#RACING racing} one. */
  boolean takesARace(long now) {
    long gap = Math.max(RACE_GAP_NANOS, chains ? lastStoreNanos * CHAINED_ROUNDS_FOR_A_RACE : 0);
    boolean due = now - racedAt >= gap * (otherNodes + 1);
    racedAt = due ? now : racedAt;
    return due;
  }

  /** A racing round has no chains, so in a small bank most of a larger one would be left out. */
  int racingRoundSize() {
    return chains ? Math.min(roundSize(), enoughToShare) : roundSize();
  }

  void started(long now, int size) {
    inFlight += size;
    begunWith.add(inFlight);
    startedAt = now;
    if (rate > 0) {
      notBefore = now + (long) (size * MIN_SHARE / rate * NANOS_PER_SECOND);
    }
  }

  void waitUntil(long time) {
    notBefore = time - notBefore > 0 ? time : notBefore;
  }

  /**
   * Takes the result of a round.
   *
   * @param inDoubt these count as committed, until {@link #abortedAfterAll} says otherwise
   * @param storeNanos the time from its read to its outcomes
   */
  void finished(int size, int won, int inDoubt, long storeNanos, long now) {
    int committed = won + inDoubt;
    lastStoreNanos = storeNanos;
    inFlight -= size;
    commits += committed;
    credit -= rate == 0 ? 0 : committed;
    double memory = chains ? 0 : MEMORY;
    recentAttempts = recentAttempts * memory + size;
    recentCommits = recentCommits * memory + committed;
    if (limit.isSlow(storeNanos) || recentCommits < recentAttempts * MIN_SHARE) {
      limit.shrink(size);
    } else if (committed > 0 && size * 2 > largestRound()) {
      limit.grow(size, mostOwed());
    }
    limit.leapIfFar(begunWith.remove(), storeNanos);
    // A lost request takes all that is chained to it along, so a longer round would only be slower.
    longestChain =
        chains && inDoubt > 0
            ? Math.max(LEAST_AFTER_A_BREAK, AFTER_A_BREAK * won)
            : Math.min(LARGEST_ROUND_OF_MANY, 2 * longestChain);
    if (chains && rate > 0) {
      // Each of the others needs a turn, after the round that it has in flight and will lose.
      long turns = otherNodes == 0 ? 0 : otherNodes + 1;
      long yield = Math.min(MAX_YIELD_NANOS, storeNanos * turns) * won / size;
      notBefore = now + Math.max(notBefore - now, yield);
    }
  }

  /** Takes a round that the log or the store failed, which says nothing about conflicts. */
  void abandoned(int size, long now) {
    inFlight -= size;
    begunWith.remove();
    notBefore = now + REST_NANOS;
    limit.shrink(size);
  }

  void abortedAfterAll() {
    credit++;
  }

  private boolean hasRoom() {
    if (rate > 0 && chains) {
      return inFlight == 0;
    }
    // Another node's round keeps the store busy while this one logs.
    boolean oneRound = rate > 0 && limit.isSmallBank() && otherNodes > 0;
    return inFlight + roundSize() <= (oneRound ? largestRound() : limit.attempts(mostOwed()));
  }

  private int largestRound() {
    return Math.min(
        otherNodes < FEW_NODES ? LARGEST_ROUND : LARGEST_ROUND_OF_MANY, limit.round(mostOwed()));
  }

  private double mostOwed() {
    return rate * MAX_CREDIT_SECONDS;
  }

  private double expectedShare() {
    return chains ? 1 : share();
  }

  private double share() {
    return Math.max(MIN_SHARE, recentCommits / recentAttempts);
  }

  private long gapLeft(long gapNanos, long now) {
    return startedAt + (long) (gapNanos * Math.min(1, share() / CONTENDED_SHARE)) - now;
  }

  private long nanosToEarn(int attempts) {
    return (long)
        Math.ceil(((attempts + inFlight) * expectedShare() - credit) / rate * NANOS_PER_SECOND);
  }

  private void earn(long now) {
    long running = Math.max(0, Math.min(now - earnedAt, runUntil - earnedAt));
    credit = Math.min(Math.max(1, mostOwed()), credit + rate * running / NANOS_PER_SECOND);
    earnedAt = now;
  }
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.harness.facts.Part;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Question;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.Suspicion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads of copies that cannot read the past against their history, as soon as that has
 * been read. A balance that history lacks becomes a suspicion, which {@link DoubtAudit} proves once
 * the stored rows are known to be right. So does one whose history is gone before any leader has
 * judged it, though that proves nothing.
 *
 * <p>If a copy has no tokens to show a crash by, the log is asked first: a balance is excused if
 * transfers that got no reply, and did not last, would have made it.
 */
final class ReadAudit {
  private static final int MAX_WAITING = 200_000;
  private static final int MAX_ROWS = 4;

  /** Transfers that can add up to more sums than this explain next to any balance. */
  private static final int MAX_SUMS = 1 << 12;

  /** Verified windows stay, for readers that are away, until their states take 32 MiB. */
  private static final long MAX_KEPT_STATES = 1 << 22;

  /** What keeping a window costs besides its states, counted in states. */
  private static final int COST_OF_A_WINDOW = 20;

  private static final int LEAST_KEPT_WINDOWS = 16;

  /** A heartbeat can share its position with the commits on either side of it. */
  private static final int SLACK_WINDOWS = 2;

  /**
   * One window of one copy.
   *
   * @param states what the watched accounts held before and after each change, in order; null for a
   *     gap
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Listed(Heartbeat end, long @Nullable [] states) {
    boolean has(long state) {
      return states != null && Arrays.binarySearch(states, state) >= 0;
    }

    LongStream all() {
      return states == null ? LongStream.empty() : LongStream.of(states);
    }

    long cost() {
      return COST_OF_A_WINDOW + all().count();
    }
  }

  /** What history says of the two balances of a change. */
  private enum Match {
    NOT_YET,
    LISTED,
    UNLISTED,
    /** It is unlisted, and so is the heartbeat beside it. The copy's tokens must show why. */
    OFF_THE_CHAIN,
    /** The copy has legally dropped or replaced that stretch, or it was old when it was read. */
    NO_HISTORY
  }

  /**
   * Unlisted changes that stand or fall together.
   *
   * @param provable whether every window is known from which they could have shown a commit
   */
  private record Alike(String copy, @Nullable CopyState before, boolean provable, Match match) {}

  private record Life(String copy, String token) {}

  private final long start;
  private final Predicate<String> inOrder;
  private final Map<String, NavigableMap<Long, Listed>> histories = new HashMap<>();

  /** For each heartbeat, the window that was verified when it was acknowledged. */
  private final NavigableMap<Long, Long> verifiedAt = new TreeMap<>();

  private final Map<BalanceChange.Serial, BalanceChange> waiting = new LinkedHashMap<>();

  /** What earlier leaders have left of the windows through {@link #start}. */
  private final LastBalances inherited;

  /** Readers send each change until the facts have it among these. */
  private JudgedChanges done = JudgedChanges.NONE;

  /** By their ordinals, heartbeats that each copy has shown before its life ended. */
  private final Map<Life, NavigableMap<Long, Heartbeat>> shownAlive = new HashMap<>();

  /** For waiting changes of a copy with no tokens, the transfers that a crash may have undone. */
  private final Map<BalanceChange.Serial, Collection<Receipt>> undone = new HashMap<>();

  /** The changes for which that is still to be found out. */
  private final Set<BalanceChange.Serial> forTheLog = new HashSet<>();

  /**
   * The log forgets fenced transfers once they are verified, and a reader that stood still tells of
   * its changes later. So each is kept here, with the latest heartbeat when the log last had it.
   */
  private final Map<Receipt, Long> fencedEarlier = new HashMap<>();

  private final Consumer<Consumer<Collection<Receipt>>> fenced;
  private boolean lacksTokens;
  private boolean asksTheLog;
  private boolean didAVerifiedOne;
  private long keptStates;

  /** By window, the changes that were judged. They count once no other leader will judge them. */
  private final NavigableMap<Long, Integer> uncounted = new TreeMap<>();

  private boolean hasNews;
  private long lastVerified;

  /** The histories that it is given begin after this window. */
  private long knownAfter;

  /**
   * @param inOrder says whether a copy shows commits only in the order of its history
   * @param fenced finds the {@link FencedTransfers}, and passes them on some time later
   */
  ReadAudit(
      long start,
      LastBalances before,
      Predicate<String> inOrder,
      Consumer<Consumer<Collection<Receipt>>> fenced) {
    this.fenced = fenced;
    inherited = before;
    this.start = start;
    this.inOrder = inOrder;
    knownAfter = start;
  }

  void marked(long ordinal, long verified) {
    verifiedAt.put(ordinal, verified);
  }

  void history(String copy, Heartbeat end, @Nullable Set<Long> states) {
    Listed listed =
        new Listed(
            end, states == null ? null : states.stream().mapToLong(one -> one).sorted().toArray());
    histories.computeIfAbsent(copy, none -> new TreeMap<>()).put(end.ordinal(), listed);
    keptStates += listed.cost();
    hasNews = true;
  }

  /** {@code judged} are those that any leader has dealt with. */
  void add(List<BalanceChange> changes, JudgedChanges judged) {
    for (BalanceChange change : changes) {
      if (change.before() != null && !change.provisional()) {
        shownAlive(change.copy(), change.before())
            .put(change.livedThrough().ordinal(), change.livedThrough());
      } else {
        lacksTokens |= change.before() == null;
      }
      if (waiting.size() < MAX_WAITING
          && !done.has(change.serial())
          && !judged.has(change.serial())) {
        hasNews |= !change.equals(waiting.put(change.serial(), change));
      }
    }
  }

  private NavigableMap<Long, Heartbeat> shownAlive(String copy, CopyState state) {
    return shownAlive.computeIfAbsent(new Life(copy, state.life()), first -> new TreeMap<>());
  }

  /** Whether a change that was read before a window's heartbeat still waits for its history. */
  boolean waitsBefore(long window) {
    return waiting.values().stream().anyMatch(change -> change.since().ordinal() < window);
  }

  /**
   * @param changes how many were judged in the newly verified windows
   * @param handedOn what readers and the next leader need to know, once the suspicions are facts
   */
  record Judged(int changes, List<Suspicion> suspicions, List<Part<?>> handedOn) {}

  /** Judges the changes whose history has been read. */
  Judged judge(long verified) {
    List<Suspicion> suspicions = hasNews ? judgeWaiting() : List.of();
    hasNews = false;
    askTheLog(lacksTokens && verified > lastVerified);
    Map<Long, Integer> counted = uncounted.headMap(verified, true);
    int changes = counted.values().stream().mapToInt(Integer::intValue).sum();
    counted.clear();
    // Each change to the facts is saved, so these go with the progress unless that is past them.
    List<Part<?>> handedOn = new ArrayList<>();
    if (!done.equals(JudgedChanges.NONE) && (verified > lastVerified || didAVerifiedOne)) {
      handedOn.add(done);
    }
    didAVerifiedOne = false;
    if (verified > lastVerified) {
      balancesThrough(verified).ifPresent(handedOn::add);
      lastVerified = verified;
      forgetTheOldest();
    }
    return new Judged(changes, suspicions, handedOn);
  }

  private void askTheLog(boolean beforeItForgets) {
    if (asksTheLog || (forTheLog.isEmpty() && !beforeItForgets)) {
      return;
    }
    asksTheLog = true;
    Set<BalanceChange.Serial> asked = Set.copyOf(forTheLog);
    fenced.accept(
        transfers -> {
          asksTheLog = false;
          forTheLog.removeAll(asked);
          asked.forEach(serial -> undone.put(serial, transfers));
          long now = verifiedAt.isEmpty() ? start : verifiedAt.lastKey();
          transfers.forEach(one -> fencedEarlier.put(one, now));
          hasNews = true;
        });
  }

  private Optional<LastBalances> balancesThrough(long verified) {
    return histories.values().stream()
        .flatMap(history -> history.subMap(lastVerified, false, verified, true).values().stream())
        .map(window -> LastBalances.of(window.end().ordinal(), window.all()))
        .filter(some -> !some.equals(LastBalances.NONE))
        .reduce(LastBalances::merge);
  }

  private void forgetTheOldest() {
    Map.Entry<Long, Long> needed = verifiedAt.floorEntry(lastVerified - LEAST_KEPT_WINDOWS);
    while (keptStates > MAX_KEPT_STATES && needed != null && knownAfter < needed.getValue()) {
      knownAfter++;
      for (NavigableMap<Long, Listed> history : histories.values()) {
        Listed forgotten = history.remove(knownAfter);
        keptStates -= forgotten == null ? 0 : forgotten.cost();
      }
    }
    verifiedAt.headMap(knownAfter, true).clear();
    fencedEarlier.values().removeIf(ordinal -> ordinal <= knownAfter);
    shownAlive.values().forEach(shown -> shown.headMap(knownAfter, true).clear());
  }

  private List<Suspicion> judgeWaiting() {
    Map<Alike, List<BalanceChange>> unlisted = new LinkedHashMap<>();
    List<BalanceChange.Serial> dealtWith = new ArrayList<>();
    for (Iterator<BalanceChange> all = waiting.values().iterator(); all.hasNext(); ) {
      BalanceChange change = all.next();
      Match match = match(change);
      if (match != Match.NOT_YET) {
        all.remove();
        dealtWith.add(change.serial());
        didAVerifiedOne |= change.through() <= lastVerified;
      }
      if (match == Match.LISTED || match == Match.UNLISTED) {
        uncounted.merge(change.through(), 1, Integer::sum);
      }
      if (match == Match.UNLISTED || match == Match.OFF_THE_CHAIN) {
        Alike alike =
            new Alike(
                change.copy(),
                change.before(),
                !change.provisional() && earliestUnseen(change) >= knownAfter,
                match);
        unlisted.computeIfAbsent(alike, first -> new ArrayList<>()).add(change);
      }
    }
    undone.keySet().retainAll(waiting.keySet());
    done = done.merge(JudgedChanges.of(dealtWith));
    return unlisted.entrySet().stream()
        .map(one -> suspicion(one.getKey(), one.getValue()))
        .toList();
  }

  private Match match(BalanceChange change) {
    NavigableMap<Long, Listed> history =
        histories.getOrDefault(change.copy(), Collections.emptyNavigableMap());

    if (history.higherKey(change.since().ordinal()) == null) {
      return Match.NOT_YET;
    }
    Long end = history.ceilingKey(change.through());
    Collection<Listed> windows =
        history
            .subMap(earliestUnseen(change), false, end == null ? Long.MAX_VALUE : end, true)
            .values();
    boolean beforeThisLeader = earliestUnseen(change) < start;
    LongPredicate isListed =
        balance -> {
          long state = Watched.state(change.account(), balance);
          return windows.stream().anyMatch(window -> window.has(state))
              || (beforeThisLeader
                  && inherited.has(state, change.since().ordinal(), change.through()));
        };
    if (isListed.test(change.from()) && isListed.test(change.to())) {
      return Match.LISTED;
    }
    if (end == null) {
      return Match.NOT_YET;
    }
    Listed shown = history.get(change.until().ordinal());
    // A heartbeat that is not in the history was shown on a branch that a failover dropped.
    boolean dropped =
        shown == null
            ? change.before() == null && change.until().ordinal() > knownAfter
            : !shown.end().equals(change.until());
    if ((dropped && (change.before() == null || change.provisional()))
        || (change.old() && earliestUnseen(change) < knownAfter)
        || windows.stream().anyMatch(window -> window.states() == null)) {
      return Match.NO_HISTORY;
    }
    if (dropped) {
      return Match.OFF_THE_CHAIN;
    }
    return change.provisional() ? unlessUndone(change, isListed) : Match.UNLISTED;
  }

  private Match unlessUndone(BalanceChange change, LongPredicate isListed) {
    Collection<Receipt> transfers = undone.get(change.serial());
    if (transfers == null) {
      forTheLog.add(change.serial());
      return Match.NOT_YET;
    }
    List<Receipt> all = new ArrayList<>(transfers);
    fencedEarlier.forEach(
        (transfer, listedAt) -> {
          if (listedAt >= change.since().ordinal()
              && transfer.move(change.account()) != 0
              && !transfers.contains(transfer)) {
            all.add(transfer);
          }
        });
    Set<Long> sums = new HashSet<>(Set.of(0L));
    for (Receipt transfer : all) {
      long move = transfer.move(change.account());
      sums.addAll(move == 0 ? List.of() : sums.stream().map(sum -> sum + move).toList());
      if (sums.size() > MAX_SUMS) {
        return Match.NO_HISTORY;
      }
    }
    LongPredicate couldBeShown =
        balance -> sums.stream().anyMatch(sum -> isListed.test(balance - sum));
    // History lists no balance of an account that only undone transfers have moved.
    boolean byThemAlone =
        sums.stream().anyMatch(sum -> sums.contains(sum + change.to() - change.from()));
    return byThemAlone || (couldBeShown.test(change.from()) && couldBeShown.test(change.to()))
        ? Match.NO_HISTORY
        : Match.UNLISTED;
  }

  /**
   * The window through which the first read held every commit. A member may show a commit late, but
   * only while its outcome is open, and until then its window is not verified.
   */
  private long earliestUnseen(BalanceChange change) {
    Map.Entry<Long, Long> marked = verifiedAt.floorEntry(change.since().ordinal());
    if (marked == null) {
      return change.since().ordinal() > start ? start : -1;
    }
    return inOrder.test(change.copy())
        ? Math.max(marked.getValue(), change.since().ordinal() - SLACK_WINDOWS)
        : marked.getValue();
  }

  private Suspicion suspicion(Alike alike, List<BalanceChange> changes) {
    BalanceChange first = changes.get(0);
    List<WrongReads.Row> rows =
        changes.stream()
            .limit(MAX_ROWS)
            .map(
                change ->
                    new WrongReads.Row(
                        WrongReads.How.NO_SUCH_CHANGE,
                        change.account(),
                        0,
                        Long.toString(change.to()),
                        Long.toString(change.from())))
            .toList();
    long answers = changes.stream().mapToLong(BalanceChange::atMillis).distinct().count();
    BalanceChange last = Collections.max(changes, Comparator.comparingLong(BalanceChange::through));
    long millis = Math.max(0, changes.get(changes.size() - 1).atMillis() - first.atMillis());
    WrongReads reads = new WrongReads(alike.copy, answers, millis, rows);
    ReadDoubt doubt = new ReadDoubt(reads, first.since(), last.until(), null, false);
    Suspicion.Stage stage = stage(alike, doubt, last.through());
    String origin = "%s at %d ms".formatted(reads.subject(), first.atMillis());
    return new Suspicion(origin, 1, alike.copy, first.since().floor(), stage);
  }

  /** A crash excuses nothing if the copy is known to have lived on until a later heartbeat. */
  private Suspicion.Stage stage(Alike alike, ReadDoubt doubt, long through) {
    Question question =
        alike.provable
            ? new Question.NextHeartbeat(doubt, through)
            : new Question.Unanswerable(doubt.read());
    if (alike.before == null) {
      return alike.provable ? doubt : question;
    }
    if (alike.match == Match.OFF_THE_CHAIN) {
      return doubt.in(alike.before).ifOffTheChain().orElseThrow();
    }
    Map.Entry<Long, Heartbeat> later = shownAlive(alike.copy, alike.before).ceilingEntry(through);
    return alike.provable && later != null
        ? doubt.endingAt(later.getValue()).in(alike.before)
        : new Question.UnlessCrashed(alike.before, question);
  }
}

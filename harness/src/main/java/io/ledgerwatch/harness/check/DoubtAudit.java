package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges the suspicions that the store has left to the audit. A leg was misread if the account's
 * history never goes back to the balance that was read. Any other row was if the copy has passed
 * its checks there. A suspicion that cannot be judged stays open, however usual its read is.
 */
final class DoubtAudit {
  /** History stays for so many verified windows, for doubts that are still on their way. */
  private static final int KEPT_WINDOWS = 16;

  /** An open suspicion keeps that history until so many later windows are verified. */
  private static final int LONGEST_WAIT_IN_WINDOWS = 48;

  /** A snapshot holds nothing beyond the next heartbeat but one. */
  private static final int HEARTBEATS_AHEAD = 2;

  /**
   * Snapshots would show damage that a copy's own history does not. Either is a violation, so the
   * report waits only this long to learn which.
   */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final int MAX_ASKING = 4;

  private static final long AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** What one copy's history shows of a read. */
  private enum Shown {
    RIGHT,
    WRONG,
    NOTHING
  }

  private enum State {
    NEW,
    ASKING,
    WRONG
  }

  /** Two windows as they were when a suspicion came. A late audit has many between them. */
  private record Heard(long verified, long newest) {}

  private final class Case {
    final Suspicion suspicion;
    final ReadDoubt doubt;
    final long heardAt;
    State state;
    long askAt;
    int tries;

    Case(Suspicion suspicion, ReadDoubt doubt, long heardAt) {
      this.suspicion = suspicion;
      this.doubt = doubt;
      this.heardAt = heardAt;
      askAt = heardAt;
      state = isOfALeg() || isOfAFreshBalance() ? State.NEW : State.WRONG;
    }

    boolean isOfALeg() {
      return doubt.receipt() != null;
    }

    boolean isOfAFreshBalance() {
      return doubt.read().how() == WrongReads.How.NOT_IN_HISTORY;
    }

    boolean isOfASlot() {
      return doubt.read().how() == WrongReads.How.ORDER_AND_AUDIT;
    }

    /** The first member's history speaks for a store that does not say which copy answered. */
    String copy() {
      return Objects.requireNonNullElseGet(
          doubt.reads().copy(), () -> auditors.layout().copies().get(0));
    }

    long through() {
      return doubt.until().ordinal() + (isOfALeg() ? 0 : HEARTBEATS_AHEAD);
    }
  }

  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final NavigableMap<Long, Window> kept = new TreeMap<>();
  private final Map<Suspicion, Case> cases = new LinkedHashMap<>();
  private final Map<String, Heard> heard = new HashMap<>();

  /** The window at which this audit began, and the history before it that an earlier one kept. */
  private final Window first;

  private final KeptPast inherited;
  private final BalanceSieve sieve;

  /** The store was not asked to keep the history through this window. */
  private long unpinnedThrough = -1;

  private long neededAfter = Long.MAX_VALUE;

  DoubtAudit(Loop loop, Auditors auditors, Windows windows, FactKeeper keeper) {
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    first = windows.verified();
    inherited = keeper.facts().part(KeptPast.NONE);
    sieve = new BalanceSieve(loop, auditors, windows, keeper, this::history, this::keptAfter);
    marked(first);
  }

  void marked(Window window) {
    kept.put(window.ordinal(), window);
    long awaited = awaitedWindow();
    while (kept.headMap(awaited).size() > KEPT_WINDOWS && kept.firstKey() < neededAfter) {
      kept.pollFirstEntry();
    }
  }

  void keepHistoryAfter(long window) {
    neededAfter = window;
  }

  /**
   * The verified window, or the one that was verified when a read came under a suspicion that is
   * still open. That read may be stale, so the oldest history may be what clears it.
   */
  private long awaitedWindow() {
    long verified = windows.verified().ordinal();
    List<String> open = known().open().stream().map(Suspicion::name).toList();
    heard.keySet().retainAll(Set.copyOf(open));
    open.forEach(name -> heard.putIfAbsent(name, new Heard(verified, kept.lastKey())));
    return heard.values().stream()
        .filter(then -> then.newest >= verified - LONGEST_WAIT_IN_WINDOWS)
        .map(Heard::verified)
        .reduce(verified, Math::min);
  }

  /** The position above which a copy's history is still needed. */
  long keptAfter(String copy) {
    return kept.values().stream()
        .filter(window -> window.positions.containsKey(copy))
        .findFirst()
        .orElse(windows.verified())
        .own(copy);
  }

  /** The history that the store must keep, if reads of some copy can be judged by nothing else. */
  Optional<KeptPast> keptPast() {
    Layout layout = auditors.layout();
    if (layout.copies().stream().allMatch(copy -> layout.kind(copy).oldReads())
        && !known().expectUnplacedReads()) {
      unpinnedThrough = windows.verified().ordinal();
      return Optional.empty();
    }
    Window verified = windows.verified();
    Map<String, Long> positions = new HashMap<>();
    for (String copy : layout.copies()) {
      List<Piece> past = history(copy, 0, verified.ordinal());
      positions.put(copy, past.isEmpty() ? verified.own(copy) : past.get(0).after());
    }
    return Optional.of(new KeptPast(keptAfter(), positions));
  }

  /** The window after which history is kept. */
  private long keptAfter() {
    return inherits() ? inherited.window() : kept.firstKey();
  }

  private boolean inherits() {
    return kept.containsKey(first.ordinal())
        && !inherited.equals(KeptPast.NONE)
        && inherited.window() < first.ordinal();
  }

  /** {@code checked} gives the window through which a copy's history has passed every check. */
  void advance(ToLongFunction<String> checked) {
    sieve.advance(checked);
    List<Suspicion> open = known().open();
    cases.keySet().retainAll(Set.copyOf(open));
    for (Suspicion one : open) {
      if (one.stage() instanceof ReadDoubt doubt) {
        cases.computeIfAbsent(one, first -> new Case(one, doubt, loop.nanoTime()));
      }
    }
    long asking = cases.values().stream().filter(one -> one.state == State.ASKING).count();
    for (Case one : List.copyOf(cases.values())) {
      if (isOnADroppedBranch(one)) {
        awaitItsGoingBack(one);
        clear(one);
      } else if (one.state == State.NEW
          && asking < MAX_ASKING
          && loop.nanoTime() - one.askAt >= 0
          && one.through() <= checked.applyAsLong(one.copy())) {
        asking++;
        ask(one, checked);
      } else if (one.state == State.WRONG && !one.doubt.unprovable() && isDue(one, checked)) {
        ReadDoubt judged =
            one.isOfAFreshBalance() ? one.doubt.ofRows(List.of(one.doubt.read())) : one.doubt;
        Suspicion proven = one.suspicion.at(new Suspicion.Proven(judged.reads()));
        keeper.learn(Facts.of(known().with(proven.since(one.doubt.since().floor()))));
      }
    }
  }

  private boolean isDue(Case one, ToLongFunction<String> checked) {
    return one.through() <= windows.verified().ordinal()
        || (loop.nanoTime() - one.heardAt > PATIENCE_NANOS
            && one.through() <= checked.applyAsLong(one.copy())
            && (isShownByItsHistory(one) || isShownByASnapshot(one)));
  }

  private boolean isShownByItsHistory(Case one) {
    return (one.isOfALeg() || one.isOfASlot())
        && auditors.layout().kind(one.copy()).history() == CopyKind.History.OWN;
  }

  /**
   * The copy's stored balances were right after the read, whatever other copies hold the audit up.
   */
  private boolean isShownByASnapshot(Case one) {
    String copy = one.copy();
    return one.doubt.read().how() == WrongReads.How.NO_SUCH_CHANGE
        && one.through()
            <= windows
                .reach(
                    window ->
                        window.isSound()
                            && !(window.readOn().contains(copy) && window.history(copy).isGap()),
                    window -> window.snapshots.containsKey(copy))
                .ordinal();
  }

  /** Commits that a failover dropped may explain any read, unless it lacked an acknowledged one. */
  private boolean isOnADroppedBranch(Case one) {
    Window end = kept.get(one.doubt.until().ordinal());
    return !one.isOfASlot() && end != null && !end.heartbeat.equals(one.doubt.until());
  }

  /** A follower may keep a heartbeat that a failover dropped, until the next one replaces it. */
  private void awaitItsGoingBack(Case one) {
    Suspicion old = one.suspicion;
    one.doubt
        .ifOffTheChain()
        .filter(any -> !auditors.layout().kind(one.copy()).downstream())
        .map(next -> new Suspicion(old.name() + " off the chain", 1, old.copy(), old.after(), next))
        .ifPresent(next -> keeper.learn(Facts.of(Suspicions.NONE.with(next))));
  }

  /**
   * Asks the doubted copy's history first. While that settles nothing, the other members are asked
   * in turn, since they have the same commits. They can clear the read, and cannot convict it. A
   * copy that lists no commits is not asked, as net changes hide a balance that came and went.
   */
  private void ask(Case one, ToLongFunction<String> checked) {
    Layout layout = auditors.layout();
    List<String> witnesses =
        Stream.concat(Stream.of(one.copy()), layout.members().stream())
            .distinct()
            .filter(copy -> layout.listsCommits(copy) && one.through() <= checked.applyAsLong(copy))
            .toList();
    if (witnesses.isEmpty()) {
      return;
    }
    String witness = witnesses.get(one.tries % witnesses.size());
    // A failover may have taken back the heartbeat that was shown before the transfer, and seldom
    // more. So every second round reads all that is kept.
    long after = one.tries++ / witnesses.size() % 2 == 0 ? one.doubt.since().ordinal() - 1 : 0;
    long through = beforeALaterGap(one, witness, checked.applyAsLong(witness));
    List<Piece> pieces = history(witness, Math.min(after, through), through);
    one.state = State.ASKING;
    loop.when(
        one.isOfALeg() ? readForALeg(one, witness, pieces) : readForABalance(one, witness, pieces),
        (shown, failure) -> {
          boolean wrong = shown == Shown.WRONG && witness.equals(one.copy());
          one.state = wrong ? State.WRONG : State.NEW;
          one.askAt = loop.nanoTime() + AGAIN_NANOS * (one.tries / witnesses.size());
          if (shown == Shown.RIGHT) {
            clearItsFirstRow(one);
          }
        });
  }

  /** The last window of the unbroken history that passes the read; else {@code checked}. */
  private long beforeALaterGap(Case one, String copy, long checked) {
    return kept.subMap(one.through(), true, checked, true).values().stream()
        .filter(window -> window.histories.containsKey(copy))
        .takeWhile(window -> !window.history(copy).isGap())
        .mapToLong(Window::ordinal)
        .max()
        .orElse(checked);
  }

  private CompletableFuture<Shown> readForALeg(Case one, String copy, List<Piece> pieces) {
    KeyRange account = KeyRange.single(one.doubt.read().key());
    KeyRange slot = KeyRange.single(Objects.requireNonNull(one.doubt.receipt()).key());
    long end = ownPositionAfter(one, copy);
    return Futures.all(List.of(auditors.captured(pieces, account), auditors.captured(pieces, slot)))
        .thenApply(
            histories ->
                judge(
                    one,
                    histories.get(0).changesIn(account),
                    histories.get(1).changesIn(slot),
                    end));
  }

  /**
   * Any history that has the balance clears the read. Only one that reaches back to before the read
   * can prove it wrong, and only if the store promises fresh reads.
   */
  private CompletableFuture<Shown> readForABalance(Case one, String copy, List<Piece> all) {
    // The floor is a position of the doubted copy, which another may not share.
    long before = copy.equals(one.copy()) ? one.doubt.since().floor() : 0;
    List<Piece> pieces = all.stream().filter(piece -> piece.through() > before).toList();
    long start = pieces.isEmpty() ? before : pieces.get(0).after();
    boolean proves = !one.doubt.unprovable() && !pieces.isEmpty() && start <= before;
    KeyRange account = KeyRange.single(one.doubt.read().key());
    return auditors
        .captured(pieces, account)
        .thenApply(history -> holds(history.changesIn(account), one.doubt.read()))
        .thenCompose(
            held ->
                held || proves
                    ? CompletableFuture.completedFuture(held)
                    : heldEarlier(one, copy, all, Math.max(before, start)))
        .thenApply(held -> held ? Shown.RIGHT : proves ? Shown.WRONG : Shown.NOTHING);
  }

  /**
   * A balance that may be stale can be older than the heartbeat beside it, as from a cache. So all
   * earlier history is read that the auditors or the copy still have.
   */
  private CompletableFuture<Boolean> heldEarlier(
      Case one, String copy, List<Piece> kept, long before) {
    KeyRange account = KeyRange.single(one.doubt.read().key());
    List<CompletableFuture<Boolean>> looks = new ArrayList<>();
    kept.stream()
        .filter(piece -> piece.through() <= before)
        .forEach(
            piece -> looks.add(holdsUnlessGone(auditors.captured(List.of(piece), account), one)));
    looks.add(
        auditors
            .state(copy)
            .thenCompose(
                state ->
                    state.historyStart() < before
                        ? holdsUnlessGone(
                            auditors.read(
                                Piece.history(copy, account, state.historyStart(), before)),
                            one)
                        : CompletableFuture.completedFuture(false)));
    return Futures.all(looks).thenApply(held -> held.contains(true));
  }

  private static CompletableFuture<Boolean> holdsUnlessGone(
      CompletableFuture<Capture> read, Case one) {
    WrongReads.Row row = one.doubt.read();
    return read.thenApply(history -> holds(history.changesIn(KeyRange.single(row.key())), row))
        .exceptionallyCompose(
            failure ->
                CopyReader.isCollected(failure)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A copy's history between two windows, or as much of its end as is known in one piece. */
  private List<Piece> history(String copy, long wantedAfter, long through) {
    long unpinned = known().expectUnplacedReads() ? Math.min(unpinnedThrough, through) : -1;
    long after = Math.max(wantedAfter, unpinned);
    List<Piece> pieces = new ArrayList<>();
    long start = inherited.positions().getOrDefault(copy, Long.MAX_VALUE);
    if (inherits() && after < first.ordinal() && start < first.own(copy)) {
      pieces.addAll(
          auditors.layout().split(Piece.history(copy, KeyRange.ALL, start, first.own(copy))));
    }
    for (Window window : kept.subMap(after, false, through, true).values()) {
      TalliedRead read = window.histories.get(copy);
      if (read != null && read.isGap()) {
        pieces.clear();
      } else if (read != null) {
        pieces.addAll(read.pieces());
      }
    }
    pieces.sort(Comparator.comparingLong(Piece::after));
    return pieces;
  }

  /** A position of the copy that comes after the reads. */
  private long ownPositionAfter(Case one, String copy) {
    return kept.tailMap(one.through()).values().stream()
        .map(window -> window.positions.get(copy))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static Shown judge(Case one, Changes account, Changes slot, long end) {
    WrongReads.Row read = one.doubt.read();
    long commit = committedAt(slot, Objects.requireNonNull(one.doubt.receipt()));
    if (commit == 0) {
      return holds(account, read) ? Shown.RIGHT : Shown.NOTHING;
    }
    // The changes of one position may be listed in another order than that of their commits.
    boolean beside = read.how() == WrongReads.How.NEVER_HELD && holdsAt(account, commit, read);
    return !beside && neverGoesBack(account, commit, end, read) ? Shown.WRONG : Shown.RIGHT;
  }

  /** Whether a history that begins after the transfer has the balance that was read. */
  private static boolean holds(Changes history, WrongReads.Row read) {
    return IntStream.range(0, history.size())
        .anyMatch(
            i ->
                Objects.equals(Text.of(history.before(), i), read.got())
                    || Objects.equals(Text.of(history.after(), i), read.got()));
  }

  private static boolean holdsAt(Changes history, long position, WrongReads.Row read) {
    Changes there = new Changes(4);
    IntStream.range(0, history.size())
        .filter(i -> history.versions().get(i) == position)
        .forEach(i -> there.add(history, i));
    return holds(there, read);
  }

  private void clearItsFirstRow(Case one) {
    List<WrongReads.Row> rest = one.doubt.reads().rows().stream().skip(1).toList();
    if (rest.isEmpty() || !one.isOfAFreshBalance()) {
      clear(one);
    } else if (known().open().contains(one.suspicion)) {
      keeper.learn(Facts.of(known().with(one.suspicion.at(one.doubt.ofRows(rest)))));
    }
  }

  private void clear(Case one) {
    keeper.learn(Facts.of(known().clearing(one.suspicion)));
  }

  private Suspicions known() {
    return keeper.facts().part(Suspicions.NONE);
  }

  /** Where a slot's history first has a receipt; 0 if it does not. */
  private static long committedAt(Changes slot, ReadDoubt.Slot receipt) {
    return IntStream.range(0, slot.size())
        .filter(i -> Receipt.reached(Receipt.read(slot.before(), i)) < receipt.reached())
        .filter(i -> Receipt.reached(Receipt.read(slot.after(), i)) == receipt.reached())
        .mapToLong(slot.versions()::get)
        .findFirst()
        .orElse(0);
  }

  /**
   * Whether the history has the leg in the commit of its receipt, and no later change up to the end
   * meets or leaves the balance that was read. Another transfer may have made the same change.
   */
  private static boolean neverGoesBack(
      Changes history, long commit, long end, WrongReads.Row read) {
    int leg =
        IntStream.range(0, history.size())
            .filter(i -> history.versions().get(i) == commit)
            .filter(i -> Objects.equals(Text.of(history.after(), i), read.right()))
            .findFirst()
            .orElse(-1);
    return leg >= 0
        && IntStream.range(leg, history.size())
            .filter(i -> history.versions().get(i) <= end)
            .noneMatch(
                i ->
                    Objects.equals(Text.of(history.after(), i), read.got())
                        || (i > leg && Objects.equals(Text.of(history.before(), i), read.got())));
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.FirstLists.Listing;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the changes that one reader lists of its area from heartbeat to heartbeat, for {@link
 * FirstLists}.
 *
 * <p>A crash may legally take back commits that were listed, so a stretch counts as it was first
 * listed if the copy's tokens were the same before and after. Where they do not show that, it is
 * listed once more as soon as its heartbeat shows. If the audit finds that heartbeat in the same
 * place, no crash has taken back anything before it.
 */
final class ListTallies {
  /** How often the reader of a part of a copy asks where the heartbeats are. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * A successor lists again from the last heartbeat, unless heartbeats have stopped for so long.
   */
  private static final long LONGEST_HANDED_ON_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A fleet's leader hears from hundreds of readers, so each tells of so many windows at once. */
  private static final int WINDOWS_TOLD_IN_A_FLEET = 8;

  /** To list so many changes again costs a node about as much as one call does. */
  private static final int CHANGES_FOR_A_CALL = 128;

  /** A shard that is away must not hold up the second list on the others. */
  private static final Duration TOKEN_LIMIT = Duration.ofMillis(500);

  /** Over ten seconds of the full load. Workers stop sooner if no heartbeat commits. */
  private static final int MOST_HELD_CHANGES = 1 << 21;

  /**
   * What one step of the reader listed.
   *
   * @param summed the fingerprint of receipts that are no longer among its pages
   * @param before the copy's state at some time before
   * @param unbroken whether the copy has answered with no error or silence since the step before
   */
  private record Listed(
      List<Changes> pages,
      long summed,
      long after,
      long through,
      boolean allAccounts,
      CopyState before,
      boolean unbroken) {}

  /** A heartbeat's commit. */
  private record Mark(long position, Heartbeat replaced, Heartbeat heartbeat) {
    static Mark unknownAt(long position) {
      return new Mark(position, Heartbeat.NONE, Heartbeat.NONE);
    }
  }

  private final Bank bank;
  private final Area area;
  private final CopyCalls copy;
  private final CopyKind kind;
  private final Loop loop;
  private final Consumer<List<Listing>> sink;

  private final boolean oneOfAFleet;

  /** The steps since the start, with no gap among them. */
  private final Deque<Listed> held = new ArrayDeque<>();

  /** Of the stretch under way. It is at 0 if that stretch is of no use. */
  private Mark start;

  private CopyState state = CopyState.UNKNOWN;
  private CopyState stateBeforeStep = CopyState.UNKNOWN;
  private @Nullable Listing untold;
  private long startedAt;
  private long lookedAt;
  private long lastEnd;
  private long skips;
  private boolean hasHeartbeat;
  private boolean busy;
  private boolean ended;
  private boolean sharesItsNode;

  ListTallies(
      RunSpec spec,
      Area area,
      CopyCalls copy,
      Loop loop,
      Consumer<List<Listing>> sink,
      long after) {
    bank = spec.bank();
    this.area = area;
    this.copy = copy;
    kind = copy.store().kind(copy.copy());
    this.loop = loop;
    this.sink = sink;
    oneOfAFleet = !area.wholeCopy() && Roster.of(spec).isLarge();
    start = Mark.unknownAt(after);
    startedAt = loop.nanoTime();
    lookedAt = startedAt;
  }

  /** The copy's state at some time before the step under way. */
  CopyState earlierState() {
    return stateBeforeStep;
  }

  void sharesItsNode(boolean shares) {
    sharesItsNode = shares;
  }

  /** Some changes were not listed. */
  void skip() {
    start = Mark.unknownAt(0);
    held.clear();
    lastEnd = 0;
    skips++;
    flush();
  }

  /** From where a successor must list, if it is to go on from this position at the latest. */
  long handOver(long position) {
    boolean recent = start.position > 0 && loop.nanoTime() - startedAt < LONGEST_HANDED_ON_NANOS;
    return recent ? Math.min(position, start.position) : position;
  }

  /** Takes a step, as {@link Listed} describes it. It always has all rows that are no accounts. */
  void take(List<Changes> pages, long after, long through, boolean allAccounts, boolean unbroken) {
    if (heldChanges() > MOST_HELD_CHANGES) {
      skip();
    }
    boolean marked = area.wholeCopy() && !marks(pages).isEmpty();
    // A step with no heartbeat lies within one stretch. Under a heavy load only its sum is kept.
    boolean sumsUp = area.wholeCopy() && !marked && !allAccounts;
    held.add(
        new Listed(
            sumsUp ? List.of() : pages,
            sumsUp ? sums(pages, false).receipts() : 0,
            after,
            through,
            allAccounts,
            stateBeforeStep,
            unbroken));
    stateBeforeStep = state;
    hasHeartbeat |= marked;
    if (!busy && (area.wholeCopy() ? hasHeartbeat : loop.nanoTime() - lookedAt >= LOOK_NANOS)) {
      endStretches();
    }
  }

  /** Runs beside the reader's steps, which must not wait for other shards than their own. */
  private void endStretches() {
    busy = true;
    hasHeartbeat = false;
    lookedAt = loop.nanoTime();
    long skipsBefore = skips;
    CompletableFuture<List<Changes>> heartbeats =
        area.wholeCopy()
            ? CompletableFuture.completedFuture(pages(held))
            : copy.changes(
                KeyRange.single(Heartbeat.KEY),
                held.getFirst().after,
                held.getLast().through,
                Integer.MAX_VALUE);
    loop.when(
        heartbeats.thenComposeAsync(this::stateAfter, loop),
        (now, failure) -> {
          busy = false;
          if (failure == null && skips == skipsBefore) {
            state = now;
            marks(heartbeats.join()).forEach(this::endAt);
          } else if (failure != null && CopyCalls.isCollected(failure)) {
            skip();
          }
        });
  }

  /**
   * Tokens come from all shards of a copy, and perhaps from the store's busiest node. So a fleet's
   * reader asks for them only if its node has other areas too, only where a stretch ends, and only
   * if the second list that they save would cost more.
   */
  private CompletableFuture<CopyState> stateAfter(List<Changes> heartbeats) {
    if (!oneOfAFleet) {
      return askForTokens();
    }
    if (heartbeats.isEmpty()) {
      return CompletableFuture.completedFuture(state);
    }
    return !sharesItsNode
            || heldChanges() < (long) CHANGES_FOR_A_CALL * copy.store().partitions().size()
        ? CompletableFuture.completedFuture(CopyState.UNKNOWN)
        : askForTokens()
            .applyToEither(
                Futures.after(loop, TOKEN_LIMIT).thenApply(late -> CopyState.UNKNOWN),
                first -> first);
  }

  private CompletableFuture<CopyState> askForTokens() {
    return copy.state().exceptionally(failure -> CopyState.UNKNOWN);
  }

  private long heldChanges() {
    return held.stream().mapToLong(step -> CopyCalls.count(step.pages)).sum();
  }

  private void endAt(Mark end) {
    if (end.position <= Math.max(start.position, lastEnd)) {
      return;
    }
    // The audit moves the transfers that a follower applied together with a heartbeat.
    List<Changes> together =
        kind.downstream() ? between(pages(held), end.position - 1, end.position) : List.of();
    boolean moved = CopyCalls.count(together) > Math.min(1, marks(together).size());
    if (start.position > 0 && kind.atomic() && !moved && !state.mayGoBack()) {
      tally(start, end, held.stream().filter(step -> step.after < end.position).toList());
    }
    start = moved ? Mark.unknownAt(0) : end;
    lastEnd = end.position;
    startedAt = loop.nanoTime();
    // The step with the heartbeat stays, as its tokens tie the next stretch to this one.
    held.removeIf(step -> step.through < end.position);
  }

  private void tally(Mark from, Mark end, List<Listed> steps) {
    FirstLists.Stretch stretch =
        new FirstLists.Stretch(
            copy.copy(), area.parts(), from.position, end.position, from.heartbeat, end.heartbeat);
    List<Changes> first = between(pages(steps), from.position, end.position);
    boolean allAccounts = steps.stream().allMatch(Listed::allAccounts);
    ListedSums sums =
        sums(first, allAccounts).plusReceipts(steps.stream().mapToLong(Listed::summed).sum());
    CopyState before = steps.get(0).before;
    boolean hasTokens = Lives.goesForward(before) && Lives.goesForward(state);
    if (hasTokens && tokens(before).equals(tokens(state))) {
      tell(new Listing(stretch, area.part(), sums, true));
      return;
    }
    boolean unbroken = !hasTokens && steps.stream().allMatch(Listed::unbroken);
    loop.when(
        copy.changes(ranges(allAccounts), from.position, end.position, Integer.MAX_VALUE),
        (second, failure) -> {
          if (failure != null) {
            return;
          }
          ListedSums again = sums(second, allAccounts);
          // A failover may be too quick for a silence, but it takes back something that was listed.
          boolean stands =
              unbroken && (again.equals(sums) || (allAccounts && hasAll(second, first)));
          boolean continues = stands && end.replaced.equals(from.heartbeat);
          tell(new Listing(stretch, area.part(), stands ? sums : again, continues));
        });
  }

  private List<KeyRange> ranges(boolean allAccounts) {
    KeyRange wanted = allAccounts ? KeyRange.ALL : Slices.BEYOND_THE_ACCOUNTS;
    return area.partitions().stream().flatMap(range -> range.intersect(wanted).stream()).toList();
  }

  private void tell(Listing listing) {
    if (untold != null && untold.isContinuedBy(listing)) {
      untold = untold.and(listing);
    } else {
      flush();
      untold = listing;
    }
    if (!oneOfAFleet || ended || listing.stretch().end().ordinal() % WINDOWS_TOLD_IN_A_FLEET == 0) {
      flush();
    }
  }

  /** The reader takes no further step, so nothing waits for later windows any more. */
  void end() {
    ended = true;
    flush();
  }

  private void flush() {
    if (untold != null) {
      sink.accept(List.of(untold));
      untold = null;
    }
  }

  private ListedSums sums(List<Changes> pages, boolean allAccounts) {
    if (!allAccounts) {
      return new ListedSums(
          pages.stream().mapToLong(page -> Tallier.transfersFingerprint(bank, page)).sum(), null);
    }
    Tallier tallier = new Tallier(bank);
    pages.forEach(tallier::add);
    return ListedSums.of(tallier.result(), true);
  }

  private static boolean hasAll(List<Changes> pages, List<Changes> wanted) {
    return new HashSet<>(ListQuestion.rows(List.of(pages)))
        .containsAll(ListQuestion.rows(List.of(wanted)));
  }

  private static List<Changes> pages(Collection<Listed> steps) {
    return steps.stream().flatMap(step -> step.pages.stream()).toList();
  }

  private static List<Mark> marks(List<Changes> pages) {
    List<Mark> marks = new ArrayList<>();
    for (Changes page : pages) {
      for (int i = 0; i < page.size(); i++) {
        if (page.keys().get(i) == Heartbeat.KEY) {
          marks.add(
              new Mark(
                  page.versions().get(i),
                  Heartbeat.read(page.before(), i),
                  Heartbeat.read(page.after(), i)));
        }
      }
    }
    return marks;
  }

  private static List<Changes> between(List<Changes> pages, long after, long through) {
    return pages.stream().map(page -> between(page, after, through)).toList();
  }

  private static Changes between(Changes page, long after, long through) {
    Changes some = new Changes(0);
    for (int from = 0, to; from < page.size(); from = to + 1) {
      to = endOfRun(page, from, after, through);
      if (to - from == page.size()) {
        return page;
      } else if (to > from) {
        some.addAll(page, from, to);
      }
    }
    return some;
  }

  private static int endOfRun(Changes page, int from, long after, long through) {
    int to = from;
    while (to < page.size()
        && page.versions().get(to) > after
        && page.versions().get(to) <= through) {
      to++;
    }
    return to;
  }

  private static List<String> tokens(CopyState state) {
    return List.of(state.life(), state.tail(), state.history());
  }
}

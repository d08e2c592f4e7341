package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the history of a copy that lists its own changes and reads at a position, in steps from
 * one newest position to the next. Positions may be counters or timestamps.
 */
final class HistoryReader implements Reader {
  /** After this long without a step, a reader goes on from where another has got to. */
  private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A successor reads the rows of the last steps again, however long ago the load has stopped.
   * Their answers may have died with this node, and it needs rows that were written lately.
   */
  private static final long READ_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A step that takes no longer than so many small calls is slow only as its copy or link is. */
  private static final int CALLS_IN_A_STEP = 8;

  /** The longest that the lead auditor waits between two heartbeats. */
  private static final long HEARTBEAT_MILLIS = 500;

  /** A step that had more than a heartbeat. */
  private record Step(long after, long at) {}

  private final Area area;
  private final CopyCalls copy;
  private final Loop loop;
  private final Slices slices;
  private final Sweeps sweeps;
  private final ReadBacks readBacks;

  /**
   * Whether the bank must be there at a position. A copy that replays the run comes by earlier
   * ones.
   */
  private final LongPredicate hasTheBankAt;

  private final Lists lists;
  private final ListTallies tallies;
  private final SideReads side;
  private final ShownReceipts receipts;
  private final List<PartitionReader> partitions = new ArrayList<>();
  private final Deque<Step> lastSteps = new ArrayDeque<>();
  private final OwedList owedList;
  private final Supplier<Reader> plainReader;
  private final Backlog backlog = new Backlog();
  private final Duration load;

  /**
   * How far it may be behind before the load waits: half a brief fault, as word to the workers
   * takes the other half. Among a fleet's readers one always is, so there it must be late indeed.
   */
  private final long waitAfterNanos;

  private long position;
  private long anotherAt;
  private long callNanos;
  private long steppedAt;

  /** When the newest position was last asked for in a step that reached it. */
  private long caughtUpAt;

  private long steps;
  private boolean stepping;
  private boolean overdue;
  private boolean stopped;

  /** Whether a call has failed since the last step. */
  private boolean failed;

  private boolean listFailed;

  /** Reads the copy as one with no history, for as long as its list is late. */
  private @Nullable Reader standIn;

  /**
   * Goes on from a position, or from the newest if that is 0, at the rate that was last measured.
   */
  HistoryReader(
      RunSpec spec,
      Area area,
      CopyCalls copy,
      Loop loop,
      Suspects suspects,
      Sweeps sweeps,
      Readers.Listener listener,
      long position,
      long rate) {
    this.area = area;
    this.copy = copy;
    this.loop = loop;
    this.sweeps = sweeps;
    this.position = position;

    slices = new Slices(spec.bank().keys(), Roster.of(spec).isLarge(), loop::nanoTime);
    slices.presume(rate);
    hasTheBankAt = at -> at >= listener.verifiedPosition(copy.copy());
    lists = new Lists(copy, loop, suspects);
    tallies = new ListTallies(spec, area, copy, loop, listener::listed, position);
    readBacks = new ReadBacks(sweeps);
    side = new SideReads(copy, loop, suspects, sweeps, this::rangesOfALook);
    owedList = new OwedList(loop::nanoTime);
    plainReader = () -> new PlainReader(spec.bank(), area, copy, loop, suspects, sweeps, listener);
    receipts = new ShownReceipts(listener::takenBack);
    waitAfterNanos = Sweeps.BRIEF_FAULT_NANOS / (Roster.of(spec).isLarge() ? 1 : 2);
    steppedAt = loop.nanoTime();
    caughtUpAt = steppedAt;
    load = spec.duration();
    for (KeyRange range : area.partitions()) {
      int number = partitions.size();
      KeyRange accounts = range.intersect(spec.bank().keys()).orElse(new KeyRange(0, 0));
      partitions.add(
          new PartitionReader(
              copy, accounts, hasTheBankAt, loop, suspects, rows -> sweeps.read(number, rows)));
    }
  }

  @Override
  public long position() {
    return tallies.handOver(lastSteps.isEmpty() ? position : lastSteps.element().after());
  }

  @Override
  public long rate() {
    return slices.rate();
  }

  @Override
  public void sharesItsNode(boolean shares) {
    tallies.sharesItsNode(shares);
  }

  @Override
  public void stop() {
    stopped = true;
    tallies.end();
  }

  @Override
  public void anotherIsAt(long theirs) {
    if (theirs > Math.max(position, anotherAt)) {
      sweeps.confirm(loop.nanoTime());
    }
    anotherAt = theirs;
  }

  @Override
  public boolean needsLoadToWait() {
    long lag = loop.nanoTime() - steppedAt;
    // A list that takes longer still may be hanging, and no wait of the load would end that.
    boolean fallsBehind =
        takesLong(lag, waitAfterNanos)
            && lag < MAX_LAG_NANOS
            && slices.changesIn(lag) > Slices.MANY_CHANGES;
    return !failed && sweeps.isAnswered() && (fallsBehind || sweeps.isBehind());
  }

  @Override
  public boolean isSlow() {
    return slices.isBehind() || sweeps.isBehind();
  }

  private boolean takesLong(long stepNanos, long limitNanos) {
    return stepNanos >= Math.max(limitNanos, CALLS_IN_A_STEP * callNanos);
  }

  @Override
  public void tick() {
    standInForALateList();
    if (position > 0) {
      partitions.forEach(partition -> partition.tick(position));
      side.tick(position);
    }
    overdue = stepping;
    if (!stepping) {
      step();
    }
  }

  /** Under a heavy load only the receipts are listed twice, and every commit has one. */
  private List<KeyRange> rangesOfALook() {
    boolean heavy = slices.changesIn(Sweeps.BRIEF_FAULT_NANOS) > Slices.MANY_CHANGES;
    KeyRange wanted = heavy ? Slices.BEYOND_THE_ACCOUNTS : KeyRange.ALL;
    return area.partitions().stream().flatMap(range -> range.intersect(wanted).stream()).toList();
  }

  /** With no list no new receipt is known, so that time is still owed if the copy serves reads. */
  private void standInForALateList() {
    if (partitions.stream().anyMatch(PartitionReader::isSilent)
        || partitions.stream().allMatch(PartitionReader::isEmpty)) {
      owedList.excuse();
    }
    boolean late = takesLong(owedList.nanos(), Sweeps.BRIEF_FAULT_NANOS);
    sweeps.lacksAList(late);
    standIn = late ? Objects.requireNonNullElseGet(standIn, plainReader) : null;
    if (standIn != null) {
      standIn.tick();
    }
  }

  /** Lists no commit while there is no room to read it back. */
  private void step() {
    if (stopped || !partitions.stream().allMatch(PartitionReader::hasRoom)) {
      return;
    }
    stepping = true;
    overdue = false;
    long askedAt = loop.nanoTime();
    loop.when(
        copy.newest(),
        (newest, failure) -> {
          stepping = failure == null;
          if (stopped) {
            return;
          }
          if (stepping) {
            callNanos = loop.nanoTime() - askedAt;
            side.called(callNanos);
            stepTo(newest, askedAt);
          } else {
            fail();
          }
        });
  }

  private void stepTo(long newest, long askedAt) {
    long lag = loop.nanoTime() - steppedAt;
    boolean late = lag > MAX_LAG_NANOS;
    if (newest < (position == 0 ? sweeps.positions().end() : position)) {
      side.forget();
      sweeps.learn(sweeps.positions().setBackTo(newest));
    }
    if (position == 0) {
      passOverTo(newest);
    } else if (newest < position) {
      skipTo(newest);
    } else if (loop.nanoTime() - caughtUpAt > MAX_LAG_NANOS && anotherAt > position) {
      skipTo(Math.min(anotherAt, newest));
    } else if (late
        && (listFailed || slices.changesIn(lag) > slices.mostChanges())
        && !sweeps.mayHaveEnded(load)) {
      // The load waits for readers, so the copy was away. Its backlog would keep this reader from
      // the new commits.
      passOverTo(newest);
    }
    long after = position;
    long through = backlog.end(after, newest);
    long step = steps++;
    int count = slices.count();
    int most = slices.mostChanges();
    long startedAt = steppedAt;
    if (after < newest) {
      owedList.asked();
    }
    loop.when(
        Futures.all(
            area.partitions().stream()
                .map(range -> copy.changes(slices.of(range, count, step), after, through, most))
                .toList()),
        (listed, failure) -> {
          stepping = false;
          listFailed = failure != null;
          if (after < newest) {
            owedList.ended(listFailed);
          }
          if (failure == null
              && longest(listed) >= most
              && sweeps.mayHaveEnded(load)
              && backlog.narrow(after, through)) {
            sweeps.oweABacklog(after);
            step();
          } else if (failure == null) {
            backlog.listed((double) longest(listed) / most, through == newest);
            caughtUpAt = through == newest ? askedAt : caughtUpAt;
            measure(listed, count, startedAt);
            boolean inTime = !takesLong(loop.nanoTime() - startedAt, Sweeps.BRIEF_FAULT_NANOS);
            boolean readAll = take(listed, count, most, after, through, through == newest);
            // With few changes it is the store that is slow, and less load would not help.
            sweeps.stepped(!(inTime && readAll) && size(listed) > Slices.MANY_CHANGES);
            checkLists(listed, count, most, after, startedAt);
            failed = false;
            if (overdue || through < newest) {
              step();
            }
          } else {
            fail();
            if (CopyCalls.isCollected(failure)) {
              // The audit has its own rules for lost history, which more load must not water down.
              readBacks.passOver();
              sweeps.skipped();
              skipTo(newest);
            }
          }
        });
  }

  private void measure(List<List<Changes>> listed, int count, long startedAt) {
    long ofAccounts = 0;
    long all = 0;
    for (Changes page : listed.stream().flatMap(List::stream).toList()) {
      all += page.size();
      for (int i = 0; i < page.size(); i++) {
        ofAccounts += Keys.table(page.keys().get(i)) == Keys.ACCOUNTS ? 1 : 0;
      }
    }
    slices.stepped(count, ofAccounts, all - ofAccounts, startedAt);
    if (slices.isBehind()) {
      sweeps.late();
    }
  }

  private void fail() {
    failed = true;
    sweeps.stepped(false);
  }

  private void checkLists(
      List<List<Changes>> listed, int count, int most, long after, long startedAt) {
    if (longest(listed) >= most) {
      tallies.skip();
      return;
    }
    boolean unbroken = !failed && loop.nanoTime() - startedAt < Lives.UNBROKEN_NANOS;
    if (count == 1 && area.wholeCopy() && hasTheBankAt.test(after)) {
      lists.check(listed, after, position, tallies.earlierState(), unbroken);
    }
    tallies.take(
        listed.stream().flatMap(List::stream).toList(), after, position, count == 1, unbroken);
  }

  private static int longest(List<List<Changes>> listed) {
    return listed.stream().mapToInt(CopyCalls::count).max().orElse(0);
  }

  private static int size(List<List<Changes>> listed) {
    return listed.stream().mapToInt(CopyCalls::count).sum();
  }

  /** Says whether all the rows that were listed are read back. */
  private boolean take(
      List<List<Changes>> listed,
      int count,
      int most,
      long after,
      long through,
      boolean toTheNewest) {
    if (size(listed) > 1) {
      long now = loop.nanoTime();
      lastSteps.removeIf(step -> now - step.at() > READ_AGAIN_NANOS);
      lastSteps.add(new Step(after, now));
    }
    listed.forEach(pages -> pages.forEach(receipts::take));
    position = through;
    steppedAt = loop.nanoTime();
    boolean readAll = longest(listed) < most;
    if (!readAll) {
      passOverABacklog(after, through);
    }
    Consumer<Boolean> readBack =
        readBacks.add(caughtUpAt, after, through, toTheNewest, partitions.size());
    for (int i = 0; i < partitions.size(); i++) {
      PartitionReader partition = partitions.get(i);
      KeyRange range = area.partitions().get(i);
      boolean whole = slices.of(range, count, 0).equals(List.of(range));
      // A list that was cut does not say what any row holds at its end.
      if (CopyCalls.count(listed.get(i)) >= most) {
        partition.forget();
        readBack.accept(false);
      } else {
        partition.listed(listed.get(i), after, through, whole, readBack);
      }
      if (partition.isEmpty()) {
        sweeps.read(i, 0);
      }
    }
    return readAll;
  }

  /** The heartbeats in a backlog tell for how long the load ran to make it. */
  private void passOverABacklog(long after, long through) {
    sweeps.late();
    sweeps.skipped();
    LongConsumer lasted = sweeps.passedOverABacklog();
    loop.when(
        copy.heartbeatsBetween(after, through),
        (heartbeats, failure) ->
            lasted.accept(failure == null ? heartbeats * HEARTBEAT_MILLIS : 0));
  }

  /** Skips commits that no reader is known to have read, so the load owes their time again. */
  private void passOverTo(long newest) {
    sweeps.withdraw();
    sweeps.postponed();
    readBacks.passOver();
    skipTo(newest);
  }

  /** Any commits that this leaves unread are a gap for the {@link SideReads}. */
  private void skipTo(long newest) {
    sweeps.learn(sweeps.positions().and(newest, newest));
    position = newest;
    steppedAt = loop.nanoTime();
    lastSteps.clear();
    tallies.skip();
    partitions.forEach(PartitionReader::forget);
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.wire.Loop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads a copy whose answers cannot be held against a history of its own. Every account must have a
 * balance, and a copy that reads the past must give the same answer twice. On any other, the audit
 * is told of each balance that changes. No copy takes a heartbeat back while its process lives.
 */
final class PlainReader implements Reader {

  private static final int HOT_ROWS = 256;

  private static final Duration SECOND_READ = Duration.ofMillis(300);

  /** A failover that uses positions again makes one pair of reads differ, and so does damage. */
  private static final int DIFFERING_PAIRS = 3;

  private static final int LAST_EIGHT = 0xFF;

  private final Area area;
  private final CopyCalls copy;
  private final Loop loop;
  private final Suspects suspects;
  private final Sweeps sweeps;
  private final Supplier<Heartbeat> ownHeartbeat;

  private final BalanceChanges changes;
  private final boolean audited;

  /** The watched accounts, and then the heartbeat. */
  private final long[] few;

  private final long[] hot;
  private final Lives<Read> lives;
  private final Refills refills;
  private boolean pairing;

  /** One made-up heartbeat bars a pass, so no second one is saved. */
  private boolean suspectedAHeartbeat;

  /** Whether the last read failed or lacked an account, as it does around a restart. */
  private boolean unsure;

  /** One bit for each recent pair of reads, set if they differed. */
  private int differed;

  /** Whether the copy has shown every account, or had to, and has lived on since. */
  private boolean opened;

  /** The latest heartbeat that the copy has shown in this life. */
  private Heartbeat newest = Heartbeat.NONE;

  /**
   * @param filled whether the copy had said beforehand that it is not being filled again
   * @param held clear what was saved of it until the copy's life was known
   */
  private record Read(
      Rows rows, long at, boolean filled, List<BalanceChange> changes, List<Runnable> held) {}

  PlainReader(
      Bank bank,
      Area area,
      CopyCalls copy,
      Loop loop,
      Suspects suspects,
      Sweeps sweeps,
      Readers.Listener listener) {

    audited = Readers.watched(bank, copy.store(), area.copy()).keys().findAny().isPresent();
    changes = new BalanceChanges(area.copy(), sweeps::changed, listener);
    this.area = area;
    this.copy = copy;
    this.loop = loop;
    this.suspects = suspects;
    this.sweeps = sweeps;
    ownHeartbeat = listener::verifiedHeartbeat;
    lives = new Lives<>(copy, loop, this::judge);
    refills = new Refills(copy.store(), area.copy());
    LongPredicate inArea = key -> area.partitions().stream().anyMatch(range -> range.contains(key));
    LongStream accounts = Watched.of(bank, copy.store().partitions()).keys().filter(inArea);
    few = LongStream.concat(accounts, LongStream.of(Heartbeat.KEY)).toArray();
    hot =
        LongStream.range(0, Math.min(HOT_ROWS, bank.accounts()))
            .map(new Workload(bank)::accountOfRank)
            .filter(inArea)
            .toArray();
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void tick() {
    lives.read(this::read);
    if (!pairing && opened && copy.readsThePast()) {
      pairing = true;
      CopyState before = lives.state();
      loop.when(
          copy.readNow(hot),
          (first, failure) -> {
            pairing = failure == null;
            if (pairing) {
              loop.schedule(SECOND_READ, () -> readAgain(first, before));
            }
          });
    }
  }

  private CompletableFuture<Read> read() {
    sweeps.learn(AreaReading.filledAt(area.copy(), refills.learn(sweeps.known().filled())));
    CompletableFuture<Optional<CopyState>> filledIn =
        unsure ? refills.ruledOut() : CompletableFuture.completedFuture(Optional.empty());
    unsure = true;
    long askedAt = loop.nanoTime();
    return filledIn.thenCompose(
        state -> copy.readNow(few).thenApplyAsync(rows -> count(rows, state, askedAt), loop));
  }

  private Read count(Rows rows, Optional<CopyState> filledIn, long askedAt) {
    // A copy with a past of its own is covered only once its new commits are read back.
    if (!copy.hasOwnPast()) {
      sweeps.covered(askedAt);
    }
    Optional<Question> missing = missing(rows);
    unsure = missing.isPresent();
    filledIn
        .filter(Lives::goesForward)
        .flatMap(state -> missing.map(question -> new Question.UnlessRestarted(state, question)))
        .ifPresent(suspects::suspect);
    for (int i = 0; i < area.partitions().size(); i++) {
      KeyRange partition = area.partitions().get(i);
      sweeps.read(i, (int) Arrays.stream(few).filter(partition::contains).count());
    }
    long now = loop.nanoTime();
    CopyState before = opened ? lives.state() : CopyState.UNKNOWN;
    return new Read(
        rows,
        now,
        filledIn.isPresent(),
        audited ? changes.read(rows, TimeUnit.NANOSECONDS.toMillis(now), before) : List.of(),
        Stream.concat(goneBack(rows).stream(), missing.stream())
            .map(question -> suspects.hold(before, question))
            .toList());
  }

  private void judge(Read read, Lives.Since since) {
    Rows rows = read.rows;
    opened = (opened || read.filled) && since != Lives.Since.BREAK;
    Heartbeat shown = Heartbeat.read(rows.values(), few.length - 1);
    if (opened && since.keepsCommits()) {
      changes.unbroken(read.changes, shown);
    } else {
      changes.broken();
    }
    if (!suspectedAHeartbeat && isMadeUp(shown, since)) {
      suspectedAHeartbeat = true;
      String got = Text.of(rows.values(), few.length - 1);
      suspects.unanswerable(new Row(How.NEVER_HELD, Heartbeat.KEY, rows.version(), got, null));
    }
    goneBack(rows)
        .filter(question -> since == Lives.Since.FORWARD)
        .ifPresentOrElse(question -> suspects.suspect(question, read.at), () -> newest = shown);
    Optional<Question> missing = missing(rows);
    if (missing.isEmpty()) {
      opened = true;
      if (since != Lives.Since.BREAK && shown.floor() > 0) {
        refills.hadTheBank(lives.state());
      }
    } else if (opened) {
      suspects.suspect(missing.get(), read.at);
    } else {
      sweeps.notJudged();
    }
    read.held.forEach(Runnable::run);
  }

  /**
   * Every heartbeat of this run has a checksum, even one that a failover dropped. An earlier run's
   * may have none, but it cannot follow this run's on a copy that only goes forward.
   */
  private boolean isMadeUp(Heartbeat shown, Lives.Since since) {
    boolean followsThisRuns =
        since == Lives.Since.FORWARD && isOfThisRun(newest) && shown.ordinal() >= newest.ordinal();
    return !shown.hasChecksum() && (isOfThisRun(shown) || followsThisRuns);
  }

  private boolean isOfThisRun(Heartbeat heartbeat) {
    Heartbeat own = ownHeartbeat.get();
    return !own.equals(Heartbeat.NONE)
        && !heartbeat.equals(Heartbeat.NONE)
        && !heartbeat.isOfAnotherRunThan(own);
  }

  private Optional<Question> goneBack(Rows rows) {
    Heartbeat shown = Heartbeat.read(rows.values(), few.length - 1);
    // A store that is restored to an earlier run's heartbeat gets this run's again, with no floor.
    if (shown.ordinal() >= newest.ordinal()
        || (newest.isOfAnotherRunThan(ownHeartbeat.get())
            && shown.isOfAnotherRunThan(newest)
            && shown.floor() == 0)) {
      return Optional.empty();
    }
    String got = Text.of(rows.values(), few.length - 1);
    String earlier = new String(newest.bytes(), StandardCharsets.US_ASCII);
    Row read = new Row(How.EARLIER_READ, Heartbeat.KEY, rows.version(), got, earlier);
    return Optional.of(new Question.GoneBack(read, newest));
  }

  private static Optional<Question> missing(Rows rows) {
    return IntStream.range(0, rows.size() - 1)
        .filter(i -> !CopyCalls.isBalance(rows.values(), i))
        .mapToObj(
            i ->
                new Row(
                    How.LATER_READ,
                    rows.keys().get(i),
                    rows.version(),
                    Text.of(rows.values(), i),
                    null))
        .findFirst()
        .map(read -> new Question.NoBalance(read, rows.version()));
  }

  private void readAgain(Rows first, CopyState before) {
    loop.when(
        copy.read(first.version(), hot),
        (second, failure) -> {
          pairing = false;
          if (failure == null) {
            compare(first, second, before);
          }
        });
  }

  private void compare(Rows first, Rows second, CopyState before) {
    int row =
        IntStream.range(0, hot.length)
            .filter(i -> !first.values().same(i, second.values(), i))
            .findFirst()
            .orElse(-1);
    differed = (differed << 1 | (row < 0 ? 0 : 1)) & LAST_EIGHT;
    if (row < 0) {
      return;
    }
    Rows wrong = CopyCalls.isBalance(second.values(), row) ? first : second;
    Rows other = CopyCalls.isBalance(second.values(), row) ? second : first;
    Row read =
        new Row(
            How.SECOND_READ,
            hot[row],
            first.version(),
            Text.of(wrong.values(), row),
            Text.of(other.values(), row));
    if (Integer.bitCount(differed) >= DIFFERING_PAIRS) {
      suspects.contradicted(read);
    } else {
      suspects.differed(before, read);
    }
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows accounts that one copy showed without a transfer, beside that transfer's receipt. Other
 * transfers may have undone it, which is usual on a hot account. So it is doubted only if the
 * account then shows the transfer, and no third balance for two heartbeats. A copy that reads the
 * past is then asked again at that position, and of any other the audit has the history.
 *
 * <p>A balance that is neither the one before the transfer nor the one after is usual too, as later
 * transfers make it. It becomes a suspicion once it has come and gone in that way. A busy account
 * never rests for so long, so a sample of such balances goes to the audit whatever follows them.
 */
final class StaleLegs {
  private static final int MAX_FOLLOWED = 64;

  /** The leader has long since taken up the suspicion of an account that stays stale so long. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long THIRD_KEPT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * The audit keeps verified history for only some seconds, unless a suspicion needs it. So a
   * reader that stands still for this long raises none of what it saw before.
   */
  private static final long STANDSTILL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** For the same reason, a third balance is taken only within so many heartbeats of its leg. */
  private static final int RECENT_HEARTBEATS = 8;

  /** All worker nodes together sample a third balance of one copy this often. */
  private static final long SAMPLE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A node takes no sample while so many of its suspicions of the copy wait for the audit. */
  private static final int MAX_OPEN_FOR_A_SAMPLE = 8;

  /**
   * What a committed transfer was to do to one account. If the store applies differences, it may
   * have met another balance.
   */
  record Leg(long account, long before, long after, ReadDoubt.Slot receipt) {}

  static final class Stale {
    final Leg leg;
    private final long got;
    private final Heartbeat since;
    private final long firstAt;
    private long lastAt;
    private long readAt;
    private long shown;
    private long position;
    private int reads = 1;
    private boolean healed;
    private boolean sampled;
    private CopyState state = CopyState.UNKNOWN;
    private @Nullable Suspicion saved;

    Stale(Leg leg, long got, Heartbeat since, Heartbeat shown, long position, long at) {
      this.got = got;
      this.position = position;
      this.leg = leg;
      this.since = since;
      this.shown = shown.ordinal();
      firstAt = at;
      lastAt = at;
      readAt = at;
    }

    boolean isAThirdBalance() {
      return got != leg.before;
    }

    private How how() {
      return isAThirdBalance() ? How.NEVER_HELD : How.RECEIPT;
    }

    private boolean hasTokens() {
      return Lives.goesForward(state);
    }
  }

  private final CopyCalls copy;
  private final Loop loop;
  private final SuspicionBook book;
  private final Deque<Stale> followed = new ArrayDeque<>();
  private final long ownGapNanos;
  private long sampleDueAt;

  StaleLegs(CopyCalls copy, Loop loop, SuspicionBook book, int workerNodes) {
    ownGapNanos = SAMPLE_GAP_NANOS * workerNodes;
    sampleDueAt = loop.nanoTime();
    this.copy = copy;
    this.loop = loop;
    this.book = book;
  }

  /** Whether the audit can judge a third balance, from a read that took so long. */
  static boolean isRecent(Heartbeat since, Heartbeat shown, long nanos) {
    return nanos < STANDSTILL_NANOS && shown.ordinal() - since.ordinal() <= RECENT_HEARTBEATS;
  }

  /** Saves what the leader needs to judge the read, should this node not get to the end. */
  void save(Stale one, Lives<?> lives) {
    one.state = lives.state();
    one.sampled = one.isAThirdBalance() && takesASample();
    if (one.isAThirdBalance() && !(one.sampled && one.hasTokens())) {
      return;
    }
    Question question =
        copy.readsThePast()
            ? secondRead(one)
            : new Question.NextHeartbeat(
                new ReadDoubt(reads(one, one.how()), one.since, one.since, one.leg.receipt, true),
                one.shown + BalanceChanges.HEARTBEATS_AHEAD);
    if (one.hasTokens()) {
      one.saved = book.raise(copy.copy(), new Question.UnlessRestarted(lives.state(), question));
    } else if (lives.goesBySilence()) {
      one.saved = book.raise(copy.copy(), new Question.Unprovable(question));
    }
  }

  private boolean takesASample() {
    if (copy.readsThePast() || loop.nanoTime() - sampleDueAt < 0) {
      return false;
    }
    sampleDueAt = loop.nanoTime() + ownGapNanos;
    return book.all().open().stream().filter(open -> copy.copy().equals(open.copy())).count()
        < MAX_OPEN_FOR_A_SAMPLE;
  }

  void follow(Stale one) {
    followed.add(one);
    if (followed.size() > MAX_FOLLOWED) {
      followed.remove(
          followed.stream()
              .filter(other -> other.isAThirdBalance() && !other.sampled)
              .findFirst()
              .orElseGet(followed::element));
    }
  }

  /**
   * The copy may have taken back the commit that undid a leg. Only its tokens can show that: a call
   * also fails if the reader is cut off.
   */
  void broken() {
    followed.stream().filter(Stale::hasTokens).forEach(this::clear);
    followed.clear();
  }

  List<Stale> toRead(long now) {
    followed.removeIf(
        one ->
            now - one.firstAt
                > (one.isAThirdBalance() && !one.healed ? THIRD_KEPT_NANOS : KEPT_NANOS));
    return List.copyOf(followed);
  }

  /** Takes a read that has those accounts from one row on. */
  void read(List<Stale> asked, Rows rows, int first, Heartbeat shown, long at) {
    for (int i = 0; i < asked.size(); i++) {
      Stale one = asked.get(i);
      long balance = Decimal.read(rows.values(), first + i);
      boolean stoodStill = loop.nanoTime() - one.readAt > STANDSTILL_NANOS;
      one.readAt = at;
      if (stoodStill && (one.saved == null ? one.isAThirdBalance() : one.hasTokens())) {
        // The leader asks about one that is saved.
        followed.remove(one);
      } else if (balance == one.got && !one.healed) {
        one.reads++;
        one.lastAt = at;
        one.position = rows.version();
        one.shown = shown.ordinal();
      } else if (balance != one.leg.after && !one.sampled) {
        followed.remove(one);
        clear(one);
      } else if (shown.ordinal() < one.shown + BalanceChanges.HEARTBEATS_AHEAD) {
        one.healed = true;
      } else if (followed.remove(one)) {
        doubt(one, shown);
      }
    }
  }

  /** Whether an account may yet be doubted that was first seen stale, or last, after this time. */
  boolean followsSince(long time) {
    return followed.stream()
        .filter(one -> one.healed || one.sampled || !one.isAThirdBalance())
        .anyMatch(one -> (one.healed ? one.lastAt : one.firstAt) - time > 0);
  }

  private void doubt(Stale one, Heartbeat until) {
    if (copy.readsThePast() && !one.hasTokens()) {
      // Two reads at one position prove nothing across a failover, however quick. The leader asks.
      return;
    }
    if (copy.readsThePast()) {
      loop.when(
          secondRead(one).ask(copy),
          (answer, failure) -> {
            if (answer instanceof Answer.Contradicted) {
              book.prove(reads(one, How.SECOND_READ), one.saved);
            }
            if (answer instanceof Answer.ForTheAudit passed) {
              pass(one, passed.doubt());
            } else if (failure == null) {
              clear(one);
            }
          });
      return;
    }
    pass(
        one,
        new ReadDoubt(
                reads(one, one.how()), one.since, until, one.leg.receipt, one.isAThirdBalance())
            .in(one.state));
  }

  private void pass(Stale one, ReadDoubt doubt) {
    if (one.saved == null) {
      book.raise(copy.copy(), doubt);
    } else {
      book.replace(one.saved, doubt);
    }
  }

  private void clear(Stale one) {
    if (one.saved != null) {
      book.clear(one.saved);
    }
  }

  private Question secondRead(Stale one) {
    return new Question.SamePosition(reads(one, How.SECOND_READ).rows().get(0), one.leg.receipt);
  }

  private WrongReads reads(Stale one, How how) {
    Leg leg = one.leg;
    Row row = new Row(how, leg.account, one.position, "" + one.got, "" + leg.after);
    long millis = TimeUnit.NANOSECONDS.toMillis(one.lastAt - one.firstAt);
    return new WrongReads(copy.copy(), one.reads, millis, List.of(row));
  }
}

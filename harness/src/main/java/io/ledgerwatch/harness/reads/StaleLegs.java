package io.ledgerwatch.harness.reads;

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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows accounts that one copy showed without a transfer, beside that transfer's receipt. Other
 * transfers may have undone it, which is usual on a hot account. So it is doubted only if the
 * account then shows the transfer, and no third balance for two heartbeats. A copy that reads the
 * past is then asked again at that position, and of any other the audit has the history.
 */
final class StaleLegs {
  private static final int MAX_FOLLOWED = 64;
  private static final int MAX_DOUBTS = 4;

  /** A doubt is repeated this long, so that a new leader hears of it too. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /**
   * What a committed transfer was to do to one account. If the store applies differences, it may
   * have met another balance.
   */
  record Leg(long account, long before, long after, ReadDoubt.Slot receipt) {}

  static final class Stale {
    final Leg leg;
    private final Heartbeat since;
    private final long firstAt;
    private long lastAt;
    private long shown;
    private long position;
    private int reads = 1;
    private boolean healed;
    private @Nullable ReadDoubt doubt;

    private Stale(Leg leg, Heartbeat since, Heartbeat shown, long position, long at) {
      this.position = position;
      this.leg = leg;
      this.since = since;
      this.shown = shown.ordinal();
      firstAt = at;
      lastAt = at;
    }
  }

  private final CopyCalls copy;
  private final Loop loop;
  private final Consumer<WrongReads> sink;
  private final Deque<Stale> followed = new ArrayDeque<>();
  private final Deque<Stale> doubted = new ArrayDeque<>();

  StaleLegs(CopyCalls copy, Loop loop, Consumer<WrongReads> sink) {
    this.copy = copy;
    this.loop = loop;
    this.sink = sink;
  }

  void add(Leg leg, Heartbeat since, Heartbeat shown, long position, long at) {
    followed.add(new Stale(leg, since, shown, position, at));
    if (followed.size() > MAX_FOLLOWED) {
      followed.remove();
    }
  }

  /** The copy may have taken back the commit that undid a leg. */
  void broken() {
    followed.clear();
  }

  List<Stale> toRead(long now) {
    followed.removeIf(one -> now - one.lastAt > KEPT_NANOS || now - one.firstAt > 4 * KEPT_NANOS);
    doubted.removeIf(one -> now - one.lastAt > KEPT_NANOS);
    return List.copyOf(followed);
  }

  /** Takes a read that has those accounts from one row on. */
  void read(List<Stale> asked, Rows rows, int first, Heartbeat shown, long at) {
    for (int i = 0; i < asked.size(); i++) {
      Stale one = asked.get(i);
      long balance = Decimal.read(rows.values(), first + i);
      if (balance == one.leg.before && !one.healed) {
        one.reads++;
        one.lastAt = at;
        one.position = rows.version();
        one.shown = shown.ordinal();
      } else if (balance != one.leg.after) {
        followed.remove(one);
      } else if (shown.ordinal() < one.shown + BalanceChanges.HEARTBEATS_AHEAD) {
        one.healed = true;
      } else if (followed.remove(one)) {
        doubt(one, shown);
      }
    }
  }

  /** Whether an account may yet be doubted that was first seen stale, or last, after this time. */
  boolean followsSince(long time) {
    return followed.stream().anyMatch(one -> (one.healed ? one.lastAt : one.firstAt) - time > 0);
  }

  List<ReadDoubt> doubts() {
    return doubted.stream().map(one -> one.doubt).toList();
  }

  private void doubt(Stale one, Heartbeat until) {
    if (copy.readsThePast()) {
      loop.when(
          copy.read(one.position, new long[] {one.leg.account}),
          (again, failure) -> {
            if (failure == null && Decimal.read(again.values(), 0) == one.leg.after) {
              sink.accept(reads(one, How.SECOND_READ));
            }
          });
      return;
    }
    one.doubt = new ReadDoubt(reads(one, How.RECEIPT), one.since, until, one.leg.receipt);
    doubted.add(one);
    if (doubted.size() > MAX_DOUBTS) {
      doubted.remove();
    }
  }

  private WrongReads reads(Stale one, How how) {
    Leg leg = one.leg;
    Row row = new Row(how, leg.account, one.position, "" + leg.before, "" + leg.after);
    long millis = TimeUnit.NANOSECONDS.toMillis(one.lastAt - one.firstAt);
    return new WrongReads(copy.copy(), one.reads, millis, List.of(row));
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.reads.StaleLegs.Leg;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a copy that has no past of its own against what one worker node was told. It may be behind,
 * and it may show concurrent commits in any order. But if it shows a transfer, it must show its
 * legs, and all transfers that were acknowledged before that one was sent. And while its process
 * lives, it must not take an acknowledged one back.
 */
final class OrderedReads {
  /** A batch is read until the copy shows it, for this long at most. */
  private static final long AWAITED_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long the close waits for reads that look wrong to come right. */
  private static final long HEALING_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final int MAX_ROWS = 16_384;

  /** So many slots of a batch are read, once the copy has shown all of it. */
  private static final int FEW_ROWS = 2;

  /**
   * The transfers that one batch committed, by their slots, what those have then reached, and their
   * receipts.
   *
   * @param since a heartbeat that some copy showed before it was sent
   * @param legs a few, by the place of their transfer
   * @param mayShowEarly whether a copy may show the transfer at a place before earlier ones
   */
  record Batch(
      long sentAt,
      long acknowledgedAt,
      Heartbeat since,
      Longs slots,
      Longs reached,
      List<Receipt> receipts,
      Map<Integer, Leg> legs,
      BiPredicate<String, Integer> mayShowEarly) {}

  /** Is told what the reads show. */
  interface Listener {
    void shown(Heartbeat heartbeat);

    void notJudged();
  }

  private static final class Watched {
    final Batch batch;
    boolean seenWhole;
    long keptUntil;

    /** The number of breaks before the read that showed it; -1 if none has. */
    long shownAfter = -1;

    /** The copy's state before the last read that showed it, if any has. */
    CopyState shownIn = CopyState.UNKNOWN;

    Watched(Batch batch) {
      this.batch = batch;
      keptUntil = batch.acknowledgedAt + AWAITED_NANOS;
    }
  }

  /** One slot that is read, perhaps with an account of its transfer. */
  private record Asked(
      Watched watched,
      long slot,
      long reached,
      Receipt receipt,
      @Nullable Leg leg,
      boolean mayShowEarly) {}

  /**
   * The rows are the slots, their accounts, the stale accounts and the heartbeat.
   *
   * @param waiting what is left to do once it is known whether the copy has lived on
   */
  private record Read(
      List<Asked> asked,
      List<StaleLegs.Stale> stale,
      long askedAt,
      Rows rows,
      long at,
      List<Runnable> waiting) {}

  private final CopyCalls copy;
  private final long total;
  private final Loop loop;
  private final Listener listener;
  private final Suspects suspects;
  private final StaleLegs legs;
  private final List<Watched> watched = new ArrayList<>();
  private final Lives<Read> lives;
  private long breaks;
  private long answeredAt;
  private long lackedAt;

  /** The heartbeat before the receipt that was last lacked. */
  private Heartbeat lackedSince = Heartbeat.NONE;

  OrderedReads(
      CopyCalls copy,
      long total,
      int workerNodes,
      Loop loop,
      SuspicionBook book,
      Listener listener) {
    this.copy = copy;
    this.total = total;
    this.loop = loop;
    this.listener = listener;
    suspects = new Suspects(copy.copy(), copy, 1, loop, book, listener::notJudged);
    answeredAt = loop.nanoTime();
    lackedAt = answeredAt - HEALING_NANOS;
    legs = new StaleLegs(copy, loop, book, workerNodes);
    lives = new Lives<>(copy, loop, this::take);
  }

  void add(Batch batch) {
    watched.add(new Watched(batch));
  }

  /** Whether the copy answers, and has yet to show the last batch or to settle a suspect. */
  boolean isBusy() {
    long since = loop.nanoTime() - HEALING_NANOS;
    boolean behind = !watched.isEmpty() && watched.get(watched.size() - 1).shownAfter < 0;
    return answeredAt - since > 0 && (behind || legs.followsSince(since) || lackedAt - since > 0);
  }

  void tick() {
    long now = loop.nanoTime();
    watched.removeIf(one -> now - one.keptUntil > 0);
    List<StaleLegs.Stale> stale = legs.toRead(now);
    if (watched.isEmpty() && stale.isEmpty()) {
      lives.flush();
      return;
    }
    lives.read(
        () -> {
          List<Asked> asked = toAsk();
          long askedAt = loop.nanoTime();
          return copy.readNow(keys(asked, stale))
              .thenApplyAsync(
                  rows ->
                      seen(
                          new Read(
                              asked, stale, askedAt, rows, loop.nanoTime(), new ArrayList<>())),
                  loop);
        });
  }

  private List<Asked> toAsk() {
    List<Asked> asked = new ArrayList<>();
    for (Watched one : watched) {
      Batch batch = one.batch;
      boolean whole = !one.seenWhole && asked.size() <= MAX_ROWS;
      int step = whole ? 1 : Math.max(1, batch.slots.size() / FEW_ROWS);
      for (int i = batch.slots.size() - 1; i >= 0; i -= step) {
        Leg leg = whole ? batch.legs.get(i) : null;
        asked.add(
            new Asked(
                one,
                batch.slots.get(i),
                batch.reached.get(i),
                batch.receipts.get(i),
                leg,
                batch.mayShowEarly.test(copy.copy(), i)));
      }
    }
    return asked;
  }

  private static long[] keys(List<Asked> asked, List<StaleLegs.Stale> stale) {
    Longs keys = new Longs(2 * asked.size());
    asked.forEach(one -> keys.add(one.slot));
    asked.stream()
        .flatMap(one -> Stream.ofNullable(one.leg))
        .forEach(leg -> keys.add(leg.account()));
    stale.forEach(one -> keys.add(one.leg.account()));
    keys.add(Heartbeat.KEY);
    return keys.toArray();
  }

  /** What to ask next cannot wait for the judging, and nor can saving what looks wrong. */
  private Read seen(Read read) {
    answeredAt = read.at;
    listener.shown(heartbeat(read.rows));
    boolean whole = true;
    for (int i = 0; i < read.asked.size(); i++) {
      Watched one = read.asked.get(i).watched;
      whole &= reached(read.rows, i) >= read.asked.get(i).reached;
      if (i + 1 == read.asked.size() || !read.asked.get(i + 1).watched.equals(one)) {
        one.keptUntil = whole && one.shownAfter < 0 ? read.at + KEPT_NANOS : one.keptUntil;
        one.seenWhole = whole;
        one.shownIn = whole ? lives.state() : one.shownIn;
        whole = true;
      }
    }
    if (!read.asked.isEmpty()) {
      judgeSlots(read);
    }
    findStaleLeg(read);
    findImpossibleValue(read);
    findImpossibleLeg(read);
    return read;
  }

  private void take(Read read, Lives.Since since) {
    // It may have been restarted, and be replaying its history.
    if (!since.keepsCommits()) {
      breaks++;
      legs.broken();
    }
    read.waiting.forEach(Runnable::run);
    legs.read(
        read.stale,
        read.rows,
        read.rows.size() - 1 - read.stale.size(),
        heartbeat(read.rows),
        read.at);
  }

  /** Batches are in the order of their acknowledgements. */
  private void judgeSlots(Read read) {
    List<Asked> asked = read.asked;
    Rows rows = read.rows;
    int lacking = -1;
    long lastSent = asked.get(0).watched.batch.sentAt();
    for (int i = asked.size() - 1; i >= 0; i--) {
      long sentAt = asked.get(i).watched.batch.sentAt();
      if (reached(rows, i) < asked.get(i).reached) {
        lacking = i;
      } else if (sentAt - lastSent > 0 && !asked.get(i).mayShowEarly) {
        lastSent = sentAt;
      }
    }
    Watched first = lacking < 0 ? null : asked.get(lacking).watched;
    if (first != null) {
      suspect(read, lacking, lastSent - first.batch.acknowledgedAt() > 0);
    }
    read.waiting.add(
        () ->
            asked.stream()
                .map(Asked::watched)
                .takeWhile(one -> !one.equals(first))
                .forEach(one -> one.shownAfter = breaks));
  }

  /** A slot may lack a commit only if the copy shows no later one, and has not shown this one. */
  private void suspect(Read read, int lacking, boolean showsALaterOne) {
    Asked slot = read.asked.get(lacking);
    Heartbeat since = slot.watched.batch.since;
    Heartbeat shown = heartbeat(read.rows);
    Row row =
        new Row(
            How.ORDER, slot.slot, read.rows.version(), Text.of(read.rows.values(), lacking), null);
    Question question =
        new Question.OutOfOrder(row, slot.reached, since, shown.lacks(since) ? since : shown);
    Runnable suspect =
        () -> {
          lackedAt = since.equals(lackedSince) ? lackedAt : read.at;
          lackedSince = since;
          suspects.suspect(question, read.at);
        };
    if (showsALaterOne) {
      suspect.run();
      return;
    }
    read.waiting.add(
        () -> {
          if (slot.watched.shownAfter == breaks) {
            suspect.run();
          }
        });
    read.waiting.add(suspects.hold(slot.watched.shownIn, question));
  }

  /** No lag explains a value that is no balance, or a receipt that differs from the one written. */
  private void findImpossibleValue(Read read) {
    Values values = read.rows.values();
    for (int i = 0; i < values.size() - 1; i++) {
      Receipt written = i < read.asked.size() ? read.asked.get(i).receipt : null;
      if (!values.isAbsent(i)
          && !(written == null
              ? CopyCalls.isBalance(values, i)
              : mayShareASlot(Receipt.read(values, i), written))) {
        String right = written == null ? null : written.text();
        Row row =
            new Row(
                How.LATER_READ,
                read.rows.keys().get(i),
                read.rows.version(),
                Text.of(values, i),
                right);
        suspects.suspect(
            written == null
                ? new Question.NoBalance(row, row.position())
                : new Question.NotAsWritten(row),
            read.at);
        return;
      }
    }
  }

  /**
   * Beside a transfer's receipt, its account must be there, and hold no more than the bank does.
   */
  private void findImpossibleLeg(Read read) {
    Values values = read.rows.values();
    for (int i = 0, row = read.asked.size(); i < read.asked.size(); i++) {
      Asked one = read.asked.get(i);
      if (one.leg == null) {
        continue;
      }
      if (reached(read.rows, i) >= one.reached
          && (values.isAbsent(row) || Decimal.read(values, row) > total)) {
        Row wrong =
            new Row(
                How.NEVER_HELD,
                one.leg.account(),
                read.rows.version(),
                Text.of(values, row),
                "" + one.leg.after());
        // A copy that is loaded again, table by table, lacks rows too.
        if (values.isAbsent(row) && !lives.state().life().isEmpty()) {
          suspects.differed(lives.state(), wrong);
        } else {
          suspects.unlessStored(wrong);
        }
        return;
      }
      row++;
    }
  }

  private static boolean mayShareASlot(@Nullable Receipt shown, Receipt written) {
    return shown != null
        && (shown.fences() || shown.sequence() != written.sequence() || shown.equals(written));
  }

  /** One stale account of a read is enough to follow, beside a few with a third balance. */
  private void findStaleLeg(Read read) {
    Rows rows = read.rows;
    int row = read.asked.size();
    int thirds = 0;
    for (int i = 0; i < read.asked.size(); i++) {
      Asked one = read.asked.get(i);
      if (one.leg == null) {
        continue;
      }
      long got = Decimal.read(rows.values(), row++);
      boolean third = got != one.leg.before();
      Heartbeat since = one.watched.batch.since;
      if (got != one.leg.after()
          && got != Decimal.MALFORMED
          && reached(rows, i) >= one.reached
          && (!third
              || (StaleLegs.isRecent(since, heartbeat(rows), read.at - read.askedAt)
                  && thirds++ < FEW_ROWS))) {
        StaleLegs.Stale stale =
            new StaleLegs.Stale(one.leg, got, since, heartbeat(rows), rows.version(), read.at);
        legs.save(stale, lives);
        read.waiting.add(() -> legs.follow(stale));
        if (!third) {
          return;
        }
      }
    }
  }

  private static Heartbeat heartbeat(Rows rows) {
    return Heartbeat.read(rows.values(), rows.size() - 1);
  }

  private static long reached(Rows rows, int i) {
    return Receipt.reached(Receipt.read(rows.values(), i));
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.StaleLegs.Leg;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a copy that has no past of its own against what one worker node was told. It may be behind,
 * and it may show concurrent commits in any order. But if it shows a transfer, it must show its
 * legs, and all transfers that were acknowledged before that one was sent. And while its process
 * lives, it must not take an acknowledged one back. A batch is read until the copy has shown all of
 * it, however far behind the copy is.
 */
final class OrderedReads {
  /**
   * The worker holds up the close for this long after the copy last showed a new batch. It reads on
   * afterwards, and the audit still waits for that copy.
   */
  private static final long AWAITED_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A batch that the copy has shown is read for this much longer, in case it is taken back. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long the close waits for reads that look wrong to come right. */
  private static final long HEALING_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final int MAX_ROWS = 16_384;

  /** So many slots of a batch are read, once the copy has shown all of it. */
  private static final int FEW_ROWS = 2;

  /** How often a far copy is asked beside the reads that wait for each other. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(180);

  private static final int MOST_LOOKS = 4;

  /** If more batches than this are watched, they take turns to have their few slots read. */
  private static final int MAX_BATCHES = 2048;

  /**
   * What one batch committed.
   *
   * @param since a heartbeat that some copy showed before it was sent
   * @param legs a few, by the place of their transfer
   */
  record Batch(
      long sentAt,
      long acknowledgedAt,
      Heartbeat since,
      CommittedTransfers transfers,
      Map<Integer, Leg> legs) {}

  /** Is told what the reads show. */
  interface Listener {
    void shown(Heartbeat heartbeat);

    void notJudged();

    /**
     * Beside a transfer's receipt, the copy gave another balance than that transfer had written.
     */
    void gave(WorkerReads.Sent sent, String copy, long account, long balance);
  }

  private static final class Watched {
    final Batch batch;

    /** The places of the transfers that the copy may show before earlier ones. */
    final BitSet early;

    /** The legs that no read has yet had beside their receipts. */
    final Set<Leg> unseenLegs;

    final List<Asked> few = new ArrayList<>(FEW_ROWS + 1);

    /** Whether the last read showed all the slots that it asked for. */
    boolean seenWhole;

    /** Whether one read has shown every slot. */
    boolean seenInFull;

    long keptUntil;

    /** The number of breaks before the read that showed it; -1 if none has. */
    long shownAfter = -1;

    /** The copy's state before the last read that showed it, if any has. */
    CopyState shownIn = CopyState.UNKNOWN;

    Watched(Batch batch, BitSet early) {
      this.batch = batch;
      this.early = early;
      unseenLegs = new HashSet<>(batch.legs.values());
    }

    boolean isDone(long now) {
      return seenInFull && shownAfter >= 0 && now - keptUntil > 0;
    }
  }

  /** One slot that is read, perhaps with an account of its transfer. */
  private record Asked(
      Watched watched, long slot, long sequence, @Nullable Leg leg, boolean mayShowEarly) {
    long reached() {
      return sequence + 1;
    }

    Asked withoutLeg() {
      return new Asked(watched, slot, sequence, null, mayShowEarly);
    }
  }

  /**
   * The rows are the slots, their accounts, the stale accounts and the heartbeat.
   *
   * @param waiting what is left to do once it is known whether the copy has lived on
   */
  private record Read(
      List<Asked> asked,
      List<StaleLegs.Stale> stale,
      WorkerReads.Sent sent,
      Rows rows,
      long at,
      List<Runnable> waiting) {}

  private final CopyCalls copy;
  private final long total;
  private final int slots;
  private final Workload workload;
  private final Loop loop;
  private final Listener listener;
  private final SuspicionBook book;
  private final Suspects suspects;
  private final StaleLegs legs;
  private final List<Watched> watched = new ArrayList<>();
  private final Lives<Read> lives;
  private long breaks;
  private long answeredAt;
  private long lackedAt;
  private long reads;
  private int looks;
  private long lookedAt;

  /** When a batch was last added, or shown for the first time. */
  private long advancedAt;

  /** The heartbeat before the receipt that was last lacked. */
  private Heartbeat lackedSince = Heartbeat.NONE;

  OrderedReads(
      CopyCalls copy,
      RunSpec spec,
      Workload workload,
      Loop loop,
      SuspicionBook book,
      Listener listener) {
    this.copy = copy;
    total = spec.bank().spendable();
    slots = spec.slots();
    this.workload = workload;
    this.loop = loop;
    this.listener = listener;
    this.book = book;
    suspects = new Suspects(copy.copy(), copy, 1, loop, book, listener::notJudged);
    answeredAt = loop.nanoTime();
    lackedAt = answeredAt - HEALING_NANOS;
    lookedAt = answeredAt;
    legs = new StaleLegs(copy, loop, book, spec.workerNodes().size());
    lives = new Lives<>(copy, loop, this::take);
  }

  /** {@code early} has the places of the transfers that this copy may show before earlier ones. */
  void add(Batch batch, BitSet early) {
    Watched one = new Watched(batch, early);
    ask(one, Math.max(1, batch.transfers.size() / FEW_ROWS), Map.of(), one.few);
    watched.add(one);
    advancedAt = batch.acknowledgedAt;
  }

  /** Whether the copy answers, and has yet to show the last batch or to settle a suspect. */
  boolean isBusy() {
    long since = loop.nanoTime() - HEALING_NANOS;
    boolean behind = !watched.isEmpty() && watched.get(watched.size() - 1).shownAfter < 0;
    return answeredAt - since > 0
        && loop.nanoTime() - advancedAt < AWAITED_NANOS
        && (behind || legs.followsSince(since) || lackedAt - since > 0);
  }

  void tick() {
    long now = loop.nanoTime();
    watched.removeIf(one -> one.isDone(now));
    List<StaleLegs.Stale> stale = legs.toRead(now);
    if (watched.isEmpty() && stale.isEmpty()) {
      lives.flush();
      return;
    }
    if (lives.isFar() && !watched.isEmpty() && looks < MOST_LOOKS && now - lookedAt >= LOOK_NANOS) {
      lookedAt = now;
      look();
    }
    lives.read(
        () -> {
          List<Asked> asked = toAsk();
          WorkerReads.Sent sent = new WorkerReads.Sent(book.latest(), loop.nanoTime());
          return copy.readNow(keys(asked, stale))
              .thenApplyAsync(
                  rows ->
                      seen(new Read(asked, stale, sent, rows, loop.nanoTime(), new ArrayList<>())),
                  loop);
        });
  }

  /**
   * Behind a slow link, reads that wait for each other leave gaps in which a brief fault fits.
   * These overlap, so each is judged only by what no restart explains: its slots against each
   * other.
   */
  private void look() {
    looks++;
    WorkerReads.Sent sent = new WorkerReads.Sent(book.latest(), loop.nanoTime());
    List<Asked> asked = new ArrayList<>();
    Supplier<long[]> keys =
        () -> {
          toAsk().forEach(one -> asked.add(one.withoutLeg()));
          return keys(asked, List.of());
        };
    loop.when(
        copy.readNow(() -> CompletableFuture.supplyAsync(keys, loop)),
        (rows, failure) -> {
          looks--;
          if (failure == null && !asked.isEmpty()) {
            Read read = new Read(asked, List.of(), sent, rows, loop.nanoTime(), List.of());
            int lacking = firstLacking(read);
            if (lacking >= 0 && showsALaterOne(read, lacking)) {
              suspect(read, lacking, true);
            }
            findImpossibleValue(read);
          }
        });
  }

  /**
   * Asks for every slot of the batches that the copy is to show next, and of those that it went
   * past before they were read in full. A few slots of the others tell whether it shows later
   * commits.
   */
  private List<Asked> toAsk() {
    List<Asked> asked = new ArrayList<>();
    int stride = 1 + watched.size() / MAX_BATCHES;
    long turn = reads++;
    int comingRows = 0;
    int passedRows = 0;
    for (int i = 0; i < watched.size(); i++) {
      Watched one = watched.get(i);
      boolean coming = !one.seenWhole && comingRows <= MAX_ROWS;
      boolean passed = one.seenWhole && !one.seenInFull && passedRows <= MAX_ROWS;
      comingRows += coming ? one.batch.transfers.size() : 0;
      passedRows += passed ? one.batch.transfers.size() : 0;
      if (coming || passed) {
        ask(one, 1, one.batch.legs, asked);
      } else if ((i + turn) % stride == 0 || i == watched.size() - 1) {
        asked.addAll(one.few);
      }
    }
    return asked;
  }

  private void ask(Watched one, int step, Map<Integer, Leg> itsLegs, List<Asked> asked) {
    List<TransferId> transfers = one.batch.transfers.all();
    for (int i = transfers.size() - 1; i >= 0; i -= step) {
      long sequence = transfers.get(i).sequence();
      long slot = Streams.slotKey(transfers.get(i).stream(), sequence, slots);
      Leg leg = itsLegs.get(i);
      asked.add(
          new Asked(
              one, slot, sequence, one.unseenLegs.contains(leg) ? leg : null, one.early.get(i)));
    }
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
    for (int i = 0, first = 0; i < read.asked.size(); i++) {
      Watched one = read.asked.get(i).watched;
      whole &= reached(read.rows, i) >= read.asked.get(i).reached();
      if (i + 1 == read.asked.size() || !read.asked.get(i + 1).watched.equals(one)) {
        one.keptUntil = whole && one.shownAfter < 0 ? read.at + KEPT_NANOS : one.keptUntil;
        advancedAt = whole && !one.seenInFull ? read.at : advancedAt;
        one.seenWhole = whole;
        one.seenInFull |= whole && i + 1 - first == one.batch.transfers.size();
        first = i + 1;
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
    if (since != Lives.Since.BREAK) {
      passOnBalances(read);
    }
    read.waiting.forEach(Runnable::run);
    legs.read(
        read.stale,
        read.rows,
        read.rows.size() - 1 - read.stale.size(),
        heartbeat(read.rows),
        read.at);
  }

  /** Later transfers explain nearly all of them, which only history can show. */
  private void passOnBalances(Read read) {
    for (int i = 0, row = read.asked.size(); i < read.asked.size(); i++) {
      Asked one = read.asked.get(i);
      if (one.leg != null) {
        long got = Decimal.read(read.rows.values(), row++);
        if (reached(read.rows, i) >= one.reached()
            && one.watched.unseenLegs.remove(one.leg)
            && got != one.leg.after()) {
          listener.gave(read.sent, copy.copy(), one.leg.account(), got);
        }
      }
    }
  }

  /** Batches are in the order of their acknowledgements. It is -1 if no slot lacks its commit. */
  private static int firstLacking(Read read) {
    return IntStream.range(0, read.asked.size())
        .filter(i -> reached(read.rows, i) < read.asked.get(i).reached())
        .findFirst()
        .orElse(-1);
  }

  private static boolean showsALaterOne(Read read, int lacking) {
    long acknowledgedAt = read.asked.get(lacking).watched.batch.acknowledgedAt;
    return IntStream.range(lacking, read.asked.size())
        .filter(i -> reached(read.rows, i) >= read.asked.get(i).reached())
        .mapToObj(read.asked::get)
        .anyMatch(one -> !one.mayShowEarly && one.watched.batch.sentAt - acknowledgedAt > 0);
  }

  private void judgeSlots(Read read) {
    List<Asked> asked = read.asked;
    int lacking = firstLacking(read);
    Watched first = lacking < 0 ? null : asked.get(lacking).watched;
    if (first != null) {
      suspect(read, lacking, showsALaterOne(read, lacking));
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
        new Question.OutOfOrder(row, slot.reached(), since, shown.lacks(since) ? since : shown);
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
      if (values.isAbsent(i)) {
        continue;
      }
      Receipt written = i < read.asked.size() ? written(read.asked.get(i)) : null;
      if (!(written == null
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

  private Receipt written(Asked one) {
    return workload.draw(Streams.ofSlotKey(one.slot), one.sequence);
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
      if (reached(read.rows, i) >= one.reached()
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
          && reached(rows, i) >= one.reached()
          && (!third
              || (StaleLegs.isRecent(since, heartbeat(rows), read.at - read.sent.at())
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

package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.copy.ConcurrencyLimit;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the store's history from the opening, to tell whether it ever had a value. One that it
 * never had is wrong on a follower in whatever order rows arrive. Thread-safe.
 */
public final class StorePast {
  /** Written when a follower shows a value that the lender has not listed yet. */
  static final long MARKER = Keys.of(Keys.MARKERS, 1 << 20);

  private static final int MAX_ODD = 4096;
  private static final long UNKNOWN = -1;

  private final ConcurrencyLimit gate = new ConcurrencyLimit(1);
  private final Store store;
  private final IntentLogReader ledger;
  private final int slots;
  private final Copy lender;
  private final Waits waits;
  private final Bank bank;
  private final boolean ordered;
  private final String follower;
  private final Notebook notebook;
  private final PastReceipts receipts;
  private final RecentBalances recent = new RecentBalances();
  private @Nullable PastBalances balances;

  /** Hashes of the store's values that no sound store has. Those are the members' fault. */
  private final Set<Long> odd = new HashSet<>();

  /** The streams of no node of this run, whose receipts have come since the opening. */
  private final Set<Long> earlier = new HashSet<>();

  /** History is read again from here, as a failover may take back what follows. */
  private long cursor = UNKNOWN;

  /** What a successor is told of the balances, and the cursor when that was last worked out. */
  private String bounds = "";

  private long boundsAt = UNKNOWN;

  /** The value of {@link #MARKER}, and its value as of the last heartbeat. */
  private long marker;

  private long markerAtHeartbeat;

  /** A search can be long, and none is worth making after one that found nothing. */
  private boolean hasBarredAPass;

  private long lastHeartbeat;
  private long heartbeatBefore;

  public StorePast(
      Store store,
      IntentLogReader ledger,
      Copy lender,
      String follower,
      Bank bank,
      int slots,
      Waits waits,
      Notebook notebook) {
    this.store = store;
    this.ledger = ledger;
    this.slots = slots;
    this.lender = lender;
    this.follower = follower;
    ordered = store.kind(follower).ordered();
    this.bank = bank;
    this.waits = waits;
    this.notebook = notebook;
    receipts = new PastReceipts(bank, slots);
  }

  /**
   * The indexes of the rows whose values the store has never had. An absent row is not judged, as a
   * follower may be emptied and loaded again.
   *
   * @param after a position from which the lender's history is kept
   */
  CompletableFuture<int[]> invented(Longs keys, Values values, long after) {
    Supplier<int[]> unsure = () -> unsure(keys, values);
    if (unsure.get().length == 0) {
      return completedFuture(new int[0]);
    }
    return catchUp(after)
        .thenCompose(
            read -> unsure.get().length > 0 ? catchUpWithNow(after) : completedFuture(null))
        .thenCompose(read -> noteEarlier(keys, values))
        .thenCompose(noted -> searchFor(undecided(keys, values), after))
        .thenApply(searched -> unknown(keys, values));
  }

  /** A balance that is neither found nor ruled out accuses nobody, and bars a pass. */
  private CompletableFuture<Void> searchFor(List<BalanceSearch.Balance> undecided, long after) {
    return new BalanceSearch(store, undecided, this::takeAll)
        .run(lender, after, notebook::verifiedPosition)
        .thenAccept(missing -> missing.ifPresent(this::untraced));
  }

  private synchronized void untraced(BalanceSearch.Balance one) {
    hasBarredAPass = true;
    notebook.untraced(follower, one.account(), one.amount());
  }

  private synchronized List<BalanceSearch.Balance> undecided(Longs keys, Values values) {
    return IntStream.range(0, keys.size())
        .filter(i -> isUndecided(keys.get(i), values, i))
        .mapToObj(i -> new BalanceSearch.Balance(keys.get(i), Decimal.read(values, i)))
        .toList();
  }

  private boolean isUndecided(long key, Values values, int i) {
    long balance = !hasBarredAPass && bank.has(key) ? Decimal.read(values, i) : -1;
    return balance >= 0
        && !balances().surelyHad(key, balance)
        && !recent.surelyHad(key, balance)
        && balances().mayHaveHad(key, balance);
  }

  /**
   * A queue may bring an earlier run's receipts at any time. Neither the store nor the log has
   * their stream. With the same seed they are as drawn; with another they only have the form.
   */
  private synchronized CompletableFuture<Void> noteEarlier(Longs keys, Values values) {
    List<TransferColumns.Id> strangers = new ArrayList<>();
    for (int i : unknown(keys, values)) {
      long key = keys.get(i);
      Receipt receipt = Text.isSlot(key) ? Receipt.read(values, i) : null;
      if (receipt != null
          && isOfSomeRun(key, receipt)
          && !receipts.hasCommitOf(Streams.ofSlotKey(key))) {
        strangers.add(new TransferColumns.Id(key, receipt.sequence()));
      }
    }
    return TransferColumns.logged(ledger, strangers, slots)
        .thenCompose(
            logged -> {
              Set<Long> streams = new TreeSet<>();
              strangers.forEach(id -> streams.add(id.stream()));
              logged.keySet().forEach(id -> streams.remove(id.stream()));
              CompletableFuture<Void> all = completedFuture(null);
              for (long stream : streams) {
                all = all.thenCompose(before -> noteIfNoSlots(stream));
              }
              return all;
            });
  }

  private boolean isOfSomeRun(long slot, Receipt receipt) {
    return ordered ? receipts.isAsDrawn(slot, receipt) : PastReceipts.fitsSomeRun(slot, receipt);
  }

  /**
   * A stream's commits may lie in history that this auditor has not read, so the slots are asked.
   */
  private CompletableFuture<Void> noteIfNoSlots(long stream) {
    return lender
        .rows(cursor(), WantedRows.all(Streams.slotKeys(stream)))
        .thenAccept(
            rows -> {
              if (rows.size() == 0) {
                noteEarlier(stream);
              }
            });
  }

  private synchronized void noteEarlier(long stream) {
    if (!receipts.hasCommitOf(stream)) {
      earlier.add(stream);
    }
  }

  /** Reads the lender's history as far as it goes. */
  CompletableFuture<Void> catchUp(long after) {
    return gate.run(
        () ->
            lender
                .newest()
                .thenCompose(
                    newest ->
                        start(after, newest)
                            .thenCompose(started -> read(newest))
                            .exceptionallyCompose(failure -> goOn(failure, after, newest))));
  }

  /** What a successor needs, with the follower's own part. */
  synchronized Notebook.Mark mark(OwnPlace own) {
    if (boundsAt != cursor) {
      bounds = balances().bounds();
      boundsAt = cursor;
    }
    return new Notebook.Mark(cursor, bounds, own);
  }

  /**
   * The follower may be fed by a member that is ahead of the lender. A write that is sent now comes
   * after all that the follower has shown, so history is read until it has that write.
   */
  private CompletableFuture<Void> catchUpWithNow(long after) {
    return waits
        .until(this::writeMarker)
        .thenCompose(value -> waits.until(() -> catchUp(after).thenRun(() -> requireSeen(value))));
  }

  private CompletableFuture<Long> writeMarker() {
    return store
        .readLatest(new long[] {MARKER})
        .thenCompose(
            read -> {
              long value = Math.max(0, Decimal.read(read.values(), 0)) + 1;
              byte[] text = Decimal.bytes(value);
              Transactions write = new Transactions(1);
              write.write(MARKER, read, 0, text, text.length);
              write.end();
              return store.commit(write).thenApply(answer -> ifCommitted(answer.status(0), value));
            });
  }

  private static long ifCommitted(Commits.Status status, long value) {
    if (status != Commits.Status.COMMITTED && status != Commits.Status.COMMITTED_BY) {
      throw Waits.notYet("the store did not commit a marker");
    }
    return value;
  }

  private synchronized void requireSeen(long value) {
    if (markerAtHeartbeat < value) {
      throw Waits.notYet("it has a value that the store's history does not show yet");
    }
  }

  /** No transfer is sent before a heartbeat with a floor has said that the bank is open. */
  private CompletableFuture<Void> start(long after, long newest) {
    if (cursor() != UNKNOWN || takeOver()) {
      return completedFuture(null);
    }
    return lender
        .changes(WantedRows.HEARTBEAT, after, newest)
        .thenCompose(
            beats -> {
              if (beats.size() == 0) {
                throw Waits.notYet("no heartbeat has followed");
              } else if (Heartbeat.read(beats.before(), 0).floor() > 0) {
                return bridge(after);
              }
              moveTo(after);
              return completedFuture(null);
            });
  }

  private CompletableFuture<Void> read(long newest) {
    long from = cursor();
    moveTo(from);
    return from >= newest
        ? completedFuture(null)
        : lender.changes(KeyRange.ALL, from, newest, this::take).thenRun(this::settle);
  }

  private CompletableFuture<Void> goOn(Throwable failure, long after, long newest) {
    boolean collected = Waits.isCollected(failure);
    if (collected && takeOver()) {
      return read(newest).exceptionallyCompose(again -> goOn(again, after, newest));
    }
    return collected && cursor() < after
        ? bridge(after).thenCompose(done -> read(newest))
        : CompletableFuture.failedFuture(failure);
  }

  /**
   * Across a gap, the slots tell which transfers there can have been. The balances after it are
   * read too, as one that the members got wrong is not the follower's invention.
   */
  private CompletableFuture<Void> bridge(long position) {
    return lender
        .rows(position, WantedRows.SLOTS)
        .thenCompose(
            slots ->
                lender
                    .rows(
                        position,
                        WantedRows.all(bank.keys()),
                        page -> takeAll(page.keys(), page.values()))
                    .thenRun(() -> skipTo(position, slots)));
  }

  private synchronized void skipTo(long position, Rows slots) {
    if (!receipts.drawUnread(slots, balances()::widen)) {
      balances().unbound();
    }
    skipTo(position);
  }

  private synchronized void skipTo(long position) {
    receipts.skip();
    recent.skip();
    moveTo(Math.max(cursor, position));
  }

  /** Goes on from another auditor's mark, if that is further. */
  private synchronized boolean takeOver() {
    Notebook.Mark mark = notebook.mark(follower).filter(one -> one.through() > cursor).orElse(null);
    if (mark != null) {
      balances().mayHaveBeen(mark.bounds());
      // If no balance has ever moved, no transfer has committed.
      if (!mark.bounds().isEmpty()) {
        receipts.skip();
        recent.skip();
      }
      moveTo(mark.through());
    }
    return mark != null;
  }

  private synchronized long cursor() {
    return cursor;
  }

  private synchronized void moveTo(long position) {
    cursor = position;
    lastHeartbeat = position;
    heartbeatBefore = position;
  }

  private synchronized void settle() {
    cursor = heartbeatBefore;
  }

  private synchronized void take(Changes page) {
    Values values = page.after();
    for (int i = 0; i < page.size(); i++) {
      long key = page.keys().get(i);
      if (key == Heartbeat.KEY) {
        heartbeatBefore = lastHeartbeat;
        lastHeartbeat = page.versions().get(i);
        markerAtHeartbeat = marker;
        recent.heartbeat(lastHeartbeat);
      } else if (key == MARKER) {
        marker = Math.max(marker, Decimal.read(values, i));
      } else {
        take(key, values, i);
      }
    }
  }

  private synchronized void takeAll(Longs keys, Values values) {
    IntStream.range(0, keys.size()).forEach(i -> take(keys.get(i), values, i));
  }

  private void take(long key, Values values, int i) {
    if (isJudged(key, values, i) && !note(key, values, i) && odd.size() < MAX_ODD) {
      odd.add(Hash.mix(key, values, i));
    }
  }

  /** Notes a value, if a sound store could have it. */
  private boolean note(long key, Values values, int i) {
    if (bank.has(key)) {
      long balance = Decimal.read(values, i);
      if (balance >= 0) {
        balances().had(key, balance);
        recent.had(key, balance);
      }
      return balance >= 0;
    }
    Receipt receipt = Text.isSlot(key) ? Receipt.read(values, i) : null;
    if (receipt == null || !receipts.isAsDrawn(key, receipt)) {
      return false;
    }
    receipts.had(key, receipt);
    if (!earlier.isEmpty()) {
      earlier.remove(Streams.ofSlotKey(key));
    }
    return true;
  }

  /** The indexes of the rows that only {@link #invented} can judge. */
  synchronized int[] unsure(Longs keys, Values values) {
    return IntStream.range(0, keys.size())
        .filter(i -> isUnknown(keys.get(i), values, i) || isUndecided(keys.get(i), values, i))
        .toArray();
  }

  /** The indexes of the rows whose values are not in the history that has been read so far. */
  private synchronized int[] unknown(Longs keys, Values values) {
    return IntStream.range(0, keys.size()).filter(i -> isUnknown(keys.get(i), values, i)).toArray();
  }

  synchronized boolean isUnknown(long key, Values values, int i) {
    return isJudged(key, values, i)
        && !mayHaveHad(key, values, i)
        && !odd.contains(Hash.mix(key, values, i))
        && !excusesAsLeftOver(key, values, i);
  }

  /** Whether a row is a balance that its account is known not to have had in the recent past. */
  synchronized boolean isNotRecent(long key, Values values, int i) {
    long balance = Decimal.read(values, i);
    return bank.has(key)
        && balance >= 0
        && balance != bank.openingBalance(key)
        && !recent.mayHaveHad(key, balance);
  }

  /**
   * Whether a value may be an earlier run's receipt, which can still come late or again. One that
   * this seed does not draw may as well be made up, so the notebook is told.
   */
  synchronized boolean excusesAsLeftOver(long key, Values values, int i) {
    if (!Text.isSlot(key) || notebook.mayBeLeftOver(key)) {
      return Text.isSlot(key);
    }
    if (!earlier.contains(Streams.ofSlotKey(key))) {
      return false;
    }
    Receipt receipt = Receipt.read(values, i);
    if (receipt == null || !isOfSomeRun(key, receipt)) {
      return values.isAbsent(i);
    }
    if (!receipts.isAsDrawn(key, receipt)) {
      notebook.stranger(follower, key, receipt.text());
    }
    return true;
  }

  private boolean mayHaveHad(long key, Values values, int i) {
    if (bank.has(key)) {
      long balance = Decimal.read(values, i);
      return balance >= 0 && balances().mayHaveHad(key, balance);
    }
    Receipt receipt = Text.isSlot(key) ? Receipt.read(values, i) : null;
    return receipt != null && receipts.mayHaveHad(key, receipt);
  }

  private static boolean isJudged(long key, Values values, int i) {
    return Keys.table(key) != Keys.MARKERS && !values.isAbsent(i);
  }

  /** Made when first needed, as most nodes never check a follower. */
  private PastBalances balances() {
    balances = balances == null ? new PastBalances(bank) : balances;
    return balances;
  }
}

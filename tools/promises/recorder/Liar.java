package io.ledgerwatch.promises;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import java.io.File;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Leaves one row out of one page that the audit reads, once in the whole run. A scenario asks for
 * it with an empty file {@code lie/WHAT.COPY}, where WHAT is {@code scan}, {@code leg} or {@code
 * receipt}. The process that can rename that file to {@code lie/WHAT.COPY.MILLIS} tells the lie.
 *
 * <p>For a second after the file {@code lie/reads.COPY} was made, reads of single rows on that copy
 * find no account. After {@code lie/balances.COPY}, they give a balance that no account has had.
 * The folder {@code lie/misread} shows that some read was given such a row.
 *
 * <p>While there is a file {@code lie/replies}, every fifth answer to a commit is lost on its way.
 * That is legal, and gives unknown outcomes on a store that has no switch for them.
 *
 * <p>While there is a file {@code lie/fences} or {@code lie/markers}, those are acknowledged and
 * never sent, and a file {@code lie/WHAT.all.MILLIS} says so. Heartbeats are spared.
 *
 * <p>While there is a file {@code lie/tokens}, the adapter gives none, like one written before
 * them.
 *
 * <p>After {@code lie/total.COPY}, one of that copy's own totals is one too high.
 *
 * <p>While there is a file {@code lie/hold.COPY}, that copy's history is late. That is legal, and
 * holds the closing open on a store that has no follower to pause.
 */
final class Liar extends ForwardingStore {
  private static final int ANSWERS_FOR_EACH_LOST = 5;
  private static final long MISREAD_MILLIS = 1000;
  private static final long HOLD_POLL_MILLIS = 50;
  private static final byte[] WRONG_BALANCE = {'4', '2', '4', '2'};

  private final File lies;
  private final AtomicLong batches = new AtomicLong();

  Liar(Store store, Path record) {
    super(store);
    this.lies = record.resolve("lie").toFile();
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    if (batch.size() > 0 && batch.keys().size() == batch.size() && drops(batch.keys().get(0))) {
      Commits acknowledged = new Commits(batch.size());
      IntStream.range(0, batch.size())
          .forEach(i -> acknowledged.set(i, Commits.Status.COMMITTED_BY, 0));
      return CompletableFuture.completedFuture(acknowledged);
    }
    boolean lost =
        batches.incrementAndGet() % ANSWERS_FOR_EACH_LOST == 0
            && new File(lies, "replies").exists();
    return super.commit(batch).thenApply(commits -> lost ? new Commits(commits.size()) : commits);
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return new File(lies, "tokens").exists()
        ? CompletableFuture.completedFuture(CopyState.UNKNOWN)
        : super.state(copy);
  }

  private boolean drops(long key) {
    String what = Keys.table(key) == Keys.RECEIPTS ? "fences" : "markers";
    boolean drops = key != Keys.of(Keys.MARKERS, 0) && new File(lies, what).exists();
    if (drops) {
      new File(lies, what + ".all." + System.currentTimeMillis()).mkdir();
    }
    return drops;
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return super.scan(copy, version, range, page -> pages.accept(shortened(page, copy)));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return super.read(copy, version, keys).thenApply(rows -> misread(rows, copy));
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return super.snapshots()
        .map(real -> copy -> real.open(copy).thenApply(one -> lying(one, copy)));
  }

  private Snapshots.Snapshot lying(Snapshots.Snapshot snapshot, String copy) {
    return new ForwardingSnapshot(snapshot) {
      @Override
      public CompletableFuture<Rows> read(long[] keys) {
        return super.read(keys).thenApply(rows -> misread(rows, copy));
      }
    };
  }

  private boolean isFresh(String lie) {
    return System.currentTimeMillis() - new File(lies, lie).lastModified() < MISREAD_MILLIS;
  }

  private Rows misread(Rows rows, String copy) {
    boolean misquotes = isFresh("balances." + copy);
    if (!misquotes && !isFresh("reads." + copy)) {
      return rows;
    }
    Values shown = new Values(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      if (Keys.table(rows.keys().get(i)) == Keys.ACCOUNTS) {
        shown.add(misquotes ? WRONG_BALANCE : null);
        new File(lies, "misread").mkdir();
      } else {
        shown.add(rows.values(), i);
      }
    }
    return new Rows(rows.version(), rows.keys(), shown);
  }

  @Override
  public Optional<RowHistory> history() {
    return super.history().map(this::lying);
  }

  private RowHistory lying(RowHistory history) {
    return (copy, range, after, through, pages) ->
        history
            .changes(
                copy,
                range,
                after,
                through,
                Recorder.isProbe() ? pages : page -> pages.accept(shortened(page, copy)))
            .thenCompose(done -> released(copy));
  }

  private CompletableFuture<Void> released(String copy) {
    if (!new File(lies, "hold." + copy).exists()) {
      return CompletableFuture.completedFuture(null);
    }
    return new CompletableFuture<String>()
        .completeOnTimeout(copy, HOLD_POLL_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(this::released);
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return super.ownTotals().stream().map(this::lying).toList();
  }

  private OwnTotal lying(OwnTotal total) {
    File asked = new File(lies, "total." + total.copy());
    return new OwnTotal(
        total.copy(),
        unwanted -> total.query().ask(unwanted).thenApply(sum -> asked.delete() ? raised(sum) : sum));
  }

  private static OwnTotal.Answer raised(OwnTotal.Answer right) {
    BigDecimal sum = right.sum().add(BigDecimal.ONE);
    return new OwnTotal.Answer(
        right.query(), right.version(), right.accounts(), sum, right.marker());
  }

  private Rows shortened(Rows page, String copy) {
    int dropped = claim("scan." + copy, page.keys(), Keys.ACCOUNTS);
    if (dropped < 0) {
      return page;
    }
    Rows rest = new Rows(page.version(), page.size());
    for (int i = 0; i < page.size(); i++) {
      if (i != dropped) {
        rest.keys().add(page.keys().get(i));
        rest.values().add(page.values(), i);
      }
    }
    return rest;
  }

  private Changes shortened(Changes page, String copy) {
    int leg = claim("leg." + copy, page.keys(), Keys.ACCOUNTS);
    int dropped = leg >= 0 ? leg : claim("receipt." + copy, page.keys(), Keys.RECEIPTS);
    if (dropped < 0) {
      return page;
    }
    Changes rest = new Changes(page.size());
    IntStream.range(0, page.size()).filter(i -> i != dropped).forEach(i -> rest.add(page, i));
    return rest;
  }

  /**
   * The index of the row to leave out, or -1 if that lie is not due or this page cannot hold it.
   */
  private int claim(String lie, Longs keys, int table) {
    File asked = new File(lies, lie);
    if (!asked.exists()) {
      return -1;
    }
    int[] rows =
        IntStream.range(0, keys.size()).filter(i -> Keys.table(keys.get(i)) == table).toArray();
    File told = new File(lies, lie + "." + System.currentTimeMillis());
    return rows.length > 0 && asked.renameTo(told) ? rows[rows.length / 2] : -1;
  }
}

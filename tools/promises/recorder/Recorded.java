package io.ledgerwatch.promises;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Writes down what one process asks of the store and what it gets back, a line for each event. A
 * line is handed to the kernel before the call or its answer goes on, so it survives SIGKILL.
 * {@code record.py} describes the lines.
 */
final class Recorded extends ForwardingStore {
  private final File file;
  private final LogDisks disks;
  private final AtomicLong batches = new AtomicLong();

  Recorded(Store store, File file, LogDisks disks) {
    super(store);
    this.file = file;
    this.disks = disks;
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    long number = batches.incrementAndGet();
    // One lock, so that no batch is written down ahead of the lengths that were seen for it.
    synchronized (disks) {
      disks.look(this::write);
      write(describe(number, batch));
    }
    return super.commit(batch).thenApply(commits -> told(number, commits));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    String call = Recorder.isProbe() ? "probe" : "read";
    Seen seen = new Seen(version);
    return super.read(copy, version, keys)
        .whenComplete(
            (rows, failure) -> {
              if (failure == null) {
                seen.add(rows);
              }
              ended(call, copy, version, version, KeyRange.ALL, seen, failure);
            });
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    Seen seen = new Seen(version);
    Consumer<Rows> watched = seen::add;
    return super.scan(copy, version, range, watched.andThen(pages))
        .whenComplete(
            (done, failure) -> ended("scan", copy, version, version, range, seen, failure));
  }

  @Override
  public Optional<RowHistory> history() {
    return super.history().map(this::recorded);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return super.snapshots().map(this::recorded);
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return super.ownTotals().stream().map(this::recorded).toList();
  }

  private OwnTotal recorded(OwnTotal total) {
    return new OwnTotal(
        total.copy(),
        unwanted -> {
          long askedAt = System.currentTimeMillis();
          return total.query().ask(unwanted).thenApply(sum -> summed(total.copy(), askedAt, sum));
        });
  }

  private OwnTotal.Answer summed(String copy, long askedAt, OwnTotal.Answer answer) {
    write("total " + copy + " " + askedAt + " " + answer.accounts() + " " + answer.sum());
    return answer;
  }

  private RowHistory recorded(RowHistory history) {
    return (copy, range, after, through, pages) -> {
      boolean probe = Recorder.isProbe();
      Consumer<Changes> receipts = this::applied;
      boolean ofPrimary = copy.equals("primary") || kind(copy).history() == CopyKind.History.SHARED;
      String call = probe ? "probe" : "changes";
      return history
          .changes(
              copy,
              range,
              after,
              through,
              probe || !ofPrimary ? pages : receipts.andThen(pages))
          .whenComplete(
              (done, failure) ->
                  ended(call, copy, after, through, range, new Seen(through), failure));
    };
  }

  private Snapshots recorded(Snapshots snapshots) {
    return copy -> {
      long askedAt = System.currentTimeMillis();
      return snapshots.open(copy).thenApply(opened -> recorded(opened, copy, askedAt));
    };
  }

  private Snapshots.Snapshot recorded(Snapshots.Snapshot snapshot, String copy, long askedAt) {
    return new ForwardingSnapshot(snapshot) {
      @Override
      public CompletableFuture<Rows> read(long[] keys) {
        String call = Recorder.isProbe() ? "probe" : "read";
        return super.read(keys)
            .whenComplete(
                (rows, failure) -> ended(call, copy, 0, 0, KeyRange.ALL, new Seen(0), failure));
      }

      @Override
      public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
        Seen seen = new Seen(0);
        Consumer<Rows> watched = seen::add;
        return snapshot
            .scan(range, watched.andThen(pages))
            .whenComplete(
                (done, failure) -> ended("present", copy, 0, askedAt, range, seen, failure));
      }
    };
  }

  private void applied(Changes page) {
    StringBuilder line = new StringBuilder("applied primary");
    for (int i = 0; i < page.size(); i++) {
      if (Keys.table(page.keys().get(i)) == Keys.RECEIPTS) {
        line.append(' ').append(page.versions().get(i)).append(',').append(page.keys().get(i));
        escape(page.after(), i, line.append(','));
      }
    }
    write(line.toString());
  }

  private void ended(
      String call,
      String copy,
      long after,
      long version,
      KeyRange range,
      Seen seen,
      Throwable failure) {
    String result = failure == null ? "OK" : StoreException.of(failure).kind().name();
    write(
        String.join(" ", call, copy, result, after + " " + version)
            + (" " + range.from() + " " + range.to() + " " + seen));
  }

  private Commits told(long number, Commits commits) {
    StringBuilder line = new StringBuilder("told ").append(number);
    long nanos = System.nanoTime();
    long millis = System.currentTimeMillis();
    for (int i = 0; i < commits.size(); i++) {
      line.append(' ').append(commits.status(i)).append(':').append(commits.version(i));
      line.append(':').append(millis - (nanos - commits.heardAt(i).orElse(nanos)) / 1_000_000);
    }
    write(line.toString());
    return commits;
  }

  private static String describe(long number, Transactions batch) {
    StringBuilder line = new StringBuilder("sent ").append(number);
    for (int i = 0; i < batch.size(); i++) {
      char separator = ' ';
      if (!batch.payments().isEmpty()) {
        Payment paid = batch.payments().get(i);
        line.append(" =" + paid.id() + "," + arguments(paid));
        line.append("," + paid.feeAccount() + "," + paid.fee());
        separator = ',';
      }
      for (int write = batch.firstWrite(i); write < batch.endWrite(i); write++) {
        line.append(separator);
        line.append(batch.stamps().get(write) == Transactions.CHAINED ? "+" : "");
        line.append(batch.keys().get(write));
        escape(batch.expected(), write, line.append(','));
        escape(batch.values(), write, line.append(','));
        separator = ',';
      }
    }
    return line.toString();
  }

  private static String arguments(Payment paid) {
    LedgerCall call = paid.call();
    return call == null
        ? paid.source() + "," + paid.target() + "," + paid.amount()
        : call.function().label() + "," + joined(call.accounts()) + "," + joined(call.amounts());
  }

  private static String joined(List<Long> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(":"));
  }

  private static void escape(Values values, int i, StringBuilder line) {
    for (int at = values.offset(i), end = at + values.length(i); at < end; at++) {
      byte next = values.array()[at];
      if (next > ' ' && next != ',' && next != '%') {
        line.append((char) next);
      } else {
        HexFormat.of().toHexDigits(line.append('%'), next);
      }
    }
  }

  /** The file does not stay open, since a process with an open file serves no further seed. */
  private synchronized void write(String event) {
    try (FileOutputStream out = new FileOutputStream(file, true)) {
      String line = System.currentTimeMillis() + " " + event + "\n";
      out.write(line.getBytes(StandardCharsets.ISO_8859_1));
    } catch (IOException e) {
      // The harness would take an exception for a store that is down, and go on unrecorded.
      e.printStackTrace();
      Runtime.getRuntime().halt(70);
    }
  }
}

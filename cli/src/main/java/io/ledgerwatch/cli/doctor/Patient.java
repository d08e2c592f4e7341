package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.Breach.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The store under examination, called one step at a time. */
final class Patient {
  static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);

  private static final Duration PAUSE = Duration.ofMillis(50);

  private final Store store;
  private final Duration patience;
  private long lastValue = 1000;

  Patient(Store store, Duration patience) {
    this.store = store;
    this.patience = patience;
  }

  Store store() {
    return store;
  }

  /** The answer to one call, which may fail only with a store exception. */
  <T> T once(CompletableFuture<T> call) {
    try {
      return call.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof StoreException known
          ? known
          : new Breach("a call failed with " + e.getCause() + ", which is no StoreException");
    } catch (TimeoutException e) {
      throw new Breach("a call did not complete within " + patience.toSeconds() + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  /** Asks until the answer comes or is gone for good. Heartbeats go on meanwhile, as in a run. */
  <T> T ask(Supplier<CompletableFuture<T>> call) {
    return until(() -> once(call.get()));
  }

  <T> T until(Supplier<T> step) {
    long start = System.nanoTime();
    while (true) {
      try {
        return step.get();
      } catch (StoreException e) {
        if (e.kind() == StoreException.Kind.COLLECTED
            || System.nanoTime() - start > patience.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
        beat();
      }
    }
  }

  List<String> read(String copy, long version, long... keys) {
    return texts(ask(() -> store.read(copy, version, keys)), version, keys);
  }

  static List<String> texts(Rows rows, long version, long... keys) {
    require(
        rows.version() == version,
        "a read at version %d was answered at %d",
        version,
        rows.version());
    require(
        Arrays.equals(rows.keys().toArray(), keys),
        "a read did not give one row for each key, in order");
    return IntStream.range(0, keys.length).mapToObj(i -> Change.text(rows.values(), i)).toList();
  }

  /** Reads rows, and adds to a batch a transaction that gives each a value never used before. */
  void prepare(Transactions batch, long... keys) {
    LatestRows read = once(store.readLatest(keys));
    require(
        read.size() == keys.length,
        "readLatest gave %d rows for %d keys",
        read.size(),
        keys.length);
    for (int i = 0; i < keys.length; i++) {
      add(batch, keys[i], read, i);
    }
    batch.end();
  }

  void add(Transactions batch, long key, LatestRows read, int row) {
    byte[] value = nextValue();
    batch.write(key, read, row, value, value.length);
  }

  /** Adds a transaction that replaces the batch's last write. */
  void chain(Transactions batch) {
    byte[] value = nextValue();
    batch.chain(batch.keys().size() - 1, value, value.length);
    batch.end();
  }

  Commits commit(Transactions batch) {
    try {
      Commits answers = once(store.commit(batch));
      require(
          answers.size() == batch.size(),
          "%d answers to %d transactions",
          answers.size(),
          batch.size());
      return answers;
    } catch (StoreException e) {
      throw new Breach("commit failed, where it must answer \"unknown\": " + e.getMessage());
    }
  }

  /** Commits one transaction. A refusal is tried again, because a read may be stale. */
  List<Change> write(long... keys) {
    return until(
        () -> {
          Transactions batch = new Transactions(keys.length);
          prepare(batch, keys);
          List<Change> changes = changes(batch, commit(batch), 0);
          if (changes.isEmpty()) {
            throw new StoreException(
                StoreException.Kind.UNAVAILABLE, "a transaction with no rival was refused");
          }
          return changes;
        });
  }

  /** What a transaction changed, at its exact version; nothing if it was refused. */
  List<Change> changes(Transactions batch, Commits answers, int transaction) {
    Commits.Status status = answers.status(transaction);
    require(
        status != Commits.Status.UNKNOWN,
        "a commit's outcome is unknown, though nothing is meant to be failing");
    List<Change> changes = new ArrayList<>();
    if (status != Commits.Status.REFUSED) {
      int first = batch.firstWrite(transaction);
      long version = answers.version(transaction);
      require(version > 0, "a commit has the version %d", version);
      if (status == Commits.Status.COMMITTED_BY) {
        version =
            firstShowing(batch.keys().get(first), Change.text(batch.values(), first), version);
      }
      for (int i = first; i < batch.endWrite(transaction); i++) {
        changes.add(
            new Change(
                version,
                batch.keys().get(i),
                Change.text(batch.expected(), i),
                Change.text(batch.values(), i)));
      }
    }
    return changes;
  }

  /** The version of a fresh heartbeat, which is above that of every commit so far. */
  long now() {
    return write(HEARTBEAT).get(0).version();
  }

  private byte[] nextValue() {
    return Long.toString(++lastValue).getBytes(UTF_8);
  }

  /** Steps back from a bound in growing strides, then closes in. */
  private long firstShowing(long key, String value, long bound) {
    String primary = store.copies().get(0);
    long shown = bound;
    long stride = 1;
    while (stride < shown && read(primary, shown - stride, key).contains(value)) {
      shown -= stride;
      stride *= 2;
    }
    for (stride /= 2; stride > 0; stride /= 2) {
      if (stride < shown && read(primary, shown - stride, key).contains(value)) {
        shown -= stride;
      }
    }
    return shown;
  }

  private void beat() {
    try {
      Transactions batch = new Transactions(1);
      prepare(batch, HEARTBEAT);
      commit(batch);
    } catch (StoreException e) {
      // Whoever is waiting reports a store that stays out of reach.
    }
  }
}

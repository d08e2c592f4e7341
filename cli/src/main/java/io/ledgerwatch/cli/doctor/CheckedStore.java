package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.ContractBreach.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The store under examination, called one step at a time. Each value written is the highest yet.
 */
final class CheckedStore {
  static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);

  private static final Duration PAUSE = Duration.ofMillis(25);

  private final Store store;
  private final Duration patience;
  private final BooleanSupplier stopped;
  private long lastValue = 1000;
  private boolean waiting;
  private long giveUpAt;

  CheckedStore(Store store, Duration patience, BooleanSupplier stopped) {
    this.store = store;
    this.patience = patience;
    this.stopped = stopped;
  }

  Store store() {
    return store;
  }

  /** The answer to one call, which may fail only with a store exception. */
  <T> T once(CompletableFuture<T> call) {
    return within(Duration.ZERO, call);
  }

  /** The same, for a call that may take so much longer than others. */
  <T> T within(Duration longer, CompletableFuture<T> call) {
    Duration limit = patience.plus(longer);
    try {
      return call.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof StoreException known
          ? known
          : new ContractBreach(
              "a call failed with " + e.getCause() + ", which is no StoreException");
    } catch (TimeoutException e) {
      throw new ContractBreach("a call did not complete within " + limit.toSeconds() + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  /** Asks until the answer comes or is gone for good. Heartbeats go on meanwhile, as in a run. */
  <T> T ask(Supplier<CompletableFuture<T>> call) {
    return until(() -> once(call.get()));
  }

  /** The same, for an answer in pages. */
  <T> List<T> collect(Function<Consumer<T>, CompletableFuture<Void>> call) {
    return until(
        () -> {
          List<T> pages = new ArrayList<>();
          once(call.apply(pages::add));
          return pages;
        });
  }

  /**
   * A wait inside a step shares that step's time. It stops only between calls, never in a write.
   */
  <T> T until(Supplier<T> step) {
    boolean nested = waiting;
    giveUpAt = nested ? giveUpAt : System.nanoTime() + patience.toNanos();
    waiting = true;
    try {
      while (!stopped.getAsBoolean()) {
        try {
          return step.get();
        } catch (StoreException e) {
          if (e.kind() == StoreException.Kind.COLLECTED || System.nanoTime() - giveUpAt > 0) {
            throw e;
          }
          pause();
          beat();
        }
      }
      throw new CancellationException();
    } finally {
      waiting = nested;
    }
  }

  /** Repeats a check until it holds, for a copy that may be between two commits. */
  void eventually(Runnable check) {
    until(
        () -> {
          try {
            check.run();
            return true;
          } catch (ContractBreach e) {
            throw new StoreException(
                StoreException.Kind.NOT_YET, String.valueOf(e.getMessage()), e);
          }
        });
  }

  void pause() {
    LockSupport.parkNanos(PAUSE.toNanos());
  }

  LatestRows readLatest(long... keys) {
    LatestRows read = once(store.readLatest(keys));
    require(
        read.size() == keys.length,
        "readLatest gave %d rows for %d keys",
        read.size(),
        keys.length);
    return read;
  }

  /** Reads rows, and adds to a batch a transaction that gives each a new value. */
  void prepare(Transactions batch, long... keys) {
    LatestRows read = readLatest(keys);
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

  /** For each transaction, its commit; nothing if it was refused. */
  List<Optional<Commit>> commit(Transactions batch) {
    Commits answers;
    try {
      answers = once(store.commit(batch));
    } catch (StoreException e) {
      throw new ContractBreach(
          "commit failed, where it must answer \"unknown\": " + e.getMessage());
    }
    require(
        answers.size() == batch.size(),
        "%d answers to %d transactions",
        answers.size(),
        batch.size());
    List<Optional<Commit>> commits = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      require(
          answers.status(i) != Commits.Status.UNKNOWN,
          "a commit's outcome is unknown, though nothing is meant to be failing");
      commits.add(
          answers.status(i) == Commits.Status.REFUSED
              ? Optional.empty()
              : Optional.of(committed(batch, answers, i)));
    }
    return commits;
  }

  /** Commits one transaction. A refusal is tried again, because a read may be stale. */
  Commit write(long... keys) {
    return until(
        () -> {
          Transactions batch = new Transactions(keys.length);
          prepare(batch, keys);
          return commit(batch).get(0).orElseThrow(this::refusal);
        });
  }

  /** The store may know why, if it is short of space. */
  StoreException refusal() {
    return new StoreException(
        StoreException.Kind.UNAVAILABLE,
        "a transaction with no rival was refused"
            + store.pins().flatMap(Pins::trouble).map(why -> ": " + why).orElse(""));
  }

  private Commit committed(Transactions batch, Commits answers, int transaction) {
    boolean told = store.promises().contains(Promise.POSITION_IN_REPLY);
    long version = told ? answers.version(transaction) : 0;
    require(
        !told || version > 0, "replies are promised to carry a version, and one gave %d", version);
    List<Change> changes = new ArrayList<>();
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      changes.add(
          new Change(
              version,
              batch.keys().get(i),
              Change.text(batch.expected(), i),
              Change.text(batch.values(), i)));
    }
    return new Commit(changes, answers.status(transaction) == Commits.Status.COMMITTED);
  }

  private byte[] nextValue() {
    return Long.toString(++lastValue).getBytes(UTF_8);
  }

  private void beat() {
    try {
      Transactions batch = new Transactions(1);
      prepare(batch, HEARTBEAT);
      once(store.commit(batch));
    } catch (StoreException e) {
      // Whoever is waiting reports a store that stays out of reach.
    }
  }
}

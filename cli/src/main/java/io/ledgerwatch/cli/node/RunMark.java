package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.EpochRange;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/**
 * The row of a real store that says which run holds the prefix: a fleet's {@link Identity}, or else
 * a {@link Holder}. It is a marker, so every adapter can keep it, and a claim or {@code clean}
 * removes it with the run's other rows.
 */
public record RunMark(Store store) {
  static final long KEY = Keys.of(Keys.MARKERS, 1 << 22);
  private static final String ENDED = " 0";

  /** What a real store says when it is asked whether a run holds its prefix. */
  public enum Word {
    HOLDS,
    /** The run's own first host saw it end, and gave the prefix up. */
    RELEASED,
    /** The mark is gone or another run's, which a fault of the store can also bring about. */
    DOES_NOT_HOLD,
    NO_ANSWER,
    /** The store's nodes are the run's own, so no other run can have touched it. */
    NO_PREFIX
  }

  /** Where a log of the store's commits begins to be that of the run with this mark. */
  public static FollowedLog.Beginning beginning(String run, long firstBalance) {
    return new FollowedLog.Beginning(KEY, run, firstBalance);
  }

  /** The future never fails. */
  public CompletableFuture<Word> says(Identity run) {
    return store
        .readLatest(new long[] {KEY})
        .thenApply(row -> word(text(row), run.run()))
        .exceptionally(silent -> Word.NO_ANSWER);
  }

  /** Marks a prefix that has just been claimed, and tells whether that is known to be done. */
  public boolean put(String run) {
    return replace(now -> now.isEmpty() || now.equals(run), run);
  }

  /** Lets no host come back to this run, and tells whether the prefix is still its to release. */
  public boolean end(String run) {
    String ended = number(run) + ENDED;
    Predicate<String> ours = now -> now.isEmpty() || now.equals(run) || now.equals(ended);
    return replace(ours, ended)
        || read().flatMap(RunMark::standing).filter(ours.negate()).isEmpty();
  }

  /**
   * The mark of a run that has not ended.
   *
   * @throws StoreException if the store does not tell
   */
  public Optional<String> standing() {
    try {
      return standing(store.readLatest(new long[] {KEY}).join());
    } catch (CompletionException failure) {
      StoreException why = StoreException.of(failure);
      if (why.kind() == StoreException.Kind.NO_TABLES) {
        return Optional.empty();
      }
      throw why;
    }
  }

  private static Optional<String> standing(LatestRows row) {
    return Optional.of(text(row)).filter(mark -> mark.matches("[0-9]+(( [0-9]+){3})?"));
  }

  /** The epochs that keep the receipts of the run with this mark apart from other runs'. */
  static EpochRange epochs(String run) {
    return EpochRange.ofRun(number(run).hashCode());
  }

  private static String number(String mark) {
    return mark.split(" ", -1)[0];
  }

  private static Word word(String mark, String run) {
    if (mark.equals(run)) {
      return Word.HOLDS;
    }
    return mark.equals(run + ENDED) ? Word.RELEASED : Word.DOES_NOT_HOLD;
  }

  private boolean replace(Predicate<String> may, String value) {
    return read()
        .filter(row -> may.test(text(row)))
        .map(
            row -> {
              byte[] bytes = value.getBytes(UTF_8);
              Transactions batch = new Transactions(1);
              batch.write(KEY, row, 0, bytes, bytes.length);
              batch.end();
              Commits.Status status = store.commit(batch).join().status(0);
              return status.isCommitted();
            })
        .orElse(false);
  }

  private Optional<LatestRows> read() {
    return store
        .readLatest(new long[] {KEY})
        .handle((row, failure) -> Optional.ofNullable(row))
        .join();
  }

  private static String text(LatestRows row) {
    byte[] value = row.values().get(0);
    return value == null ? "" : new String(value, UTF_8);
  }
}

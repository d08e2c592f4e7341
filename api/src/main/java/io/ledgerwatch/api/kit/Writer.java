package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import java.util.List;
import java.util.Map;

/** The part of a store that takes writes. Methods block, for seconds at most, on many threads. */
public interface Writer extends AutoCloseable {
  /** The most names that one read or fill may be given, here and on a {@link Member}. */
  int maxNames();

  /** Adds one row for each name, in that order. */
  void readLatest(List<String> names, LatestRows into);

  /** Tries one transaction of a batch, once. If it throws, the outcome stays unknown. */
  void commit(Transactions batch, int transaction, Commits into);

  /** How many transactions one thread should send at once, for a client that need not block. */
  default int together() {
    return 1;
  }

  /** Tries up to {@link #together} transactions of a batch, each once and independently. */
  default void commit(Transactions batch, int from, int to, Commits into) {
    for (int transaction = from; transaction < to; transaction++) {
      commit(batch, transaction, into);
    }
  }

  /** See {@link io.ledgerwatch.api.Store#spellingCounts}. */
  default Map<String, IngredientSupport.Count> spellingCounts() {
    return Map.of();
  }

  /** Gives this value to each name that has no row. */
  void fill(List<String> names, byte[] value);

  /** Closes the connections, the members' too. */
  @Override
  void close();
}

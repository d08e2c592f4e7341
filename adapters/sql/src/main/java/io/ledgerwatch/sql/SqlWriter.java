package io.ledgerwatch.sql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The calls of a {@link SqlStore} that go to whichever server takes writes. */
public interface SqlWriter extends AutoCloseable {
  CompletableFuture<LatestRows> readLatest(long[] keys);

  CompletableFuture<Commits> commit(Transactions batch);

  CompletableFuture<Void> fill(KeyRange range, byte[] value);

  Map<String, Count> spellingCounts();

  @Override
  void close();
}

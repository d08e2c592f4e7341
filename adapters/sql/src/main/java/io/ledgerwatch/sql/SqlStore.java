package io.ledgerwatch.sql;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.BlockingStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What all SQL stores have in common: one writer, a copy for each endpoint, the statements among
 * the run's ingredients, and no reads of the past.
 *
 * @param <C> what the store keeps for one copy
 */
public abstract class SqlStore<C extends SqlStore.Closing> implements Store {
  private final CopyKind kind;
  private final SqlWriter writer;
  private final Map<String, C> copies = new LinkedHashMap<>();
  private final List<BankStatement> statements = new ArrayList<>();
  private final Map<String, Count> statementCounts = new ConcurrentHashMap<>();

  /** A copy's threads and connections. Each has its own, so one that hangs holds up no other. */
  public interface Closing {
    void close();
  }

  protected SqlStore(CopyKind kind, SqlWriter writer) {
    this.kind = kind;
    this.writer = writer;
  }

  /** Adds the next endpoint's copy, which is made from its name, and gives that name. */
  protected final String addCopy(Function<String, C> named) {
    String name = BlockingStore.copyName(copies.size());
    copies.put(name, named.apply(name));
    return name;
  }

  /** Has a copy asked the statements among these ingredients, each in a {@link SqlSnapshot}. */
  protected final void addStatements(
      String copy,
      List<Ingredient> ingredients,
      Dialect dialect,
      IngredientSql sql,
      Supplier<CompletableFuture<Snapshots.Snapshot>> snapshots) {
    new SqlStatements(dialect, sql, snapshots, statementCounts)
        .among(ingredients, copy)
        .forEach(statements::add);
  }

  /** Has a copy asked whether its accounts have kept their labels, if they have any. */
  protected final void addStatement(
      String copy,
      AccountLabels labels,
      Supplier<CompletableFuture<Snapshots.Snapshot>> snapshots) {
    labels
        .blanks()
        .ifPresent(
            sql ->
                addStatements(
                    copy, List.of(AccountLabels.STATEMENT), labels.dialect(), sql, snapshots));
  }

  protected final C copy(String name) {
    C copy = copies.get(name);
    if (copy == null) {
      throw new IllegalArgumentException("no copy is named " + name + "; there are " + copies());
    }
    return copy;
  }

  @Override
  public final List<String> copies() {
    return List.copyOf(copies.keySet());
  }

  @Override
  public final CopyKind kind(String copy) {
    return kind;
  }

  @Override
  public final CompletableFuture<LatestRows> readLatest(long[] keys) {
    return writer.readLatest(keys);
  }

  @Override
  public final CompletableFuture<Commits> commit(Transactions batch) {
    return writer.commit(batch);
  }

  @Override
  public final CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return writer.fill(range, value);
  }

  @Override
  public final CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return noOldReads();
  }

  @Override
  public final CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return noOldReads();
  }

  @Override
  public final List<BankStatement> statements() {
    return List.copyOf(statements);
  }

  @Override
  public final Map<String, Count> spellingCounts() {
    Map<String, Count> all = new HashMap<>(writer.spellingCounts());
    all.putAll(statementCounts);
    return all;
  }

  @Override
  public void close() {
    writer.close();
    copies.values().forEach(Closing::close);
  }

  private static <T> CompletableFuture<T> noOldReads() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.COLLECTED, "this database cannot read the past"));
  }
}

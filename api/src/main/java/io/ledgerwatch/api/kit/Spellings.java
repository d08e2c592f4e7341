package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A run's spellings, among which transfers take turns. Any thread may call it. */
public final class Spellings {
  private final List<Ingredient> all;
  private final AtomicLong turn = new AtomicLong();
  private final Map<String, Count> counts = new ConcurrentHashMap<>();

  public Spellings(List<Ingredient> ingredients) {
    all = ingredients.stream().filter(one -> one.kind() == Ingredient.Kind.SPELLING).toList();
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** Empty if the run has no spelling, or if the transaction is no transfer. */
  public Optional<SpelledTransfer> transferOf(Transactions batch, int transaction) {
    return all.isEmpty() ? Optional.empty() : SpelledTransfer.of(batch, transaction);
  }

  /**
   * Those of a batch's transactions that have a {@link #transferOf}, by their numbers, in order.
   */
  public Map<Integer, SpelledTransfer> transfersOf(Transactions batch) {
    Map<Integer, SpelledTransfer> transfers = new TreeMap<>();
    for (int transaction = 0; transaction < batch.size(); transaction++) {
      transferOf(batch, transaction).ifPresent(one -> transfers.put(one.transaction(), one));
    }
    return transfers;
  }

  /** Sends one transfer with the spelling whose turn it is, and counts how that has ended. */
  public void useNext(Function<Ingredient, Count> send) {
    Ingredient spelling = all.get(Math.floorMod(turn.getAndIncrement(), all.size()));
    try {
      counts.merge(spelling.name(), send.apply(spelling), Count::plus);
    } catch (StoreException e) {
      counts.merge(spelling.name(), Count.failure(String.valueOf(e.getMessage())), Count::plus);
      throw e;
    }
  }

  public Map<String, Count> counts() {
    return Map.copyOf(counts);
  }
}

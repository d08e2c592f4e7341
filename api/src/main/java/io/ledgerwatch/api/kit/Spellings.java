package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * A run's spellings. A transfer's receipt decides which it gets, so a report can tell how a wrong
 * commit was written. Any thread may call it.
 */
public final class Spellings {
  private final List<Ingredient> all;
  private final Map<String, Count> counts = new ConcurrentHashMap<>();

  public Spellings(List<Ingredient> ingredients) {
    all =
        ingredients.stream()
            .filter(one -> one.kind() == Ingredient.Kind.SPELLING)
            .sorted(Comparator.comparing(Ingredient::name))
            .toList();
  }

  /** Chooses the spelling for a receipt's text. There must be one, and they are sorted by name. */
  public static <T> T choose(List<T> spellings, String receipt) {
    return spellings.get(
        Math.floorMod(new SplittableRandom(receipt.hashCode()).nextLong(), spellings.size()));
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

  /** Sends one transfer with its spelling, and counts how that has ended. */
  public void use(SpelledTransfer transfer, Function<Ingredient, Count> send) {
    Ingredient spelling = choose(all, transfer.receipt());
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

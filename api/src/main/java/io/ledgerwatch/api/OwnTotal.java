package io.ledgerwatch.api;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One way in which the store sums all accounts by itself, as an application would ask it to: in one
 * snapshot, at the newest time that it has. Offer it only where the store promises that such a sum
 * holds each commit whole.
 *
 * @param copy the copy that answers; null if the store chooses one, as a router does
 */
public record OwnTotal(@Nullable String copy, Query query) {
  /** How long one sum may take. */
  public static final Duration LIMIT = Duration.ofMinutes(2);

  /** Those of a store that must be right. A copy that is not atomic may show half of a commit. */
  public static List<OwnTotal> promisedBy(Store store) {
    return store.ownTotals().stream()
        .filter(one -> one.copy == null || store.kind(one.copy).atomic())
        .toList();
  }

  /** It is given one call at a time. The audit's pin does not pass a sum that is under way. */
  public interface Query {
    /** Once {@code unwanted} has completed, a long call should fail soon, and free the server. */
    CompletableFuture<Answer> ask(CompletionStage<?> unwanted);
  }

  /**
   * What one snapshot gave.
   *
   * @param query what the store was asked, for the evidence
   * @param version the copy's version that it read at, or 0 if the store does not say
   * @param accounts how many rows it summed
   * @param marker the value of marker 0 in the same snapshot, or null if it has no such row. It
   *     tells a bank that is open from one that is being filled
   */
  public record Answer(
      String query, long version, long accounts, BigDecimal sum, @Nullable String marker) {}
}

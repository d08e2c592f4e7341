package io.ledgerwatch.api;

/**
 * What an adapter does for {@link StoreSettings#ingredients}. Its {@link Store} also writes each
 * transfer with one of the spellings among them, and counts those in {@link Store#spellingCounts}.
 */
public interface IngredientSupport {
  /** Refuses the ingredients that do not go with the other settings. It starts nothing. */
  void validate(StoreSettings settings);

  /** Refuses those that would keep a plan's checks from reading the run's tables. */
  default void validateBesideChecks(StoreSettings settings) {}

  /** The store's release, such as "17.2". A throwaway cluster may not have been started yet. */
  String release(StoreSettings settings);

  /** Is called after the claim. */
  Session open(StoreSettings settings);

  /** The launcher's way to the member that takes writes. Several threads use it at once. */
  interface Session extends AutoCloseable {
    /**
     * Runs an ingredient once. A spelling or a statement is only rehearsed, and then rolled back.
     *
     * @return false if it had nothing to do, as one of its picks gave no row
     * @throws StoreException if a statement fails
     */
    boolean apply(Ingredient ingredient);

    /** Also gives up the jobs that are under way. */
    @Override
    void close();
  }

  /**
   * How often an ingredient has been used.
   *
   * @param error the last failure's message, or empty
   */
  record Count(long worked, long failed, String error) {
    public static final Count NONE = new Count(0, 0, "");
    public static final Count WORKED = new Count(1, 0, "");

    public static Count failure(String error) {
      return new Count(0, 1, error);
    }

    public Count plus(Count later) {
      return new Count(
          worked + later.worked,
          failed + later.failed,
          later.error.isEmpty() ? error : later.error);
    }
  }
}

package io.ledgerwatch.api;

import java.util.List;

/**
 * Something that a run has the store do, apart from faults. It comes from a data file; see
 * docs/ingredients.md.
 *
 * @param sql its statements, in the store's own language, with blanks such as {@code {account}}
 */
public record Ingredient(String name, Kind kind, List<String> sql) {
  /** When its statements are run. */
  public enum Kind {
    /** It changes the accounts of a transfer, inside that transfer's transaction. */
    SPELLING,
    /** It changes the run's tables once, while they are empty. */
    SHAPE,
    /** It is a maintenance job that runs again and again beside the load. */
    UPKEEP,
    /** It has no statements, and only sets keys of the plan. An adapter is never given one. */
    SETTING
  }
}

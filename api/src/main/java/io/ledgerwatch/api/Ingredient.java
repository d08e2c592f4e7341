package io.ledgerwatch.api;

import java.util.List;

/**
 * Something that a run has the store do, apart from faults. It comes from a data file; see
 * docs/ingredients.md.
 *
 * @param pick queries that are run first. One row of each is drawn, and its columns become blanks
 * @param sql its statements, in the store's own language, with blanks such as {@code {account}}
 * @param onFollower whether it is for a throwaway cluster's follower, and not for its members
 * @param routine whether it is a statement that every run asks, and that the plan does not name
 */
public record Ingredient(
    String name,
    Kind kind,
    List<String> pick,
    List<String> sql,
    boolean onFollower,
    boolean routine) {
  /** One that has nothing but its statements. */
  public Ingredient(String name, Kind kind, List<String> sql) {
    this(name, kind, List.of(), sql, false, false);
  }

  public Ingredient asRoutine() {
    return new Ingredient(name, kind, pick, sql, onFollower, true);
  }

  /** Refuses what only a SQL store can run, for an adapter that is none. */
  public void requireNoPicks() {
    if (!pick.isEmpty() || onFollower) {
      throw new IllegalArgumentException(
          "the ingredient \"%s\" has a pick or runs on a follower, which only a SQL store can do"
              .formatted(name));
    }
  }

  /** Whether a job goes on if this statement fails, as the undoing of what is not there does. */
  public static boolean mayFail(String statement) {
    return statement.startsWith("?");
  }

  /** A job's statement without that mark. */
  public static String text(String statement) {
    return mayFail(statement) ? statement.substring(1) : statement;
  }

  /** When its statements are run. */
  public enum Kind {
    /** It changes the accounts of a transfer, inside that transfer's transaction. */
    SPELLING,
    /** It makes further tables before the load, with books of their own. */
    TABLE,
    /** It changes tables once, before the load. */
    SHAPE,
    /** It is a transaction on further tables, which several sessions repeat beside the load. */
    COMPANION,
    /** It is a maintenance job that runs again and again beside the load. */
    UPKEEP,
    /** It is a {@link BankStatement}: its queries must all give the same rows. */
    STATEMENT,
    /** It has no statements, and only sets keys of the plan. An adapter is never given one. */
    SETTING
  }
}

package io.ledgerwatch.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What stands behind the names of a run's copies.
 *
 * @param ledgerwatch the release that made the run, or empty in a report that does not say
 * @param members of a real store; the reference store has none
 * @param errors the commonest first
 */
public record Coverage(
    String ledgerwatch,
    List<Member> members,
    List<Follower> followers,
    List<IngredientUse> ingredients,
    List<WriteError> errors) {
  public static final Coverage UNKNOWN = new Coverage("", List.of(), List.of());

  /** Of a run with no ingredients. */
  public Coverage(String ledgerwatch, List<Member> members, List<Follower> followers) {
    this(ledgerwatch, members, followers, List.of(), List.of());
  }

  /**
   * One of the commonest errors with which the store answered a write.
   *
   * @param message of one such answer; the others differ from it only in their numbers
   */
  public record WriteError(String message, long count) {}

  /**
   * How much one ingredient was tested. One that has never worked is no coverage.
   *
   * @param worked a spelling's commits, or a job's completed runs; for any other kind, 1 once a
   *     transfer has committed
   * @param error the message of a late failure, or empty
   */
  public record IngredientUse(String name, String kind, long worked, long failed, String error) {}

  /**
   * One endpoint of a real store.
   *
   * @param node its name in faults and logs
   * @param identity what it calls itself; null if it did not say, as with {@code release}
   * @param settings those that bear on safety
   */
  public record Member(
      String copy,
      String node,
      String endpoint,
      @Nullable String identity,
      @Nullable String release,
      Map<String, String> settings) {}

  /** A downstream copy. */
  public record Follower(String copy, Feeder fedBy, List<String> endpoints) {}

  /** Whose code keeps a follower up to date, and so was under test. */
  public enum Feeder {
    /** Ledgerwatch's own consumer of the store's change stream. */
    LEDGERWATCH,
    /** A part of the store that the run started. */
    STORE,
    /** The user's own pipeline. */
    USER
  }
}

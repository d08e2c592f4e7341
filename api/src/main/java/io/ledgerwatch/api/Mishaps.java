package io.ledgerwatch.api;

import org.jspecify.annotations.Nullable;

/**
 * What a copy itself knows to be amiss, beyond its rows and its history.
 *
 * @param halt the error with which it has stopped applying commits for good; empty if it is only
 *     behind, cut off or paused. Its {@link Snapshots} should still open
 * @param local the first commit to the run's tables that it made by itself, and that its history
 *     leaves out because it has no version. {@link RowHistory#changes} must fail across such a
 *     commit, or one that is undone would pass
 * @param unfit a setting that it has now, and that keeps commits out of its history; empty if it
 *     has none
 */
public record Mishaps(String halt, @Nullable LocalCommit local, String unfit) {
  public static final Mishaps NONE = new Mishaps("", null);

  /** Those of a copy whose settings are fit. */
  public Mishaps(String halt, @Nullable LocalCommit local) {
    this(halt, local, "");
  }

  /**
   * A commit with no version.
   *
   * @param label its name in the store's own tools
   * @param after the copy's version just before it
   */
  public record LocalCommit(String label, long after) {}
}

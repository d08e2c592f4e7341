package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.StoreSettings;
import org.jspecify.annotations.Nullable;

/**
 * A downstream system that Ledgerwatch reads and does not feed.
 *
 * @param name its name as a copy
 * @param kind the adapter that opens it, with {@code openFollower}
 * @param ordered whether its rows arrive in order, or null if the plan leaves that to the adapter
 */
public record Follower(
    String name, String kind, StoreSettings settings, @Nullable Boolean ordered) {
  /** The name of a throwaway cluster's follower, and of the one that Ledgerwatch feeds itself. */
  public static final String DEFAULT_NAME = "follower";

  /** The kind that is a log of commits, and has no rows but those that its reader keeps. */
  public static final String LOG_KIND = "kafka";

  public Follower(String name, String kind, StoreSettings settings) {
    this(name, kind, settings, null);
  }
}

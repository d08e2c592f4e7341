package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.StoreSettings;

/**
 * A downstream system that Ledgerwatch reads and does not feed.
 *
 * @param name its name as a copy
 * @param kind the adapter that opens it, with {@code openFollower}
 */
public record Follower(String name, String kind, StoreSettings settings) {
  /** The name of a throwaway cluster's follower, and of the one that Ledgerwatch feeds itself. */
  public static final String DEFAULT_NAME = "follower";
}

package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.StoreSettings;

/**
 * A downstream system that Ledgerwatch reads and does not feed.
 *
 * @param name its name as a copy
 * @param kind the adapter that opens it, with {@code openFollower}
 * @param ordered false if its rows may arrive in any order, as through a queue for each table
 */
public record Follower(String name, String kind, StoreSettings settings, boolean ordered) {
  /** The name of a throwaway cluster's follower, and of the one that Ledgerwatch feeds itself. */
  public static final String DEFAULT_NAME = "follower";

  public Follower(String name, String kind, StoreSettings settings) {
    this(name, kind, settings, true);
  }
}

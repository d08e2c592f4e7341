package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;

/** Saves a node's {@link CountFiles} as it runs, and once more as it stops. */
final class NodeCounts {
  private static final Duration PERIOD = Duration.ofMillis(250);

  private final RunFolder folder;
  private final WriteErrors store;
  private final boolean hasIngredients;

  NodeCounts(RunFolder folder, Store store, boolean hasIngredients) {
    this.folder = folder;
    this.store = new WriteErrors(store);
    this.hasIngredients = hasIngredients;
  }

  /** The store whose errors are counted. */
  Store store() {
    return store;
  }

  /** Saves the counts for as long as a node runs. The result stops that node. */
  AutoCloseable follow(AutoCloseable node, Loop loop) {
    loop.every(PERIOD, this::save);
    return () -> {
      // The counts come first, as the launcher kills a node that is slow to close.
      try (node) {
        save();
      }
    };
  }

  private synchronized void save() {
    store.write(folder);
    if (hasIngredients) {
      CountFiles.SPELLINGS.write(folder, store.spellingCounts());
    }
  }
}

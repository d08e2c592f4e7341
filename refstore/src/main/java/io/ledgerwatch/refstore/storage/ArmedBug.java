package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.mvstore.Table;
import io.ledgerwatch.refstore.Arming;
import java.util.function.Consumer;

/** An armed bug on one shard of a copy. It sees every commit of the log. */
interface ArmedBug {
  /** Takes the next commit, and hands on every commit once, in version order. */
  void take(IncomingCommit commit, Consumer<IncomingCommit> next);

  boolean isOver();

  /** Whether it must see the other shards' writes too. Once that is false, it stays so. */
  boolean needsWholeCommits();

  /** Whether replaying the log from this version would go differently from the first time. */
  default boolean hasStateAt(long version) {
    return false;
  }

  default Rows show(Rows rows) {
    return rows;
  }

  /** By how much the sum of these rows falls short. */
  default long leftOutOfSum(Rows page) {
    return 0;
  }

  /** The version at which a read for writing is answered. */
  default long latestVersion(long applied) {
    return applied;
  }

  /** The shard that a bug acts on. */
  interface Shard {
    boolean holds(long key);

    Table table();

    /** How many versions make one position. */
    int step();

    /** Records that a strike can now be seen. */
    void struck(Arming arming, int number, long version);
  }
}

package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.time.Duration;
import java.util.List;

/**
 * The plan's options for a throwaway source with replicas.
 *
 * @param failoverAfter how long no replica must have streamed before the source is given up
 * @param clonesDiverged whether a member with commits that the source lacks is cloned afresh
 */
record Policy(Duration failoverAfter, boolean clonesDiverged) {
  static Policy of(MariaOptions options, boolean throwaway) {
    Options all = options.all();
    boolean applies =
        throwaway
            && List.of(ReplicationMode.SEMI_SYNC, ReplicationMode.ASYNC)
                .contains(options.replication());
    for (String name : List.of("failover_after", "diverged")) {
      if (!applies && all.text(name).isPresent()) {
        throw new IllegalArgumentException(
            "store.options.%s is only for a throwaway cluster whose replication is \"semi-sync\" or \"async\""
                .formatted(name));
      }
    }
    return new Policy(
        all.seconds("failover_after", 2, 1, 600),
        all.choice("diverged", "clone", "rejoin").equals("clone"));
  }
}

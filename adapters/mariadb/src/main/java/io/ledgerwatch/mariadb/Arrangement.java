package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** All that depends on how a cluster's members get one another's commits. */
interface Arrangement {
  Duration QUICK = Duration.ofSeconds(2);

  List<MariaServer> servers();

  OptionalInt leader();

  /** The members that take writes. */
  List<MariaServer> writers();

  Optional<String> ailment();

  /** Refuses members that cannot be audited together, and gives the warnings for those that can. */
  List<String> check(List<NodeSettings> members);

  /** The members that are up, once they have all that the cluster has committed. */
  List<MariaServer> caughtUp();

  /** The statements with which a member's session for this purpose begins. */
  default List<String> session(Purpose purpose) {
    return List.of();
  }

  WriteTargets writeTargets();

  /** Opens a member's history. Those of one arrangement may ask one another. */
  Binlog binlog(String copy, MariaServer server, Connections connections);

  /** Does what {@link io.ledgerwatch.api.AbandonedLogs#changes} describes, and blocks meanwhile. */
  default void readAbandoned(KeyRange range, long after, Consumer<Changes> pages) {}

  /** The commit at a position, if a member can still tell. */
  Optional<Gtid> gtid(long position);

  String label(long position);

  enum Purpose {
    SCHEMA,
    WRITE,
    AUDIT
  }
}

package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import java.util.List;
import java.util.Locale;

/** The two servers that keep a binlog and speak MySQL's protocol. */
public enum Product {
  MARIADB("MariaDB", ReplicationMode.GALERA, ReplicationMode.SEMI_SYNC, ReplicationMode.ASYNC),
  MYSQL("MySQL", ReplicationMode.SEMI_SYNC, ReplicationMode.ASYNC, ReplicationMode.GROUP);

  /** A condition on a server. The readers of Amazon Aurora have only the second setting. */
  public static final String WRITABLE =
      "concat(@@read_only) IN ('0', 'OFF') AND concat(@@innodb_read_only) IN ('0', 'OFF')";

  private final String title;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<ReplicationMode> replications;

  Product(String title, ReplicationMode... replications) {
    this.title = title;
    this.replications = List.of(replications);
  }

  /** Its name in a message. */
  public String title() {
    return title;
  }

  /** Its {@code store.kind}. */
  public String kind() {
    return title.toLowerCase(Locale.ROOT);
  }

  /** The one of two things that is for this product. */
  public <T> T either(T onMariadb, T onMysql) {
    return this == MARIADB ? onMariadb : onMysql;
  }

  /** The oldest release whose binlog is read. MySQL's statements had other names before. */
  public Release lowest() {
    return either(new Release(10, 11, 0), new Release(8, 0, 26));
  }

  public String statusTable() {
    return either("information_schema", "performance_schema") + ".global_status";
  }

  /** What a plan asks for. The first of a product's is its default. */
  ReplicationMode replication(Options options) {
    List<String> labels = replications.stream().map(ReplicationMode::label).toList();
    return replications.get(
        labels.indexOf(options.choice("replication", labels.toArray(String[]::new))));
  }
}

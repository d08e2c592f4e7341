package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.jdbc.JournalOptions;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.sql.LedgerNames;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The plan's options.
 *
 * @param isolation as SQL spells it
 * @param oneString whether a transaction is sent as one string of statements
 * @param syncWait whether a worker's statements wait for what other nodes have committed
 * @param freshReads whether the cluster is held to showing every acknowledged commit
 * @param atomic whether a follower gets each commit whole
 */
public record MariaOptions(
    Product product,
    ReplicationMode replication,
    Options all,
    Map<String, String> values,
    String isolation,
    boolean oneString,
    boolean syncWait,
    boolean freshReads,
    int inFlight,
    boolean atomic) {

  public static MariaOptions of(Product product, Map<String, String> values) {
    Options all =
        new Options(
            values,
            LedgerNames.OPTIONS,
            "replication",
            "failover_after",
            "diverged",
            "binary",
            LogFolder.OPTION,
            "provider",
            Options.WRITE_ENDPOINT,
            "isolation",
            "one_string",
            "two_phase",
            "sync_wait",
            "fresh_reads",
            "in_flight",
            JournalVariant.OPTION,
            JournalOptions.BALANCED,
            JournalOptions.FOLLOWED,
            "atomic");
    // Each of these refuses a bad value.
    all.writeEndpoint();
    LogFolder.of(all);
    JournalVariant.isOn(all);
    ReplicationMode replication = product.replication(all);
    boolean galera = replication == ReplicationMode.GALERA;
    for (String name : List.of("provider", "sync_wait")) {
      if (!galera && all.text(name).isPresent()) {
        throw new IllegalArgumentException("store.options." + name + " is only for Galera");
      }
    }
    if (product == Product.MYSQL && all.flag("one_string")) {
      throw new IllegalArgumentException("store.options.one_string is only for MariaDB");
    }
    if (all.flag("two_phase")
        && (product != Product.MYSQL || replication == ReplicationMode.GROUP)) {
      throw new IllegalArgumentException(
          "store.options.two_phase is only for a source of MySQL with replicas");
    }
    boolean syncWait = galera && all.choice("sync_wait", "true", "false").equals("true");
    return new MariaOptions(
        product,
        replication,
        all,
        values,
        all.choice("isolation", "read-committed", "repeatable-read", "serializable")
            .replace('-', ' ')
            .toUpperCase(Locale.ROOT),
        all.flag("one_string"),
        syncWait,
        all.text("fresh_reads").isPresent() ? all.flag("fresh_reads") : syncWait,
        (int) all.number("in_flight", 12, 1, 1024),
        all.flag("atomic"));
  }

  /** Whether each transfer is an XA transaction. */
  public boolean twoPhase() {
    return all.flag("two_phase");
  }

  /** Whether a node may have more transactions open than {@link #inFlight}, if they help. */
  public boolean sizesWriters() {
    return all.text("in_flight").isEmpty();
  }
}

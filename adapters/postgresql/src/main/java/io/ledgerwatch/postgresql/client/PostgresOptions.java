package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.jdbc.JournalOptions;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.sql.LedgerNames;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The adapter's options.
 *
 * @param isolation as SQL spells it
 * @param inFlight the round trips that a node may have open, at the least
 * @param batch the most transactions in one round trip
 * @param waitsForEach false lets only the end of a round trip wait for the disk and the standbys
 * @param trustsWarnedCommit whether a commit that came with a warning counts as acknowledged
 * @param queryTimeout seconds after which the driver cancels a round trip; 0 for never
 */
public record PostgresOptions(
    Options all,
    String database,
    String isolation,
    int inFlight,
    int batch,
    boolean waitsForEach,
    boolean trustsWarnedCommit,
    int queryTimeout,
    long walBudgetBytes) {
  public static final String WAL_SEGMENT = "wal_segment_mb";
  private static final String AUTO = "auto";

  /** A follower is atomic whenever its {@link Subscription} is not loading it. */
  public static final String SUBSCRIPTION = "subscription";

  public static PostgresOptions of(Map<String, String> values) {
    Options all =
        new Options(
            values,
            LedgerNames.OPTIONS,
            "binary",
            "database",
            Options.WRITE_ENDPOINT,
            "pooler",
            "pool_mode",
            "isolation",
            "in_flight",
            "batch",
            "wait_for",
            "commit_warning",
            "query_timeout_seconds",
            "wal_budget_mb",
            WAL_SEGMENT,
            "raw_wal",
            "one_order",
            JournalVariant.OPTION,
            JournalOptions.BALANCED,
            JournalOptions.FOLLOWED,
            LogFolder.OPTION,
            "subscriber",
            "promote",
            "manager",
            "synchronous_mode",
            "ttl",
            "etcd_api",
            "downstream",
            "history",
            "atomic");
    String database = all.text("database").orElse("postgres");
    if (!SchemaNames.isName(database)) {
      throw new IllegalArgumentException(
          "store.options.database must have 1 to 63 bytes and no control character");
    }
    String isolation = all.choice("isolation", "read-committed", "repeatable-read", "serializable");
    boolean waitsForEach = all.choice("wait_for", "transaction", "batch").equals("transaction");
    if (!waitsForEach
        && (all.writeEndpoint().isPresent()
            || all.text("pooler").equals(Optional.of("pgbouncer")))) {
      throw new IllegalArgumentException(
          "store.options.wait_for = \"batch\" cannot go through store.write_endpoint: it could leave synchronous_commit off for the pooler's next client");
    }
    // One error makes a whole batch unknown, and above read committed every conflict is an error.
    int batch = isolation.equals("read-committed") ? waitsForEach ? 8 : 128 : 1;
    PostgresOptions options =
        new PostgresOptions(
            all,
            database,
            isolation.replace('-', ' '),
            (int) all.number("in_flight", 4, 1, 256),
            (int) all.number("batch", batch, 1, 1024),
            waitsForEach,
            all.choice("commit_warning", "unknown", "committed").equals("committed"),
            (int) all.number("query_timeout_seconds", 0, 0, 4),
            all.number("wal_budget_mb", 8192, 64, 1 << 24) << 20);
    // Each of these refuses a bad value.
    all.writeEndpoint();
    LogFolder.of(all);
    JournalVariant.isOn(all);
    if (options.asksForOneOrder() && options.keepsJournal()) {
      throw new IllegalArgumentException(
          "store.options.one_order does not work with store.options.journal, which does not show the order of the WAL");
    }
    options.hasOwnPooler();
    options.poolMode();
    options.walSegmentMb();
    options.subscriber();
    options.promotesMostAdvanced();
    options.readsRawWal(false);
    options.history();
    options.atomic();
    return options;
  }

  /** Whether transfers have connections of their own, with none of the run's settings. */
  public boolean transfersApart() {
    return all.writeEndpoint().isPresent() || all.text("setup").isPresent();
  }

  /** Whether a node may have more round trips open than {@link #inFlight}, if they help. */
  public boolean sizesWriters() {
    return all.text("in_flight").isEmpty();
  }

  /**
   * Whether the audit parses the WAL itself. The server's decoding tops out near 57,000 transfers a
   * second, and this is ten times as quick. But it receives every database's WAL, and below that
   * rate the server's own code is the better witness. So by itself it is on only for the batches of
   * a throwaway cluster. See journal/postgresql-feed.md.
   */
  public boolean readsRawWal(boolean throwaway) {
    String choice = all.choice("raw_wal", AUTO, "true", "false");
    return choice.equals(AUTO) ? throwaway && !waitsForEach : choice.equals("true");
  }

  /** Whether a long fork fails the run. PostgreSQL promises no such thing, so it is off. */
  public boolean asksForOneOrder() {
    return all.flag("one_order");
  }

  /** The size of a throwaway cluster's files of WAL. */
  public int walSegmentMb() {
    return Integer.parseInt(all.choice(WAL_SEGMENT, "16", "1", "2", "4", "8", "32", "64"));
  }

  /** Whether a throwaway cluster has a pooler, which is then its write endpoint. */
  public boolean hasOwnPooler() {
    return all.choice("pooler", "none", "pgbouncer").equals("pgbouncer");
  }

  public String poolMode() {
    return all.choice("pool_mode", "transaction", "session", "statement");
  }

  /** Whether the history is a journal in tables, so that the run has no slot and no publication. */
  public boolean keepsJournal() {
    return JournalVariant.isOn(all);
  }

  /** The oldest release that has all that these options need. */
  public Release lowestRelease() {
    boolean decodes = !keepsJournal() || manager().isPresent() || !subscriber().equals("none");
    return new Release(decodes ? 15 : all.text("setup").isPresent() ? 14 : 12, 0, 0);
  }

  /** How a throwaway cluster feeds its subscriber. */
  public String subscriber() {
    return (manager().isPresent() || keepsJournal()) && all.text("subscriber").isEmpty()
        ? "none"
        : all.choice("subscriber", "behind-standbys", "direct", "new-slot", "none");
  }

  /** Whether there is a subscriber, and a promoted standby has its slot. */
  public boolean keepsSubscriberSlot() {
    return !List.of("new-slot", "none").contains(subscriber());
  }

  public Optional<Manager> manager() {
    return Manager.of(all);
  }

  public boolean promotesMostAdvanced() {
    return all.choice("promote", "most-advanced", "least-advanced").equals("most-advanced");
  }

  /** Whether a follower's own WAL is decoded: {@code auto}, {@code true} or {@code false}. */
  public String history() {
    return all.choice("history", AUTO, "true", "false");
  }

  /**
   * Whether a follower applies each commit whole and in order, in the same three words or as {@link
   * #SUBSCRIPTION}.
   */
  public String atomic() {
    return all.choice("atomic", AUTO, "true", "false", SUBSCRIPTION);
  }

  /** Whether that has been said or decided. */
  public boolean isAtomic() {
    return atomic().equals("true") || atomic().equals(SUBSCRIPTION);
  }
}

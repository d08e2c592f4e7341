package io.ledgerwatch.etcd;

import io.ledgerwatch.api.StoreAdapter;
import java.util.List;
import java.util.Locale;

/** Whether a run fits in etcd's quota. A cluster that passes it refuses everyone's writes. */
final class Quota {
  /** etcd's default. */
  static final long DEFAULT_BYTES = 2L << 30;

  /** What one written or deleted row takes besides the prefix, rounded up from a measurement. */
  static final int ROW_BYTES = 100;

  /** What is assumed of a plan that asks for more, or for as many as possible. */
  private static final long TOP_RATE = 10_000;

  /** Above this share a run pauses its load, and with no compaction it would never resume. */
  private static final double USABLE = 0.8;

  private Quota() {}

  /** Refuses a run that cannot fit, and otherwise returns warnings. */
  static List<String> check(
      Usage usage, StoreAdapter.Needs needs, String prefix, Compaction.Right right) {
    if (usage.noSpace()) {
      throw new IllegalArgumentException(
          "etcd has raised NOSPACE and takes no writes ("
              + usage
              + "): free some space, then run `etcdctl alarm disarm`");
    }
    long rate = needs.rate() == 0 ? TOP_RATE : Math.min(needs.rate(), TOP_RATE);
    long seconds =
        right == Compaction.Right.GRANTED
            ? Math.min(needs.duration().toSeconds(), needs.history().toSeconds())
            : needs.duration().toSeconds();
    double bytes =
        usage.usedBytes()
            + (needs.accounts() + (3.0 + needs.rows()) / 2 * rate * seconds)
                * (ROW_BYTES + prefix.length());
    if (bytes > USABLE * usage.quotaBytes()) {
      throw new IllegalArgumentException(
          "this run would take etcd's database to about %s, too near its quota of %s: make the run smaller, or raise the quota%s"
              .formatted(
                  text((long) bytes),
                  text(usage.quotaBytes()),
                  switch (right) {
                    case GRANTED -> " (store.options.quota_bytes)";
                    case NOT_ASKED ->
                        ", or allow compaction of the whole cluster with store.options.compact = true";
                    case DENIED -> ". " + Compaction.DENIAL;
                  }));
    }
    return needs.rate() > TOP_RATE
        ? List.of(
            "etcd is unlikely to commit "
                + needs.rate()
                + " transfers a second; too little load ends a run as inconclusive")
        : List.of();
  }

  static String text(long bytes) {
    return String.format(
        Locale.ROOT, bytes < 100 << 20 ? "%.1f MiB" : "%.0f MiB", bytes / 1048576.0);
  }
}

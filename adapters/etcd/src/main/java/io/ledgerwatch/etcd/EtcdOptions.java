package io.ledgerwatch.etcd;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import java.util.OptionalLong;

/**
 * The adapter's options.
 *
 * @param members of a throwaway cluster
 * @param compact whether the cluster may be compacted, as a throwaway one always may
 * @param keepRevisions how far below the lowest pin a compaction stays, while there is room
 * @param quotaBytes a quota to keep to, besides the one that the members tell
 * @param trustProgress makes the follower believe requested progress, which is known to be unsafe
 * @param atomic whether what feeds a follower applies each commit whole
 */
record EtcdOptions(
    Options all,
    int inFlight,
    int members,
    boolean compact,
    long keepRevisions,
    OptionalLong quotaBytes,
    boolean trustProgress,
    boolean atomic) {
  /** Names a file with a token, which spares logging in for as long as etcd takes it. */
  static final String TOKEN_FILE = "token_file";

  static EtcdOptions of(StoreSettings settings) {
    Options all =
        new Options(
            settings.options(),
            "binary",
            "members",
            TOKEN_FILE,
            "in_flight",
            "compact",
            "keep_revisions",
            "quota_bytes",
            "trust_progress",
            "atomic");
    return new EtcdOptions(
        all,
        (int) all.number("in_flight", 128, 1, 4096),
        Integer.parseInt(all.choice("members", "3", "5")),
        all.flag("compact") || settings.owned(),
        all.number("keep_revisions", 100_000, 0, 1L << 40),
        all.text("quota_bytes").isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(all.number("quota_bytes", 0, 1 << 20, 1L << 40)),
        all.flag("trust_progress"),
        all.flag("atomic"));
  }
}

package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.StatusResponse;
import io.ledgerwatch.api.kit.Release;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * What a member says of itself. A part is empty if it will not tell this user.
 *
 * @param quotaBytes negative if it has none
 * @param noSpace whether the cluster's NOSPACE alarm is raised
 * @param term the Raft term in which it leads; empty if it does not lead
 */
record Health(
    Optional<Release> release,
    OptionalLong usedBytes,
    OptionalLong quotaBytes,
    boolean noSpace,
    OptionalLong term) {
  /** {@code dbSizeQuota}, new in etcd 3.6, which jetcd's copy of the protocol leaves out. */
  private static final int QUOTA_FIELD = 12;

  private static final String QUOTA = "etcd_server_quota_backend_bytes";

  static Health of(StatusResponse status, Supplier<EtcdMetrics> metrics) {
    List<Long> quota = status.getUnknownFields().getField(QUOTA_FIELD).getVarintList();
    return new Health(
        Release.in(status.getVersion()),
        OptionalLong.of(status.getDbSizeInUse() > 0 ? status.getDbSizeInUse() : status.getDbSize()),
        quota.isEmpty() ? metrics.get().number(QUOTA) : OptionalLong.of(quota.get(0)),
        status.getErrorsList().stream().anyMatch(alarm -> alarm.contains("NOSPACE")),
        status.getLeader() == status.getHeader().getMemberId()
            ? OptionalLong.of(status.getRaftTerm())
            : OptionalLong.empty());
  }

  /** For a user who may not ask for the status. */
  static Health of(EtcdMetrics metrics) {
    return new Health(
        metrics.release(),
        metrics.number("etcd_mvcc_db_total_size_in_use_in_bytes"),
        metrics.number(QUOTA),
        false,
        metrics.number("etcd_server_is_leader").stream().filter(leads -> leads == 1).findFirst());
  }
}

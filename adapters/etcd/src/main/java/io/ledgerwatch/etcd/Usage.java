package io.ledgerwatch.etcd;

/**
 * How full one member's database is.
 *
 * @param noSpace whether the cluster already refuses writes
 */
record Usage(long usedBytes, long quotaBytes, boolean noSpace) {
  /** Refuses to guess: a cluster that passes its quota refuses everyone's writes. */
  static Usage of(Health health, EtcdOptions options, String member) {
    if (health.usedBytes().isEmpty()) {
      throw new IllegalArgumentException(
          member
              + " tells the size of its database neither in its status nor at /metrics, so a run"
              + " could fill it; use a login that may ask for the status");
    }
    if (health.quotaBytes().isEmpty() && options.quotaBytes().isEmpty()) {
      throw new IllegalArgumentException(
          member
              + " does not tell its quota at /metrics, so a run could fill it; set"
              + " store.options.quota_bytes to its --quota-backend-bytes");
    }
    long own = health.quotaBytes().orElse(-1);
    long quota =
        Math.min(own > 0 ? own : Long.MAX_VALUE, options.quotaBytes().orElse(Long.MAX_VALUE));
    return new Usage(
        health.usedBytes().getAsLong(),
        quota == Long.MAX_VALUE ? Quota.DEFAULT_BYTES : quota,
        health.noSpace());
  }

  double share() {
    return (double) usedBytes / quotaBytes;
  }

  @Override
  public String toString() {
    return "etcd's database holds "
        + Quota.text(usedBytes)
        + " of its quota of "
        + Quota.text(quotaBytes);
  }
}

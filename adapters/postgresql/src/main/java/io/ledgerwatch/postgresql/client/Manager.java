package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.kit.Options;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The options of a throwaway cluster that runs under Patroni.
 *
 * @param etcdApi {@code auto}, {@code v2} or {@code v3}
 */
public record Manager(boolean synchronous, Duration ttl, String etcdApi) {
  private static final int SHORTEST_TTL = 5;
  private static final int LONGEST_TTL = 600;

  /** Empty if the plan has no manager. */
  static Optional<Manager> of(Options all) {
    if (all.choice("manager", "none", "patroni").equals("none")) {
      for (String name : List.of("synchronous_mode", "ttl", "etcd_api")) {
        refuse(all, name, "needs manager = \"patroni\"");
      }
      return Optional.empty();
    }
    refuse(all, "promote", "cannot be set under Patroni, which chooses by itself");
    Duration ttl = all.seconds("ttl", 20, SHORTEST_TTL, LONGEST_TTL);
    boolean synchronous = all.choice("synchronous_mode", "true", "false").equals("true");
    return Optional.of(new Manager(synchronous, ttl, all.choice("etcd_api", "auto", "v2", "v3")));
  }

  public long loopWaitSeconds() {
    return Math.max(1, ttl.toSeconds() / 20);
  }

  /** Patroni's rule is that one loop and two of these fit in the lease. */
  public long retryTimeoutSeconds() {
    return (ttl.toSeconds() + 2) / 3;
  }

  private static void refuse(Options all, String name, String why) {
    if (all.text(name).isPresent()) {
      throw new IllegalArgumentException("store.options." + name + " " + why);
    }
  }
}

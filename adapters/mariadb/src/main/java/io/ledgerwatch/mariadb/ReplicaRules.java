package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.replica.MemberRole;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a source and its replicas, or a group, must be like together. */
final class ReplicaRules {
  /** A smaller block could not be told from a commit that is logged early. */
  private static final long LEAST_BLOCK = 100_000;

  private static final Duration LONG_ENOUGH = Duration.ofDays(1);
  private static final String BLOCK_SIZE = "group_replication_gtid_assignment_block_size";

  private ReplicaRules() {}

  /** Refuses, or gives the warnings. Both lists are in the order of the endpoints. */
  static List<String> check(
      ReplicationMode mode, List<NodeSettings> members, List<MemberRole> roles) {
    if (mode == ReplicationMode.GROUP) {
      for (int i = 0; i < members.size(); i++) {
        requireInGroup(members.get(i), roles.get(i));
      }
      return List.of();
    }
    List<Integer> writable =
        IntStream.range(0, roles.size()).filter(i -> roles.get(i).writable()).boxed().toList();
    if (writable.size() != 1) {
      throw new IllegalArgumentException(
          writable.isEmpty()
              ? "every endpoint has read_only = ON; list the source in store.endpoints too"
              : writable.stream()
                      .map(i -> members.get(i).endpoint())
                      .collect(Collectors.joining(" and "))
                  + " take writes; each replica needs read_only = ON, by which a run knows the source");
    }
    MemberRole source = roles.get(writable.get(0));
    List<String> warnings = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      MemberRole role = roles.get(i);
      String endpoint = members.get(i).endpoint();
      if (!role.writable()
          && roles.stream().noneMatch(role::follows)
          && !role.executed().isRelatedTo(source.executed())) {
        throw new IllegalArgumentException(
            endpoint
                + " is no replica of "
                + members.get(writable.get(0)).endpoint()
                + "; start its replication, or take it out of store.endpoints");
      }
      if (!role.writable() && !role.applies()) {
        warnings.add(endpoint + " is not replicating, and the run will wait for it");
      }
    }
    if (mode == ReplicationMode.ASYNC && members.size() > 1) {
      warnings.add("replication is asynchronous, so a failover may lose commits");
    }
    if (mode == ReplicationMode.SEMI_SYNC && members.size() > 1) {
      weakness(members.get(writable.get(0)))
          .ifPresent(why -> warnings.add(why + ", so a failover may lose commits"));
    }
    return warnings;
  }

  private static void requireInGroup(NodeSettings member, MemberRole role) {
    if (!role.inGroup()) {
      throw new IllegalArgumentException(member.endpoint() + " is not ONLINE in its group");
    }
    long block = Long.parseLong(member.get(BLOCK_SIZE));
    if (block > 1
        && (block < LEAST_BLOCK
            || member.get("group_replication_single_primary_mode").equals("OFF"))) {
      throw new IllegalArgumentException(
          member.endpoint()
              + " needs "
              + BLOCK_SIZE
              + " = 1, or the group's commits have no common order");
    }
  }

  /** MariaDB, and MySQL's older plugin, call the source the master. */
  private static Optional<String> weakness(NodeSettings source) {
    Optional<String> enabled =
        Stream.of("rpl_semi_sync_source_", "rpl_semi_sync_master_")
            .filter(start -> source.get(start + "enabled").equals("ON"))
            .findFirst();
    if (enabled.isEmpty()) {
      return Optional.of("semi-synchronous replication is off on " + source.endpoint());
    }
    String timeout = enabled.get() + "timeout";
    return Double.parseDouble(source.get(timeout)) < LONG_ENOUGH.toMillis()
        ? Optional.of(
            "the source stops waiting for its replicas after %s = %s ms"
                .formatted(timeout, source.get(timeout)))
        : Optional.empty();
  }
}

package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.replica.AbandonedBinlogs;
import io.ledgerwatch.mariadb.replica.GtidLog;
import io.ledgerwatch.mariadb.replica.GtidSet;
import io.ledgerwatch.mariadb.replica.MemberRole;
import io.ledgerwatch.mariadb.replica.Reigns;
import io.ledgerwatch.mariadb.replica.SourceChoice;
import io.ledgerwatch.mariadb.replica.SourceWatch;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A source with its replicas, or one of MySQL's replication groups. */
final class ReplicaArrangement implements Arrangement {
  /** A replica may be delayed on purpose. */
  private static final Duration CATCH_UP = Duration.ofSeconds(3);

  private static final Duration RETRY = Duration.ofMillis(20);

  private final List<MariaServer> servers;
  private final Database database;
  private final Reigns reigns = new Reigns();
  private final SourceChoice choice;

  ReplicaArrangement(List<MariaServer> servers, Database database) {
    this.servers = servers;
    this.database = database;
    choice = new SourceChoice(servers.size(), System::nanoTime);
  }

  @Override
  public List<MariaServer> servers() {
    return servers;
  }

  @Override
  public OptionalInt leader() {
    return leader(roles());
  }

  @Override
  public List<MariaServer> writers() {
    return servers.stream().filter(server -> role(server).writable()).toList();
  }

  @Override
  public Optional<String> ailment() {
    List<Optional<MemberRole>> roles = roles();
    OptionalInt leader = leader(roles);
    if (leader.isEmpty()) {
      return Optional.of("no member takes writes");
    }
    return IntStream.range(0, servers.size())
        .filter(
            i -> i != leader.getAsInt() && roles.get(i).filter(ReplicaArrangement::isFed).isEmpty())
        .mapToObj(i -> servers.get(i).endpoint() + " is not replicating")
        .findFirst();
  }

  @Override
  public List<String> check(List<NodeSettings> members) {
    return ReplicaRules.check(
        servers.get(0).options().replication(), members, servers.stream().map(this::role).toList());
  }

  @Override
  public List<MariaServer> caughtUp() {
    List<Optional<MemberRole>> roles = roles();
    OptionalInt leader = leader(roles);
    if (leader.isEmpty()) {
      return List.of();
    }
    GtidSet all = roles.get(leader.getAsInt()).orElseThrow().executed();
    long deadline = System.nanoTime() + CATCH_UP.toNanos();
    return IntStream.range(0, servers.size())
        .filter(
            i ->
                roles
                    .get(i)
                    .filter(
                        role ->
                            role.executed().containsAll(all)
                                || (isFed(role) && gets(servers.get(i), all, deadline)))
                    .isPresent())
        .mapToObj(servers::get)
        .toList();
  }

  @Override
  public WriteTargets writeTargets() {
    return new SourceWatch(servers);
  }

  @Override
  public GtidLog binlog(String copy, MariaServer server, Connections connections) {
    return new GtidLog(copy, server, servers, connections, database, reigns);
  }

  /** A group's positions do not follow the order of a member's binlog. */
  @Override
  public void readAbandoned(KeyRange range, long after, Consumer<Changes> pages) {
    if (servers.stream().noneMatch(one -> one.options().replication() == ReplicationMode.GROUP)) {
      new AbandonedBinlogs(range, after, pages, reigns).read(servers, database);
    }
  }

  @Override
  public Optional<Gtid> gtid(long position) {
    for (int i = 0;
        i < servers.size() && Reigns.mayBeCommit(position) && reigns.at(position).isEmpty();
        i++) {
      try (Connections connections = servers.get(i).connections(QUICK);
          GtidLog binlog = binlog("label", servers.get(i), connections)) {
        binlog.readUpTo(position);
      } catch (StoreException ignored) {
        // Another member may have the same reign.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    if (Reigns.mayBeCommit(position) && reigns.at(position).isEmpty()) {
      // Reading a saved binlog notes its reigns, of which no member may have a commit now.
      readAbandoned(new KeyRange(0, 0), AbandonedBinlogs.wellBefore(position), page -> {});
    }
    return reigns.at(position);
  }

  @Override
  public String label(long position) {
    return gtid(position)
        .map(Gtid::toString)
        .or(() -> reigns.at(position - 1).map(last -> "just after " + last))
        .or(() -> gtid(position + 1).map(next -> "just before " + next))
        .orElse(Long.toString(position));
  }

  private OptionalInt leader(List<Optional<MemberRole>> roles) {
    for (int i = 0; i < roles.size(); i++) {
      choice.note(i, roles.get(i).orElse(null));
    }
    return choice.writers().stream().mapToInt(Integer::intValue).findFirst();
  }

  private List<Optional<MemberRole>> roles() {
    List<Optional<MemberRole>> roles = new ArrayList<>();
    for (MariaServer server : servers) {
      try {
        roles.add(Optional.of(role(server)));
      } catch (StoreException down) {
        roles.add(Optional.empty());
      }
    }
    return roles;
  }

  private MemberRole role(MariaServer server) {
    MemberRole role = server.once(QUICK, on -> MemberRole.of(on, server.options()));
    reigns.note(role);
    return role;
  }

  private static boolean isFed(MemberRole role) {
    return role.inGroup() || role.applies();
  }

  private static boolean gets(MariaServer replica, GtidSet commits, long deadline) {
    try {
      return replica.once(
          QUICK,
          on -> {
            while (!GtidSet.executed(on, replica.product()).containsAll(commits)) {
              if (System.nanoTime() - deadline > 0) {
                return false;
              }
              LockSupport.parkNanos(RETRY.toNanos());
            }
            return true;
          });
    } catch (StoreException down) {
      return false;
    }
  }
}

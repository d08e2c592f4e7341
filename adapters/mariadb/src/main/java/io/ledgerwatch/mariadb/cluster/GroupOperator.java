package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Does what group replication leaves to a person: it founds the group, and has each member join
 * that has started or was expelled. The group elects its primary by itself.
 *
 * <p>A commit is acknowledged once most members have it in memory, and the primary on its disk. So
 * a group is founded only when every member that has data answers, and on the most advanced.
 */
final class GroupOperator implements ClusterOperator {
  private static final Duration JOIN_LIMIT = Duration.ofSeconds(30);

  /** What is left of a group applies what it has in this time, once a member has dropped out. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** Members that are merely cut off from each other get their majority back by themselves. */
  private static final Duration CUT_LIMIT = Duration.ofSeconds(30);

  private static final String STATE =
      """
      SELECT @@server_id, @@server_uuid, @@gtid_executed, NOT @@read_only,
        coalesce(max(if(member_id = @@server_uuid, member_state, NULL)), 'OFFLINE'),
        coalesce(sum(member_state = 'ONLINE'), 0),
        2 * coalesce(sum(member_state IN ('ONLINE', 'RECOVERING')), 0) > count(*)
      FROM performance_schema.replication_group_members""";

  private static final String APPLIER = " FOR CHANNEL 'group_replication_applier'";

  private static final List<String> APPLY_RELAY_LOG =
      List.of(
          "START REPLICA SQL_THREAD" + APPLIER,
          """
          SELECT wait_for_executed_gtid_set(received_transaction_set, 5)
          FROM performance_schema.replication_connection_status
          WHERE channel_name = 'group_replication_applier'""",
          "STOP REPLICA SQL_THREAD" + APPLIER);

  private final List<TendedServer> members;
  private final Spell noMajority = new Spell();
  private final Map<TendedServer, Spell> halted = new HashMap<>();
  private final Set<Long> admitted = new HashSet<>();
  private volatile Optional<String> ailment = Optional.of("there is no group");

  /**
   * What a member says of itself.
   *
   * @param life its server id, which is new at each start
   * @param online how many members it sees that have caught up, itself included
   */
  record State(
      long life,
      String uuid,
      LastGtids executed,
      boolean writable,
      String phase,
      int online,
      boolean seesMajority,
      Optional<Conflict> conflict) {
    boolean halted() {
      return conflict.isPresent();
    }

    boolean isWell() {
      return phase.equals("ONLINE") && seesMajority;
    }

    /** Its own phase is not enough: for some seconds, only the others know that one is expelled. */
    boolean seesAllOnline() {
      return isWell() && online == Formation.MEMBERS;
    }

    boolean isPrimary() {
      return isWell() && writable;
    }

    boolean isOutside() {
      return phase.equals("OFFLINE");
    }
  }

  GroupOperator(List<TendedServer> members) {
    this.members = members;
  }

  @Override
  public synchronized void tend() {
    TendedServer.createIfAllEmpty(members);
    // Asked first, so that no state is from before the end of a join.
    List<TendedServer> idle = members.stream().filter(TendedServer::isIdle).toList();
    Map<TendedServer, State> states = TendedServer.askEach(members, GroupOperator::state);
    ailment =
        members.stream()
            .filter(member -> !serves(states.get(member)))
            .map(member -> member.name() + " does not see the whole group online")
            .findFirst();
    states.forEach(this::watch);
    states.entrySet().stream()
        .filter(each -> each.getValue().isPrimary())
        .findFirst()
        .ifPresent(primary -> gather(primary.getKey(), primary.getValue(), idle, states));
    foundIfLost(idle, states);
  }

  @Override
  public Optional<String> ailment() {
    return ailment;
  }

  @Override
  public void failover() {
    Set<String> old = new HashSet<>();
    well().stream().filter(State::isPrimary).forEach(primary -> old.add(primary.uuid));
    Retry.within(FAILOVER_LIMIT, "the group's primary was not replaced", () -> handOver(old));
  }

  private void handOver(Set<String> old) {
    Map<TendedServer, State> others = TendedServer.askEach(members, GroupOperator::state);
    others.values().removeIf(state -> !state.isWell() || old.contains(state.uuid));
    if (others.values().stream().noneMatch(State::isPrimary)) {
      others.entrySet().stream()
          .findFirst()
          .ifPresent(
              next ->
                  next.getKey()
                      .run(
                          JOIN_LIMIT,
                          "SELECT group_replication_set_as_primary(?, 5)",
                          next.getValue().uuid));
      throw new StoreException(StoreException.Kind.NOT_YET, "no other member has taken over");
    }
  }

  private List<State> well() {
    return List.copyOf(TendedServer.askEach(members, GroupOperator::state).values());
  }

  private boolean serves(@Nullable State state) {
    return state != null && state.seesAllOnline() && admitted.contains(state.life);
  }

  /** A founder is a majority by itself, so it lets nobody in until another has joined it. */
  private void watch(TendedServer member, State state) {
    state.conflict.ifPresent(member::report);
    if (halted.computeIfAbsent(member, any -> new Spell()).outlasts(INQUEST, state.halted())) {
      member.discard("it could not apply a commit");
    } else if (state.phase.equals("ERROR") && !state.halted()) {
      member.restart(state.life, "it has dropped out of the group");
    } else if (!admitted.contains(state.life)
        && (state.halted() || (state.isWell() && state.online > 1))) {
      member.recast(state.life, JOIN_LIMIT, Roles.admit(Product.MYSQL));
      admitted.add(state.life);
    }
  }

  private static void gather(
      TendedServer primary, State own, List<TendedServer> idle, Map<TendedServer, State> all) {
    for (TendedServer member : idle) {
      State state = all.get(member);
      if (state == null) {
        member.fillFrom(primary);
      } else if (state.isOutside() && own.executed.covers(state.executed)) {
        member.begin(() -> start(member, state, false));
      } else if (state.isOutside()) {
        member.discard("it has commits that the primary, " + primary.name() + ", lacks");
      }
    }
  }

  /** Whoever is left of the old group, or is trying to join it, is killed first. */
  private void foundIfLost(List<TendedServer> idle, Map<TendedServer, State> states) {
    boolean lost =
        !states.isEmpty()
            && members.stream().filter(TendedServer::hasData).allMatch(states::containsKey)
            && states.values().stream().noneMatch(State::isWell);
    Map<TendedServer, State> left = new HashMap<>(states);
    left.entrySet().removeIf(each -> each.getValue().isOutside() && idle.contains(each.getKey()));
    boolean cutOnly =
        states.values().stream().filter(state -> !state.isOutside()).count() == members.size();
    if (noMajority.outlasts(cutOnly ? CUT_LIMIT : GRACE, lost)) {
      left.forEach((member, state) -> member.restart(state.life, "its group has no majority"));
    }
    if (lost && left.isEmpty()) {
      found(states);
    }
  }

  /**
   * Where all members write, each commits its own ahead of the others'. None may have them all
   * until it has applied its relay log.
   */
  private void found(Map<TendedServer, State> states) {
    for (Map.Entry<TendedServer, State> each : states.entrySet()) {
      if (states.values().stream()
          .map(State::executed)
          .allMatch(each.getValue().executed::covers)) {
        start(each.getKey(), each.getValue(), true);
        noMajority.end();
        return;
      }
    }
    states.forEach((member, state) -> member.recast(state.life, JOIN_LIMIT, APPLY_RELAY_LOG));
  }

  /** The old group's relay log is dropped, or it would be applied after the comparison. */
  private static void start(TendedServer member, State state, boolean founds) {
    member.recast(
        state.life,
        JOIN_LIMIT,
        List.of(
            // This makes the channel, which a member that has never joined lacks.
            "CHANGE REPLICATION SOURCE TO PRIVILEGE_CHECKS_USER = NULL" + APPLIER,
            "RESET REPLICA ALL" + APPLIER,
            "SET GLOBAL group_replication_bootstrap_group = " + founds,
            "START GROUP_REPLICATION USER = '%s', PASSWORD = '%s'"
                .formatted(Logins.ADMIN, member.password()),
            "SET GLOBAL group_replication_bootstrap_group = OFF"));
  }

  private static State state(Connection connection) throws SQLException {
    Optional<Conflict> conflict = Conflict.ask(Product.MYSQL, connection);
    return Sql.list(
            connection,
            row ->
                new State(
                    row.getLong(1),
                    row.getString(2),
                    LastGtids.of(row.getString(3)),
                    row.getBoolean(4),
                    row.getString(5),
                    row.getInt(6),
                    row.getBoolean(7),
                    conflict),
            STATE)
        .get(0);
  }
}

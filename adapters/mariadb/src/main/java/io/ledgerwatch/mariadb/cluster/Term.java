package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.cluster.ReplicaStatus.Receiver;
import io.ledgerwatch.mariadb.cluster.SourceElection.Holds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The time in which one life of one member is the source. Every other member is compared with it
 * before it follows, and lets the run's login in only once it has caught up.
 */
final class Term {
  static final Duration STEP_LIMIT = Duration.ofSeconds(10);

  /** How much longer a source is given to be reached for the first time. */
  private static final Duration FIRST_CONTACT = Duration.ofSeconds(3);

  private final List<TendedServer> replicas;
  private final TendedServer source;
  private final long life;
  private final Roles roles;
  private final Policy policy;
  private final Map<TendedServer, Following> following = new HashMap<>();
  private final Spell alone = new Spell();
  private LastGtids reached;

  /** Until it takes writes, every acknowledged commit is among these. */
  private LastGtids needed;

  private boolean takesWrites;
  private boolean over;
  private boolean deposed;

  /** One life of a replica that was told to follow the source. */
  private static final class Following {
    final long life;
    final Spell halted = new Spell();

    /** Where the source was after that, which is past all that the replica ever acknowledged. */
    @Nullable LastGtids goal;

    boolean caughtUp;

    Following(long life) {
      this.life = life;
    }
  }

  Term(
      List<TendedServer> all,
      TendedServer source,
      ReplicaStatus state,
      Roles roles,
      Policy policy) {
    replicas = all.stream().filter(member -> !member.equals(source)).toList();
    this.source = source;
    this.roles = roles;
    this.policy = policy;
    life = state.life();
    reached = state.executed();
    needed = reached;
  }

  /** {@code before} is the term that this one follows. */
  void begin(@Nullable Term before) {
    if (before != null && !before.takesWrites) {
      needed = before.needed;
    }
    source.recast(life, STEP_LIMIT, roles.lead());
  }

  TendedServer source() {
    return source;
  }

  boolean takesWrites() {
    return takesWrites && !over;
  }

  /** Ends the term if its source is gone. Of a silent replica's stream nothing is known. */
  boolean goesOn(Map<TendedServer, ReplicaStatus> states) {
    ReplicaStatus own = states.get(source);
    over |= !source.hasData() || (own != null && own.life() != life);
    boolean unheard =
        replicas.stream()
            .filter(TendedServer::hasData)
            .map(states::get)
            .allMatch(state -> state != null && !state.streams());
    // A clone would wait for the commits that wait for it, so such a source must start again too.
    boolean matters =
        (takesWrites && roles.semiSync()) || replicas.stream().anyMatch(TendedServer::hasData);
    Duration limit = policy.failoverAfter().plus(takesWrites ? Duration.ZERO : FIRST_CONTACT);
    if (!over && alone.outlasts(limit, unheard && matters)) {
      depose("no replica has heard this source");
    }
    return !over;
  }

  void depose(String why) {
    over = true;
    deposed = true;
    if (takesWrites) {
      source.restart(life, why);
    }
  }

  void tend(Map<TendedServer, ReplicaStatus> states) {
    ReplicaStatus own = states.get(source);
    if (own == null) {
      return;
    }
    reached = own.executed();
    if (!takesWrites && (!roles.semiSync() || replicas.stream().anyMatch(m -> isWell(m, states)))) {
      source.recast(life, STEP_LIMIT, roles.takeWrites());
      takesWrites = true;
    }
    for (TendedServer replica : replicas) {
      replica.fillFrom(source);
      ReplicaStatus state = states.get(replica);
      if (state != null) {
        known(replica, state)
            .ifPresentOrElse(known -> watch(replica, state, known), () -> attach(replica, state));
      }
    }
  }

  Optional<String> ailment(Map<TendedServer, ReplicaStatus> states) {
    return replicas.stream()
        .filter(
            replica ->
                !isWell(replica, states)
                    || known(replica, states.get(replica)).filter(it -> it.caughtUp).isEmpty())
        .map(replica -> replica.name() + " has not caught up with " + source.name())
        .findFirst()
        .or(() -> Optional.of(source.name() + " takes no writes yet").filter(any -> !takesWrites));
  }

  /** A member in the election that follows this term. */
  SourceElection.Voter<TendedServer> voter(TendedServer member, ReplicaStatus state) {
    if (member.equals(source) || !takesWrites) {
      boolean hasAll = state.executed().covers(takesWrites ? reached : needed);
      return new SourceElection.Voter<>(
          member, hasAll ? Holds.EVERYTHING : Holds.UNKNOWN, deposed && member.equals(source));
    }
    boolean whole =
        state.link().applies() && known(member, state).filter(it -> it.caughtUp).isPresent();
    return new SourceElection.Voter<>(member, whole ? Holds.ITS_SHARE : Holds.UNKNOWN, false);
  }

  private Optional<Following> known(TendedServer replica, @Nullable ReplicaStatus state) {
    return Optional.ofNullable(following.get(replica))
        .filter(known -> state != null && known.life == state.life());
  }

  private boolean isWell(TendedServer replica, Map<TendedServer, ReplicaStatus> states) {
    ReplicaStatus state = states.get(replica);
    return state != null
        && state.streams()
        && state.link().applies()
        && known(replica, state).isPresent();
  }

  private void attach(TendedServer replica, ReplicaStatus state) {
    following.remove(replica);
    replica.recast(state.life(), STEP_LIMIT, Roles.DETACH);
    for (ReplicaStatus still :
        TendedServer.askEach(List.of(replica), on -> ReplicaStatus.ask(roles.product(), on))
            .values()) {
      if (policy.clonesDiverged() && !reached.covers(still.executed())) {
        replica.discard("it has commits that the source, " + source.name() + ", lacks");
      } else {
        replica.recast(state.life(), STEP_LIMIT, roles.follow(source));
        following.put(replica, new Following(state.life()));
        alone.end();
      }
    }
  }

  private void watch(TendedServer replica, ReplicaStatus state, Following known) {
    ReplicaStatus.Link link = state.link();
    if (known.goal == null) {
      known.goal = reached;
    }
    if (link.receiver() == Receiver.REFUSED) {
      replica.discard("the binlog of " + source.name() + " lacks its position");
    } else if (known.halted.outlasts(ClusterOperator.INQUEST, link.halted())) {
      replica.discard("it could not apply a commit");
    } else if (link.receiver() == Receiver.FAILED && !link.halted()) {
      attach(replica, state);
    } else if (!known.caughtUp && (link.halted() || state.executed().covers(known.goal))) {
      replica.recast(state.life(), STEP_LIMIT, Roles.admit(roles.product()));
      known.caughtUp = !link.halted();
    }
  }
}

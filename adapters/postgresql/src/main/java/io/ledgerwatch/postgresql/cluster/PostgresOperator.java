package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.cluster.ManagedServer.State;
import io.ledgerwatch.sql.Sql;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one member the primary. PostgreSQL has no elections, so this holds them.
 *
 * <p>An acknowledged commit is on the primary and on one standby, so any two members include one
 * that has it. An election first cuts its voters off from the old primary, which can then
 * acknowledge nothing more. It promotes the voter with the most WAL, and discards the data of any
 * member that did not vote. So all current data lies on one history, and LSNs can be compared.
 */
final class PostgresOperator implements Operator {
  /** How long no standby must have streamed before the primary is given up. */
  static final Duration SUSPICION = Duration.ofMillis(1500);

  /** How long one standby may fail to stream while another does, before it is cloned anew. */
  private static final Duration STUCK = Duration.ofSeconds(20);

  private static final Duration SETTLING = Duration.ofSeconds(10);
  private static final Duration TURN = Duration.ofMillis(100);

  private final List<ManagedServer> members;
  private final Control control;
  private final StandbySlots standbySlots;
  private final boolean promotesMostAdvanced;
  private final Consumer<ManagedServer> ready;
  private final Pool questions = new Pool("tend", 3, PostgresServer.USUAL);
  private final Map<ManagedServer, Long> notStreamingSince = new HashMap<>();

  /** The winner of the last election, and when its server had started then. */
  private @Nullable ManagedServer elected;

  private String electedStart = "";
  private volatile @Nullable ManagedServer primary;

  /** {@code ready} does whatever a new primary needs before the subscriber follows it. */
  PostgresOperator(
      List<ManagedServer> members,
      Control control,
      StandbySlots standbySlots,
      boolean promotesMostAdvanced,
      Consumer<ManagedServer> ready) {
    this.members = members;
    this.control = control;
    this.standbySlots = standbySlots;
    control.write("slots", standbySlots.names());
    this.promotesMostAdvanced = promotesMostAdvanced;
    this.ready = ready;
  }

  @Override
  public Optional<ManagedServer> primary() {
    return Optional.ofNullable(primary);
  }

  @Override
  public synchronized boolean tend() {
    Map<ManagedServer, State> states = states();
    noteStreams(states);
    State own = states.get(elected);
    boolean restarted = own != null && !own.at().started().equals(electedStart);
    if (members.stream().noneMatch(ManagedServer::hasData)) {
      detachAll();
      members.get(0).create(Map.of());
    } else if (elected == null || !elected.hasData() || restarted) {
      elect(states);
    } else if (primary == null && own != null) {
      install(elected);
    } else if (primary == null || notStreamingFor(SUSPICION).size() == members.size() - 1) {
      elect(states);
    } else {
      states.forEach(ManagedServer::reload);
      cloneStuck(states);
    }
    return states.values().stream().filter(State::streaming).count() == members.size() - 1;
  }

  @Override
  public void keepUp(ManagedServer standby, ManagedServer primary) {
    if (standby.hasData() && !standbySlots.mirror(primary, standby)) {
      reseed(standby, primary);
    }
  }

  /** While there is no primary, the election that is due does the same. */
  @Override
  public void failover() {
    ManagedServer old = primary;
    Retry.within(Duration.ofSeconds(20), "PostgreSQL did not fail over", () -> depose(old));
  }

  /** Promotes another member than this one, unless that has happened. */
  private synchronized void depose(@Nullable ManagedServer old) {
    if (old != null && old.equals(primary)) {
      Map<ManagedServer, State> states = states();
      states.remove(old);
      elect(states);
    } else {
      tend();
    }
    if (primary == null || primary.equals(old)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "a failover needs both standbys to answer");
    }
  }

  /** Has a standby cloned anew. */
  private synchronized void reseed(ManagedServer standby, ManagedServer ofPrimary) {
    if (ofPrimary.equals(primary) && !standby.equals(primary)) {
      standby.discardData();
      standby.follow(primary);
    }
  }

  private void elect(Map<ManagedServer, State> answers) {
    List<ManagedServer> voters =
        answers.entrySet().stream()
            .filter(answer -> !answer.getValue().at().writable())
            .map(Map.Entry::getKey)
            .toList();
    if (voters.isEmpty()
        || voters.size() < Math.min(2, members.stream().filter(ManagedServer::hasData).count())) {
      return;
    }
    detachAll();
    Map<ManagedServer, State> votes = awaitSettled(voters);
    Comparator<Map.Entry<ManagedServer, State>> byWal =
        Comparator.comparingLong(vote -> vote.getValue().at().newest());
    Map.Entry<ManagedServer, State> winner =
        votes.entrySet().stream()
            .max(promotesMostAdvanced ? byWal : byWal.reversed())
            .orElseThrow();
    for (ManagedServer member : members) {
      State vote = votes.get(member);
      if (vote == null || vote.at().newest() > winner.getValue().at().newest()) {
        member.discardData();
        member.follow(null);
      }
    }
    elected = winner.getKey();
    electedStart = winner.getValue().at().started();
    install(elected);
  }

  /** Also restores the old primary, if an election failed before it had a winner. */
  private void install(ManagedServer winner) {
    winner
        .asSuperuser()
        .run(
            PostgresServer.USUAL,
            connection -> {
              Sql.text(connection, "SELECT pg_promote(true, 4) WHERE pg_is_in_recovery()");
              for (ManagedServer standby :
                  members.stream().filter(n -> !n.equals(winner)).toList()) {
                Sql.text(
                    connection,
                    "SELECT pg_create_physical_replication_slot(?, true) WHERE NOT EXISTS"
                        + " (SELECT FROM pg_replication_slots WHERE slot_name = ?)",
                    standby.slot(),
                    standby.slot());
              }
              Sql.text(connection, "SELECT pg_current_wal_lsn()"); // Fails on a standby.
            });
    // The standbys come first. Clients write already, and making a slot waits for their commits.
    members.forEach(member -> member.follow(member.equals(winner) ? null : winner));
    states().forEach(ManagedServer::reload);
    ready.accept(winner);
    primary = winner;
    notStreamingSince.clear();
    winner.announce();
  }

  private void detachAll() {
    primary = null;
    control.write(Control.PRIMARY, "");
    members.forEach(member -> member.follow(null));
  }

  /** The same answer twice rules out a receiver that was just being started. */
  private static Map<ManagedServer, State> awaitSettled(List<ManagedServer> voters) {
    long deadline = System.nanoTime() + SETTLING.toNanos();
    Map<ManagedServer, State> last = Map.of();
    while (System.nanoTime() - deadline < 0 && !Thread.currentThread().isInterrupted()) {
      Map<ManagedServer, State> now = new LinkedHashMap<>();
      for (ManagedServer voter : voters) {
        Optional<State> state = voter.state();
        if (state.isPresent()) {
          voter.reload(state.get());
          now.put(voter, state.get());
        } else if (!voter.mayBeRestarting()) {
          throw unsettled(voter.name() + " went silent");
        }
      }
      if (now.size() == voters.size()
          && now.equals(last)
          && now.values().stream().allMatch(State::settled)) {
        return now;
      }
      last = now;
      LockSupport.parkNanos(TURN.toNanos());
    }
    throw unsettled("the standbys are still replaying");
  }

  private void cloneStuck(Map<ManagedServer, State> states) {
    if (primary != null && states.values().stream().anyMatch(State::streaming)) {
      for (ManagedServer stuck : notStreamingFor(STUCK)) {
        reseed(stuck, primary);
      }
    }
  }

  /** A silent member is not counted: nothing is known of its stream. */
  private void noteStreams(Map<ManagedServer, State> states) {
    for (ManagedServer member : members) {
      State state = states.get(member);
      if (state == null || state.streaming() || member.equals(elected)) {
        notStreamingSince.remove(member);
      } else {
        notStreamingSince.putIfAbsent(member, System.nanoTime());
      }
    }
  }

  private List<ManagedServer> notStreamingFor(Duration time) {
    return notStreamingSince.entrySet().stream()
        .filter(since -> System.nanoTime() - since.getValue() > time.toNanos())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<ManagedServer, State> states() {
    Map<ManagedServer, CompletableFuture<Optional<State>>> asked = new LinkedHashMap<>();
    members.forEach(member -> asked.put(member, questions.call(member::state)));
    Map<ManagedServer, State> states = new LinkedHashMap<>();
    asked.forEach((member, answer) -> answer.join().ifPresent(state -> states.put(member, state)));
    return states;
  }

  private static StoreException unsettled(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "the election failed: " + why);
  }
}

package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.mariadb.cluster.SourceElection.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one member the source. Neither MySQL nor MariaDB has elections, so this holds them.
 *
 * <p>A source that is given up is killed, since any gentler end would release the commits that wait
 * for a replica. The {@link SourceElection}'s candidates stop receiving, after which it can
 * acknowledge nothing even if it lives. They apply what they have, and the most advanced begins a
 * {@link Term}.
 */
final class SourceOperator implements ClusterOperator {
  private final List<TendedServer> members;
  private final Roles roles;
  private final Policy policy;
  private @Nullable Term term;
  private volatile Optional<String> ailment = Optional.of("no member is the source");

  SourceOperator(List<TendedServer> members, Roles roles, Policy policy) {
    this.members = members;
    this.roles = roles;
    this.policy = policy;
  }

  @Override
  public synchronized void tend() {
    TendedServer.createIfAllEmpty(members);
    Map<TendedServer, ReplicaStatus> states = ask(members);
    if (term != null && term.goesOn(states)) {
      try {
        term.tend(states);
      } finally {
        ailment = term.ailment(states);
      }
    } else {
      ailment = Optional.of("no member is the source");
      elect(ask(List.copyOf(states.keySet())));
    }
  }

  @Override
  public Optional<String> ailment() {
    return ailment;
  }

  /** While there is no source, the election that is due does the same. */
  @Override
  public void failover() {
    Optional<TendedServer> old = writer();
    Retry.within(FAILOVER_LIMIT, "the source was not replaced", () -> depose(old));
  }

  private synchronized Optional<TendedServer> writer() {
    return Optional.ofNullable(term).filter(Term::takesWrites).map(Term::source);
  }

  private synchronized void depose(Optional<TendedServer> old) {
    if (term != null && old.isPresent() && writer().equals(old)) {
      Map<TendedServer, ReplicaStatus> others = ask(members);
      others.remove(old.get());
      if (!candidates(others).isEmpty()) {
        term.depose("the plan has a failover");
      }
    }
    tend();
    if (writer().isEmpty() || writer().equals(old)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "a failover needs both replicas to have caught up");
    }
  }

  private void elect(Map<TendedServer, ReplicaStatus> states) {
    List<TendedServer> candidates = candidates(states);
    states.forEach(
        (member, state) -> {
          if (candidates.contains(member)) {
            member.recast(state.life(), Term.STEP_LIMIT, Roles.STOP_RECEIVING);
          }
        });
    Map<TendedServer, ReplicaStatus> votes = ask(candidates);
    if (!candidates.isEmpty()
        && candidates(votes).equals(candidates)
        && votes.values().stream().allMatch(ReplicaStatus::isSettled)) {
      Map.Entry<TendedServer, ReplicaStatus> winner =
          Collections.max(
              votes.entrySet(),
              Comparator.comparingLong(vote -> vote.getValue().executed().commits()));
      Term before = term;
      term = new Term(members, winner.getKey(), winner.getValue(), roles, policy);
      term.begin(before);
      term.tend(votes);
    }
  }

  /** In turn from the one after the last source, because the first of equals wins. */
  private List<TendedServer> candidates(Map<TendedServer, ReplicaStatus> states) {
    List<TendedServer> inTurn = new ArrayList<>(members);
    Collections.rotate(inTurn, term == null ? 0 : -members.indexOf(term.source()) - 1);
    List<Voter<TendedServer>> voters = new ArrayList<>();
    for (TendedServer member : inTurn) {
      ReplicaStatus state = states.get(member);
      if (state != null) {
        voters.add(
            term == null
                ? new Voter<>(member, SourceElection.Holds.UNKNOWN, false)
                : term.voter(member, state));
      }
    }
    return SourceElection.candidates(
        voters, members.stream().filter(TendedServer::hasData).count(), roles.semiSync());
  }

  private Map<TendedServer, ReplicaStatus> ask(List<TendedServer> whom) {
    Map<TendedServer, ReplicaStatus> states =
        TendedServer.askEach(whom, connection -> ReplicaStatus.ask(roles.product(), connection));
    states.forEach((member, state) -> state.conflict().ifPresent(member::report));
    return states;
  }
}

package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Shown;
import io.ledgerwatch.harness.facts.Tails;
import io.ledgerwatch.harness.search.Looks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Since which heartbeat each member has had its tokens. Lives are kept only on a store with no
 * history, where nothing else tells a member that was restored from one that answers wrongly. Tails
 * are kept on every store, because they tell which side of a split can have lost commits.
 */
final class Uptimes {
  private final CopySource source;
  private final Looks looks;
  private final boolean kept;

  Uptimes(CopySource source) {
    this.source = source;
    looks = new Looks(source.audit().scope());
    kept = !source.keeper().judge().setting().listsCommits();
  }

  void advance() {
    if (kept) {
      looks.start(true, () -> source.ofEachWriter(this::ask));
    }
  }

  /** Whether a member answers, and tells of no restart since a heartbeat was sent. */
  CompletableFuture<Boolean> mayHaveRunSince(String copy, Heartbeat heartbeat) {
    // The heartbeat after the last one may have been on its way already.
    return kept
        ? ask(copy)
            .thenApply(since -> since.filter(one -> one + 1 < heartbeat.ordinal()).isPresent())
        : CompletableFuture.completedFuture(false);
  }

  /** The members' latest known tails, each with a heartbeat by which its member had it. */
  Map<String, Long> tails() {
    Tails known = source.keeper().facts().part(Tails.NONE);
    // No transfer is made before a heartbeat has a floor.
    long since = known.since().floor() == 0 ? 0 : known.since().ordinal();
    return known.tokens().entrySet().stream()
        .filter(tail -> !tail.getValue().isEmpty())
        .collect(Collectors.toMap(tail -> tailKey(tail.getKey(), tail.getValue()), tail -> since));
  }

  /**
   * Whether this member is the only one that can have lost commits since a heartbeat. A failover
   * changes the tails of the other members too, so the answer is then false.
   */
  CompletableFuture<Boolean> isAloneInLosingItsTail(String copy, Heartbeat since) {
    return source
        .ofEachWriter(source::state)
        .thenApplyAsync(
            states -> {
              Predicate<String> keptItsTail =
                  member -> keptItsTail(member, Optional.ofNullable(states.get(member)), since);
              boolean tells = states.containsKey(copy) && !states.get(copy).tail().isEmpty();
              return tells
                  && source.writers().stream()
                      .filter(keptItsTail.negate())
                      .toList()
                      .equals(List.of(copy));
            },
            source.audit().scope());
  }

  /** Whether a member's tokens show that it has lost no commit since a heartbeat. */
  CompletableFuture<Boolean> keptItsTail(String member, Heartbeat since) {
    return source
        .state(member)
        .thenApplyAsync(state -> keptItsTail(member, state, since), source.audit().scope());
  }

  private boolean keptItsTail(String member, Optional<CopyState> state, Heartbeat since) {
    Map<String, Long> seen = source.keeper().facts().part(Shown.NONE).lives();
    return state
        .map(now -> seen.get(tailKey(member, now.tail())))
        .filter(ordinal -> ordinal <= since.ordinal())
        .isPresent();
  }

  private static String tailKey(String member, String tail) {
    return "tail of " + member + " " + tail;
  }

  /** The last heartbeat's ordinal when a member's life was first seen; 0 if it tells of none. */
  private CompletableFuture<Optional<Long>> ask(String copy) {
    return source
        .state(copy)
        .thenApply(
            state ->
                state
                    .filter(one -> !one.mayGoBack())
                    .map(one -> one.life().isEmpty() ? 0 : note(copy + " " + one.life())));
  }

  /** Lives are among the facts, so that the next lead auditor knows them. */
  private long note(String life) {
    FactKeeper keeper = source.keeper();
    Long known = keeper.facts().part(Shown.NONE).lives().get(life);
    if (known != null) {
      return known;
    }
    long now = keeper.facts().heartbeat().ordinal();
    keeper.learn(Facts.of(new Shown(Map.of(), Map.of(life, now))));
    return now;
  }
}

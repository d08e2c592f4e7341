package io.ledgerwatch.harness.search;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Shown;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Since which heartbeat each member has run without a restart. It is kept only on a store with no
 * history, where nothing else tells a member that was restored from one that answers wrongly.
 */
final class Uptimes {
  private static final Duration LIMIT = Duration.ofSeconds(2);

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

  /** The last heartbeat's ordinal when a member's life was first seen; 0 if it tells of none. */
  private CompletableFuture<Optional<Long>> ask(String copy) {
    return source
        .auditors()
        .patience()
        .within(source.audit().scope(), LIMIT, source.store().state(copy))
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

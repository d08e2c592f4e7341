package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Since which heartbeat each member has run without a restart. It is kept only on a store with no
 * history, where nothing else tells a member that was restored from one that answers wrongly.
 */
final class Uptimes {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /**
   * A token of {@link CopyState#life}, and the last heartbeat's ordinal when it was first given.
   */
  private record Life(String token, long since) {}

  private final CopySource source;
  private final Looks looks;
  private final boolean kept;
  private final Map<String, Life> lives = new HashMap<>();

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

  /** Whether a member is known not to have restarted since a heartbeat was sent. */
  CompletableFuture<Boolean> hasRunSince(String copy, Heartbeat heartbeat) {
    // The heartbeat after the last one may have been on its way already.
    return kept
        ? ask(copy)
            .thenApply(life -> life.filter(one -> one.since + 1 < heartbeat.ordinal()).isPresent())
        : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Optional<Life>> ask(String copy) {
    return source
        .auditors()
        .patience()
        .within(source.audit().scope(), LIMIT, source.store().state(copy))
        .thenApply(
            state ->
                state
                    .filter(one -> !one.life().isEmpty() && !one.mayGoBack())
                    .map(one -> note(copy, one.life())));
  }

  private Life note(String copy, String token) {
    Life now = new Life(token, source.keeper().facts().heartbeat().ordinal());
    return lives.merge(copy, now, (known, any) -> known.token.equals(token) ? known : now);
  }
}

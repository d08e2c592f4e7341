package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit.NoReply;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.loss.LossCount.Found;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a loss what is known of the transfers whose replies were still due when the store went
 * back. Their fences found nothing, so the log has them as aborted, though they may have committed.
 */
record UnansweredLosses(CopySource source) {
  CompletableFuture<Found> add(Found found, LossExaminer.Known known) {
    // With no heartbeat gone, a single transfer is no stretch of history.
    if (known.fork() == null && found.totals().transfers() <= 1) {
      return completedFuture(found);
    }
    return withListed(found, known.fork())
        .thenCompose(
            one -> known.logClosed() ? withUnlisted(one, known.fork()) : completedFuture(one))
        .thenApply(this::withFiled);
  }

  /** Those that the audit had read in a window before the store lost it. */
  private CompletableFuture<Found> withListed(Found found, LossExhibit.@Nullable Fork fork) {
    Map<TransferId, Long> listed = source.audit().ledger().settledAt();
    // In a window that survived, it is an aborted commit and no part of the loss.
    long survived =
        fork == null
            ? Long.MAX_VALUE
            : source.keeper().facts().loss().map(LossExhibit::after).orElse(fork.builtOn().floor());
    listed.values().removeIf(position -> position <= survived);
    if (listed.isEmpty()) {
      return completedFuture(found);
    }
    return source
        .ledger()
        .transfers(TransferId.byStream(listed.keySet()))
        .thenApplyAsync(
            records ->
                LastCommits.earliest(records.stream().filter(Transfer::wasFenced), listed)
                    .map(one -> including(found, one))
                    .orElse(found),
            source.audit().scope());
  }

  private static Found including(Found found, LastCommits.Placed fenced) {
    return fenced.position() < found.position()
        ? found.at(fenced, found.startKnown())
        : found.with(new NoReply(found.unanswered().first(), true, false));
  }

  /**
   * If only its reply places the first transfer, any that was in flight beside it may have come
   * first. A history that shows the start lists those too.
   */
  private CompletableFuture<Found> withUnlisted(Found found, LossExhibit.@Nullable Fork fork) {
    Audit audit = source.audit();
    if (!source.auditors().layout().repliesHavePositions()
        || !found.startKnown()
        || !found.totals().exact()
        || found.unanswered().seen()
        || found.position() <= audit.progress().position()
        || (fork != null && audit.ledger().hadJoined(found.position(), fork.acknowledged()))) {
      return completedFuture(found);
    }
    Map<Long, Long> sentLater = found.totals().sentLater();
    Predicate<TransferId> ruledOut =
        audit
            .ledger()
            .notInFlightAt(TransferId.of(found.first()), found.position())
            .or(id -> id.sequence() >= sentLater.getOrDefault(id.stream(), Long.MAX_VALUE));
    return source
        .log(audit.progress())
        .thenApplyAsync(
            log ->
                log.filter(all -> all.fenced().allMatch(ruledOut)).isPresent()
                    ? found
                    : found.with(new NoReply(null, false, true)),
            audit.scope());
  }

  /** What an earlier look found stays true, though a new audit no longer has what showed it. */
  private Found withFiled(Found found) {
    LossExhibit filed = source.keeper().facts().loss().orElse(null);
    if (filed == null || found.unanswered().first() != null) {
      return found;
    }
    NoReply known = filed.unanswered();
    if (known.first() != null && (found.position() == 0 || filed.position() <= found.position())) {
      boolean isTheStart = found.startKnown() || filed.knowsItsStart();
      return new Found(found.first(), filed.position(), isTheStart, found.totals(), known);
    }
    boolean decided = known.seen() || (filed.lost().exact() && !known.mayComeFirst());
    return decided && filed.position() == found.position() && !found.unanswered().seen()
        ? found.with(known)
        : found;
  }
}

package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.judge.BranchRule;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.Facts;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a member that keeps what the others lost from one that committed it with no entry in its
 * history, so that the others were never given it.
 */
record UnlistedCommits(CopySource source) {
  /** Present if the member's history leaves out the write of a branch, or must by its settings. */
  CompletableFuture<Optional<BranchExhibit.Unlisted>> of(
      BranchExhibit branch, HistoryTail tail, Window verified) {
    String copy = branch.copy();
    Transfer transfer = branch.transfer();
    if (source.store().kind(copy).history() != CopyKind.History.OWN
        || (transfer == null
            ? branch.own() != 0
            : tail.receipts().containsKey(TransferId.of(transfer)))) {
      return completedFuture(Optional.empty());
    }
    return source
        .mishaps(copy, verified.own(copy))
        .thenApply(told -> told.orElse(Mishaps.NONE))
        .thenCompose(
            told ->
                (!told.unfit().isEmpty() && (transfer != null || hasLostBookkeeping())
                        ? completedFuture(true)
                        : transfer == null
                            ? leftOutAHeartbeat(copy, tail)
                            : isLeftOut(branch, transfer, verified))
                    .thenApply(leftOut -> leftOut ? unlisted(copy, told) : Optional.empty()));
  }

  /** The member that alone showed the heartbeat which the chain has lost. */
  Optional<Chain.Holder> holder() {
    Facts facts = source.keeper().facts();
    return Optional.ofNullable(facts.fork())
        .flatMap(fork -> facts.part(Chain.NONE).holderOf(fork.acknowledged()));
  }

  /**
   * Whether an acknowledged heartbeat, marker or fence is gone. If none is, and a member has no
   * transfer of its own, it may only be behind the others, whatever its settings are.
   */
  private boolean hasLostBookkeeping() {
    return source.keeper().facts().fork() != null || source.unkept().isPresent();
  }

  /** In another life it may have been restored, later than the others, and its history with it. */
  private CompletableFuture<Boolean> leftOutAHeartbeat(String copy, HistoryTail tail) {
    LossExhibit.Fork fork = source.keeper().facts().fork();
    return holder()
        .filter(one -> one.copy().equals(copy) && !one.life().isEmpty())
        .filter(one -> fork != null && tail.passesOver(fork.acknowledged()))
        .map(one -> source.life(copy).thenApply(Optional.of(one.life())::equals))
        .orElse(completedFuture(false));
  }

  /**
   * Only a history that is served whole, and goes on from the verified heartbeat, can show that.
   */
  private CompletableFuture<Boolean> isLeftOut(
      BranchExhibit branch, Transfer transfer, Window verified) {
    Heartbeat anchor = verified.heartbeat();
    if (BranchRule.side(branch).shows().lacks(anchor)) {
      return completedFuture(false);
    }
    return source
        .history(branch.copy(), KeyRange.ALL, verified.own(branch.copy()))
        .thenApply(
            served ->
                served
                    .filter(all -> all.goesOnFrom(anchor))
                    .filter(all -> !all.receipts().containsKey(TransferId.of(transfer)))
                    .isPresent());
  }

  private Optional<BranchExhibit.Unlisted> unlisted(String copy, Mishaps told) {
    var windows = source.audit().windows();
    return Optional.of(
        new BranchExhibit.Unlisted(
            told.unfit(), windows.position(windows.lastAgreed(copy)), Finding.UNBOUNDED));
  }
}

package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.Retraction;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.search.Rereads;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A member that is said to have lost a transfer. The read was wrong if the member has the transfer
 * again with no restart in between, or if its rows are {@linkplain FrozenRows frozen}.
 */
public final class LackedTransfer implements Rereads.Claim {
  private final CopySource source;
  private final Exhibit claim;
  private final Exhibit.Lack lack;
  private final String copy;
  private final long slot;
  private final Heartbeat known;

  /** Every life in which the member has answered. After a restart it may have been mended. */
  private final Set<String> lives = new HashSet<>();

  private boolean lackedAgain;

  public LackedTransfer(CopySource source, Exhibit claim, Exhibit.Lack lack) {
    this.source = source;
    this.claim = claim;
    this.lack = lack;
    copy = lack.copy();
    slot = Streams.slotKey(lack.transfer().stream(), lack.transfer().sequence(), source.slots());
    known = source.keeper().facts().heartbeat();
  }

  /** Without a history, nothing but a later read can contradict the first. */
  @Override
  public boolean isInDoubt() {
    return lives.size() <= 1 && (misreads() || !source.auditors().layout().listsCommits(copy));
  }

  @Override
  public CompletableFuture<?> ask() {
    Predicate<Heartbeat> isFrozen = new FrozenRows(source).since(copy, known);
    return source
        .row(copy, Heartbeat.KEY)
        .thenCompose(
            marker -> {
              if (marker.filter(row -> isFrozen.test(Heartbeat.read(row, 0))).isPresent()) {
                retract(null);
                return completedFuture(null);
              }
              return noteLife()
                  .thenCompose(alive -> alive ? askForTheSlot() : completedFuture(null));
            });
  }

  private CompletableFuture<Void> askForTheSlot() {
    return source
        .row(copy, slot)
        .thenCompose(
            row -> {
              String held = row.map(values -> Text.of(values, 0)).orElse(null);
              if (Receipt.reached(Text.receipt(slot, held)) <= lack.transfer().sequence()) {
                lackedAgain |= row.isPresent();
                return completedFuture(null);
              }
              return isWhole()
                  .thenAcceptBoth(
                      noteLife(),
                      (whole, alive) -> {
                        if (whole && alive && lives.size() == 1 && (lackedAgain || misreads())) {
                          retract(held);
                        }
                      });
            });
  }

  private CompletableFuture<Boolean> noteLife() {
    return source
        .life(copy)
        .thenApply(
            life -> {
              life.ifPresent(lives::add);
              return life.isPresent();
            });
  }

  /**
   * No worker writes over a slot whose transfer every member lacks. But one member that has lost it
   * may be given a later transfer in that slot, so it must now have all of another member's rows.
   */
  private CompletableFuture<Boolean> isWhole() {
    if (!(claim instanceof MemberRollback)) {
      return completedFuture(true);
    }
    return source
        .ofEachWriter(source::weighed)
        .thenApply(
            all -> {
              CopySource.Weighed own = all.remove(copy);
              return own != null
                  && all.values().stream()
                      .anyMatch(
                          other ->
                              other.weight() == own.weight() && !own.now().isBehind(other.now()));
            });
  }

  private boolean misreads() {
    return !Rereads.wrongReads(source, copy).isEmpty();
  }

  private void retract(@Nullable String later) {
    long passed =
        claim instanceof MemberRollback lapse
            ? lapse.shownThrough()
            : ((LossExhibit) claim).after();
    source
        .keeper()
        .file(
            List.of(new Retraction(lack, later, passed - 1, Finding.UNBOUNDED)),
            Check.PROBE,
            source.keeper().now(),
            List.of("Kept asking a member for a transfer that it seemed to have lost."));
  }
}

package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.SurvivorExhibit;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.offchain.SurvivorSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.search.Looks;
import io.ledgerwatch.wire.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Once a loss has been counted exactly, reads the balances of each member that had it. The count
 * goes by receipts, and holds only if their legs survived too.
 */
final class SurvivorExaminer {
  private static final List<String> STEPS =
      List.of(
          "Read the slots and the balances that survived a loss, in one snapshot.",
          "Held them against the log and the last verified snapshot, twice.");

  private final CopySource source;
  private final Loop loop;
  private final FactKeeper keeper;
  private final Looks looks;
  private final Set<String> wrongOnce = new HashSet<>();
  private final Weigher weigher;

  SurvivorExaminer(CopySource source) {
    this.source = source;
    loop = source.audit().scope();
    keeper = source.keeper();
    looks = new Looks(loop);
    weigher = new Weigher(source);
  }

  boolean idle() {
    return !looks.isOwed(() -> loss().map(this::owed).orElse(List.of()).isEmpty());
  }

  void tell(WorkDone done) {
    done.add("records weighed for a loss", weigher.recordsRead());
  }

  void advance() {
    if (!idle()) {
      LossExhibit loss = loss().orElseThrow();
      looks.start(
          true,
          () -> {
            weigher.beginARound();
            return Futures.all(owed(loss).stream().map(copy -> look(copy, loss)).toList());
          });
    }
  }

  private Optional<LossExhibit> loss() {
    return keeper.facts().loss().filter(loss -> loss.lost().exact() && source.hasRoomForTheLog());
  }

  private List<String> owed(LossExhibit loss) {
    return keeper.facts().coverage().unweighed(keeper.judge().setting(), loss).stream()
        .filter(this::isMember)
        .toList();
  }

  private boolean isMember(String copy) {
    return source.writers().contains(copy);
  }

  private CompletableFuture<Void> look(String copy, LossExhibit loss) {
    Window verified = source.audit().windows().verified();
    Progress progress = source.audit().progress();

    return source
        .weighed(copy)
        .thenApply(now -> unlessBare(now, copy, loss))
        .thenCompose(
            now ->
                now.isEmpty()
                    ? completedFuture(null)
                    : source
                        .log(progress)
                        .thenCompose(
                            log ->
                                weigher.search(
                                    progress.join(),
                                    log,
                                    now.get().now(),
                                    now.get().weight(),
                                    loss.lost().transfers()))
                        .thenComposeAsync(
                            search ->
                                search
                                    .map(one -> judge(copy, one, verified, loss))
                                    .orElse(completedFuture(null)),
                            loop));
  }

  /** A copy with no receipt left has none without its legs, however far back the log reaches. */
  private Optional<CopySource.Weighed> unlessBare(
      Optional<CopySource.Weighed> now, String copy, LossExhibit loss) {
    if (now.isPresent()
        && now.get().now().reached().values().stream().allMatch(slot -> slot == 0)) {
      weighed(copy, loss);
      return Optional.empty();
    }
    return now;
  }

  private CompletableFuture<Void> judge(
      String copy, SurvivorSearch search, Window verified, LossExhibit loss) {
    return CompletableFuture.supplyAsync(search::isWhole, source.slowWork())
        .thenComposeAsync(
            whole -> {
              if (whole) {
                weighed(copy, loss);
              }
              return whole || wrongOnce.add(copy)
                  ? completedFuture(null)
                  : file(copy, search, verified, loss);
            },
            loop);
  }

  private CompletableFuture<Void> file(
      String copy, SurvivorSearch search, Window verified, LossExhibit loss) {
    List<RecentReceipts.Place> past = source.audit().ledger().past().latest();
    long lostAt = keeper.judge().anomalies(loss).get(0).badAt();
    CompletableFuture<SurvivorExhibit> found =
        source.fitsInMemory()
            ? source
                .rows(verified)
                .thenApplyAsync(rows -> search.exhibit(copy, rows, past, lostAt), source.slowWork())
            : CompletableFuture.supplyAsync(() -> search.exhibit(copy), source.slowWork());
    return found.thenAcceptAsync(
        exhibit -> {
          keeper.file(List.of(exhibit), Check.LEDGER, keeper.now(), STEPS);
          weighed(copy, loss);
        },
        loop);
  }

  private void weighed(String member, LossExhibit loss) {
    List<String> copies =
        keeper.judge().setting().copies().stream()
            .filter(copy -> copy.equals(member) || !isMember(copy))
            .toList();
    keeper.learn(Facts.of(Heartbeat.NONE, SearchExtent.weighing(copies, loss.lost().transfers())));
  }
}

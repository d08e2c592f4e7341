package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.offchain.SurvivorSearch;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.wire.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Once a loss has been counted exactly, reads the balances of each member that had it. The count
 * goes by receipts, and holds only if their legs survived too.
 */
final class SurvivorExaminer {
  /** The log is asked for no more records than these. */
  private static final int MAX_RECORDS = 1_000_000;

  private static final List<String> STEPS =
      List.of(
          "Read the slots and the balances that survived a loss, in one snapshot.",
          "Held them against the log and the last verified snapshot, twice.");

  private final CopySource source;
  private final Loop loop;
  private final FactKeeper keeper;
  private final Looks looks;
  private final Set<String> wrongOnce = new HashSet<>();
  private final Set<String> examined = new HashSet<>();

  SurvivorExaminer(CopySource source) {
    this.source = source;
    loop = source.audit().scope();
    keeper = source.keeper();
    looks = new Looks(loop);
  }

  boolean idle() {
    return !looks.isOwed(() -> loss().map(this::owed).orElse(List.of()).isEmpty());
  }

  void advance() {
    if (!idle()) {
      Anomaly loss = loss().orElseThrow();
      looks.start(
          true, () -> Futures.all(owed(loss).stream().map(copy -> look(copy, loss)).toList()));
    }
  }

  /** A store that went back to before the opening has no balances to speak of. */
  private Optional<Anomaly> loss() {
    return keeper.facts().loss().stream()
        .filter(loss -> loss.lost().exact() && source.fitsInMemory())
        .filter(loss -> loss.fork() == null || loss.fork().builtOn().floor() > 0)
        .flatMap(loss -> keeper.judge().anomalies(loss).stream())
        .filter(loss -> loss.kind() == Kind.LOST_HISTORY)
        .findFirst();
  }

  private List<String> owed(Anomaly loss) {
    return source.auditors().layout().members().stream()
        .filter(copy -> loss.copies().contains(copy) && !examined.contains(copy))
        .filter(copy -> !keeper.judge().setting().isStreamFed(copy))
        .toList();
  }

  private CompletableFuture<Void> look(String copy, Anomaly loss) {
    Window verified = source.audit().windows().verified();
    Progress progress = source.audit().progress();
    long lost = Objects.requireNonNull(loss.lost()).transfers();
    return source
        .present(copy, true)
        .thenCompose(
            now ->
                now.isEmpty()
                    ? completedFuture(null)
                    : source
                        .log(progress)
                        .thenCompose(
                            log ->
                                log.filter(one -> one.canTell(now.get()))
                                    .map(one -> search(progress.join(), one, now.get(), lost, 0))
                                    .orElse(completedFuture(Optional.empty())))
                        .thenComposeAsync(
                            search ->
                                search
                                    .map(one -> judge(copy, one, verified, loss.badAt()))
                                    .orElse(completedFuture(null)),
                            loop));
  }

  /**
   * Reads the verified transfers that a copy lacks, until it has all that were counted. Where a
   * retired stream ends is not known, so each try asks for {@code more} of those.
   */
  private CompletableFuture<Optional<SurvivorSearch>> search(
      Join.State verified, Unverified log, Present copy, long lost, long more) {
    Map<Long, long[]> wanted = new HashMap<>();
    verified
        .streams()
        .forEach(
            (stream, floor) ->
                wanted.put(
                    stream,
                    lacked(
                        copy, stream, floor.sequence() + (long) Long.SIZE * floor.shown().length)));
    for (long stream : verified.retired().keySet()) {
      wanted.put(stream, lacked(copy, stream, reached(copy, stream).max().orElseThrow() + more));
    }
    wanted.values().removeIf(some -> some.length == 0);
    if (wanted.values().stream().mapToLong(some -> some.length).sum() > MAX_RECORDS) {
      return completedFuture(Optional.empty());
    }
    return source
        .ledger()
        .transfers(wanted)
        .thenComposeAsync(
            records -> {
              List<Transfer> undone =
                  records.stream()
                      .filter(one -> one.outcome() == Outcome.COMMITTED)
                      .filter(one -> log.isVerified(TransferId.of(one)))
                      .toList();
              if (undone.size() + log.lackedBy(copy) >= lost) {
                return completedFuture(
                    Optional.of(new SurvivorSearch(source.bank(), verified, log, copy, undone)));
              }
              return verified.retired().isEmpty()
                  ? completedFuture(Optional.empty())
                  : search(verified, log, copy, lost, 4 * more + source.slots());
            },
            source.slowWork());
  }

  private LongStream reached(Present copy, long stream) {
    return LongStream.range(0, source.slots())
        .map(slot -> copy.reached(new TransferId(stream, slot), source.slots()));
  }

  private long[] lacked(Present copy, long stream, long end) {
    return LongStream.range(reached(copy, stream).min().orElseThrow(), end)
        .filter(one -> copy.reached(new TransferId(stream, one), source.slots()) <= one)
        .limit(MAX_RECORDS + 1L)
        .toArray();
  }

  private CompletableFuture<Void> judge(
      String copy, SurvivorSearch search, Window verified, long lostAt) {
    return CompletableFuture.supplyAsync(search::isWhole, source.slowWork())
        .thenComposeAsync(
            whole -> {
              if (whole) {
                examined.add(copy);
              }
              return whole || wrongOnce.add(copy)
                  ? completedFuture(null)
                  : file(copy, search, verified, lostAt);
            },
            loop);
  }

  private CompletableFuture<Void> file(
      String copy, SurvivorSearch search, Window verified, long lostAt) {
    List<RecentReceipts.Place> past = source.audit().ledger().past().latest();
    return source
        .rows(verified)
        .thenApplyAsync(rows -> search.exhibit(copy, rows, past, lostAt), source.slowWork())
        .thenAcceptAsync(
            exhibit -> {
              keeper.file(List.of(exhibit), Check.LEDGER, keeper.now(), STEPS);
              examined.add(copy);
            },
            loop);
  }
}

package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.ShardLogs;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.LostAmounts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.ShardLossExhibit;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.search.ShardSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.search.Looks;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sees that each shard keeps the last entry that its log had shown, and finds the first damaged
 * commit if one does not. It needs no heartbeat and no snapshot: a shard that was restored may hold
 * prepared transactions that nobody will decide, and that block both.
 */
public final class ShardExaminer implements Examiner {
  private static final Duration LIMIT = Duration.ofSeconds(10);
  private static final int MAX_COUNTED = 20_000;
  private static final List<String> STEPS =
      List.of(
          "A shard's log no longer had an entry that it had shown as durable.",
          "Held what every shard has applied since against the transfers of that stretch, twice.");

  private final CopySource source;
  private final ShardLogs logs;
  private final Loop loop;
  private final FactKeeper keeper;
  private final Looks looks;
  private Sight sight;
  private int turn;

  /** The first damaged version that the last look found. A shard may yet decide that commit. */
  private long suspected;

  /** Whether a look that began after a check had failed has come to an end. */
  private boolean looked;

  /** A shard's log has an entry above one position, and at or below another. */
  private record Entry(long after, long through) {
    /** Takes the last entry that the log has now, at or below this one. */
    boolean isGone(long kept) {
      return kept != ShardLogs.NO_PART && kept <= after;
    }
  }

  /**
   * The last entry of each shard.
   *
   * @param newest the version that every shard had reached. One that went back may have no entry
   *     for a long way below it
   * @param readThrough how far the audit had read when the shards still had the entries before
   */
  private record Sight(List<Entry> entries, long newest, long readThrough) {}

  public ShardExaminer(CopySource source, ShardLogs logs) {
    this.source = source;
    this.logs = logs;
    loop = source.audit().scope();
    keeper = source.keeper();
    looks = new Looks(loop);
    // A new leader has only the last heartbeat to go by.
    Optional<Entry> heartbeat =
        keeper.facts().part(Chain.NONE).terms().stream()
            .filter(term -> term.position() != null)
            .max(Comparator.comparingLong(term -> term.last().ordinal()))
            .map(term -> new Entry(term.last().floor(), Objects.requireNonNull(term.position())));
    sight =
        new Sight(
            heartbeat.map(one -> Collections.nCopies(logs.names().size(), one)).orElse(List.of()),
            heartbeat.map(Entry::through).orElse(0L),
            0);
  }

  @Override
  public boolean idle() {
    return !looks.isOwed(() -> keeper.facts().clean() || (looked && unplaced().isEmpty()));
  }

  /** Whether a loss is known in full. What came after it may never be readable, or settled. */
  public boolean hasFoundALoss() {
    return source.filed(ShardLossExhibit.class).findAny().isPresent() && idle();
  }

  public void advance() {
    boolean failed = !keeper.facts().clean();
    looks.start(
        List.of(failed, suspected > 0),
        () ->
            source
                .auditors()
                .patience()
                .within(
                    loop,
                    LIMIT,
                    place()
                        .thenComposeAsync(placed -> look(), loop)
                        .thenApplyAsync(done -> looked |= failed && done, loop)));
  }

  /** Says whether it has left nothing for the next. */
  private CompletableFuture<Boolean> look() {
    if (source.filed(ShardLossExhibit.class).findAny().isPresent()) {
      return completedFuture(true);
    }
    List<String> copies = source.writers();
    String copy = copies.get(turn++ % copies.size());
    Sight old = sight;
    long read = source.audit().ledger().past().through();
    // The new entries are asked for first, so that no loss falls between the two questions.
    return source
        .store()
        .newest(copy)
        .thenCompose(
            newest ->
                each(logs.names().size(), shard -> logs.lastEntry(copy, shard, newest))
                    .thenApply(last -> last.stream().map(at -> new Entry(at - 1, at)).toList())
                    .thenApply(entries -> new Sight(entries, newest, read)))
        .thenCompose(
            next ->
                each(
                        old.entries.size(),
                        shard -> logs.lastEntry(copy, shard, old.entries.get(shard).through))
                    .thenComposeAsync(kept -> judge(copy, old, kept, next), loop));
  }

  private CompletableFuture<Boolean> judge(String copy, Sight old, List<Long> kept, Sight next) {
    List<Integer> back =
        IntStream.range(0, kept.size())
            .filter(shard -> old.entries.get(shard).isGone(kept.get(shard)))
            .boxed()
            .toList();
    if (back.isEmpty()) {
      sight = next;
      return completedFuture(true);
    }
    if (next.newest < Math.max(old.newest, old.readThrough)) {
      return completedFuture(
          false); // The lost commits may all lie above what this copy has reached.
    }
    List<ShardLossExhibit.Setback> setbacks =
        back.stream()
            .map(
                i ->
                    new ShardLossExhibit.Setback(
                        logs.names().get(i), kept.get(i), old.entries.get(i).through))
            .toList();
    long through = next.newest;
    return each(back.size(), i -> logs.decidedAt(copy, back.get(i), kept.get(back.get(i))))
        .thenApply(Collections::min)
        .thenCompose(
            after ->
                each(logs.names().size(), shard -> logs.applied(copy, shard, after, through))
                    .thenComposeAsync(
                        applied -> {
                          List<RecentReceipts.Place> seen =
                              source
                                  .audit()
                                  .ledger()
                                  .past()
                                  .between(after, Math.min(through, old.readThrough));
                          List<ShardLossExhibit.Remnant> damaged =
                              new ShardSearch(source.bank(), source.slots(), applied, seen)
                                  .damaged();
                          if (damaged.isEmpty()) {
                            // What is left of the stretch is whole. The ledger check finds the
                            // rest.
                            sight = next;
                            return completedFuture(true);
                          }
                          return file(
                              () -> goneBack(copy, old, back),
                              setbacks,
                              damaged,
                              seen.stream()
                                  .mapToLong(RecentReceipts.Place::position)
                                  .reduce(after, Math::max));
                        },
                        loop));
  }

  /** The copy that has shown these shards to go back, and the others that do so now. */
  private CompletableFuture<List<String>> goneBack(String seenOn, Sight old, List<Integer> shards) {
    List<String> copies = source.writers();
    return source
        .auditors()
        .patience()
        .some(
            loop,
            LIMIT.dividedBy(4),
            copies,
            copy ->
                Futures.all(
                    shards.stream()
                        .map(shard -> lacks(copy, shard, old.entries.get(shard)))
                        .toList()))
        .thenApply(
            answers ->
                copies.stream()
                    .filter(
                        copy ->
                            copy.equals(seenOn)
                                || answers.getOrDefault(copy, List.of()).contains(true))
                    .toList());
  }

  private CompletableFuture<Boolean> lacks(String copy, int shard, Entry entry) {
    return logs.lastEntry(copy, shard, entry.through).thenApply(entry::isGone);
  }

  private CompletableFuture<Boolean> file(
      Supplier<CompletableFuture<List<String>>> goneBack,
      List<ShardLossExhibit.Setback> setbacks,
      List<ShardLossExhibit.Remnant> damaged,
      long seenThrough) {
    ShardLossExhibit.Remnant first = damaged.get(0);
    keeper.suspect(Check.HEARTBEAT, first.version());
    if (suspected != first.version()) {
      suspected = first.version();
      return completedFuture(false);
    }
    // The log may have dropped the records of those that were verified.
    long verified = source.audit().progress().position();
    Map<Boolean, List<Transfer>> byVerified =
        damaged.stream()
            .flatMap(commit -> commit.damaged(source.slots()).stream())
            .collect(Collectors.partitioningBy(one -> one.version() <= verified));
    List<TransferId> ids =
        byVerified.getOrDefault(false, List.of()).stream()
            .map(TransferId::of)
            .limit(MAX_COUNTED)
            .toList();
    return source
        .ledger()
        .transfers(TransferId.byStream(ids))
        .thenCombineAsync(
            goneBack.get(),
            (records, copies) -> {
              List<Transfer> told =
                  Stream.concat(
                          byVerified.getOrDefault(true, List.of()).stream(),
                          records.stream().filter(one -> one.outcome() == Outcome.COMMITTED))
                      .toList();
              Finding.Lost lost =
                  new Finding.Lost(told.size(), LostAmounts.of(told.stream()), false);
              keeper.file(
                  List.of(new ShardLossExhibit(setbacks, first, seenThrough, lost, copies)),
                  Check.HEARTBEAT,
                  keeper.now(),
                  STEPS);
              return true;
            },
            loop);
  }

  /** Asks which shards have the accounts of the anomalies. */
  private CompletableFuture<?> place() {
    return source
        .auditors()
        .patience()
        .some(loop, LIMIT.dividedBy(4), unplaced(), row -> logs.owner(row.account(), row.version()))
        .thenAccept(
            owners ->
                owners.forEach(
                    (row, shard) ->
                        keeper.learn(Facts.of(Heartbeat.NONE, SearchExtent.placing(row, shard)))));
  }

  private List<Anomaly.AccountAt> unplaced() {
    return keeper.facts().filings().stream()
        .flatMap(filing -> keeper.judge().anomalies(filing.exhibit()).stream())
        .flatMap(anomaly -> anomaly.rows().stream())
        .filter(row -> keeper.facts().coverage().owner(row).isEmpty())
        .distinct()
        .toList();
  }

  private static <T> CompletableFuture<List<T>> each(
      int count, IntFunction<CompletableFuture<T>> ask) {
    return Futures.all(IntStream.range(0, count).mapToObj(ask).toList());
  }
}

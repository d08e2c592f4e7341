package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.SnapshotPeriod;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Progress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads a copy with no heartbeat to go by. An answer is empty unless it comes in time. */
public record CopySource(
    Store store,
    Auditors auditors,
    IntentLogReader ledger,
    Audit audit,
    FactKeeper keeper,
    int slots,
    Executor slowWork) {
  private static final Duration QUICK = Duration.ofSeconds(2);
  private static final Duration SLOW = Duration.ofSeconds(10);
  private static final Duration FOR_AN_ACCOUNT = Duration.ofNanos(2000);

  /** A copy as it is now, and the weight of its balances. */
  record Weighed(Present now, long weight) {}

  boolean fitsInMemory() {
    return bank().accounts() <= auditors.room().accounts();
  }

  public Bank bank() {
    return keeper.judge().setting().bank();
  }

  /** The members that can acknowledge a write, which one that Ledgerwatch feeds cannot. */
  public List<String> writers() {
    return auditors.layout().members().stream()
        .filter(copy -> !keeper.judge().setting().isStreamFed(copy))
        .toList();
  }

  /** The answers that those members give, in their order. */
  <T> CompletableFuture<Map<String, T>> ofEachWriter(
      Function<String, CompletableFuture<Optional<T>>> ask) {
    List<String> copies = writers();
    return Futures.all(copies.stream().map(ask).toList())
        .thenApply(
            answers -> {
              Map<String, T> found = new LinkedHashMap<>();
              for (int i = 0; i < copies.size(); i++) {
                String copy = copies.get(i);
                answers.get(i).ifPresent(answer -> found.put(copy, answer));
              }
              return found;
            });
  }

  /** A marker or a fence that was acknowledged, and then not found. */
  Optional<LostMarker> unkept() {
    return filed(LostMarker.class).findFirst();
  }

  public <T extends Exhibit> Stream<T> filed(Class<T> type) {
    return keeper.facts().filings().stream()
        .map(Filing::exhibit)
        .filter(type::isInstance)
        .map(type::cast);
  }

  boolean hasFound(Kind kind) {
    return keeper.facts().filings().stream()
        .flatMap(filing -> keeper.judge().anomalies(filing.exhibit()).stream())
        .anyMatch(anomaly -> anomaly.kind() == kind);
  }

  CompletableFuture<Optional<Mishaps>> mishaps(String copy, long after) {
    return auditors
        .patience()
        .within(audit.scope(), QUICK, store.mishaps(copy, after).thenApply(CopySource::masked))
        .thenApply(
            told -> {
              told.map(Mishaps::unfit)
                  .filter(why -> !why.isEmpty())
                  .ifPresent(why -> note(copy, why));
              return told;
            });
  }

  /** Its words go into the facts and the evidence, which are read where no secret is known. */
  private static Mishaps masked(Mishaps told) {
    UnaryOperator<String> text = KnownSecrets.ofProcess().hider();
    UnaryOperator<String> name = KnownSecrets.ofProcess().sparingHider();
    Mishaps.LocalCommit local = told.local();
    return new Mishaps(
        text.apply(told.halt()),
        local == null ? null : new Mishaps.LocalCommit(name.apply(local.label()), local.after()),
        text.apply(told.unfit()));
  }

  private void note(String copy, String unfit) {
    String sentence =
        "The history of %s was not whole once it had %s."
            .formatted(copy, Explanation.printable(unfit));
    keeper.owe("whole history of " + copy, new Reason(ReasonCode.HISTORY_LOST, sentence));
  }

  CompletableFuture<Optional<CopyState>> state(String copy) {
    return auditors.patience().within(audit.scope(), QUICK, store.state(copy));
  }

  CompletableFuture<Optional<String>> life(String copy) {
    return state(copy).thenApply(state -> state.map(CopyState::life));
  }

  public CompletableFuture<Optional<Values>> row(String copy, long key) {
    return auditors.patience().within(audit.scope(), QUICK, Present.row(store, copy, key));
  }

  CompletableFuture<Optional<Present>> present(String copy, boolean withAccounts) {
    return auditors
        .patience()
        .within(
            audit.scope(), withAccounts ? SLOW : QUICK, Present.read(store, copy, withAccounts));
  }

  /** The same with no accounts, on a copy whose rings may be long. */
  CompletableFuture<Optional<Present>> everySlot(String copy) {
    return auditors.patience().within(audit.scope(), SLOW, Present.read(store, copy, false));
  }

  /** The same with every account weighed, in a bank of any size. They are held if they fit. */
  CompletableFuture<Optional<Weighed>> weighed(String copy) {
    if (!fitsInMemory() && store.kind(copy).oldReads()) {
      return auditors
          .patience()
          .within(
              audit.scope(),
              SnapshotPeriod.PROMISE,
              Present.read(store, copy, false)
                  .thenComposeAsync(now -> weighedByAuditors(copy, now), audit.scope()));
    }
    Tallier accounts = new Tallier(bank());
    return auditors
        .patience()
        .within(
            audit.scope(),
            SLOW.plus(FOR_AN_ACCOUNT.multipliedBy(fitsInMemory() ? 0 : bank().accounts())),
            Present.scan(store, copy, accounts::add, fitsInMemory())
                .thenApply(now -> new Weighed(now, accounts.result().weight())));
  }

  private CompletableFuture<Weighed> weighedByAuditors(String copy, Present now) {
    Piece all = Piece.snapshot(copy, KeyRange.table(Keys.ACCOUNTS), now.position());
    return Futures.all(
            auditors.sets(auditors.layout().split(all)).stream().map(auditors::tally).toList())
        .thenApply(
            tallies ->
                new Weighed(
                    now, tallies.stream().reduce(PieceTally.ZERO, PieceTally::plus).weight()));
  }

  /** How many commits the last verified snapshot lacks. */
  long unverified() {
    return keeper.view().counts().committed() - audit.progress().join().transfers();
  }

  boolean hasRoomForTheLog() {
    return unverified() <= auditors.room().outcomes();
  }

  CompletableFuture<Optional<Unverified>> log(Progress verified) {
    if (!hasRoomForTheLog()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return auditors
        .patience()
        .within(audit.scope(), SLOW, Unverified.ask(ledger, bank(), slots, verified.join()))
        .thenApply(answer -> answer.flatMap(Function.identity()));
  }

  /** Whether a loss is filed against every member but this one. */
  boolean mayKeepALoss(String copy) {
    return filed(Exhibit.class)
        .filter(Exhibit::showsALoss)
        .flatMap(one -> keeper.judge().anomalies(one).stream())
        .anyMatch(loss -> loss.sparesOnly(copy));
  }

  /** A history that is shared or borrowed does not tell what this copy did. */
  CompletableFuture<HistoryTail> tail(String copy, KeyRange range, long after) {
    if (store.kind(copy).history() != CopyKind.History.OWN) {
      return CompletableFuture.completedFuture(HistoryTail.NONE);
    }
    return read(copy, range, after);
  }

  /** The same, but on a copy with old reads and no history it is worked out for some rows. */
  CompletableFuture<HistoryTail> tail(String copy, KeyRange range, List<Long> keys, long after) {
    if (store.kind(copy).history() != CopyKind.History.NONE) {
      return tail(copy, range, after);
    }
    return Futures.all(keys.stream().map(key -> read(copy, KeyRange.single(key), after)).toList())
        .thenApply(HistoryTail::merge);
  }

  private CompletableFuture<HistoryTail> read(String copy, KeyRange range, long after) {
    return history(copy, range, after).thenApply(answer -> answer.orElse(HistoryTail.NONE));
  }

  /** A copy's history from a position to its end, if it serves all of that. */
  public CompletableFuture<Optional<HistoryTail>> history(String copy, KeyRange range, long after) {
    CompletableFuture<HistoryTail> tail =
        auditors
            .newest(copy)
            .thenCompose(
                newest ->
                    newest < after
                        ? CompletableFuture.completedFuture(null)
                        : auditors
                            .read(Piece.history(copy, range, after, newest))
                            .thenApplyAsync(HistoryTail::of, slowWork));
    return auditors.patience().within(audit.scope(), QUICK, tail);
  }

  /** The same for a stretch of it. */
  public CompletableFuture<Optional<HistoryTail>> history(Piece stretch) {
    return auditors
        .patience()
        .within(
            audit.scope(), QUICK, auditors.read(stretch).thenApplyAsync(HistoryTail::of, slowWork));
  }

  public CompletableFuture<Optional<Long>> newest(String copy) {
    return auditors.patience().within(audit.scope(), QUICK, auditors.newest(copy));
  }

  /** The slots of a verified snapshot, from the first copy that gives them; this one is last. */
  CompletableFuture<Optional<Capture>> slots(Window verified, String suspect) {
    CompletableFuture<Optional<Capture>> found =
        CompletableFuture.completedFuture(Optional.empty());
    for (String copy :
        auditors.layout().members().stream()
            .sorted(Comparator.comparing(suspect::equals))
            .toList()) {
      Piece slots = Piece.snapshot(copy, KeyRange.table(Keys.RECEIPTS), verified.own(copy));
      found =
          found.thenCompose(
              earlier ->
                  earlier.isPresent()
                      ? CompletableFuture.completedFuture(earlier)
                      : auditors.patience().within(audit.scope(), QUICK, auditors.read(slots)));
    }
    return found;
  }

  /**
   * The rows of a verified snapshot, from any copy whose capture or second answer still tallies.
   */
  CompletableFuture<Optional<Capture>> rows(Window verified) {
    KeyRange all = KeyRange.table(Keys.ACCOUNTS);
    CompletableFuture<Optional<Capture>> found =
        CompletableFuture.completedFuture(Optional.empty());
    for (TalliedRead snapshot : verified.snapshots().values()) {
      Predicate<Capture> tallies =
          rows ->
              Tallier.parts(bank(), rows, new long[] {0}, all.to())
                  .equals(List.of(snapshot.total().rows()));
      found =
          found.thenCompose(
              earlier ->
                  earlier.isPresent()
                      ? CompletableFuture.completedFuture(earlier)
                      : auditors
                          .patience()
                          .within(
                              audit.scope(),
                              SLOW,
                              auditors
                                  .captured(snapshot.pieces(), all)
                                  .thenApplyAsync(
                                      rows -> tallies.test(rows) ? rows : null, slowWork)));
    }
    return found;
  }
}

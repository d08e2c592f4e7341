package io.ledgerwatch.audit.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Auditors;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.ShardTally;
import io.ledgerwatch.audit.Tallier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Four copies in memory, as a store to read and as the auditors that tally it. */
final class ModelStore extends ForwardingStore implements Auditors {
  static final List<String> COPIES = List.of("primary", "replica-1", "replica-2", "follower");

  final Map<String, ModelCopy> copies = new LinkedHashMap<>();

  /** Copies that never answer. */
  final Set<String> silent = new HashSet<>();

  final LongAdder rowsRead = new LongAdder();
  boolean hasHistory = true;
  boolean streamFed;
  boolean keepsFirstAnswers = true;

  /** How many of the next reads of replica-1's history leave out their first change. */
  int historyLies;

  long newest;

  /** Reads and history below this version are refused as collected. */
  long collectedBelow;

  /** The versions above this one were applied only a moment ago. */
  long settled;

  private final Bank bank;
  private final Map<Shard, Pages> firstAnswers = new HashMap<>();

  ModelStore(Bank bank) {
    super(null);
    this.bank = bank;
    COPIES.forEach(copy -> copies.put(copy, new ModelCopy(bank)));
  }

  /** Tallies a shard as the audit does, and keeps the rows. */
  Map<Shard, ShardTally> audit(Shard whole) {
    Map<Shard, ShardTally> tallies = new HashMap<>();
    for (Shard piece : split(whole)) {
      Pages pages = pages(copies.get(piece.copy()), piece);
      firstAnswers.put(piece, pages);
      tallies.put(piece, tallyOf(pages));
    }
    return tallies;
  }

  void dropFirstAnswers() {
    firstAnswers.clear();
  }

  @Override
  public List<String> copies() {
    return COPIES;
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return on(copy, model -> newest);
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    if (version < collectedBelow) {
      return collected();
    }
    rowsRead.add(keys.length);
    return on(copy, model -> model.read(version, LongStream.of(keys), true));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> to) {
    return on(copy, model -> pages(model, Shard.snapshot(copy, range, version)))
        .thenAccept(pages -> pages.rows().forEach(to));
  }

  @Override
  public Optional<RowHistory> history() {
    RowHistory history =
        (copy, range, after, through, to) ->
            after < collectedBelow
                ? collected()
                : on(copy, model -> pages(model, Shard.history(copy, range, after, through)))
                    .thenAccept(pages -> pages.changes().forEach(to));
    return hasHistory ? Optional.of(history) : Optional.empty();
  }

  @Override
  public Optional<ChangeStream> changeStream() {
    return streamFed
        ? Optional.of((after, listener) -> new CompletableFuture<>())
        : Optional.empty();
  }

  @Override
  public List<Shard> split(Shard whole) {
    List<Shard> pieces = new ArrayList<>();
    long middle = bank.accounts() / 2;
    for (KeyRange half :
        List.of(new KeyRange(0, middle), new KeyRange(middle, KeyRange.ALL.to()))) {
      half.intersect(whole.range())
          .map(keys -> new Shard(whole.kind(), whole.copy(), keys, whole.after(), whole.through()))
          .ifPresent(pieces::add);
    }
    return pieces;
  }

  @Override
  public CompletableFuture<ShardTally> tally(Shard piece) {
    return on(piece.copy(), model -> tallyOf(pages(model, piece)));
  }

  @Override
  public CompletableFuture<Optional<Pages>> firstAnswer(Shard piece) {
    return completedFuture(Optional.ofNullable(keepsFirstAnswers ? firstAnswers.get(piece) : null));
  }

  private Pages pages(ModelCopy model, Shard piece) {
    if (piece.kind() == Shard.Kind.SNAPSHOT) {
      Rows rows = model.scan(piece.through(), piece.range());
      rowsRead.add(rows.size());
      return new Pages(List.of(rows), List.of());
    }
    Changes changes = model.changes(piece.range(), piece.after(), piece.through());
    rowsRead.add(changes.size());
    if (historyLies > 0 && piece.copy().equals("replica-1") && changes.size() > 0) {
      historyLies--;
      Changes rest = new Changes(changes.size());
      IntStream.range(1, changes.size()).forEach(i -> rest.add(changes, i));
      return new Pages(List.of(), List.of(rest));
    }
    return new Pages(List.of(), List.of(changes));
  }

  private ShardTally tallyOf(Pages pages) {
    Tallier tallier = new Tallier(bank);
    pages.rows().forEach(tallier::add);
    pages.changes().forEach(tallier::add);
    return tallier.result();
  }

  private static <T> CompletableFuture<T> collected() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.COLLECTED, "that version is gone"));
  }

  private <T> CompletableFuture<T> on(String copy, Function<ModelCopy, T> answer) {
    return silent.contains(copy)
        ? new CompletableFuture<>()
        : completedFuture(answer.apply(copies.get(copy)));
  }
}

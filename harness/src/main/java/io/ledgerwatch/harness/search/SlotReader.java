package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.Exhibit.Slot;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.Shown;
import io.ledgerwatch.harness.loss.LossExaminer;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads single slots on the copies, and knows which transfers each copy must hold by now. */
public final class SlotReader {
  private static final Duration LIMIT = Duration.ofMillis(1500);
  private static final int MAX_HEARTBEATS = 1024;

  /**
   * What was known when a heartbeat was sent. A copy that shows the heartbeat must hold all of it.
   */
  public record Due(Map<Long, Long> decided, List<TransferId> overdue, LossExaminer.Known known) {}

  /**
   * A copy at its newest position; {@code due} is null unless it shows one of this leader's
   * heartbeats.
   *
   * @param unplaced whether it is read as it is, for lack of a history
   */
  public record Look(String copy, long own, @Nullable Due due, Heartbeat shown, boolean unplaced) {}

  private final Loop loop;
  private final Store store;
  private final Auditors auditors;
  private final int slots;
  private final Map<Heartbeat, Due> dueAt = new LinkedHashMap<>();

  /** The copies that need a history to be read at a position, and whose last such read failed. */
  private final Set<String> withoutHistory = ConcurrentHashMap.newKeySet();

  public SlotReader(Loop loop, Store store, Auditors auditors, int slots) {
    this.store = store;
    this.loop = loop;
    this.auditors = auditors;
    this.slots = slots;
  }

  public void sent(Heartbeat heartbeat, Due due) {
    dueAt.put(heartbeat, due);
    if (dueAt.size() > MAX_HEARTBEATS) {
      dueAt.remove(dueAt.keySet().iterator().next());
    }
  }

  public boolean hasSent() {
    return !dueAt.isEmpty();
  }

  public void forget() {
    dueAt.clear();
  }

  /** The copies that answer in time. */
  public CompletableFuture<Map<String, Look>> lookAtAll() {
    return auditors.patience().some(loop, LIMIT, auditors.layout().copies(), this::look);
  }

  /** A transfer's slot on each of these copies that answers in time. */
  public CompletableFuture<List<Slot>> slots(Transfer transfer, List<Look> looks) {
    long key = Streams.slotKey(transfer.stream(), transfer.sequence(), slots);
    return auditors
        .patience()
        .some(loop, LIMIT, looks, look -> read(look, KeyRange.single(key)))
        .thenApply(
            answers ->
                answers.entrySet().stream()
                    .map(
                        answer ->
                            new Slot(
                                answer.getKey().copy(),
                                isCurrent(answer.getKey(), transfer),
                                RowSearch.values(answer.getValue()).get(key)))
                    .toList());
  }

  /** The same slots, each saying whether its member now lacks a heartbeat that it had shown. */
  public CompletableFuture<List<Slot>> withSetbacks(
      List<Slot> views, Transfer transfer, Shown shown) {
    long key = Streams.slotKey(transfer.stream(), transfer.sequence(), slots);
    List<Slot> behind =
        views.stream()
            .filter(one -> !one.current() && shown.members().containsKey(one.copy()))
            .filter(one -> holds(key, one.value(), transfer))
            .toList();
    return auditors
        .patience()
        .some(
            loop,
            LIMIT,
            behind,
            one ->
                withSetback(
                    one, key, Objects.requireNonNull(shown.members().get(one.copy())).heartbeat()))
        .thenApply(answers -> views.stream().map(one -> answers.getOrDefault(one, one)).toList());
  }

  /**
   * Whether a member holds a lost transfer only because it is behind. That is so if one that lacks
   * it also had it at that member's position: a later commit has undone it, and will reach them
   * all.
   */
  public CompletableFuture<Boolean> hasYetToReachAMember(
      Transfer lost, List<Look> looks, List<Slot> views) {
    long key = Streams.slotKey(lost.stream(), lost.sequence(), slots);
    Layout layout = auditors.layout();
    List<String> holders =
        views.stream().filter(one -> holds(key, one.value(), lost)).map(Slot::copy).toList();
    List<Look> members =
        looks.stream()
            .filter(
                one -> layout.members().contains(one.copy) && layout.promisesPositions(one.copy))
            .filter(one -> store.kind(one.copy).oldReads())
            .toList();
    List<Look> losers =
        members.stream()
            .filter(one -> isCurrent(one, lost) && !holders.contains(one.copy))
            .toList();
    return members.stream()
        .filter(one -> !isCurrent(one, lost) && holders.contains(one.copy))
        .findFirst()
        .map(
            behind ->
                auditors
                    .patience()
                    .some(
                        loop,
                        LIMIT,
                        losers,
                        one -> store.read(one.copy, behind.own, new long[] {key}))
                    .thenApply(
                        past ->
                            past.values().stream()
                                .anyMatch(row -> holds(key, Text.of(row.values(), 0), lost))))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private static boolean holds(long key, @Nullable String slot, Transfer transfer) {
    return Receipt.reached(Text.receipt(key, slot)) > transfer.sequence();
  }

  /** The slot is read again last, as the member may have gone over to the others meanwhile. */
  private CompletableFuture<Slot> withSetback(Slot view, long key, Heartbeat had) {
    return Present.row(store, view.copy(), Heartbeat.KEY)
        .thenCompose(
            marker ->
                Heartbeat.read(marker, 0).lacks(had)
                    ? Present.row(store, view.copy(), key)
                        .thenApply(
                            slot ->
                                new Slot(
                                    view.copy(),
                                    false,
                                    view.value(),
                                    Objects.equals(view.value(), Text.of(slot, 0))))
                    : CompletableFuture.completedFuture(view));
  }

  /** Some rows of a copy, which show no less than a look did. */
  public CompletableFuture<Capture> read(Look look, KeyRange range) {
    return !look.unplaced()
        ? auditors.read(Piece.snapshot(look.copy(), range, look.own()))
        : Present.rows(store, look.copy(), range, look.shown());
  }

  /** What some slots of a copy have reached, by stream. It shows no less than a look did. */
  public CompletableFuture<Map<Long, long[]>> rings(Look look, KeyRange range, Executor parsing) {
    return !look.unplaced()
        ? auditors.reached(Piece.snapshot(look.copy(), range, look.own()))
        : read(look, range).thenApplyAsync(rows -> rows.reached(slots), parsing);
  }

  private CompletableFuture<Look> look(String copy) {
    return auditors.newest(copy).thenCompose(own -> look(copy, own));
  }

  private CompletableFuture<Look> look(String copy, long own) {
    KeyRange marker = KeyRange.single(Heartbeat.KEY);
    boolean asItIs = withoutHistory.contains(copy);
    CompletableFuture<Capture> placed =
        auditors
            .read(Piece.snapshot(copy, marker, own))
            .whenComplete(
                (rows, failure) -> {
                  if (failure == null) {
                    withoutHistory.remove(copy);
                  } else if (store.kind(copy).atomic() && !store.kind(copy).oldReads()) {
                    withoutHistory.add(copy);
                  }
                });
    return (asItIs ? Present.rows(store, copy, marker, Heartbeat.NONE) : placed)
        .thenApply(
            capture -> {
              Rows row = capture.rowsIn(KeyRange.ALL);
              Heartbeat shown = row.size() == 0 ? Heartbeat.NONE : Heartbeat.read(row.values(), 0);
              return new Look(copy, own, dueAt.get(shown), shown, asItIs);
            });
  }

  private static boolean isCurrent(Look look, Transfer transfer) {
    TransferId id = TransferId.of(transfer);
    Due due = look.due();
    return due != null
        && (id.sequence() < due.decided().getOrDefault(id.stream(), Long.MAX_VALUE)
            || due.overdue().contains(id)
            || due.known().told().map(TransferId::of).anyMatch(id::equals));
  }
}

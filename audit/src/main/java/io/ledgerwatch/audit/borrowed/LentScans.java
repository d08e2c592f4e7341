package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.LateCommits;
import io.ledgerwatch.audit.copy.RolledBackReads;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * {@link RolledBackReads} of a member, on a node that has no feed of its history. The rows come
 * from the member, and the changes that place them from a node that has one. Thread-safe.
 */
public final class LentScans {
  private final Store store;
  private final IntentLogReader ledger;
  private final int slots;
  private final Waits waits;
  private final Map<String, Member> members = new ConcurrentHashMap<>();

  private record Member(Copy rows, LateCommits latecomers) {}

  /** Takes the store as its adapter gives it, and otherwise what {@link Copies#uniform} does. */
  public LentScans(
      Store plain,
      RowHistory lent,
      IntentLogReader ledger,
      int slots,
      LongFunction<CompletableFuture<Void>> afterMillis) {
    this.ledger = ledger;
    this.slots = slots;
    waits = new Waits(afterMillis);
    store =
        new ForwardingStore(plain) {
          @Override
          public Optional<RowHistory> history() {
            return Optional.of(lent);
          }
        };
  }

  /** Whether the rows of such a copy need nothing but a snapshot and its history. */
  public static boolean canRead(CopyKind kind) {
    return !kind.oldReads() && !kind.downstream() && !Copies.borrows(kind);
  }

  /**
   * As {@link Store#scan}.
   *
   * @param verified a position of the copy through which no commit can still become visible
   */
  public CompletableFuture<Void> scan(
      String copy, long verified, long position, KeyRange range, Consumer<Rows> pages) {
    Member member = members.computeIfAbsent(copy, this::member);
    member.latecomers.settledThrough(verified);
    return member.rows.rows(position, WantedRows.all(range), pages);
  }

  private Member member(String name) {
    LateCommits latecomers = new LateCommits(ledger, slots);
    return new Member(
        new RolledBackReads(
            new Copy.Plain(store, name), new CurrentSnapshots(store, name), waits, latecomers),
        latecomers);
  }
}

package io.ledgerwatch.harness.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Store;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Says when a copy that has restarted must have the bank again. It may have been rebuilt from an
 * old backup or from nothing, and lacks accounts while it is filled. But it was not if it has the
 * history in which it last showed the bank, and has got as far in it. Thread-safe.
 */
public final class Refills {
  /** No copy is stopped and started again between two answers this close. */
  public static final long UNBROKEN_NANOS = Lives.UNBROKEN_NANOS;

  /**
   * Where a copy was just after it had shown the bank. It is kept among the run's facts, so that it
   * outlives the readers that saw it.
   *
   * @param serial one more than that of the place which this one replaces
   */
  public record Place(long serial, String life, String history, long position) {
    private static final Comparator<@Nullable Place> ORDER =
        Comparator.nullsFirst(
            Comparator.comparingLong(Place::serial)
                .thenComparingLong(Place::position)
                .thenComparing(Place::history)
                .thenComparing(Place::life));

    static @Nullable Place later(@Nullable Place one, @Nullable Place other) {
      return ORDER.compare(one, other) >= 0 ? one : other;
    }
  }

  private final Store store;
  private final String copy;
  private final AtomicBoolean asking = new AtomicBoolean();

  private volatile @Nullable Place whole;

  public Refills(Store store, String copy) {
    this.store = store;
    this.copy = copy;
  }

  /**
   * Whether a copy's tokens and position show that it is loaded anew. A follower with no history
   * can be emptied and filled with no sign in either.
   */
  public static boolean areShownBy(CopyKind kind) {
    return kind.history() == CopyKind.History.OWN || !kind.downstream();
  }

  /** Takes a place that any reader has seen, and returns the latest that is known. */
  synchronized @Nullable Place learn(@Nullable Place seen) {
    whole = Place.later(whole, seen);
    return whole;
  }

  /** Takes the copy's state from before an answer that had this run's open bank. */
  public void hadTheBank(CopyState before) {
    Place last = whole;
    boolean known =
        last != null && last.life.equals(before.life()) && last.history.equals(before.history());
    if (known || !hasAPlace(before) || asking.getAndSet(true)) {
      return;
    }
    long serial = last == null ? 1 : last.serial + 1;
    var unused =
        store
            .newest(copy)
            .thenCompose(
                position ->
                    store
                        .state(copy)
                        .thenApply(now -> new Place(serial, now.life(), now.history(), position)))
            .whenComplete(
                (now, failure) -> {
                  if (failure == null && now.life.equals(before.life())) {
                    learn(now);
                  }
                  asking.set(false);
                });
  }

  /**
   * The copy's state, if it must have the bank from now on for as long as that life lasts. It is
   * empty if the copy may be being filled, or does not answer.
   */
  public CompletableFuture<Optional<CopyState>> ruledOut() {
    Place last = whole;
    if (last == null) {
      return completedFuture(Optional.empty());
    }
    return store
        .state(copy)
        .thenCompose(
            now ->
                now.history().equals(last.history)
                    ? store
                        .newest(copy)
                        .thenApply(at -> Optional.of(now).filter(any -> at >= last.position))
                    : completedFuture(Optional.<CopyState>empty()))
        .exceptionally(silent -> Optional.empty());
  }

  /**
   * With no token, a new history looks like the old one. Behind a balancer, the position may be
   * another server's than the rows.
   */
  private boolean hasAPlace(CopyState state) {
    CopyKind kind = store.kind(copy);
    boolean ownPositions = kind.oldReads() || kind.history() != CopyKind.History.NONE;
    return ownPositions && areShownBy(kind) && !state.history().isEmpty() && !state.mayGoBack();
  }
}

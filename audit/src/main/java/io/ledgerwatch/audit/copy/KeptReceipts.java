package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Shows that commits will stay, without writing to their slots.
 *
 * <p>On a copy that borrows its history, a missing receipt may be the only trace of a skipped
 * commit. A fence in that slot would reach the copy and cover the trace. So a marker is written
 * instead. If the store acknowledges it, and one snapshot of a member then has both the marker and
 * a receipt that was seen before it, the store cannot lose that commit without losing the marker.
 * Shards fail over apart, so there each must also say that no failover can take that snapshot back.
 * Thread-safe.
 */
public final class KeptReceipts {
  /** Each worker has one marker from here on. */
  private static final long FIRST_MARKER = 1 << 21;

  private static final int LOOKS = 9;
  private static final Duration FIRST_WAIT = Duration.ofMillis(5);

  private final Store store;
  private final Function<Duration, CompletableFuture<Void>> after;

  /** {@code after} gives a future that completes when so much time has passed. */
  public KeptReceipts(Store store, Function<Duration, CompletableFuture<Void>> after) {
    this.store = store;
    this.after = after;
  }

  public static boolean areUsedOn(Store store) {
    return !Copies.borrowers(store).isEmpty();
  }

  /**
   * Gives the keys of the slots whose receipts will stay. The others have to be read again.
   *
   * @param seen by the key of its slot, each receipt that a read has shown
   * @param nonce a number that no other call uses
   */
  public CompletableFuture<Set<Long>> confirm(SortedMap<Long, Receipt> seen, long nonce) {
    if (seen.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    long key =
        Keys.of(Keys.MARKERS, FIRST_MARKER + Streams.worker(Streams.ofSlotKey(seen.firstKey())));
    Question question = new Question(seen, key, nonce >>> 2);
    byte[] text = Decimal.bytes(question.value);
    return store
        .readLatest(new long[] {key})
        .thenCompose(
            read -> {
              Transactions write = new Transactions(1);
              write.write(key, read, 0, text, text.length);
              write.end();
              return store.commit(write);
            })
        .thenCompose(
            answer ->
                answer.status(0).isCommitted()
                    ? askMembers(question)
                    : CompletableFuture.completedFuture(Set.of()));
  }

  /** The first member that shows the marker answers. */
  private CompletableFuture<Set<Long>> askMembers(Question question) {
    CompletableFuture<Set<Long>> answer = new CompletableFuture<>();
    CompletableFuture<?>[] looks =
        Copies.names(store, kind -> !kind.downstream() && kind.atomic()).stream()
            .map(member -> look(new CurrentSnapshots(store, member), question, answer, 0))
            .toArray(CompletableFuture<?>[]::new);
    return answer.applyToEither(
        CompletableFuture.allOf(looks).thenApply(all -> answer.getNow(Set.of())), kept -> kept);
  }

  private CompletableFuture<Void> look(
      CurrentSnapshots member, Question question, CompletableFuture<Set<Long>> answer, int looks) {
    if (answer.isDone() || looks == LOOKS) {
      return CompletableFuture.completedFuture(null);
    }
    return member
        .look(
            (snapshot, heartbeat) ->
                requireDurable(member.name(), CurrentSnapshots.position(snapshot))
                    .thenCompose(durable -> question.rows().from(snapshot)))
        .thenAccept(rows -> question.answerIn(rows).ifPresent(answer::complete))
        .handle((looked, failure) -> FIRST_WAIT.multipliedBy(1L << looks))
        .thenCompose(after)
        .thenCompose(due -> look(member, question, answer, looks + 1));
  }

  /** A shard's log answers only at positions that no failover may take back. */
  private CompletableFuture<Void> requireDurable(String member, long position) {
    return CompletableFuture.allOf(
        store.shards().stream()
            .flatMap(
                logs ->
                    IntStream.range(0, logs.names().size())
                        .mapToObj(shard -> logs.lastEntry(member, shard, position)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private record Question(SortedMap<Long, Receipt> seen, long marker, long value) {
    WantedRows rows() {
      return WantedRows.distinct(
          LongStream.concat(seen.keySet().stream().mapToLong(key -> key), LongStream.of(marker)));
    }

    /** Nothing if the rows, of which the marker is the last, are from before it. */
    Optional<Set<Long>> answerIn(Rows rows) {
      if (Decimal.read(rows.values(), seen.size()) != value) {
        return Optional.empty();
      }
      return Optional.of(
          IntStream.range(0, seen.size())
              .filter(
                  i -> Objects.equals(seen.get(rows.keys().get(i)), Receipt.read(rows.values(), i)))
              .mapToObj(i -> rows.keys().get(i))
              .collect(Collectors.toSet()));
    }
  }
}

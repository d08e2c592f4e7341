package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Looks into a read that gave no balance, where a copy that is being filled again may have given
 * it. No such copy explains a second read like it, if all had the account before that and lived on.
 */
final class MissingAccounts {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  private final Loop loop;
  private final Store store;
  private boolean looking;

  MissingAccounts(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** Runs {@code unexplained} if the store gives that row again, and no copy can have held it. */
  void look(Row read, Runnable unexplained) {
    if (looking) {
      return;
    }
    looking = true;
    loop.when(
        fromEach(CopyCalls::state).thenCompose(before -> isUnexplained(read, before)),
        (wrong, failure) -> {
          loop.schedule(BETWEEN_LOOKS, () -> looking = false);
          if (failure == null && wrong) {
            unexplained.run();
          }
        });
  }

  private CompletableFuture<Boolean> isUnexplained(Row read, List<CopyState> before) {
    long[] key = {read.key()};
    return fromEach(
            copy ->
                copy.readNow(key)
                    .thenApply(rows -> Text.of(rows.values(), 0))
                    .thenApply(held -> Objects.equals(held, read.got())))
        .thenCompose(
            alike ->
                store
                    .readLatest(key)
                    .thenApply(
                        again ->
                            !alike.contains(true)
                                && Objects.equals(Text.of(again.values(), 0), read.got())))
        .thenCompose(
            repeated ->
                fromEach(CopyCalls::state).thenApply(after -> repeated && livedOn(before, after)));
  }

  private static boolean livedOn(List<CopyState> before, List<CopyState> after) {
    return IntStream.range(0, before.size())
        .allMatch(
            i ->
                Lives.goesForward(before.get(i))
                    && before.get(i).life().equals(after.get(i).life()));
  }

  private <T> CompletableFuture<List<T>> fromEach(Function<CopyCalls, CompletableFuture<T>> ask) {
    return Futures.all(
        store.copies().stream().map(copy -> new CopyCalls(store, copy)).map(ask).toList());
  }
}

package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Members with the same positions, as one lender of history. The first lends unless it is away, or
 * stands still while another goes on. Thread-safe.
 */
public final class Lenders implements Copy {
  /** How often the lender is chosen anew, and how long a member has to answer then. */
  private static final long PERIOD_MILLIS = 1000;

  private static final long SILENT = -1;

  private final List<Copy> members;
  private final boolean shared;
  private final Waits waits;
  private final AtomicBoolean choosing = new AtomicBoolean();
  private volatile int chosen;

  /** The calls under way. One that hangs must not hold up the next lender. */
  private final Set<Call> open = ConcurrentHashMap.newKeySet();

  /** The highest position that a member gave at the last choice. */
  private volatile long reached = SILENT;

  private record Call(int member, CompletableFuture<?> answer) {}

  /** {@code shared} says whether they all serve one history. */
  public Lenders(List<Copy> members, boolean shared, Waits waits) {
    this.members = members;
    this.shared = shared;
    this.waits = waits;
  }

  @Override
  public CompletableFuture<Long> newest() {
    return ask(new CompletableFuture<>(), Copy::newest);
  }

  @Override
  public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    return ask(answer, member -> member.rows(position, wanted, until(answer, pages)));
  }

  @Override
  public CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages) {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    return ask(answer, member -> member.changes(range, after, through, until(answer, pages)));
  }

  /** A gap is judged by the first member's token, so what another has dropped is waited for. */
  private <T> CompletableFuture<T> ask(
      CompletableFuture<T> answer, Function<Copy, CompletableFuture<T>> question) {
    int member = chosen;
    CompletableFuture<T> asked = question.apply(members.get(member));
    Call call = new Call(member, answer);
    open.add(call);
    watch();
    var unused =
        asked.whenComplete(
            (value, failure) -> {
              open.remove(call);
              if (failure == null) {
                answer.complete(value);
              } else if (member > 0 && !shared && Waits.isCollected(failure)) {
                answer.completeExceptionally(
                    Waits.notYet("only the first member can have that history"));
              } else {
                answer.completeExceptionally(failure);
              }
            });
    return answer;
  }

  /** The pages of a call that was given up are dropped. */
  private static <T> Consumer<T> until(CompletableFuture<?> answer, Consumer<T> pages) {
    return page -> {
      if (!answer.isDone()) {
        pages.accept(page);
      }
    };
  }

  /** Goes on for as long as calls are under way. */
  private void watch() {
    if (!open.isEmpty() && choosing.compareAndSet(false, true)) {
      var unused =
          choose()
              .thenCompose(done -> waits.afterMillis().apply(PERIOD_MILLIS))
              .whenComplete(
                  (over, failure) -> {
                    choosing.set(false);
                    if (failure == null) {
                      watch();
                    }
                  });
    }
  }

  private CompletableFuture<Void> choose() {
    return position(members.get(0))
        .thenCompose(
            first -> {
              if (chosen == 0 && first > reached) {
                reached = first;
                return completedFuture(null);
              }
              List<CompletableFuture<Long>> all =
                  IntStream.range(0, members.size())
                      .mapToObj(i -> i == 0 ? completedFuture(first) : position(members.get(i)))
                      .toList();
              return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
                  .thenRun(() -> choose(all.stream().map(CompletableFuture::join).toList()));
            });
  }

  /** Takes the first member that has all that any had at the last choice. */
  private void choose(List<Long> positions) {
    long highest = positions.stream().reduce(SILENT, Math::max);
    long due = Math.max(0, Math.min(reached, highest));
    chosen =
        IntStream.range(0, members.size())
            .filter(i -> positions.get(i) >= due)
            .findFirst()
            .orElse(0);
    reached = highest;
    open.forEach(
        call -> {
          if (call.member != chosen) {
            call.answer.completeExceptionally(Waits.notYet("another member lends its history now"));
          }
        });
  }

  private CompletableFuture<Long> position(Copy member) {
    return member
        .newest()
        .exceptionally(failure -> SILENT)
        .applyToEither(
            waits.afterMillis().apply(PERIOD_MILLIS).thenApply(over -> SILENT),
            Function.identity());
  }
}

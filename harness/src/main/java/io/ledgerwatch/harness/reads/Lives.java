package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Sorts one reader's answers by the life of the copy's process. An answer is passed on once the
 * copy has been asked for its life both before and after it, so it is judged a little late. Where
 * the adapter cannot tell, there is nothing to wait for.
 *
 * @param <T> an answer, with whatever is needed to judge it
 */
final class Lives<T> {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * Where an adapter cannot tell: no copy is stopped and started again between answers this close.
   */
  static final long UNBROKEN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int MAX_WAITING = 64;

  /** A copy is far if so many questions about its life in a row have each taken this long. */
  private static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int SLOW_CALLS = 2;

  /** How an answer follows the one before it. */
  enum Since {
    /** The copy may have been restarted, restored or replaced in between. */
    BREAK,

    /** It has lived on, and may legally have gone back. */
    SAME_LIFE,
    /** It answered all along, and its adapter cannot tell more. */
    NO_SILENCE,
    /** It has lived on, and never goes back while it does. */
    FORWARD;

    /** Whether the copy must still show the acknowledged commits that it showed before. */
    boolean keepsCommits() {
      return this == NO_SILENCE || this == FORWARD;
    }
  }

  /**
   * {@code unbroken} says whether it came soon after the question before its own, with no error.
   */
  private record Answer<T>(T value, boolean unbroken) {}

  private final CopyCalls copy;
  private final Loop loop;
  private final BiConsumer<T, Since> judge;
  private final List<Answer<T>> waiting = new ArrayList<>();
  private CopyState known = CopyState.UNKNOWN;

  /** Whether the last answer that was passed on is known to be of that life. */
  private boolean joined;

  /** Whether the copy's adapter has answered that it knows nothing of restarts. */
  private boolean tellsNothing;

  private boolean busy;
  private boolean failed = true;
  private long askedAt;
  private long lifeAskedAt;
  private int slowCalls;

  Lives(CopyCalls copy, Loop loop, BiConsumer<T, Since> judge) {
    this.copy = copy;
    this.loop = loop;
    this.judge = judge;
    lifeAskedAt = loop.nanoTime() - PERIOD_NANOS;
  }

  /**
   * Whether a copy in this state shows no less than it did, for as long as its life is the same.
   */
  static boolean goesForward(CopyState state) {
    return !state.life().isEmpty() && !state.mayGoBack();
  }

  /** The copy's state, if all answers are known to be of that life since the last break. */
  CopyState state() {
    return joined ? known : CopyState.UNKNOWN;
  }

  /**
   * Whether only a silence, which only this reader sees, shows that the copy may have gone back.
   */
  boolean goesBySilence() {
    return tellsNothing && !known.mayGoBack();
  }

  boolean isFar() {
    return slowCalls >= SLOW_CALLS;
  }

  /** Makes a read, unless the last one or a question about the copy's life is under way. */
  void read(Supplier<CompletableFuture<T>> read) {
    if (busy) {
      return;
    }
    busy = true;
    long sentAt = loop.nanoTime();
    loop.when(
        read.get(),
        (value, failure) -> {
          if (failure == null) {
            waiting.add(new Answer<>(value, !failed && loop.nanoTime() - askedAt < UNBROKEN_NANOS));
          }
          failed = failure != null;
          askedAt = sentAt;
          busy = !waiting.isEmpty() && loop.nanoTime() - lifeAskedAt >= PERIOD_NANOS;
          if (tellsNothing) {
            passOn(known);
          }
          if (busy) {
            askLife();
          }
        });
  }

  /** Has the answers that still wait judged, when no more reads are to be made for now. */
  void flush() {
    if (!busy && !waiting.isEmpty()) {
      busy = true;
      askLife();
    }
  }

  private void askLife() {
    lifeAskedAt = loop.nanoTime();
    loop.when(
        copy.state(),
        (state, failure) -> {
          busy = false;
          slowCalls =
              failure == null && loop.nanoTime() - lifeAskedAt >= FAR_NANOS ? slowCalls + 1 : 0;
          if (failure == null) {
            tellsNothing = state.life().isEmpty();
            passOn(state);
          } else if (waiting.size() > MAX_WAITING) {
            passOn(CopyState.UNKNOWN);
          }
        });
  }

  private void passOn(CopyState state) {
    boolean lived = state.life().equals(known.life());
    for (Answer<T> answer : waiting) {
      Since since = state.mayGoBack() ? Since.SAME_LIFE : Since.FORWARD;
      if (state.life().isEmpty()) {
        since = !answer.unbroken ? Since.BREAK : state.mayGoBack() ? since : Since.NO_SILENCE;
      }
      judge.accept(answer.value, lived && joined ? since : Since.BREAK);
      joined = lived;
    }
    waiting.clear();
    known = state;
  }
}

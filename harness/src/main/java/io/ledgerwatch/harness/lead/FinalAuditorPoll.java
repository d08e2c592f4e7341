package io.ledgerwatch.harness.lead;

import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every auditor for its last word, once a proof lacks nothing else. Auditors read and take
 * workers' findings by themselves, so any of them may know what the leader does not. One that does
 * not answer bars nothing: what it suspects is on its disk, which its launcher reads.
 */
public final class FinalAuditorPoll {
  private static final long AGAIN_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * So many are asked again at a time. The answers of a fleet may only be queued at a busy leader,
   * and to ask for all of them again would keep it from ever catching up.
   */
  private static final int MOST_ASKED_AGAIN = 16;

  /** One call to all. It lasts until each has answered or is down, or the time is up. */
  private final class Round {
    final long window;
    final long begunAt = loop.nanoTime();
    final Set<String> silent = new TreeSet<>(auditors);
    final Set<String> down = new HashSet<>();
    final Map<String, Integer> timesAsked = new HashMap<>();
    long askAt = begunAt;

    Round(long window) {
      this.window = window;
    }

    void callTheSilent() {
      silent.stream()
          .sorted(Comparator.comparing(auditor -> timesAsked.getOrDefault(auditor, 0)))
          .limit(timesAsked.isEmpty() ? silent.size() : MOST_ASKED_AGAIN)
          .toList()
          .forEach(this::call);
    }

    private void call(String auditor) {
      timesAsked.merge(auditor, 1, Integer::sum);
      loop.when(
          ask.apply(auditor),
          (word, failure) -> {
            if (failure == null) {
              take.accept(word);
              silent.remove(auditor);
            } else if (CallException.of(failure).kind() == CallException.Kind.NOT_DELIVERED) {
              down.add(auditor);
            }
          });
    }
  }

  private final Loop loop;
  private final List<String> auditors;
  private final Function<String, CompletableFuture<In>> ask;
  private final Consumer<In> take;
  private final LongSupplier patienceNanos;
  private @Nullable Round round;
  private Map<Long, Long> waited = Map.of();

  /** An auditor has been heard once {@code take} has returned from its answer to {@code ask}. */
  public FinalAuditorPoll(
      Loop loop,
      List<String> auditors,
      Function<String, CompletableFuture<In>> ask,
      Consumer<In> take,
      LongSupplier patienceNanos) {
    this.loop = loop;
    this.auditors = auditors;
    this.ask = ask;
    this.take = take;
    this.patienceNanos = patienceNanos;
  }

  /** Goes on with the call for the proof that ends at a window, and says whether it is over. */
  boolean isOver(long window) {
    Round current = round != null && hasBegun(window) ? round : new Round(window);
    round = current;
    long now = loop.nanoTime();
    if (now - current.askAt >= 0) {
      current.askAt = now + AGAIN_NANOS;
      current.callTheSilent();
    }
    return current.down.containsAll(current.silent)
        || now - current.begunAt + waited.getOrDefault(window, 0L)
            > FinalWorkerPoll.GONE_NANOS + patienceNanos.getAsLong();
  }

  /** Those that the latest call has not heard. */
  Set<String> silent() {
    return round == null ? Set.of() : round.silent;
  }

  boolean hasBegun(long window) {
    return round != null && round.window == window;
  }

  /** Shortens the call for one window, by time for which an earlier leader has waited. */
  void resume(long window, long waitedNanos) {
    waited = Map.of(window, waitedNanos);
  }
}

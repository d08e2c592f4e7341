package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The copies that can answer now. A search asks them all, and goes on without the others. */
final class Reach {
  private static final Duration POLL = Duration.ofMillis(20);

  /** A copy that raised the suspicion was answering a moment ago, and is worth a longer wait. */
  private static final int SUSPECT_WAITS = 4;

  private final Store store;
  private final Patience patience;

  /** The copies that the last search went on without. The next one hardly waits for them. */
  private final Set<String> absent = new HashSet<>();

  /** For each copy, a version that it had reached before the last pause for settling. */
  private final Map<String, Long> settled = new HashMap<>();

  private final Set<String> missed = new HashSet<>();
  private final List<String> copies = new ArrayList<>();
  private Map<String, Long> newest = Map.of();
  private Collection<String> suspects = List.of();
  private long version;
  private @Nullable StoreException suspectFailure;
  private StoreException lastFailure = unavailable("no copy");

  Reach(Store store, Patience patience) {
    this.store = store;
    this.patience = patience;
  }

  Patience patience() {
    return patience;
  }

  /** Notes that some copies answer again, so that they are worth the full wait. */
  void expect(Collection<String> returned) {
    absent.removeAll(returned);
  }

  /** Starts a search, with the copies that have reached a version or soon do. */
  void open(long through, Collection<String> suspected) {
    version = through;
    suspects = suspected;
    suspectFailure = null;
    missed.clear();
    copies.clear();
    copies.addAll(store.copies());
    long deadline = System.nanoTime() + patience.straggler().toNanos();
    newest = ask(store::newest);
    while (System.nanoTime() - deadline < 0
        && newest.keySet().stream().anyMatch(copy -> isBehind(copy) && !absent.contains(copy))) {
      Futures.pause(POLL);
      newest = ask(store::newest);
    }
    for (String copy : List.copyOf(copies)) {
      if (!newest.containsKey(copy)) {
        drop(copy);
      } else if (isBehind(copy)) {
        note(copy, new StoreException(StoreException.Kind.NOT_YET, copy + " is behind " + version));
        drop(copy);
      }
    }
    absent.removeAll(copies);
    if (copies.isEmpty()) {
      throw lastFailure;
    }
  }

  /** Waits, if need be, until the versions under search are no longer any copy's very newest. */
  void settle() {
    if (copies.stream().anyMatch(copy -> settled.getOrDefault(copy, -1L) < version)) {
      Futures.pause(patience.settling());
      settled.putAll(newest);
    }
  }

  /** The answers of the copies that give one, in the store's order. Throws if none does. */
  <T> Map<String, T> ask(Function<String, CompletableFuture<T>> call) {
    Map<String, T> answers = askAny(call);
    if (answers.isEmpty()) {
      throw lastFailure;
    }
    return answers;
  }

  /** The answers of the copies that give one, if any do. */
  <T> Map<String, T> askAny(Function<String, CompletableFuture<T>> call) {
    long start = System.nanoTime();
    Map<String, CompletableFuture<T>> calls = new LinkedHashMap<>();
    copies.forEach(copy -> calls.put(copy, call.apply(copy)));
    CompletableFuture<Object> first = new CompletableFuture<>();
    calls.values().forEach(one -> one.thenAccept(first::complete));
    CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .whenComplete((done, failure) -> first.complete(calls));
    Futures.waitFor(first, Futures.LONGEST.toNanos());
    long answeredAt = System.nanoTime();
    Map<String, T> answers = new LinkedHashMap<>();
    calls.forEach(
        (copy, one) -> {
          long grace = Math.max(grace(copy), 2 * (answeredAt - start));
          Futures.waitFor(one, answeredAt + grace - System.nanoTime());
          if (!one.isDone()) {
            note(copy, unavailable(copy));
            drop(copy);
            return;
          }
          try {
            answers.put(copy, Futures.await(one));
          } catch (StoreException failure) {
            note(copy, failure);
          }
        });
    return answers;
  }

  /** Throws if a copy that raised the suspicion left a question unanswered. */
  void requireSuspects() {
    if (suspectFailure != null) {
      throw suspectFailure;
    }
  }

  /** The copies that raised the suspicion, left a question unanswered, and may yet answer it. */
  Set<String> missed() {
    return Set.copyOf(missed);
  }

  private long grace(String copy) {
    long straggler = patience.straggler().toNanos();
    if (absent.contains(copy)) {
      return POLL.toNanos();
    }
    return suspects.contains(copy) ? SUSPECT_WAITS * straggler : straggler;
  }

  private boolean isBehind(String copy) {
    return newest.getOrDefault(copy, 0L) < version;
  }

  private void note(String copy, StoreException failure) {
    lastFailure = failure;
    if (suspects.contains(copy)) {
      suspectFailure = failure;
      if (failure.kind() != StoreException.Kind.COLLECTED) {
        missed.add(copy);
      }
    }
  }

  private void drop(String copy) {
    copies.remove(copy);
    absent.add(copy);
  }

  private static StoreException unavailable(String copy) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, copy + " gave no answer in time");
  }
}

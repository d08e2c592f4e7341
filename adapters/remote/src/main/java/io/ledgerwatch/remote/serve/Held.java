package io.ledgerwatch.remote.serve;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Things that a caller holds by name. One left unused is closed, since its caller may be dead. */
final class Held<T> {
  private static final Duration IDLE = Duration.ofSeconds(30);

  private final Map<String, T> items = new ConcurrentHashMap<>();
  private final Set<String> used = ConcurrentHashMap.newKeySet();
  private final Consumer<T> close;

  Held(Consumer<T> close) {
    this.close = close;
  }

  T put(String name, T item) {
    items.put(name, item);
    closeWhenIdle(name);
    return item;
  }

  Optional<T> get(String name) {
    Optional<T> item = Optional.ofNullable(items.get(name));
    item.ifPresent(found -> used.add(name));
    return item;
  }

  void remove(String name) {
    Optional.ofNullable(items.remove(name)).ifPresent(close);
  }

  private void closeWhenIdle(String name) {
    CompletableFuture.delayedExecutor(IDLE.toSeconds(), TimeUnit.SECONDS)
        .execute(
            () -> {
              if (used.remove(name)) {
                closeWhenIdle(name);
              } else {
                remove(name);
              }
            });
  }
}

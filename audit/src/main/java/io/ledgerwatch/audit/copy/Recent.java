package io.ledgerwatch.audit.copy;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last few things that were put in. Thread-safe. */
final class Recent<K, V> {
  private final Map<K, V> entries = new LinkedHashMap<>();
  private final int limit;

  Recent(int limit) {
    this.limit = limit;
  }

  synchronized @Nullable V get(K key) {
    return entries.get(key);
  }

  synchronized @Nullable V take(K key) {
    return entries.remove(key);
  }

  synchronized void put(K key, V value) {
    entries.put(key, value);
    if (entries.size() > limit) {
      entries.remove(entries.keySet().iterator().next());
    }
  }

  /** Puts a value in unless the key has one, and returns the one that it had. */
  synchronized @Nullable V putIfAbsent(K key, V value) {
    V old = entries.get(key);
    if (old == null) {
      put(key, value);
    }
    return old;
  }
}

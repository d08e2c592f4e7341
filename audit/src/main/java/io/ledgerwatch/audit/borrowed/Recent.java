package io.ledgerwatch.audit.borrowed;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last few things that were put in. Thread-safe. */
public final class Recent<K, V> {
  private final Map<K, V> entries = new LinkedHashMap<>();
  private final int limit;

  public Recent(int limit) {
    this.limit = limit;
  }

  synchronized @Nullable V get(K key) {
    return entries.get(key);
  }

  public synchronized @Nullable V take(K key) {
    return entries.remove(key);
  }

  synchronized void put(K key, V value) {
    entries.put(key, value);
    if (entries.size() > limit) {
      entries.remove(entries.keySet().iterator().next());
    }
  }

  /** Puts a value in unless the key has one, and returns the one that it had. */
  public synchronized @Nullable V putIfAbsent(K key, V value) {
    V old = entries.get(key);
    if (old == null) {
      put(key, value);
    }
    return old;
  }
}

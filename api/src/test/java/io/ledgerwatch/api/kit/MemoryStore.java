package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Rows that never change, and a feed in which each even version changes the account of its number.
 */
final class MemoryStore implements Member, Writer {
  final NavigableMap<String, byte[]> rows = new ConcurrentSkipListMap<>();
  final AtomicInteger feeds = new AtomicInteger();
  final AtomicInteger sent = new AtomicInteger();
  final CountDownLatch answering = new CountDownLatch(1);

  /** Rows whose latest reads wait for {@link #answering}, as commits do. */
  volatile List<String> silent = List.of();

  volatile long newest = Long.MAX_VALUE;
  volatile long fedThrough = Long.MAX_VALUE;

  void put(String name) {
    rows.put(name, name.getBytes(UTF_8));
  }

  @Override
  public long newest() {
    return newest;
  }

  @Override
  public List<NamedRow> get(long version, List<String> names) {
    if (version % 2 == 0 && names.equals(List.of(Keys.name(version)))) {
      return List.of(new NamedRow(names.get(0), new byte[1]));
    }
    return names.stream()
        .filter(rows::containsKey)
        .map(name -> new NamedRow(name, rows.get(name)))
        .toList();
  }

  @Override
  public List<NamedRow> page(long version, String from, String to, int limit) {
    return get(
        version,
        (to == null ? rows.tailMap(from) : rows.subMap(from, to))
            .keySet().stream().limit(limit).toList());
  }

  @Override
  public Feed feed(long after, Feed.Purpose purpose) {
    feeds.incrementAndGet();
    return new Feed() {
      private long complete = after;

      @Override
      public long next(Changes into) throws InterruptedException {
        if (complete >= fedThrough) {
          Thread.sleep(5);
        }
        for (long end = Math.min(fedThrough, complete + 700); complete < end; ) {
          if (++complete % 2 == 0) {
            into.add(complete, complete, null, new byte[1]);
          }
        }
        return complete;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public int maxNames() {
    return 3;
  }

  @Override
  public void readLatest(List<String> names, LatestRows into) {
    if (names.stream().anyMatch(silent::contains)) {
      awaitAnswering();
    }
    names.forEach(name -> into.add(rows.get(name), 0, 0));
  }

  @Override
  public void commit(Transactions batch, int transaction, Commits into) {
    sent.incrementAndGet();
    awaitAnswering();
    throw new IllegalStateException("the connection broke");
  }

  private void awaitAnswering() {
    try {
      answering.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void fill(List<String> names, byte[] value) {
    names.forEach(name -> rows.putIfAbsent(name, value));
  }

  @Override
  public void close() {}
}

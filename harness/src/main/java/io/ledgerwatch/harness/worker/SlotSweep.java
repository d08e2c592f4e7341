package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Reads a node's slots back, for the {@link SlotWatch}. Under load, a lost commit shows when its
 * slot is used again. This finds it while neither the load nor the audit gets on.
 */
final class SlotSweep {
  private static final int MOST_KEYS = 4096;

  /** Some transfers of a stream, each of which was the last to commit in its slot. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Page(WorkerStream stream, long[] sequences) {}

  private final Loop loop;
  private final Store store;
  private final SlotWatch watch;
  private final Deque<Page> unread = new ArrayDeque<>();
  private long commitsSwept;
  private boolean reading;

  SlotSweep(Loop loop, Store store, SlotWatch watch) {
    this.loop = loop;
    this.store = store;
    this.watch = watch;
  }

  /** Goes on with a sweep, or begins one if the count of commits has grown since the last. */
  void advance(List<WorkerStream> streams, long commits) {
    if (unread.isEmpty() && commits != commitsSwept) {
      commitsSwept = commits;
      streams.forEach(this::add);
    }
    readNext();
  }

  private void add(WorkerStream stream) {
    long[] all = stream.lastCommits();
    for (int from = 0; from < all.length; from += MOST_KEYS) {
      unread.add(
          new Page(stream, Arrays.copyOfRange(all, from, Math.min(all.length, from + MOST_KEYS))));
    }
  }

  /** The watch takes one slot at a time, so a page is read again until it lacks nothing. */
  private void readNext() {
    Page page = unread.peek();
    if (page == null || reading || watch.isWatching()) {
      return;
    }
    reading = true;
    long[] keys = Arrays.stream(page.sequences).map(page.stream::slotKey).toArray();
    loop.when(
        store.readLatest(keys),
        (read, failure) -> {
          reading = false;
          boolean shown = failure == null && read.size() == keys.length;
          for (int i = 0; shown && i < keys.length; i++) {
            shown = watch.shows(keys[i], Receipt.read(read.values(), i), page.sequences[i] + 1);
          }
          if (shown) {
            unread.remove();
            readNext();
          }
        });
  }
}

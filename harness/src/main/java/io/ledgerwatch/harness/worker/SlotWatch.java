package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.wire.Loop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps workers from writing over a slot that lacks a commit, as the slot is the evidence of that
 * loss. A stale read looks the same, so one such slot is read again until it shows the commit.
 */
final class SlotWatch {
  private static final long PERSISTENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Lack(long key, long reached, long since) {
    TransferId transfer() {
      return new TransferId(Streams.ofSlotKey(key), reached - 1);
    }
  }

  private final Loop loop;
  private final Store store;
  private @Nullable Lack watched;
  private boolean reading;
  private @Nullable TransferId lacked;

  SlotWatch(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** Whether a slot that holds this has reached as far as the store has said. */
  boolean shows(long key, @Nullable Receipt held, long reached) {
    if (Receipt.reached(held) >= reached) {
      return true;
    }
    if (watched == null) {
      watched = new Lack(key, reached, loop.nanoTime());
    }
    return false;
  }

  /** Whether a slot shows its last fence, if it had one. One that does not is left to the audit. */
  static boolean keeps(@Nullable Receipt held, long fenced) {
    return fenced < 0 || Receipt.isFenced(held, fenced);
  }

  /** A transfer that its slot has lacked in every read for a second or more, if there is one. */
  @Nullable TransferId lacked() {
    return lacked;
  }

  boolean isWatching() {
    return watched != null;
  }

  void tick() {
    Lack lack = watched;
    if (lack == null || reading) {
      return;
    }
    reading = true;
    boolean persistent = loop.nanoTime() - lack.since() >= PERSISTENT_NANOS;
    loop.when(
        store.readLatest(new long[] {lack.key()}),
        (read, failure) -> {
          reading = false;
          if (failure == null && read.size() == 1) {
            boolean lacks = Receipt.reached(Receipt.read(read.values(), 0)) < lack.reached();
            lacked = lacks && persistent ? lack.transfer() : null;
            watched = lacks ? lack : null;
          }
        });
  }
}

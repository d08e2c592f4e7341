package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a table and its pins go to disk. A thread of its own does the writing, and borrows
 * the table's loop for one page at a time.
 */
final class Checkpointer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final long PINS_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LEAST_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MOST_GAP_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Between the two, a checkpoint is worth it once changes outweigh the rows this many times. */
  private static final long WORTH = 3;

  /**
   * The writer rests this many times as long as a page took, up to a limit. On a machine with one
   * core, a large table that is written in one go would hold up its readers for seconds.
   */
  private static final long REST = 5;

  private static final long MOST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * Under a heavy load each row is fetched from far back in the history, which takes about 20 ns
   * for each of its bytes. A gap of this much for each byte keeps that to a fiftieth of the time.
   */
  private static final long GAP_NANOS_A_BYTE = 1000;

  private final TableFiles files;
  private final ThreadLoop loop;
  private final Table table;
  private final PinBook pins;
  private final LongFunction<Image> pages;
  private final ThreadLoop disk = new ThreadLoop("checkpoint");
  private long version;
  private boolean busy;
  private boolean loadedSound = true;
  private long pinsDueAt;
  private long finishedAt;
  private long loggedBytes;

  /** When the writing thread last began a page. */
  private long pageBegunAt;

  Checkpointer(
      TableFiles files, ThreadLoop loop, Table table, PinBook pins, LongFunction<Image> pages) {
    this.files = files;
    this.loop = loop;
    this.table = table;
    this.pins = pins;
    this.pages = pages;
    pinsDueAt = loop.nanoTime();
    finishedAt = pinsDueAt - MOST_GAP_NANOS;
  }

  /**
   * Fills the table and the pins from disk, before the loop has any use for them. Then it tells, on
   * the loop, whether the table is sound.
   */
  void load(Consumer<String> notes, Consumer<Boolean> then) {
    disk.execute(
        () -> {
          boolean sound = read(notes);
          loop.execute(() -> then.accept(sound));
        });
  }

  private boolean read(Consumer<String> notes) {
    files.readPins(orders -> pins.take(orders, loop.nanoTime()));
    boolean whole =
        files.readCheckpoint(
            page -> {
              page.restore(table);
              table.continues(page.history(), page.began());
              loadedSound = page.sound();
              if (page.isLast()) {
                notes.accept(page.notes());
              }
            });
    if (!whole) {
      table.reset(0);
    }
    version = table.applied();
    return loadedSound || !whole;
  }

  long version() {
    return version;
  }

  void tick(boolean canRestartAtFloor) {
    long now = loop.nanoTime();
    if (busy) {
      return;
    }
    if (canRestartAtFloor && table.floor() > version && isDue(now - finishedAt)) {
      busy = true;
      long floor = table.floor();
      disk.execute(() -> writeTable(floor));
    } else if (now - pinsDueAt >= 0) {
      busy = true;
      pinsDueAt = now + PINS_NANOS;
      Out orders = pins.orders(now);
      disk.execute(
          () -> {
            files.writePins(orders);
            loop.execute(() -> busy = false);
          });
    }
  }

  @Override
  public void close() {
    disk.close();
  }

  private boolean isDue(long gapNanos) {
    boolean worthIt = table.loggedBytes() - loggedBytes >= WORTH * table.rowBytes();
    long soonest = Math.max(LEAST_GAP_NANOS, table.rowBytes() * GAP_NANOS_A_BYTE);
    return gapNanos >= MOST_GAP_NANOS || (worthIt && gapNanos >= soonest);
  }

  private void writeTable(long floor) {
    try {
      boolean written = files.writeCheckpoint(this::page);
      loop.execute(() -> finished(written ? floor : version));
    } catch (StoreException e) {
      LOG.info("Giving up the checkpoint at version {}: {}", floor, e.getMessage());
      loop.execute(() -> finished(version));
    }
  }

  private Image page(long fromKey) {
    try {
      if (fromKey != 0) {
        long took = System.nanoTime() - pageBegunAt;
        TimeUnit.NANOSECONDS.sleep(Math.min(MOST_REST_NANOS, REST * took));
      }
      pageBegunAt = System.nanoTime();
      return CompletableFuture.supplyAsync(() -> pages.apply(fromKey), loop::executeLast).get();
    } catch (ExecutionException | InterruptedException e) {
      throw StoreException.of(e);
    }
  }

  private void finished(long onDisk) {
    version = onDisk;
    busy = false;
    finishedAt = loop.nanoTime();
    loggedBytes = table.loggedBytes();
  }
}

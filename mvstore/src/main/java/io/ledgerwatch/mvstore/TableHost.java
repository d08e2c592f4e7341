package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A table as a node runs it: served to {@link TableClient}s, collected behind its pins, and
 * checkpointed at its floor, so that a restart which replays from there has every pinned version
 * again. Its owner writes to the table. Everything happens on {@link #loop}.
 */
public final class TableHost implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(200);
  private static final long LEAST_BUDGET_BYTES = 1 << 20;

  /** The share of the heap beside the rows that history may take, whatever the budget. */
  private static final double HEAP_SHARE = 0.7;

  /** When all pins have ended, history is still kept up to this share of the budget. */
  private static final double PRESSURE = 0.75;

  private final Network network;
  private final long budgetBytes;
  private final Owner owner;
  private final ThreadLoop loop;
  private final Table table = new Table();
  private final PinBook pins = new PinBook();
  private final TableService service;
  private final Checkpointer checkpointer;
  private boolean sound = true;

  /** What the host asks of whoever feeds the table. */
  public interface Owner {
    /** Until it is, the table answers no read and is not checkpointed. */
    boolean isCaughtUp();

    /** Whether writers may base their writes on the table's newest rows. */
    default boolean offersLatest() {
      return true;
    }

    /** Whether feeding could go on from the table's rows at this version alone. */
    default boolean canRestartAt(long version) {
      return true;
    }

    /** What a reader is shown of the rows that it read. */
    default Rows show(Rows rows) {
      return rows;
    }

    default RowSum sum(Rows rows) {
      return RowSum.of(rows.values());
    }

    /** The version whose rows a writer is given, which a bug may make an old one. */
    default long latestVersion(long applied) {
      return applied;
    }

    default Numbering numbering() {
      return Numbering.PLAIN;
    }

    /** The highest version that readers may see, even if the table has more. */
    default long limit() {
      return Long.MAX_VALUE;
    }

    /**
     * What the owner needs besides the rows, after a restart or on a node rebuilt from this one.
     */
    default String notes() {
      return "";
    }

    default void recall(String notes) {}
  }

  public TableHost(Network network, Path dataDir, long budgetBytes, Owner owner) {
    this.network = network;
    this.budgetBytes = budgetBytes;
    this.owner = owner;
    loop = network.loop("table");
    service = new TableService(network, loop, table, owner);
    checkpointer = new Checkpointer(new TableFiles(dataDir), loop, table, pins, this::image);
  }

  /** Loads what the disk holds, starts to serve, and then runs a task on the loop. */
  public void start(Runnable loaded) {
    checkpointer.load(
        owner::recall,
        loadedSound -> {
          sound = loadedSound;
          service.start();
          service.serve(TableCalls.IMAGE, (none, request) -> lend(request.unsigned()));
          network.serve(
              TableCalls.PIN,
              (caller, body) -> CompletableFuture.supplyAsync(() -> pin(body), loop));
          loop.every(TICK, this::tick);
          loaded.run();
        });
  }

  public Loop loop() {
    return loop;
  }

  public Table table() {
    return table;
  }

  /** Says that every write up to this version has been made, and wakes the reads that wait. */
  public void advance(long version) {
    table.advance(version);
    service.wake();
  }

  /** Whether writing must stop until the pins move. */
  public boolean isFull() {
    return isFull(0);
  }

  /** The same, if history may pass the budget by so much, as far as the heap has room. */
  public boolean isFull(long headroomBytes) {
    return shareOf((double) budgetBytes + headroomBytes) >= 1;
  }

  /** Whether a writer has lately read its newest rows. */
  public boolean isReadForWriting() {
    return service.isReadForWriting();
  }

  /** The version of the checkpoint on disk; 0 if there is none. */
  public long checkpointed() {
    return checkpointer.version();
  }

  public OptionalLong lowestPin() {
    long lowest = pins.lowest();
    return lowest == PinBook.UNPINNED ? OptionalLong.empty() : OptionalLong.of(lowest);
  }

  public boolean isSound() {
    return sound;
  }

  /** From now on, and after a restart, no other node may rebuild from this one. */
  public void markUnsound() {
    sound = false;
  }

  /**
   * Replaces the table with another node's, as that is at its floor. It fails and changes nothing
   * unless that floor is more than {@code lead} versions above what this table has applied. If it
   * fails later, the table is empty.
   *
   * @param replacing runs just before the old rows are dropped
   */
  public CompletableFuture<Void> rebuildFrom(String node, long lead, Runnable replacing) {
    return borrow(node, 0)
        .thenComposeAsync(
            first -> {
              if (first.rows().version() <= table.applied() + lead) {
                throw TableService.unavailable(node + " has nothing newer to rebuild from");
              }
              replacing.run();
              sound = true;
              return restore(node, first)
                  .whenCompleteAsync(
                      (done, failure) -> {
                        if (failure != null) {
                          table.reset(0);
                        }
                      },
                      loop);
            },
            loop);
  }

  @Override
  public void close() {
    checkpointer.close();
    loop.close();
  }

  private CompletableFuture<Void> restore(String node, Image page) {
    page.restore(table);
    if (page.isLast()) {
      owner.recall(page.notes());
    }
    return page.isLast()
        ? CompletableFuture.completedFuture(null)
        : borrow(node, page.nextKey()).thenComposeAsync(next -> restore(node, next), loop);
  }

  private CompletableFuture<Image> borrow(String node, long fromKey) {
    return TableCalls.call(network, node, TableCalls.IMAGE, new Out().unsigned(0).unsigned(fromKey))
        .thenApply(Image::read);
  }

  private Out lend(long fromKey) {
    if (!sound) {
      throw TableService.unavailable("cannot be copied");
    }
    return image(fromKey).encode();
  }

  private Image image(long fromKey) {
    if (!service.isReady()) {
      throw TableService.unavailable("is being rebuilt");
    }
    return Image.of(table, fromKey, sound, owner.notes());
  }

  private Out pin(In request) {
    pins.hint(request.unsigned());
    pins.take(request, owner.numbering(), loop.nanoTime());
    return new Out().unsigned(pins.lowest()).fixed(Double.doubleToLongBits(Math.min(1, share())));
  }

  private double share() {
    return shareOf((double) budgetBytes);
  }

  private double shareOf(double limitBytes) {
    double room = HEAP_SHARE * (double) (Runtime.getRuntime().maxMemory() - table.rowBytes());
    return (double) table.historyBytes()
        / Math.max((double) LEAST_BUDGET_BYTES, Math.min(limitBytes, room));
  }

  private void tick() {
    long needed = pins.tick(loop.nanoTime());
    // A pin beyond the newest version was set before the store went back. It frees nothing.
    boolean pinned = service.isReady() ? needed <= table.applied() : needed != PinBook.UNPINNED;
    if (pinned || share() > PRESSURE) {
      table.collect(needed);
    }
    checkpointer.tick(service.isReady() && owner.canRestartAt(table.floor()));
  }
}

package io.ledgerwatch.cli.node;

import io.ledgerwatch.wire.ThreadLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A node's answer for its host. Whether the run has ended is read from the host's folder. */
final class NodeGreeting implements Supplier<CompletableFuture<Greeting>> {
  /** A whole fleet may ask at once, and the files can be large. */
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RunFolder folder;
  private final Identity identity;
  private final ThreadLoop loop = new ThreadLoop("greeting");
  private long readAtNanos = System.nanoTime() - FRESH_NANOS;
  private boolean over;

  NodeGreeting(RunFolder folder, Identity identity) {
    this.folder = folder;
    this.identity = identity;
  }

  @Override
  public CompletableFuture<Greeting> get() {
    return CompletableFuture.supplyAsync(this::greeting, loop);
  }

  private Greeting greeting() {
    if (!over && System.nanoTime() - readAtNanos >= FRESH_NANOS) {
      over = Survivors.load(List.of(folder)).map(kept -> kept.facts().ending()).isPresent();
      readAtNanos = System.nanoTime();
    }
    return new Greeting(over ? Greeting.Stage.OVER : Greeting.Stage.IN, identity);
  }
}

package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.wire.ThreadLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * The threads that do a leader's work on rows, so that neither the network's threads nor the
 * sequencer are held up by it. They decode large batches and encode large entries, neither of which
 * needs any order. Small ones are dealt with at once, by the thread that has them.
 */
final class Helpers implements AutoCloseable {
  private static final int THREADS = 4;

  /** Fewer writes take about as long as waking another thread. */
  private static final int WORTH_A_THREAD = 2048;

  private static final int BYTES_PER_WRITE = 20;

  private final ShardSplitter own;
  private final List<Helper> helpers;

  private record Helper(ThreadLoop loop, ShardSplitter shards, AtomicInteger tasks) {}

  Helpers(RefStoreLayout layout) {
    own = ShardSplitter.in(layout);
    int threads = Math.min(THREADS, Runtime.getRuntime().availableProcessors() - 1);
    helpers =
        Stream.generate(
                () ->
                    new Helper(
                        new ThreadLoop("helper"), ShardSplitter.in(layout), new AtomicInteger()))
            .limit(threads)
            .toList();
  }

  /** Runs the decoding of a batch of so many bytes. Any thread may call it. */
  void decode(int bytes, Runnable decoding) {
    if (helpers.isEmpty() || bytes < WORTH_A_THREAD * BYTES_PER_WRITE) {
      decoding.run();
    } else {
      give(shards -> decoding.run());
    }
  }

  /** Only the sequencer calls it. */
  CompletableFuture<ByteString> encode(Resolver.Resolved resolved) {
    if (helpers.isEmpty() || resolved.draft().size() < WORTH_A_THREAD) {
      return CompletableFuture.completedFuture(resolved.proposal(own).encode());
    }
    CompletableFuture<ByteString> entry = new CompletableFuture<>();
    give(shards -> entry.complete(resolved.proposal(shards).encode()));
    return entry;
  }

  private void give(Consumer<ShardSplitter> task) {
    Helper idlest = Collections.min(helpers, Comparator.comparingInt(one -> one.tasks.get()));
    idlest.tasks.incrementAndGet();
    idlest.loop.execute(
        () -> {
          task.accept(idlest.shards);
          idlest.tasks.decrementAndGet();
        });
  }

  @Override
  public void close() {
    helpers.forEach(helper -> helper.loop.close());
  }
}

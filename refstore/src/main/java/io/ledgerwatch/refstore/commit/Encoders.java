package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.wire.ThreadLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Encodes the entries that the sequencer has decided. That takes longer than deciding them, and
 * needs no order, so large entries go to other threads in turn. Only the sequencer calls it.
 */
final class Encoders implements AutoCloseable {
  private static final int THREADS = 3;

  /** Fewer writes take about as long as waking another thread. */
  private static final int WORTH_A_THREAD = 2048;

  private final ShardSplitter own;
  private final List<Encoder> encoders;
  private int turn;

  private record Encoder(ThreadLoop loop, ShardSplitter shards) {}

  Encoders(RefStoreLayout layout) {
    own = ShardSplitter.in(layout);
    int threads = Math.min(THREADS, Runtime.getRuntime().availableProcessors() - 1);
    encoders =
        Stream.generate(() -> new Encoder(new ThreadLoop("encoder"), ShardSplitter.in(layout)))
            .limit(threads)
            .toList();
  }

  CompletableFuture<ByteString> encode(Resolver.Resolved resolved) {
    if (encoders.isEmpty() || resolved.draft().size() < WORTH_A_THREAD) {
      return CompletableFuture.completedFuture(resolved.proposal(own).encode());
    }
    turn = (turn + 1) % encoders.size();
    Encoder encoder = encoders.get(turn);
    CompletableFuture<ByteString> entry = new CompletableFuture<>();
    encoder.loop.execute(() -> entry.complete(resolved.proposal(encoder.shards).encode()));
    return entry;
  }

  @Override
  public void close() {
    encoders.forEach(encoder -> encoder.loop.close());
  }
}

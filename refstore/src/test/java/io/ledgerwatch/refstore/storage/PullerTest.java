package io.ledgerwatch.refstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A storage node's start while no other node has the log yet. */
class PullerTest {
  private static final class Start implements Loop, Network, Puller.Sink {
    private record Task(long atNanos, int number, Runnable work) {}

    private final Queue<Task> tasks =
        new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingInt(Task::number));
    private final List<String> called = new ArrayList<>();
    private long nanos;
    private int scheduled;

    /** Whom the node calls in its first ten seconds. */
    static List<String> of(String node, int commitGroups) {
      RefStoreLayout shards = RefStoreLayout.of(9, 90, 9, 0, true, 1, 1);
      RefStoreLayout layout =
          new RefStoreLayout(
              shards.accountSplits(),
              shards.receiptSplits(),
              0,
              true,
              1,
              1,
              Mode.PLAIN,
              commitGroups);
      Start start = new Start();
      new Puller(start, start, FeedTree.place(layout, node), commitGroups, start).start();
      while (start.nanos < Duration.ofSeconds(10).toNanos()) {
        Task next = start.tasks.remove();
        start.nanos = next.atNanos;
        next.work.run();
      }
      return start.called;
    }

    @Override
    public long nanoTime() {
      return nanos;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      tasks.add(new Task(nanos + delay.toNanos(), scheduled++, task));
    }

    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public String self() {
      return "storage";
    }

    @Override
    public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
      called.add(peer);
      return CompletableFuture.failedFuture(CallException.refusal(FeedCalls.NOT_LEADER, "not yet"));
    }

    @Override
    public void serve(Method method, Handler handler) {}

    @Override
    public long position() {
      return 0;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public boolean needsWholeCommits() {
      return false;
    }

    @Override
    public boolean isReadForWriting() {
      return false;
    }

    @Override
    public void take(List<Chunk> chunks, boolean newest) {}

    @Override
    public void trimmed() {}
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onlyTheHeadsOfTheTreeKeepAskingTheCommitNodes(int commitGroups) {
    String commit = RefStoreLayout.COMMIT_NODES.get(0);
    List<String> ofALeaf = Start.of("follower-2", commitGroups);
    List<String> ofAHead = Start.of(commitGroups == 1 ? "primary-1" : "replica-1-1", commitGroups);

    assertThat(Collections.frequency(ofALeaf, commit)).isBetween(4, 12);
    assertThat(Collections.frequency(ofALeaf, "primary-2")).isGreaterThan(90);
    assertThat(Collections.frequency(ofAHead, commit)).isGreaterThan(90);
  }
}

package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * A feed's commits that wait for their {@link Images}. One reply of the log may list thousands, and
 * each takes a read. They are given in short steps, because a feed that shows no headway for some
 * seconds is closed, and the next would begin the same backlog again.
 */
final class ImageQueue implements AutoCloseable {
  private static final int THREADS = 8;
  private static final long STEP_NANOS = Duration.ofMillis(500).toNanos();

  private final Member member;
  private final boolean withBefore;
  private final Pool reads = new Pool("images", THREADS, Duration.ofMinutes(1));
  private final Deque<Images.Commit> waiting = new ArrayDeque<>();
  private int commitsInAStep = THREADS;
  private long complete;

  ImageQueue(Member member, boolean withBefore) {
    this.member = member;
    this.withBefore = withBefore;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Takes all further commits up to a version, in order. */
  void add(List<Images.Commit> commits, long through) {
    waiting.addAll(commits);
    complete = through;
  }

  /** Adds the next commits, and gives the version up to which all have been given. */
  long give(Changes into) {
    List<Images.Commit> step =
        Stream.generate(waiting::remove).limit(Math.min(commitsInAStep, waiting.size())).toList();
    long began = System.nanoTime();
    Images.add(member, reads, step, withBefore, into);
    if (System.nanoTime() - began > STEP_NANOS) {
      commitsInAStep = Math.max(THREADS, step.size() / 2);
    } else if (!waiting.isEmpty()) {
      commitsInAStep *= 2;
    }
    return waiting.isEmpty() ? complete : step.get(step.size() - 1).version();
  }

  @Override
  public void close() {
    reads.close();
  }
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.HeldChecks;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the plan's checks on each member: now and then under load, and in a snapshot that shows the
 * closing heartbeat. A member runs one at a time.
 */
final class QueryAudit implements SideCheck {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final long LEAST_REST_NANOS = Duration.ofMillis(500).toNanos();

  /** Under load a check rests this many times as long as it last took. */
  private static final int REST_FACTOR = 10;

  private final Loop loop;
  private final Store store;
  private final FactKeeper keeper;
  private final FailedQueries failed;
  private final List<Member> members;

  /** The heartbeat at or after which every check must hold; 0 until the close. */
  private long owed;

  /** What a check gave, and the heartbeat that its snapshot shows, if that could be read. */
  record Answer(CheckRows rows, Heartbeat shown, boolean isPrefix) {}

  QueryAudit(
      Loop loop,
      Store store,
      FactKeeper keeper,
      FailedQueries failed,
      List<String> members,
      List<CheckQuery> queries) {
    this.loop = loop;
    this.store = store;
    this.keeper = keeper;
    this.failed = failed;
    this.members =
        members.stream()
            .map(
                copy -> new Member(copy, queries.stream().map(one -> new Task(copy, one)).toList()))
            .toList();
    if (!queries.isEmpty()) {
      loop.every(PERIOD, this::tick);
    }
  }

  /** Every check must be run in a snapshot that shows this heartbeat, or a later one. */
  @Override
  public void owe(long window) {
    owed = window;
    members.forEach(Member::startOver);
  }

  /** A query cannot be cut into steps, so its longest try counts, up to its own time limit. */
  @Override
  public void tell(WorkDone done) {
    for (Member member : members) {
      long nanos = member.tasks.stream().mapToLong(task -> task.longestNanos).sum();
      done.add("seconds of checks on " + member.copy, Duration.ofNanos(nanos).toSeconds());
    }
  }

  /** The position through which every check has held; empty if the plan has none. */
  OptionalLong heldThrough() {
    HeldChecks held = keeper.facts().part(HeldChecks.NONE);
    return tasks().mapToLong(task -> held.through(task.copy, task.query.name())).min();
  }

  /** What is still owed, in words. */
  @Override
  public List<String> waitingFor() {
    return Stream.concat(
            tasks()
                .filter(Task::isOwed)
                .map(
                    task ->
                        "%s (to run the check \"%s\"%s)"
                            .formatted(task.copy, task.query.name(), task.trouble)),
            failed.waitingFor())
        .toList();
  }

  private void tick() {
    failed.advance();
    members.forEach(Member::tick);
  }

  private Stream<Task> tasks() {
    return members.stream().flatMap(member -> member.tasks.stream());
  }

  private static CompletableFuture<Heartbeat> heartbeat(Snapshot snapshot) {
    return snapshot
        .read(new long[] {Heartbeat.KEY})
        .thenApply(row -> Heartbeat.read(row.values(), 0));
  }

  /** One check on one member. */
  private final class Task {
    final String copy;
    final CheckQuery query;
    @Nullable Answer lastGood;
    long dueAt = loop.nanoTime();
    long longestNanos;
    String trouble = "";

    Task(String copy, CheckQuery query) {
      this.copy = copy;
      this.query = query;
    }

    boolean hasFailed() {
      return failed.has(query, copy);
    }

    boolean isOwed() {
      long heldAt = lastGood == null ? 0 : lastGood.shown.ordinal();
      return !hasFailed() && (heldAt < owed || failed.mayShare(query, copy));
    }

    /** Once the run has failed, only a check that has a part in that is worth a long wait. */
    boolean isAwaited() {
      return isOwed() && (keeper.facts().clean() || failed.mayShare(query, copy));
    }

    void take(Answer answer) {
      trouble = "";
      if (answer.rows.rows().isEmpty()) {
        lastGood = answer;
        keeper.learn(Facts.of(HeldChecks.of(copy, query.name(), answer.shown.floor())));
      } else {
        failed.file(query, copy, answer, lastGood);
      }
    }
  }

  private final class Member {
    private final String copy;
    private final List<Task> tasks;
    private @Nullable Task running;
    private long startedAt;

    /** What was owed then. */
    private long startedFor;

    private volatile @Nullable Snapshot open;

    Member(String copy, List<Task> tasks) {
      this.copy = copy;
      this.tasks = tasks;
    }

    void startOver() {
      for (Task task : tasks) {
        task.dueAt = loop.nanoTime();
        task.longestNanos = 0;
      }
    }

    void tick() {
      long now = loop.nanoTime();
      Snapshot snapshot = open;
      if (running == null) {
        tasks.stream()
            .filter(task -> !task.hasFailed() && now - task.dueAt >= 0)
            .max(Comparator.comparing(Task::isOwed).thenComparingLong(task -> now - task.dueAt))
            .ifPresent(this::start);
      } else if (startedFor == owed && snapshot != null && running.isAwaited()) {
        long took = Math.min(now - startedAt, running.query.limit().toNanos());
        running.longestNanos = Math.max(running.longestNanos, took);
      } else if (startedFor != owed && snapshot != null && now - startedAt > LEAST_REST_NANOS) {
        // A try that began too early to count would only delay those that do.
        open = null;
        snapshot.cancel();
      }
    }

    private void start(Task task) {
      long least = owed;
      running = task;
      startedAt = loop.nanoTime();
      startedFor = least;
      loop.when(
          store
              .snapshots()
              .orElseThrow()
              .open(task.copy)
              .thenCompose(
                  snapshot ->
                      ask(snapshot, task.query, least).whenComplete((any, or) -> snapshot.close())),
          (answer, failure) -> {
            running = null;
            open = null;
            if (failure == null) {
              task.take(answer);
            } else if (startedFor == owed) {
              task.trouble = ": " + StoreException.of(failure).getMessage();
            }
            task.dueAt = loop.nanoTime() + rest(task, failure);
          });
    }

    private long rest(Task task, @Nullable Throwable failure) {
      if (!task.isOwed()) {
        return Math.max(LEAST_REST_NANOS, REST_FACTOR * (loop.nanoTime() - startedAt));
      }
      return failure == null || StoreException.of(failure).kind() == StoreException.Kind.NOT_YET
          ? 0
          : LEAST_REST_NANOS;
    }

    /** A check need not hold while the accounts are being filled. */
    private CompletableFuture<Answer> ask(Snapshot snapshot, CheckQuery query, long least) {
      return heartbeat(snapshot)
          .thenCompose(
              shown -> {
                if (shown.floor() == 0 || shown.ordinal() < least) {
                  throw new StoreException(
                      StoreException.Kind.NOT_YET, "it does not show the last heartbeat yet");
                }
                open = snapshot;
                return snapshot.check(query);
              })
          .thenCompose(
              rows ->
                  heartbeat(snapshot)
                      // Rows are a violation even if their snapshot has since ended.
                      .exceptionally(failure -> Heartbeat.NONE)
                      .thenApply(shown -> new Answer(rows, shown, snapshot.isPrefix())));
    }
  }
}

package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.exhibit.StatementExhibit;
import io.ledgerwatch.harness.check.SideCheck;
import io.ledgerwatch.harness.facts.Exercise;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Statements;
import io.ledgerwatch.harness.facts.Statements.Asked;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks one copy its statements, one at a time: again and again under load, and after it once more
 * of every subject, in a transaction that shows the last heartbeat.
 */
final class StatementWatch implements SideCheck {
  private static final Duration PERIOD = Duration.ofMillis(20);

  /** After a routine statement, a failure, or one with no subject. Facts are told no more often. */
  private static final long LEAST_REST_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MOST_REST_NANOS = Duration.ofSeconds(2).toNanos();

  /** A copy rests this many times as long as its routine statements take, whatever their number. */
  private static final int ROUTINE_REST_FACTOR = 20;

  /** For so long the close asks again if a statement has lost its subjects on every copy. */
  private static final long SUBJECT_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  private final Loop loop;
  private final FactKeeper keeper;
  private final String copy;
  private final List<Task> tasks;

  /** By name, the latest heartbeat at which any copy's answers were compared. */
  private final Map<String, Long> comparedAt;

  private @Nullable CompletableFuture<Void> unwanted;
  private @Nullable Task running;
  private long askedAt;
  private long toldAt;
  private long restsUntil;

  /** The heartbeat that a transaction must show to count for the close; 0 until then. */
  private long owed;

  private long owedAt;
  private long askedFor;

  private final class Task {
    final BankStatement statement;
    long dueAt = loop.nanoTime();
    long longestNanos;
    boolean done;
    String trouble = "";

    Task(BankStatement statement) {
      this.statement = statement;
    }
  }

  private StatementWatch(
      Loop loop,
      FactKeeper keeper,
      String copy,
      List<BankStatement> statements,
      Map<String, Long> comparedAt) {
    this.comparedAt = comparedAt;
    this.loop = loop;
    this.keeper = keeper;
    this.copy = copy;
    tasks = statements.stream().map(Task::new).toList();
    restsUntil = loop.nanoTime();
    toldAt = restsUntil;
    loop.every(PERIOD, this::tick);
  }

  static List<StatementWatch> start(Loop loop, FactKeeper keeper, List<BankStatement> statements) {
    if (!statements.isEmpty()) {
      keeper.learn(Exercise.owing(statements.stream().map(BankStatement::name).toList(), 0));
    }
    Map<String, Long> comparedAt = new HashMap<>();
    return statements.stream()
        .collect(Collectors.groupingBy(BankStatement::copy, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(each -> new StatementWatch(loop, keeper, each.getKey(), each.getValue(), comparedAt))
        .toList();
  }

  @Override
  public void owe(long window) {
    owed = window;
    owedAt = loop.nanoTime();
    restsUntil = owedAt;
    for (Task task : tasks) {
      task.done = false;
      task.dueAt = restsUntil;
      task.longestNanos = 0;
    }
  }

  @Override
  public List<String> waitingFor() {
    return tasks.stream()
        .filter(task -> owed > 0 && !task.done && !keeper.facts().hasFailedACheck())
        .map(task -> "%s (to answer every statement%s)".formatted(copy, task.trouble))
        .distinct()
        .toList();
  }

  /** A statement cannot be cut into steps, so its longest try counts, up to its own time limit. */
  @Override
  public void tell(WorkDone done) {
    long nanos = tasks.stream().mapToLong(task -> task.longestNanos).sum();
    done.add("statements on " + copy, tasks.stream().filter(task -> task.done).count())
        .add("seconds of statements on " + copy, Duration.ofNanos(nanos).toSeconds());
  }

  /** Gives up the statement that is under way. */
  @Override
  public void stop() {
    if (unwanted != null) {
      unwanted.complete(null);
    }
  }

  private void tick() {
    Facts facts = keeper.facts();
    long now = loop.nanoTime();
    boolean wanted =
        facts.phase() == Phase.LOAD || (facts.phase() == Phase.CLOSING && !facts.hasFailedACheck());
    if (running == null) {
      tasks.stream()
          .filter(task -> wanted && !task.done && now - task.dueAt >= 0 && now - restsUntil >= 0)
          .max(Comparator.comparingLong(task -> now - task.dueAt))
          .ifPresent(this::ask);
    } else if (!wanted || askedFor != owed || now - askedAt > BankStatement.LIMIT.toNanos()) {
      stop();
    } else if (owed > 0 && now - askedAt > MOST_REST_NANOS) {
      running.longestNanos = Math.max(running.longestNanos, now - askedAt);
    }
  }

  private void ask(Task task) {
    running = task;
    askedAt = loop.nanoTime();
    askedFor = owed;
    unwanted = new CompletableFuture<>();
    loop.when(
        task.statement.query().ask(owed > 0, unwanted),
        (reply, failure) -> {
          running = null;
          unwanted = null;
          if (failure != null) {
            gaveNone(task, String.valueOf(StoreException.of(failure).getMessage()));
          } else if (keeper.facts().ending() == null) {
            take(task, reply);
          }
          if (askedFor == owed) {
            rest(task, failure == null && !reply.answers().isEmpty());
          }
        });
  }

  private void rest(Task task, boolean answered) {
    long now = loop.nanoTime();
    long took = owed > 0 ? 0 : now - askedAt;
    if (task.statement.routine()) {
      long routines = tasks.stream().filter(one -> one.statement.routine()).count();
      task.dueAt = now + Math.max(LEAST_REST_NANOS, ROUTINE_REST_FACTOR * routines * took);
    } else {
      // Each gets about the same share of the time, so that a slow one does not crowd out the
      // quick.
      long share = Math.min(tasks.size() * took, MOST_REST_NANOS);
      task.dueAt = now + (answered && owed == 0 ? share : Math.max(share, LEAST_REST_NANOS));
    }
    // Together they take at most half of the time. One that was slow may have waited out a fault.
    restsUntil = now + Math.min(took, LEAST_REST_NANOS);
    if (owed > 0) {
      loop.execute(this::tick);
    }
  }

  private void gaveNone(Task task, String why) {
    if (askedFor > 0 && askedFor == owed) {
      task.trouble =
          Explanation.printable(": \"%s\" failed: %s".formatted(task.statement.name(), why));
    }
  }

  private void take(Task task, BankStatement.Reply reply) {
    if (BankStatement.Answer.dissenting(reply.answers()).isPresent()) {
      task.done = true;
      keeper.file(
          List.of(
              new StatementExhibit(
                  task.statement.name(), copy, reply.answers(), Finding.UNBOUNDED)),
          Check.STATEMENT,
          keeper.now(),
          List.of("Asked %s one question in several ways, in one transaction.".formatted(copy)));
      return;
    }
    Heartbeat shown = Heartbeat.parse(Objects.requireNonNullElse(reply.marker(), ""));
    if (shown.isOfAnotherRunThan(keeper.facts().heartbeat()) || shown.ordinal() < askedFor) {
      gaveNone(task, "it does not show the last heartbeat");
      return;
    }
    String name = task.statement.name();
    if (reply.answers().size() > 1) {
      if (!comparedAt.containsKey(name)) {
        keeper.learn(Exercise.worked(name));
      }
      comparedAt.merge(name, shown.ordinal(), Math::max);
    }
    // A subscriber that is being loaded anew, for example, has no subject for a moment.
    boolean lacksItsSubject =
        comparedAt.getOrDefault(name, owed) < owed && loop.nanoTime() - owedAt < SUBJECT_WAIT_NANOS;
    task.done = askedFor > 0 && askedFor == owed && !lacksItsSubject;
    boolean closed = task.done && tasks.stream().allMatch(one -> one.done);
    if (closed || loop.nanoTime() - toldAt > LEAST_REST_NANOS) {
      toldAt = loop.nanoTime();
      keeper.learn(Statements.of(copy, new Asked(closed, shown.floor())));
    }
  }
}

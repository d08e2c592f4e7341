package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one copy that look wrong. A damaged row looks the same at first, so the store is
 * asked about a few rows until it shows which it was. Wrong reads that follow each other closely
 * are reported together: at once, and again as they go on.
 */
final class Suspects {
  private static final int MAX_ROWS = 4;
  private static final int MAX_ASKED = 8;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A row that stays wrong is asked about less and less often: after this part of its age. */
  private static final int RETRY_SHARE = 16;

  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long SAME_EPISODE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration QUIET = Duration.ofMillis(250);

  private static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Asks the store about one suspect row. A future that fails means "ask again". */
  interface Question {
    CompletableFuture<Answer> ask();
  }

  /** What a question found. */
  sealed interface Answer {}

  /** The store has contradicted the read. */
  record Contradicted(Row row) implements Answer {
    static Contradicted by(Row read, Values right, int i) {
      return new Contradicted(
          new Row(read.how(), read.key(), read.position(), read.got(), Text.of(right, i)));
    }
  }

  /** The other answers. */
  enum Open implements Answer {
    STILL_WRONG,
    /** The read gave what the copy stores, which is for the audit to judge. */
    STORED,
    CANNOT_TELL
  }

  private static final class Episode {
    final long firstAt;
    final List<Row> rows = new ArrayList<>();
    long lastAt;
    long reads;
    long reportedReads;
    long reportedNanos;

    Episode(long now) {
      firstAt = now;
      lastAt = now;
    }

    void saw(long at) {
      reads++;
      lastAt = at - lastAt > 0 ? at : lastAt;
    }
  }

  private final @Nullable String copy;
  private final Loop loop;
  private final Consumer<WrongReads> sink;
  private final Runnable notJudged;
  private final Map<Long, Row> asked = new LinkedHashMap<>();

  /** By its row, the next asking of each question that waits for it. */
  private final Map<Long, Runnable> waiting = new HashMap<>();

  private @Nullable Episode latest;

  Suspects(@Nullable String copy, Loop loop, Consumer<WrongReads> sink, Runnable notJudged) {
    this.copy = copy;
    this.loop = loop;
    this.sink = sink;
    this.notJudged = notJudged;
  }

  /** Takes an answer that has just come, with one row of it that looks wrong. */
  void suspect(Row row, Question question) {
    suspect(row, question, loop.nanoTime());
  }

  /** The same, for an answer that came at an earlier time. */
  void suspect(Row row, Question question, long cameAt) {
    Episode episode = episode(cameAt);
    if (episode.rows.size() < MAX_ROWS
        && asked.size() < MAX_ASKED
        && asked.putIfAbsent(row.key(), row) == null) {
      ask(episode, row.key(), question, loop.nanoTime());
    }
  }

  /** The rows that the store is being asked about. */
  List<Row> open() {
    return List.copyOf(asked.values());
  }

  /** Hurries the questions that are open now, and says within seconds whether all were answered. */
  CompletableFuture<Boolean> settle() {
    return settle(open(), loop.nanoTime());
  }

  private CompletableFuture<Boolean> settle(List<Row> rows, long since) {
    List<Row> left = rows.stream().filter(asked::containsValue).toList();
    if (left.isEmpty() || loop.nanoTime() - since > SETTLE_NANOS) {
      return CompletableFuture.completedFuture(left.isEmpty());
    }

    left.stream()
        .map(row -> waiting.get(row.key()))
        .filter(Objects::nonNull)
        .forEach(Runnable::run);
    return Futures.after(loop, Duration.ofNanos(RETRY_NANOS))
        .thenCompose(due -> settle(left, since));
  }

  /** Takes an answer that has just come, and is contradicted already. */
  void contradicted(Row row) {
    confirm(episode(loop.nanoTime()), row);
  }

  private Episode episode(long now) {
    Episode episode = latest;
    if (episode == null || now - episode.lastAt > SAME_EPISODE_NANOS) {
      episode = new Episode(now);
      latest = episode;
    }
    episode.saw(now);
    return episode;
  }

  private void ask(Episode episode, long key, Question question, long since) {
    long askedAt = loop.nanoTime();
    loop.when(
        question.ask(),
        (answer, failure) -> {
          if (answer == Open.STILL_WRONG) {
            episode.saw(askedAt);
          }
          boolean open = failure != null || answer == Open.STILL_WRONG;
          if (open && askedAt - since < GIVE_UP_NANOS) {
            long wait = Math.max(RETRY_NANOS, (askedAt - since) / RETRY_SHARE);
            CompletableFuture<Void> due = Futures.after(loop, Duration.ofNanos(wait));
            waiting.put(key, () -> due.complete(null));
            loop.when(due, (now, never) -> ask(episode, key, question, since));
            return;
          }
          asked.remove(key);
          waiting.remove(key);
          if (answer instanceof Contradicted found) {
            confirm(episode, found.row());
          } else if (answer != Open.STORED) {
            notJudged.run();
          }
        });
  }

  private void confirm(Episode episode, Row row) {
    if (episode.rows.size() < MAX_ROWS) {
      episode.rows.add(row);
    }
    if (episode.reportedReads == 0) {
      report(episode);
      follow(episode);
    }
  }

  /** Reports an episode again when it has lasted twice as long, or has come to rest. */
  private void follow(Episode episode) {
    long quiet = loop.nanoTime() - episode.lastAt;
    boolean doubled = episode.lastAt - episode.firstAt >= 2 * episode.reportedNanos;
    if (episode.reads > episode.reportedReads && (doubled || quiet > QUIET.toNanos())) {
      report(episode);
    }
    if (quiet <= SAME_EPISODE_NANOS) {
      loop.schedule(QUIET, () -> follow(episode));
    }
  }

  private void report(Episode episode) {
    episode.reportedReads = episode.reads;
    episode.reportedNanos = episode.lastAt - episode.firstAt;
    long millis = TimeUnit.NANOSECONDS.toMillis(episode.reportedNanos);
    sink.accept(new WrongReads(copy, episode.reads, millis, List.copyOf(episode.rows)));
  }
}

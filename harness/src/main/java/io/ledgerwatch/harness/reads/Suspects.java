package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One node's reads of one copy that look wrong. Each is saved in the node's book, and the store is
 * then asked about it until it answers. Wrong reads that follow each other closely are reported
 * together: at once, and again as they go on.
 */
final class Suspects {
  private static final int MAX_ROWS = 4;

  /** One failover makes a few reads of each partition look wrong. */
  private static final int MAX_ASKED_OF_A_PARTITION = 8;

  private static final long LONGEST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A row that stays wrong is asked about less and less often: after this part of its age. */
  private static final int RETRY_SHARE = 16;

  private static final long SAME_EPISODE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration QUIET = Duration.ofMillis(250);

  private static final class Episode {
    @Nullable Suspicion first;
    int doubts;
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
  private final CopyCalls calls;
  private final Loop loop;
  private final SuspicionBook book;
  private final Runnable notJudged;
  private final int mostAsked;
  private final Set<Asked> asked = new HashSet<>();
  private boolean overflowed;
  private @Nullable Episode latest;

  /** A row that keeps giving the same wrong value is asked about once. */
  private record Asked(long key, @Nullable String got) {}

  /**
   * @param copy null if the store does not say which copy answers
   * @param partitions how many are read apart from each other
   */
  Suspects(
      @Nullable String copy,
      CopyCalls calls,
      int partitions,
      Loop loop,
      SuspicionBook book,
      Runnable notJudged) {
    this.copy = copy;
    this.calls = calls;
    this.loop = loop;
    this.book = book;
    this.notJudged = notJudged;
    mostAsked = MAX_ASKED_OF_A_PARTITION * partitions;
  }

  /** Takes an answer that has just come, with the question about one row that looks wrong. */
  void suspect(Question question) {
    suspect(question, loop.nanoTime());
  }

  /** The same, for an answer that came at an earlier time. */
  void suspect(Question question, long cameAt) {
    Episode episode = episode(cameAt);
    Asked row = new Asked(question.read().key(), question.read().got());
    if (episode.rows.size() >= MAX_ROWS || asked.contains(row)) {
      return;
    }
    if (asked.size() < mostAsked) {
      asked.add(row);
      Suspicion saved = book.raise(copy, question);
      episode.first = episode.first == null ? saved : episode.first;
      ask(episode, saved, question, loop.nanoTime());
    } else if (!overflowed) {
      // It stands for all that there is no room to ask about.
      overflowed = true;
      unanswerable(question.read());
    }
  }

  /** Takes a read that bars a pass, though nothing can prove that the copy did not store it. */
  void unanswerable(Row read) {
    book.raise(copy, new Question.Unanswerable(read));
  }

  /**
   * Saves a read that is wrong unless the copy has restarted since it was in this state, while its
   * reader finds that out. If the reader gets that far, it runs the result, which clears it.
   */
  Runnable hold(CopyState before, Question question) {
    if (!Lives.goesForward(before)) {
      return () -> {};
    }
    Suspicion saved = book.raise(copy, new Question.UnlessRestarted(before, question));
    return () -> book.clear(saved);
  }

  /**
   * Takes a read that differs from another at the same position. Damage does that, which the audit
   * finds, and so does a failover since the copy was in this state.
   */
  void differed(CopyState before, Row read) {
    if (!before.mayGoBack() && !(before.life().isEmpty() && before.tail().isEmpty())) {
      suspect(new Question.UnlessRestarted(before, forTheAudit(read)));
    } else {
      notJudged.run();
    }
  }

  /** Takes a value that no transfer wrote. The read was wrong unless the audit finds damage. */
  void unlessStored(Row read) {
    suspect(forTheAudit(read));
  }

  private Question forTheAudit(Row read) {
    return Question.NextHeartbeat.unlessStored(copy, read);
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

  private void ask(Episode episode, Suspicion saved, Question question, long since) {
    long askedAt = loop.nanoTime();
    long wait =
        Math.min(LONGEST_RETRY_NANOS, Math.max(RETRY_NANOS, (askedAt - since) / RETRY_SHARE));
    loop.when(
        question.ask(calls),
        (answer, failure) -> {
          if (failure != null || answer == Answer.Plain.NONE_YET) {
            loop.schedule(Duration.ofNanos(wait), () -> ask(episode, saved, question, since));
          } else if (answer instanceof Answer.StillWrong still) {
            episode.saw(askedAt);
            loop.schedule(Duration.ofNanos(wait), () -> ask(episode, saved, still.next(), since));
          } else {
            asked.remove(new Asked(question.read().key(), question.read().got()));
            take(episode, saved, answer);
          }
        });
  }

  private void take(Episode episode, Suspicion saved, Answer answer) {
    if (answer instanceof Answer.ForTheAudit passed && episode.doubts++ < MAX_ROWS) {
      book.replace(saved, passed.doubt().of(copy));
      return;
    }
    if (answer instanceof Answer.Contradicted found) {
      confirm(episode, found.row());
    } else if (answer == Answer.Plain.EXCUSED) {
      notJudged.run();
    }
    book.clear(saved);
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
    book.prove(
        new WrongReads(copy, episode.reads, millis, List.copyOf(episode.rows)), episode.first);
  }
}

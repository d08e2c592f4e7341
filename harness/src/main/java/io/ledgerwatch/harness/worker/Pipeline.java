package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.WorkerReads;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Starts rounds when the pacer allows, and takes each through the log and the store. */
final class Pipeline {
  /** A read that fails sooner was refused, and as an answer it would flatter the store. */
  private static final long TIMED_OUT_NANOS = Duration.ofMillis(500).toNanos();

  private final RunSpec spec;
  private final Loop loop;
  private final Store store;
  private final WorkerStreams streams;
  private final Pacer pacer;
  private final ReplyBook book;
  private final SlotWatch slots;
  private final WorkerReads reads;
  private final UnknownOutcomes unknowns;
  private final WorkerHealth health;
  private final Workload workload;
  private final Acknowledgements acknowledgements;

  private final List<Round> logging = new ArrayList<>();

  /** The rounds of the trickle, of which the pacer knows nothing. */
  private final List<Round> trickling = new ArrayList<>();

  private final Trickle trickle;
  private final TimeSpent spent;

  /** Since when each round has been there, the oldest first. */
  private final Map<Round, Long> atTheStore = new LinkedHashMap<>();

  private boolean alarmSet;
  private long tickedAt;
  private long acknowledged;

  Pipeline(
      RunSpec spec,
      Loop loop,
      Store store,
      WorkerStreams streams,
      Pacer pacer,
      ReplyBook book,
      SlotWatch slots,
      WorkerReads reads,
      WorkerHealth health) {
    this.spec = spec;
    this.loop = loop;
    this.store = store;
    this.streams = streams;
    this.pacer = pacer;
    this.book = book;
    this.slots = slots;
    this.reads = reads;
    this.health = health;
    this.trickle =
        new Trickle(spec.workerNodes().size(), store.shards().isPresent(), loop.nanoTime());
    this.unknowns = new UnknownOutcomes(loop, new Fencer(spec, store, loop), slots, pacer, health);
    this.tickedAt = loop.nanoTime();
    this.spent = new TimeSpent(tickedAt);
    this.workload = new Workload(spec.bank());
    this.acknowledgements = new Acknowledgements(loop);
  }

  /** How many transfers the store has acknowledged as committed. */
  long acknowledged() {
    return acknowledged;
  }

  Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  /** Moves on the rounds that wait for a stream that has stalled, and starts those that are due. */
  void advance() {
    unknowns.markStuckStreams();
    List.copyOf(logging).forEach(this::readIfLogged);
    startRounds();
  }

  TimeSpent timeSpent() {
    return spent;
  }

  Trickle trickle() {
    return trickle;
  }

  /** Starts one transfer of the trickle, if that is due. Call it once a tick. */
  void keepTrying() {
    long now = loop.nanoTime();
    // A read that is answered at once asks for no commit: its transfers may all overdraw.
    health.tick(
        atTheStore.values().stream().anyMatch(since -> since - tickedAt < 0)
            || unknowns.isAsking());
    tickedAt = now;
    long waited =
        now
            - atTheStore.entrySet().stream()
                .filter(one -> !trickling.contains(one.getKey()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(now);
    if (trickle.isDue(pacer.runs(now), waited, now)
        && trickle.hasRoom(trickling.size() + unknowns.since(trickle.from()))) {
      Round round = draw(1, Sharing.LEFT_OUT);
      if (round.size() > 0) {
        trickling.add(round);
        log(round);
      }
    }
  }

  private void startRounds() {
    long wait = pacer.nanosUntilDue(loop.nanoTime());
    while (wait == 0 && startRound()) {
      wait = pacer.nanosUntilDue(loop.nanoTime());
    }
    long now = loop.nanoTime();
    spent.heldBy(wait == 0 ? Holdup.Cause.SLOTS : pacer.hold(now), now);
    if (wait > 0 && wait < Workers.TICK.toNanos() && !alarmSet) {
      alarmSet = true;
      loop.schedule(
          Duration.ofNanos(wait),
          () -> {
            alarmSet = false;
            startRounds();
          });
    }
  }

  private Sharing nextSharing() {
    if (!pacer.chains() && store.takesChains() && store.addsDifferences()) {
      return Sharing.CHAINED;
    }
    if (!spec.bank().terms().custom() && pacer.takesARace(loop.nanoTime())) {
      return Sharing.RACING;
    }
    return pacer.chains() ? Sharing.CHAINED : Sharing.LEFT_OUT;
  }

  private Round draw(int size, Sharing sharing) {
    Round round = new Round(spec, workload, size, sharing, loop.nanoTime());
    for (int turns = 0; turns < streams.size() && round.size() < size; turns++) {
      WorkerStream stream = streams.takeTurn();
      if (stream != null) {
        round.draw(stream, Math.max(spec.slots() / 4, size / streams.size() + 1));
      }
    }
    return round;
  }

  private boolean startRound() {
    Sharing sharing = nextSharing();
    int size = sharing == Sharing.RACING ? pacer.racingRoundSize() : pacer.roundSize();
    int wanted = Math.min(size, reads.largestRound());
    Round round = draw(wanted, sharing);
    if (round.size() < wanted) {
      streams.widenTo(pacer.slotsForTheDistance());
    }
    if (round.size() == 0) {
      return false;
    }
    pacer.started(round.drawnAt(), round.size());
    pacer.waitUntil(round.drawnAt() + reads.leastNanosFor(round.size()));
    log(round);
    return true;
  }

  private void log(Round round) {
    logging.add(round);
    // The reply file learns of intents before the log does. So a file that knows fewer intents than
    // the log is out of date, and may lack replies.
    book.drew(round.parts().stream().map(part -> part.stream.progress()).toList());
    for (Round.Part part : round.parts()) {
      loop.when(
          round.logIntents(part),
          (ignored, failure) -> {
            part.recorded = failure == null;
            readIfLogged(round);
          });
    }
  }

  private void readIfLogged(Round round) {
    if (!round.isLogged() || !logging.remove(round)) {
      return;
    }
    long readAt = loop.nanoTime();
    spent.took(TimeSpent.Step.LOG, readAt - round.drawnAt());
    atTheStore.put(round, readAt);
    long[] keys = round.keysToRead();
    if (keys.length == 0) {
      abandon(round);
      return;
    }
    WorkerReads.Sent asked = reads.sending();
    loop.when(
        store.readLatest(keys),
        (read, failure) -> {
          health.read(failure);
          if (failure == null && read.size() == keys.length) {
            health.storeAnswered();
            send(round, asked, keys, read, readAt);
            reads.saw(asked, keys, read);
          } else {
            health.refused();
            if (loop.nanoTime() - readAt > TIMED_OUT_NANOS) {
              health.answered(readAt, round.size(), loop.nanoTime());
            }
            abandon(round);
          }
        });
  }

  private void send(
      Round round, WorkerReads.Sent asked, long[] keys, LatestRows read, long readAt) {
    Transactions batch = round.batch(read, slots, reads);
    int count = batch.size();
    if (count == 0) {
      reads.builtOn(asked, keys, read, batch, new Commits(0));
    }
    if (count == 0 && round.lackedRows()) {
      // A store that has lost its rows answers at once, and more attempts would only fill the log.
      health.refused();
      abandon(round);
      return;
    }
    if (count == 0) {
      finish(round, writeDown(round, new Commits(0)), readAt, readAt);
      return;
    }
    long sentAt = loop.nanoTime();
    spent.took(TimeSpent.Step.READ, sentAt - readAt);
    health.sent(count);
    CompletableFuture<Commits> answers = round.send(store, batch);
    CompletableFuture<Long> answeredAt = answers.thenApply(given -> loop.nanoTime());
    // The replies are written down on the thread that gets them, as the loop may be busy.
    loop.when(
        answeredAt.thenApply(at -> writeDown(round, answers.join())),
        (replies, failure) -> {
          if (failure != null) {
            throw new IllegalStateException("replies were not written down", failure);
          }
          spent.took(TimeSpent.Step.COMMIT, loop.nanoTime() - sentAt);
          health.answered(sentAt, count, answeredAt.join());
          round.note(answers.join(), sentAt, acknowledgements);
          if (round.committed() == 0) {
            health.askedInVain();
          }
          health.acknowledged(sentAt, answers.join(), answeredAt.join());
          reads.builtOn(asked, keys, read, batch, answers.join());
          reads.answered(batch, answers.join(), sentAt);
          finish(round, replies, readAt, sentAt);
        });
  }

  private List<StreamReplies> writeDown(Round round, Commits answers) {
    List<StreamReplies> replies = round.replies(answers);
    book.heard(replies);
    return replies;
  }

  private void finish(Round round, List<StreamReplies> replies, long readAt, long sentAt) {
    logOutcomes(round, replies);
    acknowledged += round.committed();
    long now = loop.nanoTime();
    spent.ended(round.size() - round.inDoubt(), round.committed(), round.drawnAt(), now);
    boolean ofTrickle = trickling.remove(round);
    if (!ofTrickle) {
      pacer.finished(round.size(), round.committed(), round.inDoubt(), now - readAt, now);
    }
    if (round.committed() > 0) {
      trickle.committed(ofTrickle, readAt, now);
      health.count(round.committed());
      if (!ofTrickle) {
        health.committed(sentAt);
      }
    }
    startRounds();
  }

  private void abandon(Round round) {
    logOutcomes(round, writeDown(round, new Commits(0)));
    spent.ended(0, 0, round.drawnAt(), loop.nanoTime());
    if (!trickling.remove(round)) {
      pacer.abandoned(round.size(), loop.nanoTime());
    }
    startRounds();
  }

  private void logOutcomes(Round round, List<StreamReplies> replies) {
    atTheStore.remove(round);
    round.logOutcomes(replies, unknowns);
    for (Round.Part part : round.parts()) {
      loop.when(part.stream.sync(), (ignored, failure) -> startRounds());
    }
    health.waited(loop.nanoTime() - round.drawnAt(), round.size() - round.inDoubt());
  }
}

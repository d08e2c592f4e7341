package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Intents;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** Starts rounds when the pacer allows, and takes each through the log and the store. */
final class Pipeline {
  private final RunSpec spec;
  private final Loop loop;
  private final Store store;
  private final WorkerStreams streams;
  private final Pacer pacer;
  private final Doubts doubts;
  private final Vitals vitals;
  private final Intents intents;
  private final Runnable afterOutcomes;
  private final Long2LongHashMap accounts = new Long2LongHashMap(Batch.NONE);
  private final List<Round> logging = new ArrayList<>();

  /** The rounds that the store has not answered, oldest first. */
  private final List<Round> sent = new ArrayList<>();

  private long acknowledged;
  private boolean alarmSet;

  /** {@code afterOutcomes} runs in the turn that logs them, so its appends share their message. */
  Pipeline(
      RunSpec spec,
      Loop loop,
      Store store,
      WorkerStreams streams,
      Pacer pacer,
      Doubts doubts,
      Vitals vitals,
      Runnable afterOutcomes) {
    this.spec = spec;
    this.loop = loop;
    this.store = store;
    this.streams = streams;
    this.pacer = pacer;
    this.doubts = doubts;
    this.vitals = vitals;
    this.intents = new Intents(spec.bank());
    this.afterOutcomes = afterOutcomes;
  }

  /** Notes a version that the store has acknowledged to anyone. */
  void acknowledged(long version) {
    acknowledged = Math.max(acknowledged, version);
  }

  /** Every transfer that is in a round, or is yet to be drawn, can only commit above this. */
  long floor() {
    return sent.isEmpty() ? acknowledged : sent.get(0).floor();
  }

  /** Moves on the rounds that wait for a stream that has stalled, and starts those that are due. */
  void advance() {
    List.copyOf(logging).forEach(this::readIfLogged);
    startRounds();
  }

  private void startRounds() {
    long wait = pacer.nanosUntilDue(loop.nanoTime());
    while (wait == 0 && startRound()) {
      wait = pacer.nanosUntilDue(loop.nanoTime());
    }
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

  private boolean startRound() {
    int size = pacer.roundSize();
    Round round = new Round(spec, size, pacer.chains(), loop.nanoTime());
    for (int turns = 0; turns < streams.size() && round.size() < size; turns++) {
      WorkerStream stream = streams.takeTurn();
      if (stream != null) {
        round.draw(intents, stream, Math.max(spec.slots() / 4, size / streams.size() + 1));
      }
    }
    if (round.size() == 0) {
      return false;
    }
    pacer.started(round.drawnAt(), round.size());
    logging.add(round);
    for (Round.Part part : round.parts()) {
      loop.when(
          part.stream.sync(),
          (ignored, failure) -> {
            part.recorded = failure == null;
            readIfLogged(round);
          });
    }
    return true;
  }

  private void readIfLogged(Round round) {
    if (!round.isLogged() || !logging.remove(round)) {
      return;
    }
    long readAt = loop.nanoTime();
    long[] keys = round.keysToRead(accounts);
    if (keys.length == 0) {
      abandon(round);
      return;
    }
    loop.when(
        store.readLatest(keys),
        (read, failure) -> {
          if (failure == null && read.size() == keys.length) {
            vitals.storeAnswered();
            send(round, read, readAt);
          } else {
            abandon(round);
          }
        });
  }

  private void send(Round round, LatestRows read, long readAt) {
    Transactions batch = round.batch(read, acknowledged);
    int count = batch.size();
    if (count == 0) {
      finish(round, readAt);
      return;
    }
    sent.add(round);
    loop.when(
        store.commit(batch),
        (answers, failure) -> {
          sent.remove(round);
          round.answered(failure == null && answers.size() == count ? answers : new Commits(count));
          finish(round, readAt);
        });
  }

  private void finish(Round round, long readAt) {
    logOutcomes(round);
    long now = loop.nanoTime();
    pacer.finished(round.size(), round.committed() + round.doubtful(), now - readAt, now);
    startRounds();
  }

  private void abandon(Round round) {
    logOutcomes(round);
    pacer.abandoned(round.size(), loop.nanoTime());
    startRounds();
  }

  private void logOutcomes(Round round) {
    acknowledged(round.logOutcomes(doubts));
    for (Round.Part part : round.parts()) {
      loop.when(
          part.stream.sync(),
          (ignored, failure) -> {
            if (failure == null) {
              startRounds();
            } else {
              round.recheck(part, doubts);
            }
          });
    }
    vitals.waited(loop.nanoTime() - round.drawnAt(), round.size() - round.doubtful());
    afterOutcomes.run();
  }
}

package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.WorkerReads;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Transfers that go together: to the log, through one read, and to the store in one batch. The
 * methods are in the order of those steps.
 */
final class Round {
  /** Room beyond its size, for the operations that are to race with its last ones. */
  private static final int FOR_RACES = 3;

  private final Workload source;
  private final long drawnAt;
  private final List<Part> parts = new ArrayList<>();
  private final Receipt[] intents;
  private final Batch batch;

  /** For each intent, its number in the batch. */
  private final int[] transfers;

  private int size;
  private int committed;
  private int inDoubt;

  Round(RunSpec spec, Workload source, int capacity, Sharing sharing, long drawnAt) {
    this.source = source;
    this.drawnAt = drawnAt;
    intents = new Receipt[capacity + FOR_RACES];
    batch = Batch.of(spec.bank(), source, intents.length, sharing);
    transfers = new int[intents.length];
    Arrays.fill(transfers, Batch.NONE);
  }

  /**
   * Draws this many intents of one stream, as far as its slots allow. Only those of one round race,
   * so it does not stop between two that are to. At a low rate it would do so every time.
   */
  void draw(WorkerStream stream, int most) {
    int first = size;
    long id = stream.id();
    int end = (int) Math.min((long) first + most, intents.length - FOR_RACES);
    while (size < intents.length && stream.hasRoom()) {
      Receipt next = source.draw(id, stream.nextSequence());
      if (size >= end && !(size > first && source.racesTheOneBefore(id, next))) {
        break;
      }
      intents[size++] = next;
      stream.take(next);
    }
    if (size > first) {
      parts.add(new Part(stream, first, size));
    }
  }

  /** Appends a part's intents to its stream, and completes when they are on two disks. */
  CompletableFuture<Void> logIntents(Part part) {
    for (int i = part.first; i < part.end; i++) {
      part.stream.intent(intents[i]);
    }
    return part.stream.sync();
  }

  /** Whether waiting longer for the log would gain nothing. */
  boolean isLogged() {
    return parts.stream().allMatch(part -> part.recorded || !part.stream.isOpen());
  }

  /** The rows to read. Only recorded intents go on. */
  long[] keysToRead() {
    for (Part part : parts) {
      if (!part.recorded || part.stream.isSealed()) {
        continue;
      }

      for (int i = part.first; i < part.end; i++) {
        transfers[i] = batch.add(intents[i], part.stream);
      }
    }
    return batch.keysToRead();
  }

  /** The transactions to send. */
  Transactions batch(LatestRows read, SlotWatch slots, WorkerReads reads) {
    return batch.build(read, slots, reads);
  }

  CompletableFuture<Commits> send(Store store, Transactions built) {
    return batch.send(store, built);
  }

  /**
   * What the store's answers mean for each part; a transfer that was not sent is aborted. It
   * changes nothing, so the thread that has the answers may call it.
   */
  List<StreamReplies> replies(Commits answers) {
    List<StreamReplies> replies = new ArrayList<>(parts.size());
    for (Part part : parts) {
      long[] codes = new long[part.end - part.first];
      for (int i = part.first; i < part.end; i++) {
        int transaction = batch.transaction(transfers[i]);
        codes[i - part.first] =
            transaction == Batch.NONE
                ? StreamReplies.ABORTED
                : StreamReplies.code(answers, transaction);
      }
      replies.add(new StreamReplies(part.stream.id(), intents[part.first].sequence(), codes));
    }
    return replies;
  }

  /** Notes which member acknowledged each transfer. */
  void note(Commits answers, long sentAt, Acknowledgements into) {
    for (Part part : parts) {
      short[] members = new short[part.end - part.first];
      for (int i = part.first; i < part.end; i++) {
        int transaction = batch.transaction(transfers[i]);
        boolean acknowledged =
            transaction != Batch.NONE && StreamReplies.code(answers, transaction) >= 0;
        members[i - part.first] =
            acknowledged ? (short) answers.member(transaction) : Acknowledgements.NONE;
      }
      into.add(part.stream.id(), intents[part.first].sequence(), members, sentAt);
    }
  }

  /** Appends every outcome, and hands over the transfers that have no definite one. */
  void logOutcomes(List<StreamReplies> replies, UnknownOutcomes unknowns) {
    for (int p = 0; p < parts.size(); p++) {
      Part part = parts.get(p);
      StreamReplies told = replies.get(p);
      for (int i = 0; i < told.size(); i++) {
        Receipt intent = intents[part.first + i];
        Outcome outcome = told.outcome(i);
        part.stream.replied(intent.sequence(), outcome, told.position(i));
        if (outcome == Outcome.COMMITTED) {
          committed++;
        } else if (outcome == Outcome.UNKNOWN) {
          inDoubt++;
          unknowns.add(new UnknownOutcomes.Unknown(part.stream, told.transfer(i, intent), drawnAt));
        }
      }
    }
  }

  boolean lackedRows() {
    return batch.lackedRows();
  }

  List<Part> parts() {
    return parts;
  }

  int size() {
    return size;
  }

  long drawnAt() {
    return drawnAt;
  }

  int committed() {
    return committed;
  }

  int inDoubt() {
    return inDoubt;
  }

  /** The intents of one stream, from {@code first} up to {@code end}. */
  static final class Part {
    final WorkerStream stream;
    final int first;
    final int end;

    /** Whether they are on two disks. */
    boolean recorded;

    Part(WorkerStream stream, int first, int end) {
      this.stream = stream;
      this.first = first;
      this.end = end;
    }
  }
}

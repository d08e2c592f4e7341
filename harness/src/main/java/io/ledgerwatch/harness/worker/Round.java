package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Intents;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.RunSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Transfers that go together: to the log, through one read, and to the store in one batch. The
 * methods are in the order of those steps.
 */
final class Round {
  private final int slots;
  private final long drawnAt;
  private final List<Part> parts = new ArrayList<>();
  private final Receipt[] intents;
  private final Batch batch;

  /** For each intent, its number in the batch. */
  private final int[] transfers;

  private int size;
  private Commits answers = new Commits(0);
  private long floor;
  private int committed;
  private int doubtful;

  Round(RunSpec spec, int capacity, boolean chains, long drawnAt) {
    this.slots = spec.slots();
    this.drawnAt = drawnAt;
    intents = new Receipt[capacity];
    batch = new Batch(capacity, spec.bank().total(), chains);
    transfers = new int[capacity];
    Arrays.fill(transfers, Batch.NONE);
  }

  /** Draws and appends up to this many intents of one stream, as far as its slots allow. */
  void draw(Intents source, WorkerStream stream, int most) {
    int first = size;
    long id = stream.id();
    while (size - first < most && size < intents.length && stream.hasRoom()) {
      intents[size] = source.draw(id, stream.nextSequence());
      stream.intent(intents[size++]);
    }
    if (size > first) {
      parts.add(new Part(stream, first, size));
    }
  }

  /** Whether waiting longer for the log would gain nothing. */
  boolean isLogged() {
    return parts.stream().allMatch(part -> part.recorded || !part.stream.isOpen());
  }

  /** The rows to read. Only recorded intents go on. */
  long[] keysToRead(Long2LongHashMap scratch) {
    scratch.clear();
    for (Part part : parts) {
      if (!part.recorded || part.stream.isSealed()) {
        continue;
      }
      long id = part.stream.id();
      for (int i = part.first; i < part.end; i++) {
        long slotKey = Streams.slotKey(id, intents[i].sequence(), slots);
        transfers[i] = batch.add(intents[i], slotKey, scratch);
      }
    }
    return batch.keysToRead();
  }

  /**
   * The transactions to send.
   *
   * @param acknowledged a version that the store has acknowledged, so they can only commit above it
   */
  Transactions batch(LatestRows read, long acknowledged) {
    floor = acknowledged;
    return batch.build(read);
  }

  void answered(Commits commits) {
    answers = commits;
  }

  /** Appends every outcome, hands over those in doubt, and returns the highest exact version. */
  long logOutcomes(Doubts doubts) {
    long highest = 0;
    for (Part part : parts) {
      for (int i = part.first; i < part.end; i++) {
        long sequence = intents[i].sequence();
        switch (status(i)) {
          case COMMITTED -> {
            committed++;
            highest = Math.max(highest, version(i));
            part.stream.outcome(sequence, Outcome.COMMITTED, version(i));
          }
          case REFUSED -> part.stream.outcome(sequence, Outcome.ABORTED, 0);
          case COMMITTED_BY -> {
            committed++;
            doubts.add(doubt(part, i, Doubts.Kind.VERSION, Outcome.COMMITTED));
          }
          case UNKNOWN -> {
            doubtful++;
            part.stream.outcome(sequence, Outcome.UNKNOWN, 0);
            doubts.add(doubt(part, i, Doubts.Kind.OUTCOME, Outcome.UNKNOWN));
          }
        }
      }
    }
    return highest;
  }

  /** Hands over the store's definite answers for a part whose stream was sealed without them. */
  void recheck(Part part, Doubts doubts) {
    for (int i = part.first; i < part.end; i++) {
      if (status(i) == Commits.Status.COMMITTED) {
        doubts.add(doubt(part, i, Doubts.Kind.UNLOGGED, Outcome.COMMITTED));
      } else if (status(i) == Commits.Status.REFUSED && transaction(i) != Batch.NONE) {
        doubts.add(doubt(part, i, Doubts.Kind.UNLOGGED, Outcome.ABORTED));
      }
    }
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

  long floor() {
    return floor;
  }

  int committed() {
    return committed;
  }

  int doubtful() {
    return doubtful;
  }

  private Commits.Status status(int i) {
    if (transaction(i) == Batch.NONE) {
      return Commits.Status.REFUSED;
    }
    // The ledger check may have passed the floor, so a version that low must be asked of the slot.
    Commits.Status status = answers.status(transaction(i));
    boolean impossible = status == Commits.Status.COMMITTED && version(i) <= floor;
    return impossible ? Commits.Status.COMMITTED_BY : status;
  }

  private int transaction(int i) {
    return batch.transaction(transfers[i]);
  }

  private long version(int i) {
    return answers.version(transaction(i));
  }

  private Doubts.Doubt doubt(Part part, int i, Doubts.Kind kind, Outcome outcome) {
    Receipt intent = intents[i];
    Transfer told =
        new Transfer(
            part.stream.id(),
            intent.sequence(),
            intent.from(),
            intent.to(),
            intent.amount(),
            outcome,
            outcome == Outcome.COMMITTED ? version(i) : 0,
            false);
    return new Doubts.Doubt(kind, part.stream, told, floor, drawnAt);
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

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.RunSpec;
import java.util.Optional;

/** Bounds the cost of reading: at a high rate, each step looks at one slice of a partition. */
final class Slices {
  /** Up to this many commits a second, every row that is written is read on every copy. */
  private static final long FULL_RATE = 64_000;

  /** A run that is not paced has no time to spare, however slow its store is. */
  private static final int AT_TOP_SPEED = 32;

  /** A reader that takes over lists up to two seconds at once, and a transfer has three rows. */
  private static final int CHANGES_PER_RATE = 8;

  private static final int LEAST_CHANGES = 1 << 16;

  private final int count;
  private final int mostChanges;
  private final KeyRange accounts;
  private final KeyRange slots;

  /** A reader that is {@code strained} reads no more than at top speed. */
  Slices(RunSpec spec, boolean strained) {
    long wanted = (spec.rate() - 1) / FULL_RATE + 1;
    count =
        spec.rate() == 0 || strained ? AT_TOP_SPEED : (int) Math.min(wanted * wanted, AT_TOP_SPEED);
    mostChanges =
        count > 1 ? LEAST_CHANGES : (int) Math.max(LEAST_CHANGES, CHANGES_PER_RATE * spec.rate());
    accounts = spec.bank().keys();
    long end = Streams.slotKeys(Streams.id(spec.workers(), 0)).from();
    slots = new KeyRange(Keys.of(Keys.RECEIPTS, 0), end);
  }

  /** Whether the run can afford to read every row that it writes. */
  boolean areWhole() {
    return count == 1;
  }

  /** Where a list of changes is cut. A copy that catches up lists more than is worth reading. */
  int mostChanges() {
    return mostChanges;
  }

  /** The keys of a partition that a step looks at. */
  KeyRange of(KeyRange partition, long step) {
    Optional<KeyRange> used = partition.intersect(accounts).or(() -> partition.intersect(slots));
    if (count == 1 || used.isEmpty()) {
      return partition;
    }
    long size = used.get().to() - used.get().from();
    long width = (size - 1) / count + 1;
    long from = used.get().from() + step % ((size - 1) / width + 1) * width;
    return new KeyRange(from, Math.min(from + width, used.get().to()));
  }
}

package io.ledgerwatch.audit;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that a run's streams may have: those above one, and up to another.
 *
 * @param seen the highest that any stream is known to have had, or null. A log that may have gone
 *     back grants none up to it
 */
public record EpochRange(int above, int through, @Nullable Integer seen) {
  public static final EpochRange ALL = new EpochRange(0, Streams.MAX_EPOCH);

  /** Keeps the names of streams short, and leaves room for hundreds of runs. */
  private static final int MAX_SKIPPED = 4096;

  public EpochRange(int above, int through) {
    this(above, through, null);
  }

  /**
   * The widest range with none of these epochs. It starts at random, as a backup or a queue may
   * hold the receipts of a run that no copy shows now.
   */
  public static EpochRange avoiding(BitSet taken, long random) {
    EpochRange widest = new EpochRange(0, 0);
    for (int free = taken.nextClearBit(1); free <= Streams.MAX_EPOCH; ) {
      int next = taken.nextSetBit(free);
      int end = next < 0 ? Streams.MAX_EPOCH + 1 : next;
      widest = end - free > widest.size() ? new EpochRange(free - 1, end - 1) : widest;
      free = taken.nextClearBit(end);
    }
    int skipped = Math.floorMod(random, Math.min(MAX_SKIPPED, 1 + widest.size() / 4));
    return new EpochRange(widest.above + skipped, widest.through);
  }

  /**
   * For a store that outlives its runs, where no follower has slots to avoid. A backup may hold an
   * earlier run's receipts, so each run starts where its number says.
   */
  public static EpochRange ofRun(long number) {
    return new EpochRange(Math.floorMod(Hash.key(number), 16 * MAX_SKIPPED), Streams.MAX_EPOCH);
  }

  public EpochRange having(int highestSeen) {
    return new EpochRange(above, through, highestSeen);
  }

  public int size() {
    return through - above;
  }
}

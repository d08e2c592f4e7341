package io.ledgerwatch.audit.capture;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Some of the slices into which one copy's versions of a window are cut.
 *
 * @param ends the last version of each slice but the last, in order
 * @param chosen a bit for each slice
 */
public record Versions(List<Long> ends, long chosen) {
  public static final int SLICES = Long.SIZE;
  public static final Versions ALL = new Versions(List.of(), -1);

  /** Cuts the versions above one and up to another into equal slices, and chooses none. */
  public static Versions cut(long after, long through) {
    long width = 1 + Math.max(0, through - after - 1) / SLICES;
    return new Versions(
        LongStream.range(1, SLICES).map(slice -> after + slice * width).boxed().toList(), 0);
  }

  /** A version that the store should not have listed counts with the nearest slice. */
  public int slice(long version) {
    if (ends.isEmpty()) {
      return 0;
    }
    int at = Collections.binarySearch(ends, version);
    return at >= 0 ? at : -at - 1;
  }

  public boolean has(long version) {
    return (chosen >>> slice(version) & 1) != 0;
  }
}

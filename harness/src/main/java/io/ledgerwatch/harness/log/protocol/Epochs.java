package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.audit.Streams;

/**
 * How epochs are shared out. Each pair of log nodes in a group owns every n-th epoch of every
 * worker, and grants them in rising order. An id can come twice only if both nodes of its pair
 * forget it, and the id tells which group holds the stream.
 */
public record Epochs(int groups) {
  private static final int PAIRS = 3;

  public int group(long stream) {
    return index(stream) / PAIRS;
  }

  /** The first id above an epoch that belongs to two nodes of a group, numbered 0 to 2. */
  public long next(int worker, int group, int first, int second, int aboveEpoch, int lastEpoch) {
    int index = group * PAIRS + first + second - 1;
    int epoch = aboveEpoch + 1 + Math.floorMod(index - aboveEpoch, groups * PAIRS);
    if (epoch > lastEpoch) {
      throw new IllegalStateException("worker " + worker + " has used up its stream ids");
    }
    return Streams.id(worker, epoch);
  }

  private int index(long stream) {
    return (Streams.epoch(stream) - 1) % (groups * PAIRS);
  }
}

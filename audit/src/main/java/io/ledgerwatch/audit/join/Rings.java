package io.ledgerwatch.audit.join;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.SlotTallier;
import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/** What each slot of a join's streams has reached, as far as that join has seen it. */
final class Rings {
  private static final long UNSEEN = -1;

  private final long hashKey;
  private final int size;
  private final Long2ObjectHashMap<long[]> rings = new Long2ObjectHashMap<>();
  private long added;
  private long blind;

  Rings(long hashKey, int size, Join.State from) {
    this.hashKey = hashKey;
    this.size = size;
    added = from.slots().added();
    blind = from.slots().blind();
    from.streams()
        .forEach(
            (stream, floor) -> {
              long used = floor.sequence() + (long) Long.SIZE * floor.shown().length;
              Arrays.fill(ring(stream), 0, (int) Math.min(size, used), UNSEEN);
            });
  }

  /** Takes a committed transfer. One of a gap may come after a later one of its slot. */
  void commit(long stream, long sequence) {
    long[] ring = ring(stream);
    int slot = Streams.slot(sequence, size);
    long was = ring[slot];
    if (was == UNSEEN) {
      blind += Hash.mix(Hash.mix(hashKey, stream), sequence);
    } else if (was <= sequence) {
      long key = Streams.slotKey(stream, sequence, size);
      added +=
          SlotTallier.fingerprint(hashKey, key, sequence + 1)
              - SlotTallier.fingerprint(hashKey, key, was);
    }
    ring[slot] = Math.max(was, sequence + 1);
  }

  void retire(long stream) {
    rings.remove(stream);
  }

  SlotSum sum() {
    return new SlotSum(added, blind);
  }

  private long[] ring(long stream) {
    long[] ring = rings.get(stream);
    if (ring == null) {
      ring = new long[size];
      rings.put(stream, ring);
    }
    return ring;
  }
}

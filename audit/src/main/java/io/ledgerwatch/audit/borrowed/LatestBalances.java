package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.audit.Hash;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The last balances that a large bank's accounts have had, which are those that a pipeline repeats
 * when it restarts. They are few enough to hand on to the next auditor. Not thread-safe.
 */
final class LatestBalances {
  /** At five bytes each, about as much as the bounds that they travel with. */
  static final int KEPT = 1 << 15;

  private static final int BYTES = 5;

  /** Their hashes, the oldest first. A made-up balance has one of them once in 33 million. */
  private final Set<Long> hashes = new LinkedHashSet<>();

  void had(long account, long balance) {
    add(hash(account, balance));
  }

  boolean has(long account, long balance) {
    return hashes.contains(hash(account, balance));
  }

  String packed() {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES * hashes.size());
    hashes.forEach(hash -> bytes.put((byte) (hash >> Integer.SIZE)).putInt(hash.intValue()));
    return Base64.getEncoder().encodeToString(bytes.array());
  }

  void addAll(String packed) {
    for (ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(packed));
        bytes.hasRemaining(); ) {
      add((long) bytes.get() << Integer.SIZE | Integer.toUnsignedLong(bytes.getInt()));
    }
  }

  private void add(long hash) {
    hashes.remove(hash);
    hashes.add(hash);
    if (hashes.size() > KEPT) {
      hashes.remove(hashes.iterator().next());
    }
  }

  private static long hash(long account, long balance) {
    return Hash.mix(Hash.mix(0, account), balance) >> (Long.SIZE - Byte.SIZE * BYTES);
  }
}

package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.audit.Hash;
import org.agrona.collections.LongHashSet;

/** Exactly which balances the accounts have had of late. Not thread-safe. */
final class RecentBalances {
  /** Between one and two times so many are kept, in up to 8 MiB. */
  private static final int KEPT = 1 << 18;

  /** About half a minute. */
  private static final int HEARTBEATS_AFTER_A_GAP = 120;

  private LongHashSet newer = new LongHashSet();
  private LongHashSet older = new LongHashSet();
  private long lastHeartbeat;
  private int heartbeatsOwed;

  void had(long account, long balance) {
    newer.add(Hash.mix(Hash.mix(0, account), balance));
    if (newer.size() == KEPT) {
      older = newer;
      newer = new LongHashSet();
    }
  }

  /** Takes a heartbeat's position, which may have been given before. */
  void heartbeat(long position) {
    heartbeatsOwed = Math.max(0, heartbeatsOwed - (position > lastHeartbeat ? 1 : 0));
    lastHeartbeat = position > lastHeartbeat ? position : lastHeartbeat;
  }

  /** Notes a stretch of history that is not read. */
  void skip() {
    heartbeatsOwed = HEARTBEATS_AFTER_A_GAP;
  }

  boolean mayHaveHad(long account, long balance) {
    return heartbeatsOwed > 0 || surelyHad(account, balance);
  }

  boolean surelyHad(long account, long balance) {
    long hash = Hash.mix(Hash.mix(0, account), balance);
    return newer.contains(hash) || older.contains(hash);
  }
}

package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.reads.BalanceChange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The changes of balances that a node's readers have seen, until the audit has verified their
 * windows. Each is sent to the leader at once, and to every new leader. It is sent a last time when
 * it is verified, since the first message may have been lost.
 *
 * <p>Any of them may turn out to be a wrong read, so they are on the node's disk too. They are far
 * too many for the facts. Thread-safe.
 */
public final class UnjudgedChanges {
  /** Where they outlive the process. */
  public interface Disk {
    List<BalanceChange> load();

    void append(List<BalanceChange> more);

    void replace(List<BalanceChange> all);
  }

  /** Minutes of reading. The load pauses before the audit falls that far behind. */
  private static final int MAX_KEPT = 200_000;

  static final int MAX_IN_A_MESSAGE = 4096;

  private final Set<BalanceChange> kept = new LinkedHashSet<>();
  private final Set<BalanceChange> unsent = new LinkedHashSet<>();
  private final Disk disk;
  private long onDisk;
  private long verified;

  UnjudgedChanges(Disk disk) {
    this.disk = disk;
    kept.addAll(disk.load());
    unsent.addAll(kept);
    rewrite();
  }

  synchronized void add(List<BalanceChange> seen) {
    if (!seen.isEmpty() && Math.max(kept.size(), unsent.size()) < MAX_KEPT) {
      disk.append(seen);
      onDisk += seen.size();
      kept.addAll(seen);
      unsent.addAll(seen);
    }
  }

  synchronized void sendAgain() {
    unsent.addAll(kept);
  }

  synchronized List<BalanceChange> take(long verifiedWindow) {
    if (verifiedWindow > verified) {
      verified = verifiedWindow;
      kept.stream().filter(one -> one.through() <= verified).forEach(unsent::add);
      kept.removeIf(one -> one.through() <= verified);
      if (onDisk > 2L * kept.size()) {
        rewrite();
      }
    }
    List<BalanceChange> taken = unsent.stream().limit(MAX_IN_A_MESSAGE).toList();
    taken.forEach(unsent::remove);
    return taken;
  }

  private void rewrite() {
    disk.replace(List.copyOf(kept));
    onDisk = kept.size();
  }
}

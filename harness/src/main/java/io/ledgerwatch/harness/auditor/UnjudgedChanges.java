package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.JudgedChanges;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The changes of balances that a node's readers have seen, until the facts say that they were
 * judged. Each is sent to the leader at once, unless it is provisional, and to every new leader. A
 * message can be lost, so it is sent again whenever the audit has moved on without it.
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

  private final Map<BalanceChange.Serial, BalanceChange> kept = new LinkedHashMap<>();
  private final Set<BalanceChange.Serial> unsent = new LinkedHashSet<>();
  private final Disk disk;
  private long onDisk;
  private long verified;
  private JudgedChanges judged = JudgedChanges.NONE;

  UnjudgedChanges(Disk disk) {
    this.disk = disk;
    disk.load().forEach(this::keep);
    rewrite();
  }

  /** Takes new changes, or the final form of provisional ones. */
  synchronized void add(List<BalanceChange> seen) {
    List<BalanceChange> open = seen.stream().filter(one -> !judged.has(one.serial())).toList();
    if (!open.isEmpty() && kept.size() < MAX_KEPT) {
      disk.append(open);
      onDisk += open.size();
      open.forEach(this::keep);
    }
  }

  synchronized void sendAgain() {
    kept.values().forEach(this::sendIfDue);
  }

  synchronized List<BalanceChange> take(long verifiedWindow, JudgedChanges judgedNow) {
    if (!judgedNow.equals(judged)) {
      judged = judgedNow;
      kept.keySet().removeIf(judged::has);
      if (onDisk > 2L * kept.size()) {
        rewrite();
      }
    }
    if (verifiedWindow > verified) {
      verified = verifiedWindow;
      kept.values().stream().filter(one -> one.through() <= verified).forEach(this::sendIfDue);
    }
    unsent.retainAll(kept.keySet());
    List<BalanceChange> taken = unsent.stream().limit(MAX_IN_A_MESSAGE).map(kept::get).toList();
    taken.forEach(one -> unsent.remove(one.serial()));
    return taken;
  }

  private void keep(BalanceChange one) {
    kept.put(one.serial(), one);
    sendIfDue(one);
  }

  private void sendIfDue(BalanceChange one) {
    if (!one.provisional() || one.through() <= verified) {
      unsent.add(one.serial());
    }
  }

  private void rewrite() {
    disk.replace(List.copyOf(kept.values()));
    onDisk = kept.size();
  }
}

package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The latest reigns that any member has shown, by which positions are named. Thread-safe. */
public final class Reigns {
  private static final int MOST = 64;

  private final Set<Reign> known = new LinkedHashSet<>();

  /** Notes the reign of a source, whose commits may all be lost with it. */
  public void note(MemberRole role) {
    if (role.writable() && !role.inGroup()) {
      GtidSet with = role.executed().copy();
      Gtid next = new Gtid(role.origin(), with.firstLacking(new Gtid(role.origin(), 1)));
      with.add(next);
      note(Reign.of(next, with.size()));
    }
  }

  synchronized void note(Reign reign) {
    if (known.add(reign) && known.size() > MOST) {
      known.remove(known.iterator().next());
    }
  }

  /** False for a position between two commits. */
  public static boolean mayBeCommit(long position) {
    return position > 0 && position % 2 == 0 && Reign.count(position - 1) == Reign.count(position);
  }

  /** Empty unless just one reign fits. */
  public synchronized Optional<Gtid> at(long position) {
    List<Gtid> fitting = known.stream().flatMap(reign -> reign.at(position).stream()).toList();
    return fitting.size() == 1 ? Optional.of(fitting.get(0)) : Optional.empty();
  }
}

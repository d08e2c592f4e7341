package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitEvents;
import io.ledgerwatch.mariadb.binlog.CommitOrder;
import io.ledgerwatch.mariadb.binlog.CommitReader.Change;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import io.ledgerwatch.mariadb.binlog.Doubt;
import io.ledgerwatch.mariadb.binlog.Gtid;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Counts a binlog's commits, in a group's order if it has one. */
final class GtidOrder implements CommitOrder {
  /** A place is kept for every this many commits. */
  private static final int SPACING = 1000;

  private final GroupNumbers group;
  private final LongSupplier nanoTime;

  /** By origin, as a group that is formed again may have another name. Empty outside a group. */
  private final Map<String, GroupSorter<Logged>> sorters = new LinkedHashMap<>();

  private final Notes notes;
  private final long after;
  private GtidSet counted;

  /** How many of those are still to come in the stream, because they are behind their turn. */
  private long behind;

  /** The commit that an earlier feed saw where this one begins, until this one has seen it too. */
  private @Nullable Gtid expected;

  /** The server that made the commit being read. */
  private long maker;

  /** Whether two members may have written at once, which leaves no order from there on. */
  private boolean unordered;

  /** The second in which the commit being read was made. */
  private long madeAt;

  private String file;
  private boolean afterRestart;
  private boolean passingOver;
  private @Nullable Reign reign;

  /** What it asks of its binlog, and what it learns for later feeds. */
  interface Notes {
    GtidPlace startOf(String file);

    /** The second in which the member's table of markers was last made, or 0. */
    long loadedAt();

    /** Asks the member what {@link GroupNumbers#areUnordered} tells. */
    boolean isGroupUnordered();

    /** Asks the member for the origin that its group gives to commits now. */
    String groupOrigin();

    void place(GtidPlace place);

    void forgetPlaces();

    void reign(Reign reign);

    /** A commit that may write to the run's tables, and whose rows the binlog does not give. */
    void lacksRows(long position, Unread commit);

    /** A commit with a statement that a view, trigger or function may have led to those tables. */
    void hasStatements(long position, Gtid gtid);
  }

  /** {@code isEdit} is {@link CommitEvents#isEditWithoutRows}. */
  record Unread(Gtid gtid, Doubt doubt, boolean isEdit) {}

  private record Logged(
      Gtid gtid, List<Change> changes, @Nullable Unread unread, boolean hasStatements) {}

  GtidOrder(GtidPlace start, long after, GroupNumbers group, Notes notes, LongSupplier nanoTime) {
    this.after = after;
    this.group = group;
    this.notes = notes;
    this.nanoTime = nanoTime;
    counted = group.filled(start.before());
    behind = counted.size() - start.before().size();
    expected = start.first();
    file = start.file();
    afterRestart = start.afterRestart();
  }

  @Override
  public long delivered() {
    return after;
  }

  @Override
  public long completeThrough(long position) {
    return Reign.end(Reign.count(position));
  }

  /**
   * Each file says what came before it, so a commit that the stream left out, or a crash cut short,
   * shows here.
   */
  @Override
  public void rotated(String next, boolean madeUp) {
    if (next.equals(file)) {
      return;
    }
    requireExpected(null);
    GtidPlace start = notes.startOf(next);
    file = next;
    afterRestart |= start.afterRestart();
    if (start.before().size() != counted.size() - behind + held()) {
      if (start.before().size() < counted.size() - behind && Reign.end(counted.size()) > after) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, file + " goes back");
      }
      counted = group.filled(start.before());
      behind = counted.size() - start.before().size();
      sorters.clear();
      requireNotWanted();
    }
  }

  @Override
  public void lostTrack() {
    if (!passingOver) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, file + " has a commit with no GTID that can be read");
    }
  }

  @Override
  public void failed() {
    if (expected != null) {
      notes.forgetPlaces();
    }
  }

  @Override
  public void madeBy(long serverId, long second) {
    madeAt = second;
    maker = serverId;
  }

  @Override
  public boolean begins(Gtid gtid, long offset) {
    requireExpected(gtid);
    if (afterRestart && counted.isSkippedBy(gtid)) {
      counted.add(gtid.previous());
      requireNotWanted();
    }
    afterRestart = false;
    if (counted.size() % SPACING == 0 && held() + behind == 0) {
      notes.place(new GtidPlace(file, offset, counted.copy(), false, gtid));
    }
    if (!inGroup() && Reign.end(counted.sizeWith(gtid)) < after) {
      var unused = count(new Logged(gtid, List.of(), null, false));
      passingOver = true;
      return false;
    }
    // A file's first commits may belong before the last of the file before it.
    passingOver = isGroups(gtid) && counted.contains(gtid);
    behind -= passingOver ? 1 : 0;
    return !passingOver;
  }

  @Override
  public List<Commit> ends(Gtid gtid, CommitEvents events) {
    GroupSorter<Logged> sorter =
        inGroup() ? sorters.computeIfAbsent(gtid.origin(), this::newSorter) : null;
    unordered =
        unordered || (sorter != null && sorter.isNewPrimary(maker) && notes.isGroupUnordered());
    Logged commit =
        new Logged(
            gtid,
            events.lacksRows() ? List.of() : events.changes(),
            events
                .doubt()
                .or(() -> Optional.of(Doubt.UNORDERED).filter(any -> unordered))
                .map(why -> new Unread(gtid, why, events.isEditWithoutRows()))
                .orElse(null),
            events.writesByText());
    if (sorter == null) {
      return count(commit);
    }
    List<Commit> ready = new ArrayList<>();
    for (GroupSorter<Logged> other : sorters.values()) {
      if (!other.equals(sorter)) {
        other.overtake();
        release(other, ready);
      }
    }
    sorter.hold(gtid.number(), maker, commit);
    release(sorter, ready);
    return ready;
  }

  @Override
  public List<Commit> idles() {
    List<Commit> ready = new ArrayList<>();
    sorters.values().forEach(sorter -> release(sorter, ready));
    return ready;
  }

  private GroupSorter<Logged> newSorter(String origin) {
    boolean isName = origin.equals(group.origin()) || origin.equals(notes.groupOrigin());
    return new GroupSorter<>(
        new GroupNumbers(origin, group.hasBlocks()), isName, counted, nanoTime);
  }

  private void release(GroupSorter<Logged> sorter, List<Commit> ready) {
    for (Optional<Logged> next = sorter.next(counted);
        next.isPresent();
        next = sorter.next(counted)) {
      ready.addAll(count(next.get()));
    }
  }

  private int held() {
    return sorters.values().stream().mapToInt(GroupSorter::size).sum();
  }

  private List<Commit> count(Logged commit) {
    if (counted.contains(commit.gtid)) {
      // MariaDB can log a GTID twice. The second has no count, so it bars what follows.
      // But a member that was loaded from a dump rightly applies the commits since that again.
      boolean writes = commit.unread != null || commit.hasStatements || !commit.changes.isEmpty();
      if (writes && madeAt > notes.loadedAt()) {
        notes.lacksRows(
            Reign.end(counted.size()) + 1, new Unread(commit.gtid, Doubt.REPEATED_GTID, true));
      }
      return List.of();
    }
    counted.add(commit.gtid);
    Reign its = Reign.of(commit.gtid, counted.size());
    if (!its.equals(reign)) {
      reign = its;
      notes.reign(its);
    }
    long position = its.position(counted.size());
    if (commit.unread != null) {
      notes.lacksRows(position, commit.unread);
    } else if (commit.hasStatements) {
      notes.hasStatements(position, commit.gtid);
    }
    return completeThrough(position) <= after
        ? List.of()
        : List.of(new Commit(position, position > after ? commit.changes : List.of()));
  }

  /** A binlog that is reset uses the names of its files again. */
  private void requireExpected(@Nullable Gtid found) {
    if (expected != null && !expected.equals(found)) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, file + " was replaced");
    }
    expected = null;
  }

  private boolean inGroup() {
    return !group.equals(GroupNumbers.NO_GROUP);
  }

  private boolean isGroups(Gtid gtid) {
    return gtid.origin().equals(group.origin());
  }

  private void requireNotWanted() {
    if (Reign.end(counted.size()) > after) {
      throw new StoreException(StoreException.Kind.COLLECTED, "commits are missing before " + file);
    }
  }
}

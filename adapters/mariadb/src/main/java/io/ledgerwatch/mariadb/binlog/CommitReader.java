package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.MariadbGtidEventData;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.RotateEventData;
import com.github.shyiko.mysql.binlog.event.XidEventData;
import io.ledgerwatch.api.StoreException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a stream of binlog events into commits: each once, in order. What it cannot deliver, it
 * notes before it delivers a later commit. One thread uses it.
 */
final class CommitReader {
  /** The flag of an event that is in no file. A time of 0 says less: a donor's rotation has it. */
  static final int ARTIFICIAL = 0x20;

  private final Supplier<CommitEvents> gatherers;
  private final long domain;
  private final Map<String, BinlogFile> files = new HashMap<>();
  private final Landmarks landmarks;
  private final Omissions omissions;
  private String file;
  private long expected;
  private long delivered;

  /** Null between commits, and in one that a later file has replaced. */
  private @Nullable Open open;

  /** The position of the last commit in the stream, also if it was passed over. */
  private long previous = -1;

  /** The last commit in the stream that changed the run's tables. */
  private @Nullable Commit anchor;

  /** False from the rotation that names this file until the server sends from it. */
  private boolean opened = true;

  /** Whether the server was shut down at the end of this file. */
  private boolean stopped;

  /** Whether the server crashed since the previous commit. */
  private boolean crashed;

  /** Whether it was stopped since then in any way, or there is no previous commit. */
  private boolean restarted = true;

  /** Whether a file has been taken out of the binlog since then. */
  private boolean fileGone;

  /** Whether the numbers have run on across a crash, and no position stands for the break yet. */
  private boolean breakOwed;

  /** Whether the start or the end of a commit may have gone undecoded since the previous one. */
  private boolean lostTrack;

  record Commit(long position, List<Change> changes) {}

  @SuppressWarnings("ArrayRecordComponent") // Compared by its contents.
  record Change(long key, byte @Nullable [] before, byte @Nullable [] after) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Change that
          && key == that.key
          && Arrays.equals(before, that.before)
          && Arrays.equals(after, that.after);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(key);
    }
  }

  /** The commit that is being read. */
  private record Open(MariadbGtidEventData gtid, String label, CommitEvents events) {
    boolean isStandalone() {
      return (gtid.getFlags() & MariadbGtidEventData.FL_STANDALONE) != 0;
    }
  }

  CommitReader(
      Supplier<CommitEvents> gatherers,
      long domain,
      List<BinlogFile> known,
      Landmarks.Place start,
      long after,
      Landmarks landmarks,
      Omissions omissions) {
    this.gatherers = gatherers;
    this.domain = domain;
    this.landmarks = landmarks;
    this.omissions = omissions;
    known.forEach(each -> files.put(each.name(), each));
    file = start.file();
    expected = start.position();
    delivered = after;
  }

  long delivered() {
    return delivered;
  }

  /** Whether the rows of this table id are needed. */
  boolean reads(long tableId) {
    return open != null && open.events.reads(tableId);
  }

  /** The commit that this event ends, if it ends one. */
  Optional<Commit> accept(Event event) {
    EventData data = event.getData();
    EventHeaderV4 header = event.getHeader();
    if (data instanceof RotateEventData rotate) {
      open = null; // A crash may have cut the last commit short.
      rotate(rotate.getBinlogFilename(), (header.getFlags() & ARTIFICIAL) != 0);
    } else if (data instanceof MariadbGtidEventData gtid) {
      // The library reads the domain as a signed number.
      gtid.setDomainId(Integer.toUnsignedLong((int) gtid.getDomainId()));
      lostTrack |= open != null && !open.events.writes().reach().isEmpty();
      String label = gtid.getDomainId() + "-" + header.getServerId() + "-" + gtid.getSequence();
      boolean counts =
          gtid.getDomainId() != domain || begin(gtid.getSequence(), header.getPosition());
      open = counts ? new Open(gtid, label, gatherers.get()) : null;
    } else if (header.getEventType() == EventType.STOP) {
      stopped = true;
    } else if (header.getEventType() == EventType.UNKNOWN) {
      unreadable();
    } else if (open == null) {
      return Optional.empty();
    } else if (data instanceof XidEventData
        || header.getEventType() == EventType.XA_PREPARE
        || (data instanceof QueryEventData query
            && (open.isStandalone() || Set.of("COMMIT", "ROLLBACK").contains(query.getSql())))) {
      Open ended = open;
      open = null;
      return ended.gtid.getDomainId() == domain ? end(ended) : endLocal(ended);
    } else {
      open.events.accept(data);
    }
    return Optional.empty();
  }

  /** To be called in place of {@link #accept} for an event that cannot be decoded. */
  void unreadable() {
    if (open == null) {
      lostTrack = true;
    } else {
      open.events.unreadable();
    }
  }

  /** A stream that broke before its first commit may have begun at a place that is no more. */
  void failed() {
    if (expected != BinlogFile.NONE) {
      landmarks.forgetPlaces();
    }
  }

  /** The server makes a rotation up when it begins, and when it goes on to the next file. */
  private void rotate(String next, boolean madeUp) {
    if (next.equals(file)) {
      opened = true;
      return;
    }
    BinlogFile known = files.get(next);
    fileGone |=
        !BinlogFile.follows(next, file)
            || (madeUp ? !opened : known != null && !known.head().byRotation())
            || (stopped && known != null && previous >= 0 && known.head().after() > previous);
    restarted |= madeUp || fileGone;
    crashed |= madeUp && !stopped;
    stopped = false;
    file = next;
    opened = madeUp;
  }

  /** Takes the start of a commit of the cluster, and says whether it still stands. */
  private boolean begin(long sequence, long offset) {
    if (expected != BinlogFile.NONE && sequence != expected) {
      throw broken("the binlog was replaced");
    }
    expected = BinlogFile.NONE;
    // If InnoDB recovers no GTID, the numbers go on from the binlog's end whatever InnoDB holds. So
    // numbers that run on across a crash may hide commits that are missing, or are logged twice.
    if (crashed && sequence == previous + 1) {
      if (fileGone) {
        addGap(sequence, sequence, false);
      } else {
        breakOwed = true;
      }
    }
    boolean unbroken = !restarted;
    boolean lost = fileGone;
    boolean unread = lostTrack;
    lostTrack = false;
    crashed = false;
    restarted = false;
    fileGone = false;
    previous = sequence;
    BinlogFile known = files.get(file);
    if (known != null && sequence >= known.limit()) {
      return false;
    }
    if (sequence % Landmarks.SPACING == 0) {
      landmarks.add(new Landmarks.Place(file, offset, sequence));
    }
    if (sequence <= delivered && (known == null || known.first() == BinlogFile.NONE)) {
      throw broken("the binlog went back to position " + sequence);
    }
    // A running server skips the number of a statement that logs nothing, such as DDL with no
    // effect. One that was away may have been sent the rows of those numbers, and not the commits.
    if (sequence > delivered + 1 && unbroken) {
      omissions.add(new Omissions.Blank(delivered + 1, sequence - 1, unread, anchor));
    } else if (sequence > delivered + 1) {
      addGap(delivered + 1, sequence - 1, !lost);
    }
    return true;
  }

  private Optional<Commit> end(Open ended) {
    long position = ended.gtid.getSequence();
    CommitEvents events = ended.events;
    Commit commit = new Commit(position, events.lacksRows() ? List.of() : events.changes());
    anchor = commit.changes().isEmpty() ? anchor : commit;
    // A break hides the commit at its position. Every window ends in a marker, so one that waits
    // for such a commit still falls in the window of the crash.
    if (breakOwed && events.writesOnlyMarkers()) {
      addGap(position, position, true);
      breakOwed = false;
    }
    if (position <= delivered) {
      return Optional.empty();
    }
    if (events.lacksRows() || events.isOthersText()) {
      omissions.add(new Omissions.Blank(position, position, events.lacksRows(), anchor));
    } else {
      omissions.logged(position);
    }
    delivered = position;
    return Optional.of(commit);
  }

  private Optional<Commit> endLocal(Open ended) {
    Writes writes = ended.events.writes();
    if (writes.mayBeLocal(!restarted)) {
      long after = previous >= 0 ? previous : Math.min(expected - 1, delivered);
      omissions.addLocal(after, ended.label, writes.reach());
    }
    return Optional.empty();
  }

  private void addGap(long first, long last, boolean byCrash) {
    omissions.carryLocalsOver(first, last);
    landmarks.addGap(first, last, byCrash);
  }

  private static StoreException broken(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why);
  }
}

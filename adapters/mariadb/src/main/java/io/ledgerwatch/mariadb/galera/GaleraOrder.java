package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitEvents;
import io.ledgerwatch.mariadb.binlog.CommitOrder;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.galera.Omissions.Sign;
import io.ledgerwatch.sql.SqlTable;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows a Galera node's numbers through its crashes. What it cannot deliver, it notes before it
 * delivers a later commit.
 */
final class GaleraOrder implements CommitOrder {
  private final long domain;
  private final Map<String, BinlogFile> files = new HashMap<>();
  private final Landmarks landmarks;
  private final Omissions omissions;
  private String file;
  private long expected;
  private long delivered;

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

  GaleraOrder(
      long domain,
      List<BinlogFile> known,
      Landmarks.Place start,
      long after,
      Landmarks landmarks,
      Omissions omissions) {
    this.domain = domain;
    this.landmarks = landmarks;
    this.omissions = omissions;
    known.forEach(each -> files.put(each.name(), each));
    file = start.file();
    expected = start.position();
    delivered = after;
  }

  @Override
  public long delivered() {
    return delivered;
  }

  @Override
  public void stopped() {
    stopped = true;
  }

  @Override
  public void lostTrack() {
    lostTrack = true;
  }

  @Override
  public boolean begins(Gtid gtid, long offset) {
    return !gtid.isIn(domain) || begin(gtid.number(), offset);
  }

  @Override
  public List<Commit> ends(Gtid gtid, CommitEvents events) {
    return gtid.isIn(domain) ? end(gtid.number(), events) : endLocal(gtid, events);
  }

  /** A stream that broke before its first commit may have begun at a place that is no more. */
  @Override
  public void failed() {
    if (expected != BinlogFile.NONE) {
      landmarks.forgetPlaces();
    }
  }

  /** The server makes a rotation up when it begins, and when it goes on to the next file. */
  @Override
  public void rotated(String next, boolean madeUp) {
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
      omissions.add(
          new Omissions.Blank(
              delivered + 1, sequence - 1, unread ? Sign.OUR_TABLES : Sign.NOTHING, anchor));
    } else if (sequence > delivered + 1) {
      addGap(delivered + 1, sequence - 1, !lost);
    }
    return true;
  }

  private List<Commit> end(long position, CommitEvents events) {
    Commit commit = new Commit(position, events.lacksRows() ? List.of() : events.changes());
    anchor = commit.changes().isEmpty() ? anchor : commit;
    // A break hides the commit at its position. Every window ends in a marker, so one that waits
    // for such a commit still falls in the window of the crash.
    if (breakOwed && events.writesOnlyMarkers()) {
      addGap(position, position, true);
      breakOwed = false;
    }
    if (position <= delivered) {
      return List.of();
    }
    if (events.lacksRows()) {
      omissions.add(new Omissions.Blank(position, position, Sign.OUR_TABLES, anchor));
    } else if (events.isOthersText()) {
      Sign sign = events.writesByText() ? Sign.STATEMENT : Sign.NOTHING;
      omissions.add(new Omissions.Blank(position, position, sign, anchor));
    } else {
      omissions.logged(position);
    }
    delivered = position;
    return List.of(commit);
  }

  private List<Commit> endLocal(Gtid gtid, CommitEvents events) {
    // No other node has its rows, so a statement may have reached any table.
    boolean unknown = events.writesByText() && events.writes().reach().isEmpty();
    if (unknown || events.writes().mayBeLocal(!restarted)) {
      long after = previous >= 0 ? previous : Math.min(expected - 1, delivered);
      omissions.addLocal(
          after,
          gtid.toString(),
          unknown ? EnumSet.allOf(SqlTable.class) : events.writes().reach());
    }
    return List.of();
  }

  private void addGap(long first, long last, boolean byCrash) {
    omissions.carryLocalsOver(first, last);
    landmarks.addGap(first, last, byCrash);
  }

  private static StoreException broken(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why);
  }
}

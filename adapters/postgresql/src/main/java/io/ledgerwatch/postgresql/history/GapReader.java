package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.client.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads commits from the raw WAL, with no slot to say where their transactions began. So it starts
 * with the segment of the first commit, and again further back if it meets one that began earlier.
 * If the primary lacks that WAL, as after it was cloned, another member gives it.
 */
final class GapReader implements AutoCloseable {
  private record Reading(RawWal wal, RawTables tables, RawCommits commits) {}

  private final PostgresServer primary;
  private final WalKeepers keepers;
  private final List<FileListing> listings;
  private final List<PostgresServer> tried = new ArrayList<>();
  private PostgresServer server;
  private @Nullable Reading reading;
  private long complete;

  /** How the last start that was too late fails, if the WAL has no earlier one. */
  private @Nullable Throwable otherwise;

  /** Whether a reading has seen each file take over. Until one has, nothing is given. */
  private boolean filesFound;

  // Numbers of segments: the one to start with, the lowest that was too late, the highest gone.
  private long segment;
  private long tooLate;
  private long gone;
  private long segmentBytes;

  GapReader(PostgresServer primary, WalKeepers keepers, long after) {
    this.primary = primary;
    this.keepers = keepers;
    server = primary;
    complete = after;
    listings = primary.call(PostgresServer.USUAL, on -> FileListing.update(on, primary.layout()));
  }

  /** Every commit up to this LSN has been given. */
  long complete() {
    return complete;
  }

  /** Adds the commits of the server's next message, if it has any. */
  void read(Changes into) throws NotPlain {
    try {
      Reading now = reading == null ? begin() : reading;
      reading = now;
      if (filesFound) {
        give(now, into);
      } else {
        findFiles(now);
      }
    } catch (NotPlain.LateStart e) {
      tooLate = segment;
      otherwise = e.getCause();
      startElsewhere();
    } catch (SQLException e) {
      Optional<String> refusal = PhysicalReplication.refusal(e);
      if (refusal.isPresent()) {
        throw new NotPlain("no other way to be read, as " + refusal.get());
      }
      if (!Slot.walIsGone(e)) {
        throw server.reads().failed(e);
      }
      gone = segment;
      startElsewhere();
    }
  }

  void idle() {
    if (reading != null) {
      reading.wal.idle();
    }
  }

  @Override
  public void close() {
    if (reading != null) {
      reading.wal.close();
      reading = null;
    }
  }

  private void give(Reading now, Changes into) throws SQLException, NotPlain {
    try {
      now.wal.read((lsn, record) -> now.commits.read(lsn, record, into));
    } finally {
      complete = Math.max(complete, now.wal.next() - 1);
    }
  }

  private void findFiles(Reading now) throws SQLException, NotPlain {
    Changes unused = new Changes(1);
    now.wal.read(
        (lsn, record) -> {
          try {
            now.commits.read(lsn, record, unused);
          } catch (NotPlain.Unlisted ignored) {
            // The reading that gives the commits stops there, and a slot may give the rest.
          }
        });
    if (!now.tables.awaitsFiles()) {
      filesFound = true;
      close();
    }
  }

  private Reading begin() throws SQLException, NotPlain {
    RawWal.Format format =
        server
            .call(PostgresServer.USUAL, RawWal.Format::on)
            .orElseThrow(() -> new NotPlain("a format that is not known"));
    if (segmentBytes == 0) {
      segmentBytes = format.segmentBytes();
      segment = complete / segmentBytes;
      tooLate = segment + 1;
    }
    RawTables tables = new RawTables(listings, complete);
    filesFound |= !tables.awaitsFiles();
    return new Reading(
        new RawWal(server, format, segment * segmentBytes),
        tables,
        new RawCommits(tables, complete, format.release(), Horizon.fromAnywhere()));
  }

  /** Doubles the way back until it meets WAL that is gone, and then bisects. */
  private void startElsewhere() throws NotPlain {
    close();
    long way = complete / segmentBytes + 1 - tooLate;
    segment = Math.max(tooLate - Math.max(1, way), (gone + tooLate) / 2);
    if (segment <= gone) {
      if (otherwise instanceof StoreException failure) {
        throw failure;
      }
      tried.add(server);
      server =
          keepers
              .another(primary, tried)
              .orElseThrow(() -> new NotPlain("lost the segments that they need"));
      gone = 0;
      segment = tooLate - 1;
    }
  }
}

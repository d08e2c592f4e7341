package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A promoted standby's commits: from the raw WAL until they reach its new slot, and then from that.
 * No slot says where the transactions that it must give began. So it starts with the segment of the
 * first commit, and again further back if it meets one that began earlier.
 */
final class PromotionFeed implements Feed {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final PostgresServer server;
  private final LongFunction<Feed> fromSlot;
  private final RawWal.Format format;
  private final RawTables tables;
  private @Nullable Reading reading;
  private @Nullable Feed successor;
  private long complete;
  private long lookedAt = System.nanoTime();

  /** Why the raw WAL gives no more; empty while it may. */
  private String obstacle = "";

  // Numbers of segments: the one to start with, the lowest that was too late, the highest gone.
  private long segment;
  private long tooLate;
  private long gone;

  private record Reading(RawWal wal, RawCommits commits) {}

  /** {@code fromSlot} opens the commits above an LSN that the slot has. */
  PromotionFeed(PostgresServer server, long after, LongFunction<Feed> fromSlot) {
    this.server = server;
    this.fromSlot = fromSlot;
    complete = after;
    format =
        server
            .call(PostgresServer.USUAL, RawWal.Format::on)
            .orElseThrow(() -> unread("the format of its WAL is not known"));
    tables =
        server
            .call(PostgresServer.USUAL, connection -> RawTables.on(connection, server.layout()))
            .orElseThrow(() -> unread("the tables are not as they were made"));
    segment = after / format.segmentBytes();
    tooLate = segment + 1;
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    if (successor != null) {
      return successor.next(into);
    }
    if ((!obstacle.isEmpty() || lookIsDue()) && slotHasTheRest()) {
      stopReading();
      successor = fromSlot.apply(complete);
    } else if (obstacle.isEmpty()) {
      read(into);
    } else {
      throw unread(obstacle);
    }
    return complete;
  }

  @Override
  public void idle() {
    if (successor != null) {
      successor.idle();
    } else if (reading != null) {
      reading.wal.idle();
    }
  }

  /** A new feed would only search for its start again. */
  @Override
  public boolean canStick() {
    return successor != null && successor.canStick();
  }

  @Override
  public void close() {
    stopReading();
    if (successor != null) {
      successor.close();
    }
  }

  private void read(Changes into) {
    try {
      Reading now = reading == null ? begin() : reading;
      reading = now;
      try {
        now.wal.read((lsn, record) -> now.commits.read(lsn, record, into));
      } finally {
        complete = Math.max(complete, now.wal.next() - 1);
      }
    } catch (NotPlain.LateStart e) {
      tooLate = segment;
      startElsewhere();
    } catch (NotPlain e) {
      obstacle = "its WAL has " + e.getMessage();
    } catch (SQLException e) {
      if (!Slot.walIsGone(e)) {
        throw server.reads().failed(e);
      }
      gone = segment;
      startElsewhere();
    }
  }

  private Reading begin() throws SQLException {
    return new Reading(
        new RawWal(server, format, segment * format.segmentBytes()),
        new RawCommits(tables, complete, format.release(), Horizon.fromAnywhere()));
  }

  /** Doubles the way back until it meets WAL that is gone, and then bisects. */
  private void startElsewhere() {
    stopReading();
    long way = complete / format.segmentBytes() + 1 - tooLate;
    segment = Math.max(tooLate - Math.max(1, way), (gone + tooLate) / 2);
    if (segment <= gone) {
      obstacle = "the WAL that they need is gone";
    }
  }

  private void stopReading() {
    if (reading != null) {
      reading.wal.close();
      reading = null;
    }
  }

  private boolean lookIsDue() {
    long now = System.nanoTime();
    boolean due = now - lookedAt >= BETWEEN_LOOKS.toNanos();
    lookedAt = due ? now : lookedAt;
    return due;
  }

  private boolean slotHasTheRest() {
    return slotStart().filter(start -> start <= complete + 1).isPresent();
  }

  private Optional<Long> slotStart() {
    return server.call(PostgresServer.USUAL, Slot.of(server.layout())::start);
  }

  /** Until there is a slot, nobody can say where the loss ends. */
  private StoreException unread(String why) {
    return new StoreException(
        slotStart().isPresent() ? StoreException.Kind.COLLECTED : StoreException.Kind.UNAVAILABLE,
        "no replication slot on the promoted server has the commits above %s, and %s"
            .formatted(Lsn.text(complete), why));
  }
}

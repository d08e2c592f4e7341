package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.Origin;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Subscription;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Makes the publication anew once it no longer gives every change to the tables. Any reader may do
 * it, and the first one does. What it missed is read from the raw WAL. Where that lacks it too, a
 * new history begins, so that the audit can go on to what the tables hold now.
 */
final class Renewal {
  private final PostgresServer primary;
  private final SchemaNames layout;
  private final Publication publication;
  private final Slot slot;

  Renewal(PostgresServer primary) {
    this.primary = primary;
    layout = primary.layout();
    publication = Publication.of(layout);
    slot = Slot.of(layout);
  }

  /** Fails as "collected" unless the history has every change above a version. */
  void requireWhole(long after) {
    requireWhole(after, primary.call(PostgresServer.QUICK, publication.state(layout)::on));
  }

  /** The same, for a caller that has just asked for the publication's state. */
  void requireWhole(long after, Publication.State state) {
    boolean broken = !state.breach().isEmpty();
    if (broken) {
      primary.run(PostgresServer.USUAL, this::logOldRows);
    }
    if (broken && !primary.call(PostgresServer.USUAL, on -> goesOn(on, state))) {
      throw ended(after, state.breach(), Long.MIN_VALUE);
    }
    if (broken) {
      var unusedObstacle = renew(after, state.breach(), Long.MIN_VALUE);
    }
    if (after < state.origin().start()) {
      throw new StoreException(StoreException.Kind.COLLECTED, state.origin().cause());
    }
    if (state.open()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "someone is altering the run's publication "
              + publication.name()
              + ", or loading its tables");
    }
  }

  /**
   * Gives up the history through a commit that cannot be decoded, and gives the failure to throw.
   */
  StoreException undecodable(long version, String cause) {
    return ended(version, cause, version);
  }

  /**
   * {@code CREATE TABLE ... LIKE} copies no replica identity. The listing tells readers that it was
   * missing. A follower's tables are never altered.
   */
  private void logOldRows(Connection on) throws SQLException {
    if (isInUse(on) && !isFollower()) {
      FileListing.update(on, layout);
      new PostgresSchema(layout).logOldRows(on);
    }
  }

  /** Only a follower has the option {@code history}. */
  private boolean isFollower() {
    return primary.options().history().equals("true");
  }

  /** Whether the raw WAL has what the publication has missed. */
  private boolean goesOn(Connection on, Publication.State state) throws SQLException {
    return !hasMoved(on, state.origin())
        && !state.breach().equals(Subscription.RELOADED)
        && isInUse(on)
        && FileListing.now(on, layout).withOldRows;
  }

  private boolean hasMoved(Connection on, Origin last) throws SQLException {
    return last.cluster().isEmpty()
        ? !publication.hasItsSlot().on(on)
        : !last.cluster().equals(Publication.cluster(on));
  }

  private StoreException ended(long known, String cause, long unread) {
    Optional<String> obstacle = renew(known, cause, unread);
    return new StoreException(
        StoreException.Kind.COLLECTED,
        cause + obstacle.map(lack -> "; to begin a new history, a run " + lack).orElse(""));
  }

  /** Gives what the run lacks for that. */
  private Optional<String> renew(long known, String cause, long unread) {
    try {
      return primary.call(
          PostgresServer.USUAL,
          on -> {
            boolean fed = isFedByALiveRun(on);
            new PostgresSchema(layout).begin(on);
            slot.lock(on);
            Publication.State state = publication.state(on, layout);
            boolean lost = state.origin().start() < unread;
            boolean due = lost || !state.breach().isEmpty();
            Optional<String> lack = due ? obstacle(on, fed) : Optional.empty();
            if (due && lack.isEmpty()) {
              begin(on, state.origin(), known, !lost && goesOn(on, state) ? "" : cause);
            }
            Sql.execute(on, "COMMIT");
            return lack;
          });
    } catch (StoreException e) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, cause + "; " + e.getMessage(), e);
    }
  }

  /** The publication goes when the run ends, and nobody would drop a later one. */
  private boolean isInUse(Connection on) throws SQLException {
    return publication.exists(on)
        || new PostgresSchema(layout).mark(on).filter(PostgresSchema.Mark::inUse).isPresent();
  }

  /**
   * A follower's tables get no comment, so once a restore has taken the publication, only the
   * heartbeats show that the run goes on.
   */
  private boolean isFedByALiveRun(Connection on) throws SQLException {
    return isFollower() && !isInUse(on) && new PostgresSchema(layout).getsHeartbeats(on);
  }

  private Optional<String> obstacle(Connection on, boolean fed) throws SQLException {
    if (!fed && !isInUse(on)) {
      return Optional.of(
          isFollower()
              ? "needs its publication, or its heartbeats to arrive there"
              : "needs its publication, or its line in the comment on marker");
    }
    if (!Sql.text(on, "SHOW wal_level").equals(Optional.of("logical"))) {
      return Optional.of("needs wal_level = logical");
    }
    if (publication.isOthers(on)) {
      return Optional.of("needs to own the publication");
    }
    return Publication.canPublish(on, layout) ? Optional.empty() : Optional.of(Publication.NEEDS);
  }

  /**
   * Writers wait for a moment, so no transaction has changes on both sides of the start.
   *
   * @param known any version that the run has had
   * @param cause what ended the history; empty if it goes on
   */
  private void begin(Connection on, Origin last, long known, String cause) throws SQLException {
    boolean moved = hasMoved(on, last);
    long era = last.cluster().isEmpty() ? Lsn.era(known) + (moved ? Lsn.ERA : 0) : last.era();
    String note = moved ? "" : publication.note().on(on);
    Sql.execute(on, "LOCK " + layout.tables() + " IN SHARE MODE");
    FileListing now = FileListing.now(on, layout);
    long start = now.seenAt;
    String listings = cause.isEmpty() ? publication.listings().on(on) : now.toString();
    publication.drop(on);
    String cluster = Publication.cluster(on);
    publication.create(
        on,
        layout,
        isFollower(),
        note,
        cause.isEmpty()
            ? new Origin(cluster, Math.max(era, last.start()), era + start, last.cause())
            : new Origin(cluster, era + start, era + start, cause));
    publication.listings(on, listings);
  }
}

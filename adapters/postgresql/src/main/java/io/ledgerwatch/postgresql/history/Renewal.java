package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.Origin;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Begins a new history where the last is gone for good, so that the audit can go on to what the
 * tables hold now. Any reader may do it, and the first one does.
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

  /** Fails as "collected" unless the publication has given every change above a version. */
  Origin requireWhole(long after) {
    Publication.State state =
        primary.call(PostgresServer.QUICK, on -> publication.state(on, layout));
    if (!state.breach().isEmpty()) {
      throw ended(after, state.breach(), Long.MIN_VALUE);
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
    return state.origin();
  }

  /**
   * Gives up the history through a commit that cannot be decoded, and gives the failure to throw.
   */
  StoreException undecodable(long version, String cause) {
    return ended(version, cause, version);
  }

  private StoreException ended(long known, String cause, long unread) {
    try {
      Optional<String> obstacle =
          primary.call(
              PostgresServer.USUAL,
              on -> {
                new PostgresSchema(layout).begin(on);
                slot.lock(on);
                Publication.State state = publication.state(on, layout);
                boolean due = !state.breach().isEmpty() || state.origin().start() < unread;
                Optional<String> lack = due ? obstacle(on) : Optional.empty();
                if (due && lack.isEmpty()) {
                  begin(on, state.origin(), known, cause);
                }
                Sql.execute(on, "COMMIT");
                return lack;
              });
      return new StoreException(
          StoreException.Kind.COLLECTED,
          cause + obstacle.map(lack -> "; to begin a new history, a run " + lack).orElse(""));
    } catch (StoreException e) {
      return new StoreException(StoreException.Kind.UNAVAILABLE, cause + "; " + e.getMessage(), e);
    }
  }

  /** The publication goes when the run ends, and nobody would drop a later one. */
  private Optional<String> obstacle(Connection on) throws SQLException {
    if (!publication.exists(on)
        && new PostgresSchema(layout).mark(on).filter(PostgresSchema.Mark::inUse).isEmpty()) {
      return Optional.of("needs its publication, or its line in the comment on marker");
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
   */
  private void begin(Connection on, Origin last, long known, String cause) throws SQLException {
    boolean moved =
        last.cluster().isEmpty()
            ? !publication.hasItsSlot(on)
            : !last.cluster().equals(Publication.cluster(on));
    long era = last.cluster().isEmpty() ? Lsn.era(known) + (moved ? Lsn.ERA : 0) : last.era();
    String note = moved ? "" : publication.note(on);
    Sql.execute(on, "LOCK " + layout.tables() + " IN SHARE MODE");
    long start = Lsn.parse(Sql.text(on, "SELECT pg_current_wal_insert_lsn()::text").orElseThrow());
    publication.drop(on);
    publication.create(on, layout, note, era + start, cause);
  }
}

package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * One server's commits, parsed from the WAL as a standby receives it. That takes a tenth of the
 * time of the server's own decoding, and needs no slot of its own. It starts at the restart point
 * of the run's slot, below which no transaction that it must give had written. At anything that is
 * {@link NotPlain} it ends, before it has vouched for that place.
 */
final class RawFeed implements Feed {
  private static final String START =
      """
      SELECT restart_lsn::text, confirmed_flush_lsn::text
      FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NOT NULL""";

  private record Start(long restart, long confirmed) {}

  private final PostgresServer server;
  private final LongConsumer gaveUp;
  private final RawWal wal;
  private final RawCommits commits;
  private final long after;

  private RawFeed(
      PostgresServer server, long after, RawWal wal, RawCommits commits, LongConsumer gaveUp) {
    this.server = server;
    this.after = after;
    this.gaveUp = gaveUp;
    this.wal = wal;
    this.commits = commits;
  }

  /**
   * Empty if the server is not plain, or the tables have got other files since.
   *
   * @param gaveUp told the LSN of what ended it, if that is for the server to decode
   */
  static Optional<Feed> open(PostgresServer server, long after, LongConsumer gaveUp) {
    return server.call(
        PostgresServer.USUAL,
        connection -> {
          List<Start> starts =
              Sql.list(
                  connection,
                  row -> new Start(Lsn.parse(row.getString(1)), Lsn.parse(row.getString(2))),
                  START,
                  server.layout().runName());
          // Asked second, so that any later change to the tables is in the WAL that is read.
          List<FileListing> listings = FileListing.update(connection, server.layout());
          FileListing last = listings.get(listings.size() - 1);
          Optional<RawWal.Format> format = RawWal.Format.on(connection);
          if (last.seenAt > after + 1) {
            gaveUp.accept(last.seenAt);
            return Optional.empty();
          }
          if (!last.withOldRows || format.isEmpty() || starts.isEmpty()) {
            return Optional.empty();
          }
          WalStream.requireKept(starts.get(0).confirmed(), after);
          RawTables tables = new RawTables(listings, after);
          RawCommits commits =
              new RawCommits(tables, after, format.get().release(), Horizon.ofASlot());
          RawWal wal = new RawWal(server, format.get(), starts.get(0).restart());
          return Optional.of(new RawFeed(server, after, wal, commits, gaveUp));
        });
  }

  /** Waits while it works its way from the restart point to the first commit. */
  @Override
  public long next(Changes into) {
    try {
      do {
        wal.read((lsn, record) -> commits.read(lsn, record, into));
      } while (wal.next() <= after);
      return wal.next() - 1;
    } catch (NotPlain e) {
      gaveUp.accept(wal.position());
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "the server must decode its WAL at %s, which has %s"
              .formatted(Lsn.text(wal.position()), e.getMessage()));
    } catch (SQLException e) {
      if (Slot.walIsGone(e)) {
        gaveUp.accept(wal.position());
      }
      throw server.reads().failed(e);
    }
  }

  @Override
  public void idle() {
    wal.idle();
  }

  @Override
  public void close() {
    wal.close();
  }
}

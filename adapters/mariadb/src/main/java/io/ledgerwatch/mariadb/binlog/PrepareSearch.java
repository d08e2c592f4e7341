package io.ledgerwatch.mariadb.binlog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Connections;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Finds the rows of an XA transaction that a feed sees committed, but did not see prepared. It
 * reads the file up to that commit, and then the earlier files, newest first.
 *
 * @param tablesMadeAt gives the second in which the member made the run's tables
 * @param others the members whose binlogs may have the prepare of one of the run's transfers
 */
record PrepareSearch(
    MariaServer server,
    Function<CommitReader.Place, CommitEvents> gatherers,
    LongSupplier tablesMadeAt,
    List<MariaServer> others,
    Database database)
    implements CommitReader.Prepares {
  /** How the binlog spells the id of a transfer's transaction, up to its slot. */
  private static final String OF_A_TRANSFER =
      "X'" + HexFormat.of().formatHex(Binlog.TRANSFERS_XID.getBytes(US_ASCII));

  @Override
  public Map<String, CommitEvents> before(String xid, String file, long offset) {
    Map<String, CommitEvents> found = undecided(file, offset);
    List<String> files = server.once(BinlogFeed.SILENCE, Binlog::files);
    for (int i = files.indexOf(file) - 1; i >= 0 && !found.containsKey(xid); i--) {
      CommitEvents prepared = undecided(files.get(i), Long.MAX_VALUE).get(xid);
      if (prepared != null) {
        found.put(xid, prepared);
      }
    }
    if (!found.containsKey(xid) && xid.startsWith(OF_A_TRANSFER)) {
      // It came with a clone, or its file is purged. The transfer still changes rows here.
      onAnotherMember(xid).ifPresent(prepared -> found.put(xid, prepared));
    } else if (!found.containsKey(xid) && reachesBackToTheTables(files.get(0))) {
      found.put(xid, gatherers.apply(new CommitReader.Place(file, offset)));
    }
    return found;
  }

  /** Fails, so that it is asked again, if only a member that does not answer may have it. */
  private Optional<CommitEvents> onAnotherMember(String xid) {
    StoreException away = null;
    for (MariaServer other : others) {
      try (Connections connections = other.connections(BinlogFeed.SILENCE)) {
        // Its last file keeps growing under load, so each is read only as far as it reaches now.
        List<Map.Entry<String, Long>> files = connections.call(Binlog::sizes);
        for (int i = files.size() - 1; i >= 0; i--) {
          List<CommitEvents> seen = new ArrayList<>();
          read(
              other,
              CommitEvents.forOneFeed(database, connections),
              new Stretch(files.get(i).getKey(), files.get(i).getValue()),
              reader ->
                  Optional.ofNullable(reader.prepared().get(xid))
                      .filter(one -> !seen.contains(one))
                      .ifPresent(seen::add));
          if (!seen.isEmpty()) {
            CommitEvents last = seen.get(seen.size() - 1);
            last.finish();
            return Optional.of(last);
          }
        }
      } catch (StoreException e) {
        away = e;
      }
    }
    if (away != null) {
      throw away;
    }
    return Optional.empty();
  }

  /**
   * If so, a prepare that no file has is older than the run's tables. Or it came with a clone, and
   * the donor's history has its rows.
   */
  private boolean reachesBackToTheTables(String oldest) {
    if (BinlogEvent.fileNumber(oldest) == 1) {
      return true;
    }
    CommitReader none =
        new CommitReader(gatherers, new Stretch(oldest, 0), CommitReader.Prepares.NONE);
    try (BinlogFeed feed = new BinlogFeed(server, oldest, BinlogFeed.FILE_START, none)) {
      return feed.awaitStart() <= tablesMadeAt.getAsLong();
    }
  }

  /** The transactions that a file prepares before an offset, and has not ended by then. */
  private Map<String, CommitEvents> undecided(String file, long offset) {
    return read(server, gatherers, new Stretch(file, offset), reader -> {}).prepared();
  }

  private static CommitReader read(
      MariaServer server,
      Function<CommitReader.Place, CommitEvents> gatherers,
      Stretch stretch,
      Consumer<CommitReader> afterEachEvent) {
    CommitReader reader = new CommitReader(gatherers, stretch, CommitReader.Prepares.NONE);
    EventDecoder decoder = new EventDecoder(reader);
    BinlogDump.Events events =
        event -> {
          var unused = decoder.accept(event);
          afterEachEvent.accept(reader);
          if (stretch.ended) {
            throw new IOException("the search has ended");
          }
        };
    try {
      server.once(
          BinlogFeed.SILENCE,
          connection -> {
            new BinlogDump(stretch.file, BinlogFeed.FILE_START, events).run(connection);
            return true;
          });
    } catch (StoreException e) {
      if (!stretch.ended) {
        throw e;
      }
    }
    return reader;
  }

  /** Asks for the commits of one file that begin before an offset, and delivers none. */
  private static final class Stretch implements CommitOrder {
    private final String file;
    private final long end;
    private boolean ended;

    Stretch(String file, long end) {
      this.file = file;
      this.end = end;
    }

    @Override
    public long delivered() {
      return 0;
    }

    @Override
    public void rotated(String next, boolean madeUp) {
      ended |= !next.equals(file);
    }

    @Override
    public void lostTrack() {}

    @Override
    public boolean begins(Gtid gtid, long offset) {
      ended |= offset >= end;
      return !ended;
    }

    @Override
    public List<Commit> ends(Gtid gtid, CommitEvents events) {
      return List.of();
    }

    @Override
    public List<Commit> idles() {
      ended = true;
      return List.of();
    }
  }
}

package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The WAL of timelines that the primary has left. It comes from members that still stand on one,
 * and from the files in the {@link LogFolder}. Each is parsed as far as it can be: the WAL of a
 * server that was killed ends in a damaged record.
 */
public final class AbandonedWal implements AbandonedLogs, AutoCloseable {
  /** A segment's timeline, and the high and low parts of its number. */
  private static final Pattern SEGMENT = Pattern.compile("[0-9A-F]{24}");

  private static final int READ_BYTES = 1 << 18;

  private final Pool reads = new Pool("abandoned-wal", 1, PostgresServer.QUICK);
  private final Members members;

  public AbandonedWal(Members members) {
    this.members = members;
  }

  @Override
  public CompletableFuture<Void> changes(KeyRange range, long after, Consumer<Changes> pages) {
    return reads.run(
        () -> {
          PostgresServer primary = members.primary();
          Reading reading = new Reading(primary, range, after, pages);
          LogFolder.logs(primary.options().all(), SEGMENT).forEach(reading::fromFiles);
          var unused = Pool.askEach(members.servers(), reading::fromMember);
        });
  }

  @Override
  public void close() {
    reads.close();
  }

  /** Finds the last record before a place that ends a transaction. It has the time of that end. */
  private static final class LastEnd implements WalRecords.Sink {
    private final long before;
    private byte[] last = {};

    LastEnd(long before) {
      this.before = before;
    }

    @Override
    public void accept(long lsn, ByteBuffer record) {
      if (lsn < before && record.get(WalRecords.MANAGER_AT) == RawCommits.XACT) {
        last = new byte[record.limit()];
        record.get(0, last);
      }
    }

    boolean isSameAs(LastEnd other) {
      return last.length > 0 && Arrays.equals(last, other.last);
    }
  }

  /** One question, with what the primary knows of the tables and the timelines. */
  private static final class Reading {
    private final Map<Long, LastEnd> lastEnds = new HashMap<>();
    private final PostgresServer primary;
    private final KeyRange range;
    private final Consumer<Changes> pages;
    private final Lineage lineage;
    private final RawWal.Format format;
    private final List<FileListing> listings;
    private final long era;
    private final long afterLsn;

    Reading(PostgresServer primary, KeyRange range, long after, Consumer<Changes> pages) {
      this.primary = primary;
      this.range = range;
      this.pages = pages;
      lineage = Lineage.of(primary);
      format =
          primary
              .call(PostgresServer.USUAL, RawWal.Format::on)
              .orElseThrow(
                  () ->
                      new StoreException(
                          StoreException.Kind.UNAVAILABLE, "the WAL's format is not known"));
      listings = primary.call(PostgresServer.USUAL, on -> FileListing.update(on, primary.layout()));
      era = primary.call(PostgresServer.QUICK, Publication.of(primary.layout())::origin).era();
      afterLsn = Math.max(listings.get(0).seenAt, after - era);
    }

    /** A timeline begins in a copy of its parent's last segment, and has none of those before. */
    void fromFiles(List<Path> files) {
      Map<Long, Path> byPlace = new HashMap<>();
      files.stream()
          .collect(
              Collectors.groupingBy(file -> namePart(file, 0), TreeMap::new, Collectors.toList()))
          .forEach(
              (timeline, own) -> {
                own.forEach(file -> byPlace.put(placeOf(file), file));
                leftAt(timeline).ifPresent(fork -> readFiles(byPlace, fork));
              });
    }

    /** Says whether the member has any WAL that the primary has left. */
    boolean fromMember(PostgresServer member) {
      long newest = Position.of(member).newest();
      List<Lineage.Stretch> timelines = Lineage.of(member).timelines();
      long fork = leftAt(timelines.get(timelines.size() - 1).id()).orElse(Long.MAX_VALUE);
      if (fork <= newest) {
        readMember(member, fork, newest, commitsFrom(fork));
      }
      return fork <= newest;
    }

    /** Empty for the primary's own timeline, and for one that it left before what is asked for. */
    private OptionalLong leftAt(long timeline) {
      long end =
          lineage.timelines().stream()
              .filter(one -> one.id() == timeline)
              .mapToLong(Lineage.Stretch::end)
              .findFirst()
              .orElse(afterLsn + 1);
      return end <= afterLsn || end == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(end);
    }

    /**
     * The folder may also have the WAL of other clusters, with the same timelines and LSNs. So
     * files count only if they have the very record that ended the primary's last transaction
     * before the fork.
     */
    private void readFiles(Map<Long, Path> byPlace, long fork) {
      long earlier = segmentOf(fork) - format.segmentBytes();
      long start = byPlace.containsKey(earlier) ? earlier : segmentOf(fork);
      WalRecords records = new WalRecords(start, format.segmentBytes());
      WalRecords.Sink commits = commitsFrom(fork);
      LastEnd primarys = lastEnds.computeIfAbsent(fork, this::lastEndOnThePrimary);
      LastEnd own = new LastEnd(fork);
      WalRecords.Sink ifTheSame =
          (lsn, record) -> {
            own.accept(lsn, record);
            if (lsn >= fork && !own.isSameAs(primarys)) {
              throw new NotPlain("the WAL of another cluster");
            }
            commits.accept(lsn, record);
          };
      byte[] bytes = new byte[READ_BYTES];
      for (long place = start; byPlace.containsKey(place); place += format.segmentBytes()) {
        try (InputStream in = Files.newInputStream(byPlace.get(place))) {
          for (int count = in.read(bytes); count > 0; count = in.read(bytes)) {
            records.add(bytes, 0, count, ifTheSame);
          }
        } catch (IOException | NotPlain | StoreException itsEnd) {
          return;
        }
      }
    }

    private LastEnd lastEndOnThePrimary(long fork) {
      LastEnd end = new LastEnd(fork);
      readMember(primary, fork, fork - 1, end);
      return end;
    }

    /** It starts a segment before the fork if it can, as a transaction writes before it commits. */
    private void readMember(PostgresServer member, long fork, long through, WalRecords.Sink sink) {
      for (long start : List.of(segmentOf(fork) - format.segmentBytes(), segmentOf(fork))) {
        try (RawWal wal = new RawWal(member, format, start)) {
          while (wal.next() <= through) {
            wal.read(sink);
          }
          return;
        } catch (NotPlain itsEnd) {
          return;
        } catch (SQLException e) {
          if (!Slot.walIsGone(e)) {
            throw member.reads().failed(e);
          }
        }
      }
    }

    /** A transaction that began before the first record is given in part. */
    private WalRecords.Sink commitsFrom(long fork) {
      RawCommits commits =
          new RawCommits(
              new RawTables(listings, fork - 1), fork - 1, format.release(), Horizon.ofASlot());
      return (lsn, record) -> {
        Changes all = new Changes(0);
        commits.read(lsn, record, all);
        if (all.size() > 0) {
          pass(all);
        }
      };
    }

    private synchronized void pass(Changes all) {
      Changes page = new Changes(1);
      for (int i = 0; i < all.size(); i++) {
        if (range.contains(all.keys().get(i))) {
          page.add(all, i);
        }
      }
      pages.accept(WalHistory.inEra(era, page));
    }

    private long segmentOf(long lsn) {
      return lsn - lsn % format.segmentBytes();
    }

    private long placeOf(Path file) {
      return (namePart(file, 1) << Integer.SIZE) + namePart(file, 2) * format.segmentBytes();
    }

    private static long namePart(Path file, int part) {
      return Long.parseLong(file.getFileName().toString(), 8 * part, 8 * part + 8, 16);
    }
  }
}

package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.GtidTaggedEventData;
import com.github.shyiko.mysql.binlog.event.MariadbGtidEventData;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.RotateEventData;
import com.github.shyiko.mysql.binlog.event.XAPrepareEventData;
import com.github.shyiko.mysql.binlog.event.XidEventData;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.ServerTokens;
import io.ledgerwatch.sql.Connections;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds where commits begin and end in a stream of events. One thread uses it. */
public final class CommitReader {
  /** The flag of an event that is in no file. A time of 0 says less: a donor's rotation has it. */
  public static final int ARTIFICIAL = 0x20;

  /** The flag of an event that a reader need not know, such as the start of encryption. */
  private static final int IGNORABLE = 0x80;

  /** The server writes these statements itself, with the transaction's id in one form. */
  private static final Pattern XA = Pattern.compile("XA (START|END|COMMIT|ROLLBACK) (\\S+).*");

  private final Function<Place, CommitEvents> gatherers;
  private final Prepares earlier;
  private final CommitOrder order;

  /** By their ids, the XA transactions that are neither committed nor rolled back yet. */
  private final Map<String, CommitEvents> prepared = new HashMap<>();

  private String file = "";

  /** The id in the last XA statement. */
  private String xid = "";

  /** Null between commits, and in one that is not needed. */
  private @Nullable Open open;

  /** Whether the open commit ends with its next statement, as DDL does. */
  private boolean standalone;

  public record Commit(long position, List<Change> changes) {}

  @SuppressWarnings("ArrayRecordComponent") // Compared by its contents.
  public record Change(long key, byte @Nullable [] before, byte @Nullable [] after) {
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

  /** Knows the XA transactions that were prepared in commits which a reader has not read. */
  public interface Prepares {
    Prepares NONE = (xid, file, offset) -> Map.of();

    /**
     * Some that are undecided at a place, by their ids. This one is among them, if it is logged.
     */
    Map<String, CommitEvents> before(String xid, String file, long offset);
  }

  /** Where a commit begins. */
  public record Place(String file, long offset) {}

  private record Open(Gtid gtid, Place place, CommitEvents events) {}

  /** The reader of one feed from a server. */
  public static CommitReader of(
      MariaServer server,
      List<MariaServer> others,
      Connections connections,
      Database database,
      CommitOrder order) {
    Function<Place, CommitEvents> gatherers = CommitEvents.forOneFeed(database, connections);
    return new CommitReader(
        gatherers,
        order,
        new PrepareSearch(
            server,
            gatherers,
            () -> ServerTokens.loadedAt(connections, database),
            others,
            database));
  }

  public CommitReader(
      Function<Place, CommitEvents> gatherers, CommitOrder order, Prepares earlier) {
    this.earlier = earlier;
    this.gatherers = gatherers;
    this.order = order;
  }

  /** The file that the last rotation named. */
  String file() {
    return file;
  }

  CommitOrder order() {
    return order;
  }

  Map<String, CommitEvents> prepared() {
    return prepared;
  }

  /** Whether the rows of this table id are needed. */
  boolean reads(long tableId) {
    return open != null && open.events.reads(tableId);
  }

  /** The commits that this event completes. */
  public List<Commit> accept(Event event) {
    return accept(event, OpenedDatabases.ANY);
  }

  /** The same, with the databases that the event's statement may have opened. */
  List<Commit> accept(Event event, Predicate<String> opened) {
    EventHeaderV4 header = event.getHeader();
    switch (header.getEventType()) {
      case ROTATE -> {
        open = null; // A crash may have cut the last commit short.
        RotateEventData rotate = event.getData();
        file = rotate.getBinlogFilename();
        order.rotated(file, (header.getFlags() & ARTIFICIAL) != 0);
      }
      case MARIADB_GTID -> {
        MariadbGtidEventData gtid = event.getData();
        // The library reads the domain as a signed number.
        String origin =
            Integer.toUnsignedLong((int) gtid.getDomainId()) + "-" + header.getServerId() + "-";
        begin(new Gtid(origin, gtid.getSequence()), header);
        standalone = (gtid.getFlags() & MariadbGtidEventData.FL_STANDALONE) != 0;
      }
      case GTID -> begin(event.<GtidEventData>getData().getMySqlGtid(), header);
      case GTID_TAGGED -> begin(event.<GtidTaggedEventData>getData().getMySqlGtid(), header);
      case STOP -> order.stopped();
      case UNKNOWN -> {
        if ((header.getFlags() & IGNORABLE) == 0) {
          unreadable();
        }
      }
      case ANONYMOUS_GTID, PARTIAL_UPDATE_ROWS_EVENT -> unreadable();
      case HEARTBEAT, HEARTBEAT_V2 -> {
        return order.idles();
      }
      default -> {
        return open == null ? List.of() : within(open, event, opened);
      }
    }
    return List.of();
  }

  /** To be called in place of {@link #accept} for an event that cannot be decoded. */
  public void unreadable() {
    if (open == null) {
      order.lostTrack();
    } else {
      open.events.unreadable();
    }
  }

  /** On MySQL, only its first statement tells whether more will follow. */
  private void begin(MySqlGtid gtid, EventHeaderV4 header) {
    String tag = gtid.getTag() == null ? "" : gtid.getTag() + ":";
    begin(new Gtid(gtid.getServerId() + ":" + tag, gtid.getTransactionId()), header);
    standalone = true;
  }

  private void begin(Gtid gtid, EventHeaderV4 header) {
    if (open != null) {
      open.events.finish();
      if (!open.events.writes().reach().isEmpty()) {
        order.lostTrack();
      }
    }
    order.madeBy(header.getServerId(), header.getTimestamp() / 1000);
    Place place = new Place(file, header.getPosition());
    open = order.begins(gtid, place.offset) ? new Open(gtid, place, gatherers.apply(place)) : null;
  }

  private List<Commit> within(Open commit, Event event, Predicate<String> opened) {
    EventData data = event.getData();
    if (data instanceof XAPrepareEventData prepare && !prepare.isOnePhase()) {
      // It has a GTID of its own, but its rows change only with that of its XA COMMIT.
      prepared.put(xid, commit.events);
      return end(commit, gatherers.apply(commit.place));
    }
    if (data instanceof XidEventData || data instanceof XAPrepareEventData) {
      return end(commit, commit.events);
    }
    if (data instanceof QueryEventData query) {
      return statement(commit, query, opened);
    }
    if (event.getHeader().getEventType() == EventType.EXECUTE_LOAD_QUERY) {
      commit.events.loadsAFile();
    }
    commit.events.accept(data, opened);
    return List.of();
  }

  private List<Commit> statement(Open commit, QueryEventData query, Predicate<String> opened) {
    String sql = query.getSql();
    Matcher xa = XA.matcher(sql);
    if (xa.matches()) {
      xid = xa.group(2);
      return xa(commit, xa.group(1));
    }
    if (sql.equals("BEGIN")) {
      standalone = false;
      return List.of();
    }
    if (standalone || sql.equals("COMMIT")) {
      return end(commit, commit.events);
    }
    commit.events.accept(query, opened);
    return sql.equals("ROLLBACK") ? end(commit, commit.events) : List.of();
  }

  private List<Commit> xa(Open commit, String command) {
    standalone = false;
    if (command.equals("ROLLBACK")) {
      prepared.remove(xid);
      return end(commit, gatherers.apply(commit.place));
    }
    if (!command.equals("COMMIT")) {
      return List.of();
    }
    if (!prepared.containsKey(xid)) {
      prepared.putAll(earlier.before(xid, file, commit.place.offset));
    }
    CommitEvents rows = prepared.remove(xid);
    if (rows == null) {
      commit.events.doubt(Doubt.UNKNOWN_PREPARE);
      return end(commit, commit.events);
    }
    return end(commit, rows);
  }

  private List<Commit> end(Open commit, CommitEvents events) {
    open = null;
    events.finish();
    return order.ends(commit.gtid, events);
  }
}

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
import com.github.shyiko.mysql.binlog.event.XidEventData;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds where commits begin and end in a stream of events. One thread uses it. */
public final class CommitReader {
  /** The flag of an event that is in no file. A time of 0 says less: a donor's rotation has it. */
  public static final int ARTIFICIAL = 0x20;

  private final Supplier<CommitEvents> gatherers;
  private final CommitOrder order;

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

  private record Open(Gtid gtid, CommitEvents events) {}

  public CommitReader(Supplier<CommitEvents> gatherers, CommitOrder order) {
    this.gatherers = gatherers;
    this.order = order;
  }

  CommitOrder order() {
    return order;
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
        order.rotated(rotate.getBinlogFilename(), (header.getFlags() & ARTIFICIAL) != 0);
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
      case UNKNOWN, ANONYMOUS_GTID, PARTIAL_UPDATE_ROWS_EVENT -> unreadable();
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
    if (open != null && !open.events.writes().reach().isEmpty()) {
      order.lostTrack();
    }
    open = order.begins(gtid, header.getPosition()) ? new Open(gtid, gatherers.get()) : null;
  }

  private List<Commit> within(Open commit, Event event, Predicate<String> opened) {
    EventData data = event.getData();
    boolean ends =
        data instanceof XidEventData || event.getHeader().getEventType() == EventType.XA_PREPARE;
    if (data instanceof QueryEventData query) {
      String sql = query.getSql();
      if (sql.equals("BEGIN") || sql.startsWith("XA START")) {
        standalone = false;
        return List.of();
      }
      ends = standalone || sql.equals("COMMIT") || sql.equals("ROLLBACK");
    }
    if (event.getHeader().getEventType() == EventType.EXECUTE_LOAD_QUERY) {
      commit.events.loadsAFile();
    }
    if (!ends) {
      commit.events.accept(data, opened);
      return List.of();
    }
    open = null;
    return order.ends(commit.gtid, commit.events);
  }
}

package io.ledgerwatch.mariadb.binlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.shyiko.mysql.binlog.event.DeleteRowsEventData;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.UpdateRowsEventData;
import com.github.shyiko.mysql.binlog.event.WriteRowsEventData;
import io.ledgerwatch.mariadb.binlog.CommitReader.Change;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.SqlTable;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gathers what the events of one commit do to the run's tables. */
public final class CommitEvents {
  /** Text that a commit of rows may have too, as that of {@code CREATE TABLE ... SELECT} does. */
  private static final Pattern DEFINITION = Pattern.compile("(CREATE|DROP|TRUNCATE) ");

  private final Database database;
  private final Shapes shapes;
  private final Map<Long, RowShape> tables = new HashMap<>();
  private final Map<Long, Change> changes = new LinkedHashMap<>();
  private final Writes writes = new Writes();

  /** What the events do to the other fields. That waits for the end, as they may be undone. */
  private final Steps<Runnable> steps = new Steps<>();

  private final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);
  private boolean hasStatements;
  private boolean writesByText;
  private boolean undecoded;
  private boolean finished;

  /** Gives the shape of the rows that follow a table's map, if it can be known. */
  public interface Shapes {
    Optional<RowShape> of(SqlTable table, TableMapEventData map);
  }

  /** A table gets a new id when it is altered, and ids are used again after a restart. */
  private record Mapped(SqlTable table, long id, String types) {}

  public CommitEvents(Database database, Shapes shapes) {
    this.database = database;
    this.shapes = shapes;
  }

  /** Gives one for each commit. They ask the server for a table's columns only once. */
  static Function<CommitReader.Place, CommitEvents> forOneFeed(
      Database database, Connections connections) {
    Map<Mapped, Optional<RowShape>> known = new HashMap<>();
    return place ->
        new CommitEvents(
            database,
            (table, map) ->
                known.computeIfAbsent(
                    new Mapped(
                        table, map.getTableId(), new String(map.getColumnTypes(), ISO_8859_1)),
                    any ->
                        RowShape.of(
                            database.columns(),
                            table,
                            map,
                            new LoggedTablePast(connections, database, table, place))));
  }

  void accept(@Nullable EventData data, Predicate<String> opened) {
    if (data instanceof TableMapEventData map && map.getDatabase().equals(database.name())) {
      database.table(map.getTable()).ifPresent(table -> map(table, map));
    } else if (data instanceof WriteRowsEventData write) {
      write
          .getRows()
          .forEach(row -> add(write.getTableId(), row, write.getIncludedColumns(), false));
    } else if (data instanceof DeleteRowsEventData delete) {
      steps.add(writes::deletion);
      delete
          .getRows()
          .forEach(row -> add(delete.getTableId(), row, delete.getIncludedColumns(), true));
    } else if (data instanceof UpdateRowsEventData update) {
      RowShape shape = tables.get(update.getTableId());
      if (shape == null || !shape.isAmong(update.getIncludedColumns())) {
        return; // A minimal image holds every column that was set.
      }
      for (Map.Entry<Serializable[], Serializable[]> row : update.getRows()) {
        add(update.getTableId(), row.getKey(), update.getIncludedColumnsBeforeUpdate(), true);
        add(update.getTableId(), row.getValue(), update.getIncludedColumns(), false);
      }
    } else if (data instanceof QueryEventData query
        && !steps.follow(query.getSql())
        && opened.test(database.name())) {
      steps.add(() -> statement(query));
    }
  }

  /** Takes the commit's end. Only then does it tell what the commit did. */
  void finish() {
    if (finished) {
      return;
    }
    finished = true;
    steps.kept().forEach(Runnable::run);
    if (undecoded && !writes.reach().isEmpty()) {
      doubt(Doubt.UNDECODED);
    }
  }

  void doubt(Doubt doubt) {
    doubts.add(doubt);
  }

  /** Why its events do not give the changes to the run's tables that it has, or may have. */
  public Optional<Doubt> doubt() {
    return doubts.stream().findFirst();
  }

  /** Takes a {@code LOAD DATA} that is logged as a statement. */
  void loadsAFile() {
    writesByText = true;
    hasStatements = true;
  }

  /** Takes an event that cannot be decoded, and so may be anything. */
  void unreadable() {
    undecoded = true;
  }

  /** Whether rows with this table id are the run's, and can be read. */
  boolean reads(long tableId) {
    return tables.containsKey(tableId);
  }

  public Writes writes() {
    return writes;
  }

  /** Whether it has, or may have, changes to the run's tables that its events do not give. */
  public boolean lacksRows() {
    return !doubts.isEmpty();
  }

  /**
   * Whether another session surely wrote to those tables, and kept the rows out of the binlog. What
   * the reader itself fails to understand says nothing against the server.
   */
  public boolean isEditWithoutRows() {
    return writes.isEdit()
        && (doubts.contains(Doubt.STATEMENT) || doubts.contains(Doubt.PARTIAL_ROW));
  }

  /**
   * Whether only a view, trigger or function could have taken its statements to those tables, or
   * only what could not be decoded.
   */
  public boolean isOthersText() {
    return (hasStatements || undecoded) && writes.reach().isEmpty();
  }

  /** Whether it logged a write as text, which may have reached the run's tables by any way. */
  public boolean writesByText() {
    return writesByText;
  }

  /** Whether it surely changes no balance and no receipt. */
  public boolean writesOnlyMarkers() {
    return !hasStatements && !undecoded && Set.of(SqlTable.MARKER).containsAll(writes.reach());
  }

  /** None for a commit that has changed only columns of the user's own. */
  public List<Change> changes() {
    boolean any =
        changes.values().stream().anyMatch(one -> !Arrays.equals(one.before(), one.after()));
    return any ? List.copyOf(changes.values()) : List.of();
  }

  private void statement(QueryEventData query) {
    if (LoggedStatement.staysInTheSystem(query.getSql())) {
      return;
    }
    LoggedStatement statement = LoggedStatement.of(database, query.getDatabase(), query.getSql());
    writes.statement(statement);
    hasStatements = true;
    writesByText |= !DEFINITION.matcher(query.getSql()).lookingAt();
    if (statement.mayWrite() || !statement.written().isEmpty()) {
      doubt(Doubt.STATEMENT);
    }
  }

  private void map(SqlTable table, TableMapEventData map) {
    steps.add(() -> writes.rows(table));
    shapes
        .of(table, map)
        .ifPresentOrElse(
            shape -> tables.put(map.getTableId(), shape),
            () -> steps.add(() -> doubt(Doubt.UNKNOWN_COLUMNS)));
  }

  private void add(long tableId, Serializable[] image, BitSet included, boolean before) {
    RowShape shape = tables.get(tableId);
    if (shape == null || shape.isHistory(image, included)) {
      return;
    }
    Optional<Map.Entry<Long, byte[]>> read = shape.read(image, included);
    Doubt otherwise = shape.isWithin(included) ? Doubt.UNDECODED : Doubt.PARTIAL_ROW;
    steps.add(
        () ->
            read.ifPresentOrElse(
                row -> change(row.getKey(), row.getValue(), before), () -> doubt(otherwise)));
  }

  /** Keeps a row's first value before, and its last value after. */
  private void change(long key, byte[] value, boolean before) {
    Change first = changes.getOrDefault(key, new Change(key, before ? value : null, null));
    if (!before && first.after() != null) {
      // Ids are unique, so the table had another key then, as one that kept its history has.
      doubt(Doubt.UNKNOWN_COLUMNS);
    }
    changes.put(key, new Change(key, first.before(), before ? null : value));
  }
}

package io.ledgerwatch.mariadb.binlog;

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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gathers what the events of one commit do to the run's tables. */
public final class CommitEvents {
  private static final Pattern CONTROL = Pattern.compile("(SAVEPOINT|ROLLBACK TO|XA) ");

  /** Text that a commit of rows may have too, as that of {@code CREATE TABLE ... SELECT} does. */
  private static final Pattern DEFINITION = Pattern.compile("(CREATE|DROP|TRUNCATE) ");

  private final Database database;
  private final Function<TableMapEventData, List<String>> presentColumns;
  private final Map<Long, RowShape> tables = new HashMap<>();
  private final Map<Long, Change> changes = new LinkedHashMap<>();
  private final Writes writes = new Writes();
  private boolean lacksRows;
  private boolean hasStatements;
  private boolean writesByText;
  private boolean undecoded;

  public CommitEvents(Database database, Function<TableMapEventData, List<String>> presentColumns) {
    this.database = database;
    this.presentColumns = presentColumns;
  }

  /** Gives one for each commit. They ask the server for a table's columns only once. */
  public static Supplier<CommitEvents> forOneFeed(Database database, Connections connections) {
    // A table gets a new id when it is altered.
    Map<Long, List<String>> names = new HashMap<>();
    Function<TableMapEventData, List<String>> present =
        map ->
            names.computeIfAbsent(
                map.getTableId(),
                id -> connections.call(on -> RowShape.present(on, database, map.getTable())));
    return () -> new CommitEvents(database, present);
  }

  void accept(@Nullable EventData data, Predicate<String> opened) {
    if (data instanceof TableMapEventData map && map.getDatabase().equals(database.name())) {
      database.table(map.getTable()).ifPresent(table -> map(table, map));
    } else if (data instanceof WriteRowsEventData write) {
      write
          .getRows()
          .forEach(row -> add(write.getTableId(), row, write.getIncludedColumns(), false));
    } else if (data instanceof DeleteRowsEventData delete) {
      writes.deletion();
      delete
          .getRows()
          .forEach(row -> add(delete.getTableId(), row, delete.getIncludedColumns(), true));
    } else if (data instanceof UpdateRowsEventData update) {
      for (Map.Entry<Serializable[], Serializable[]> row : update.getRows()) {
        add(update.getTableId(), row.getKey(), update.getIncludedColumnsBeforeUpdate(), true);
        add(update.getTableId(), row.getValue(), update.getIncludedColumns(), false);
      }
    } else if (data instanceof QueryEventData query
        && opened.test(database.name())
        && !CONTROL.matcher(query.getSql()).lookingAt()) {
      LoggedStatement statement = LoggedStatement.of(database, query.getDatabase(), query.getSql());
      writes.statement(statement);
      hasStatements = true;
      writesByText |= !DEFINITION.matcher(query.getSql()).lookingAt();
      lacksRows |= statement.mayWrite() || !statement.written().isEmpty();
    }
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
    return lacksRows || (undecoded && !writes.reach().isEmpty());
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

  private void map(SqlTable table, TableMapEventData map) {
    writes.rows(table);
    RowShape.of(database.columns(), table, map, presentColumns)
        .ifPresentOrElse(columns -> tables.put(map.getTableId(), columns), this::unreadable);
  }

  /** Keeps a row's first value before, and its last value after. */
  private void add(long tableId, Serializable[] image, BitSet included, boolean before) {
    RowShape columns = tables.get(tableId);
    if (columns == null) {
      return;
    }
    columns
        .read(image, included)
        .ifPresentOrElse(
            row ->
                changes.merge(
                    row.getKey(),
                    before
                        ? new Change(row.getKey(), row.getValue(), null)
                        : new Change(row.getKey(), null, row.getValue()),
                    (first, last) -> new Change(first.key(), first.before(), last.after())),
            this::unreadable);
  }
}

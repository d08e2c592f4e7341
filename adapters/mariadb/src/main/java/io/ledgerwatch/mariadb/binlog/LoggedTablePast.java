package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.mariadb.binlog.TableChange.Table;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.StartNote;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * A table's past around a place in a binlog, from the statements that altered it. Such a statement
 * says where a column goes and not where it was, so they are followed from the run's start, if the
 * binlog still has that.
 */
record LoggedTablePast(
    Connections connections, Database database, SqlTable table, CommitReader.Place rows)
    implements TablePast {
  private static final int EVENTS_PER_QUERY = 5000;
  private static final String OF_A_COLUMN =
      "\\b(?!\\s+(INDEX|KEY|UNIQUE|PRIMARY|FOREIGN|FULLTEXT|CONSTRAINT|CHECK|PARTITION|DEFAULT)\\b)";
  private static final Pattern ALTERATION =
      Pattern.compile("(?is)\\b(ALTER|RENAME|CREATE)\\b.*?\\bTABLES?\\b");
  private static final Pattern MOVE =
      Pattern.compile(
          "(?is)\\b(RENAME(?!\\s+(INDEX|KEY|COLUMN)\\b)|(CHANGE|MODIFY)\\b.*\\b(FIRST|AFTER))\\b");
  private static final Pattern ADDITION = Pattern.compile("(?i)\\bADD" + OF_A_COLUMN);
  private static final Pattern REMOVAL = Pattern.compile("(?i)\\bDROP" + OF_A_COLUMN);

  /** The alterations before the rows, from the run's start or as far back as the binlog reaches. */
  private record Before(List<String> statements, boolean fromTheStart) {}

  @Override
  public List<Column> now() {
    return connections.call(on -> Column.all(on, database, database.label(table)));
  }

  @Override
  public Optional<StartingColumns> atStart() {
    return table == SqlTable.ACCOUNT
        ? connections.call(on -> StartingColumns.noted(on, database))
        : Optional.empty();
  }

  /** True, too, if the binlog no longer reaches back to the run's start. */
  @Override
  public boolean reorderedBefore() {
    Before before = before();
    return !before.fromTheStart || mayReorder(before.statements);
  }

  @Override
  public Optional<List<String>> orderThen() {
    Before before = before();
    Map<Table, ColumnOrder> known =
        atStart()
            .map(StartingColumns::keys)
            .filter(keys -> before.fromTheStart && !keys.isEmpty())
            .map(keys -> Map.of(name(), new ColumnOrder(keys)))
            .orElse(Map.of());
    return ColumnOrder.after(known, changes(before.statements), name()).map(ColumnOrder::keys);
  }

  @Override
  public Optional<List<Integer>> placesThen(
      List<String> logged, List<Column> now, List<Integer> wanted) {
    return KeptColumns.of(changes(before().statements), changes(since()), name())
        .flatMap(kept -> kept.places(logged, now, wanted));
  }

  @Override
  public boolean reorderedSince() {
    return mayReorder(since());
  }

  private Table name() {
    UnaryOperator<String> spelling = spelling();
    return new Table(spelling.apply(database.name()), spelling.apply(database.label(table)));
  }

  private List<TableChange> changes(List<String> statements) {
    return TableStatement.changes(statements.stream().map(spelling()).toList());
  }

  /** A server may be set to ignore the case of a table's name. */
  private UnaryOperator<String> spelling() {
    String ignores = "SELECT 1 FROM dual WHERE @@lower_case_table_names > 0";
    return connections.call(on -> Sql.text(on, ignores)).isPresent()
        ? LoggedTablePast::lower
        : UnaryOperator.identity();
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  private Before before() {
    List<String> files = connections.call(Binlog::files);
    List<String> between = new ArrayList<>();
    long end = rows.offset();
    for (int i = files.indexOf(rows.file()); i >= 0; i--, end = Long.MAX_VALUE) {
      List<String> statements = alterations(files.get(i), BinlogFeed.FILE_START, end);
      Collections.reverse(statements);
      for (String statement : statements) {
        if (StartNote.COLUMNS.isMadeBy(statement, database)) {
          return new Before(between, true);
        }
        between.add(0, statement);
      }
    }
    return new Before(between, false);
  }

  private List<String> since() {
    List<String> since = alterations(rows.file(), rows.offset(), Long.MAX_VALUE);
    List<String> files = connections.call(Binlog::files);
    for (String file : files.subList(files.indexOf(rows.file()) + 1, files.size())) {
      since.addAll(alterations(file, BinlogFeed.FILE_START, Long.MAX_VALUE));
    }
    return since;
  }

  /** Additions alone keep the order of the other columns, and so do removals alone. */
  boolean mayReorder(List<String> statements) {
    Pattern name =
        Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(database.label(table)) + "(?!\\w)");
    String all = String.join(";", statements.stream().filter(name.asPredicate()).toList());
    // Another column may get the name of the id or of the value.
    Pattern renaming =
        Pattern.compile(
            "(?i)\\b(CHANGE|RENAME\\s+COLUMN)\\b[^,;]*(?<!\\w)(%s|%s)(?!\\w)"
                .formatted(
                    Pattern.quote(database.columns().id(table)),
                    Pattern.quote(database.columns().column(table))));
    return MOVE.matcher(all).find()
        || renaming.matcher(all).find()
        || (ADDITION.matcher(all).find() && REMOVAL.matcher(all).find());
  }

  private List<String> alterations(String file, long from, long to) {
    List<String> found = new ArrayList<>();
    for (long next = from; next < to; ) {
      long offset = next;
      BinlogEvent.Page page =
          connections.call(on -> BinlogEvent.page(on, file, offset, EVENTS_PER_QUERY));
      page.events().stream()
          .filter(event -> event.start() < to && event.type().equals("Query"))
          .map(BinlogEvent::info)
          .filter(ALTERATION.asPredicate())
          .filter(statement -> lower(statement).contains(lower(database.name())))
          .forEach(found::add);
      next = page.next().orElse(to);
    }
    return found;
  }
}

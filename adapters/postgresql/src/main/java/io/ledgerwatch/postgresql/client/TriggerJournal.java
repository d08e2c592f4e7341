package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.jdbc.Access;
import io.ledgerwatch.jdbc.Cuts;
import io.ledgerwatch.jdbc.DialectFile;
import io.ledgerwatch.jdbc.Journal;
import io.ledgerwatch.jdbc.JournalOptions;
import io.ledgerwatch.jdbc.JournalTables;
import io.ledgerwatch.jdbc.RowImages;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A journal that triggers keep, with one row for each changed row. It has what the server really
 * replaced and stored, whoever wrote it and however, and it takes no lock before the write. A
 * commit's id is the highest of its rows', which is drawn after its last write or wait.
 */
public record TriggerJournal(SchemaNames layout, boolean hasGate) implements Journal {
  /** The rows that a transaction writes after this are in no journal row. */
  public static final String FILLING = "SET LOCAL ledgerwatch.filling = on";

  /**
   * It has no index, as it is only ever read whole. Truncating its empty pages would take a lock
   * that ends the standbys' snapshots.
   */
  private static final String TABLES =
      """
      CREATE TABLE %1$s (id bigint GENERATED ALWAYS AS IDENTITY, xid bigint DEFAULT txid_current(),
        kind smallint, row_id bigint, before text, after text) WITH (vacuum_truncate = false);
      CREATE TABLE %2$s (id bigint PRIMARY KEY, previous_id bigint NOT NULL, body text NOT NULL)
        WITH (vacuum_truncate = false);
      ALTER TABLE %2$s ALTER body SET STORAGE EXTERNAL;
      COMMENT ON TABLE %1$s IS %3$s; COMMENT ON TABLE %2$s IS %3$s""";

  /** It is passed only as a transaction commits, so whoever holds it waits for no row or client. */
  private static final String GATE =
      """
    CREATE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(%2$s); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON %3$s INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION %1$s()""";

  /** A transfer has three rows, or up to nine. */
  private static final int MOST_ROWS_OF_A_HEARTBEAT = 120_000;

  private static final int OLDEST_COMMITS = 30_000;

  private static final String COLUMNS = "id, xid, kind, row_id, before, after";

  /** The key of a journal row, unless its id is one that no key can hold. */
  private static final String KEY = "(kind::bigint << 56 | row_id)";

  /** The row of {@link ListingTriggers#end} has no images. */
  private record Entry(long id, long xid, List<RowImages> images) {}

  /** One that is only to be stopped or dropped. */
  public TriggerJournal(SchemaNames layout) {
    this(layout, false);
  }

  public static TriggerJournal of(SchemaNames layout, PostgresOptions options) {
    return new TriggerJournal(
        layout,
        options.all().flag(JournalOptions.FOLLOWED) || !options.subscriber().equals("none"));
  }

  public static Access access(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    TriggerJournal journal = of(SchemaNames.of(options, settings.prefix()), options);
    return new Access(
        journal.tables(),
        journal,
        journal.layout,
        journal.tables().blanks(),
        options.all(),
        endpoint -> PostgresServer.all(settings.at(List.of(endpoint))).get(0)::dialPlainly);
  }

  /** The names have Ledgerwatch's in them, since a team's ledger may have a journal of its own. */
  private JournalTables tables() {
    return new JournalTables(
        DialectFile.bundled("postgresql"),
        layout.schema(),
        table ->
            SchemaNames.quote(layout.schema())
                + (List.of(JournalTables.JOURNAL, JournalTables.CUT).contains(table)
                    ? ".ledgerwatch_"
                    : ".")
                + table);
  }

  /** The three tables must be there. */
  public void create(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        TABLES.formatted(journal(), cuts(), SchemaNames.literal(PostgresSchema.MADE_HERE)));
    String published =
        "SELECT quote_ident(pubname) FROM pg_publication_tables WHERE schemaname = ? AND tablename = 'ledgerwatch_cut'";
    Optional<String> publication = Sql.text(connection, published, layout.schema());
    if (publication.isPresent()) {
      throw new IllegalArgumentException(
          "the publication %s would send the journal's tables on, and a subscriber that lacks them would stop for good; have it name its tables one by one, or choose a store.options.database of its own"
              .formatted(publication.get().replaceAll("\\p{Cntrl}", "?")));
    }
    triggers().create(connection, journal());
    if (hasGate) {
      Sql.execute(connection, GATE.formatted(triggers().function("gate"), gate(), journal()));
    }
    new Cuts(cuts()).begin(connection);
  }

  /** Removes the triggers, and leaves the tables, so that a finding can be looked up. */
  public void stop(Connection connection) throws SQLException {
    if (exists(connection)) {
      triggers().drop(connection);
      Sql.execute(
          connection, "DROP FUNCTION IF EXISTS " + triggers().function("gate") + "() CASCADE");
    }
  }

  /** Removes all of it, if a run has made it. */
  public void drop(Connection connection) throws SQLException {
    if (exists(connection)) {
      stop(connection);
      Sql.execute(connection, "DROP TABLE IF EXISTS " + journal() + ", " + cuts());
    }
  }

  @Override
  public void append(Connection connection, List<RowImages> writes) {
    // The triggers have listed them.
  }

  @Override
  public List<String> take(Connection connection) throws SQLException {
    String closing = hasGate ? ", pg_advisory_xact_lock(" + gate() + ")" : "";
    Sql.execute(connection, "SELECT " + triggers().restore() + closing);
    String extent = "SELECT txid_current() FROM %s HAVING count(*) <= %d";
    long own =
        Sql.text(connection, extent.formatted(journal(), MOST_ROWS_OF_A_HEARTBEAT))
            .map(Long::valueOf)
            .orElseThrow(Journal::tooLong);
    Map<Long, String> lines =
        lines(connection, "DELETE FROM " + journal() + " RETURNING " + COLUMNS);
    lines.remove(own);
    return List.copyOf(lines.values());
  }

  @Override
  public List<String> takeOldest(Connection connection) throws SQLException {
    String oldest =
        "SELECT xid FROM %s GROUP BY xid ORDER BY max(id) LIMIT %d"
            .formatted(journal(), OLDEST_COMMITS);
    String delete = "DELETE FROM %s WHERE %s RETURNING %s";
    return List.copyOf(
        lines(connection, delete.formatted(journal(), among(oldest), COLUMNS)).values());
  }

  @Override
  public List<RowImages> changes(Connection connection, KeyRange range, Set<Long> except)
      throws SQLException {
    String condition = "%s BETWEEN ? AND ?".formatted(KEY);
    return changes(
        rowsWhere(connection, condition, Integer.MAX_VALUE, range.from(), range.to() - 1),
        range::contains,
        except);
  }

  @Override
  public List<RowImages> changes(Connection connection, long[] keys, int most, Set<Long> except)
      throws SQLException {
    String condition = "%s IN (SELECT unnest(?::bigint[]))".formatted(KEY);
    return changes(rowsWhere(connection, condition, most, (Object) keys), key -> true, except);
  }

  @Override
  public Set<Long> numbers(Connection connection) throws SQLException {
    return new HashSet<>(
        Sql.list(connection, row -> row.getLong(1), "SELECT DISTINCT xid FROM " + journal()));
  }

  @Override
  public Map<Long, String> lines(Connection connection, Set<Long> numbers) throws SQLException {
    String select =
        "SELECT %s FROM %s WHERE %s"
            .formatted(COLUMNS, journal(), among("SELECT unnest(?::bigint[])"));
    return lines(
        connection, select, (Object) numbers.stream().mapToLong(Long::longValue).toArray());
  }

  @Override
  public void requireEnded(Connection writer, long number, String line) throws SQLException {
    String ended = "SELECT 1 WHERE txid_visible_in_snapshot(?, txid_current_snapshot())";
    if (Sql.text(writer, ended, number).isEmpty()) {
      throw new StoreException(
          StoreException.Kind.NOT_YET, "the primary has yet to end transaction " + number);
    }
  }

  /** Each claim makes the table anew. */
  @Override
  public String run(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT tableoid FROM " + cuts() + " LIMIT 1").orElse("");
  }

  /** In this form the list is hashed. A join that is planned for an empty journal is a loop. */
  private static String among(String xids) {
    return "(xid IN (" + xids + ")) IS TRUE";
  }

  /** The commits whose rows a statement gives, in the order of their ids. */
  private static Map<Long, String> lines(
      Connection connection, String statement, Object... parameters) throws SQLException {
    Map<Long, List<Entry>> commits = new HashMap<>();
    for (Entry entry : entries(connection, statement, parameters)) {
      commits.computeIfAbsent(entry.xid, any -> new ArrayList<>()).add(entry);
    }
    Map<Long, String> lines = new LinkedHashMap<>();
    commits.values().stream()
        .sorted(Comparator.comparingLong(commit -> commit.get(commit.size() - 1).id))
        .forEachOrdered(
            commit ->
                lines.put(
                    commit.get(0).xid,
                    RowImages.encode(
                        RowImages.net(
                            commit.stream().flatMap(entry -> entry.images.stream()).toList()))));
    return lines;
  }

  private static List<RowImages> changes(
      List<Entry> entries, LongPredicate keys, Set<Long> except) {
    return entries.stream()
        .filter(entry -> !except.contains(entry.xid))
        .flatMap(entry -> entry.images.stream())
        .filter(row -> keys.test(row.key()))
        .toList();
  }

  private List<Entry> rowsWhere(
      Connection connection, String condition, int most, Object... parameters) throws SQLException {
    String select =
        "SELECT %s FROM %s WHERE %s OR row_id NOT BETWEEN 0 AND %d LIMIT %d"
            .formatted(COLUMNS, journal(), condition, Keys.FIRST_STRAY - 1, most);
    return entries(connection, select, parameters);
  }

  private static List<Entry> entries(Connection connection, String statement, Object... parameters)
      throws SQLException {
    List<Entry> entries = Sql.list(connection, TriggerJournal::entry, statement, parameters);
    entries.sort(Comparator.comparingLong(Entry::id));
    return entries;
  }

  private static Entry entry(ResultSet row) throws SQLException {
    if (row.getObject(3) == null) {
      return new Entry(row.getLong(1), row.getLong(2), List.of());
    }
    SqlTable table = SqlTable.of(Keys.of(row.getInt(3), 0));
    return new Entry(
        row.getLong(1),
        row.getLong(2),
        List.of(
            new RowImages(
                table.key(row.getLong(4)),
                value(table, row.getString(5)),
                value(table, row.getString(6)))));
  }

  private static byte @Nullable [] value(SqlTable table, @Nullable String text) {
    return text == null ? null : table.read(text);
  }

  private boolean exists(Connection connection) throws SQLException {
    String comment =
        "SELECT obj_description(oid, 'pg_class') FROM pg_class WHERE relnamespace = to_regnamespace(?) AND relname = 'ledgerwatch_journal'";
    return Sql.text(connection, comment, SchemaNames.quote(layout.schema()))
        .equals(Optional.of(PostgresSchema.MADE_HERE));
  }

  private String journal() {
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_journal";
  }

  private String cuts() {
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_cut";
  }

  private ListingTriggers triggers() {
    return new ListingTriggers(layout);
  }

  /** The two numbers of the gate's advisory lock. */
  private String gate() {
    return layout.runName().hashCode() + ", 1";
  }
}

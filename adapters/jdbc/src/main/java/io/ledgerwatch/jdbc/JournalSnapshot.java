package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.SqlSnapshot;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that the audit can place in the journal's history.
 *
 * <p>A reader may show a commit long before the writer does, and so long before any heartbeat gives
 * that commit a position. So a reader's snapshot is given as it was at its last cut: the commits
 * that have no position yet are undone. The writer's snapshot is given as it is. Undoing there
 * would hide the commits of a second writer, which no heartbeat ever cuts.
 */
final class JournalSnapshot implements Snapshots.Snapshot {
  private final Snapshots.Snapshot raw;
  private final boolean atCut;
  private final NavigableMap<Long, RowImages> undone;

  JournalSnapshot(Snapshots.Snapshot raw, boolean atCut, NavigableMap<Long, RowImages> undone) {
    this.raw = raw;
    this.atCut = atCut;
    this.undone = undone;
  }

  static CompletableFuture<Snapshots.Snapshot> open(
      JdbcServer server, JournalTables tables, Pool threads) {
    Opening opening = new Opening(server, tables);
    return SqlSnapshot.open(server.reads(), threads, new Reads(opening), connection -> false)
        .thenApply(raw -> new JournalSnapshot(raw, opening.atCut, opening.uncut));
  }

  @Override
  public boolean isPrefix() {
    return atCut;
  }

  @Override
  public CompletableFuture<Rows> read(long[] keys) {
    return raw.read(keys)
        .thenApply(
            found -> {
              Rows rows = new Rows(0, found.size());
              for (int i = 0; i < found.size(); i++) {
                rows.add(found.keys().get(i), undo(found.keys().get(i), found.values().get(i)));
              }
              return rows;
            });
  }

  /** A row that an undone commit deleted is put back in its place among the others. */
  @Override
  public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
    if (undone.isEmpty()) {
      return raw.scan(range, pages);
    }
    Deque<Long> changed = new ArrayDeque<>(undone.subMap(range.from(), range.to()).keySet());
    return raw.scan(range, page -> pages.accept(undoPage(page, changed)))
        .thenRun(
            () -> {
              Rows rest = new Rows(0, changed.size());
              changed.forEach(key -> addIfPresent(key, null, rest));
              if (rest.size() > 0) {
                pages.accept(rest);
              }
            });
  }

  @Override
  public void cancel() {
    raw.cancel();
  }

  @Override
  public void close() {
    raw.close();
  }

  private Rows undoPage(Rows page, Deque<Long> changed) {
    Rows rows = new Rows(0, page.size());
    for (int i = 0; i < page.size(); i++) {
      long key = page.keys().get(i);
      while (!changed.isEmpty() && changed.getFirst() <= key) {
        long passed = changed.removeFirst();
        if (passed < key) {
          addIfPresent(passed, null, rows);
        }
      }
      addIfPresent(key, page.values().get(i), rows);
    }
    return rows;
  }

  private void addIfPresent(long key, byte @Nullable [] now, Rows into) {
    byte[] value = undo(key, now);
    if (value != null) {
      into.add(key, value);
    }
  }

  private byte @Nullable [] undo(long key, byte @Nullable [] now) {
    RowImages change = undone.get(key);
    return change == null ? now : change.undo(now);
  }

  /** Begins one snapshot, and reads in it what has to be undone. */
  private static final class Opening extends JournalTables {
    private final JdbcServer server;
    private boolean atCut;
    private NavigableMap<Long, RowImages> uncut = new TreeMap<>();

    Opening(JdbcServer server, JournalTables tables) {
      super(tables.dialect(), tables.prefix());
      this.server = server;
    }

    @Override
    public void beginSnapshot(Connection connection) throws SQLException {
      JdbcServer.limit(connection, JdbcServer.USUAL);
      super.beginSnapshot(connection);
      atCut = !server.isWritable(connection);
      if (atCut) {
        uncut = new JournalHistory(this).uncut(connection);
      }
    }
  }
}

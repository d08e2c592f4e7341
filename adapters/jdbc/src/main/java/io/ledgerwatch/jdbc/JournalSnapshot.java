package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.SqlSnapshot;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that the audit can place in the journal's history.
 *
 * <p>A reader may show a commit long before the writer does, and so long before any heartbeat gives
 * that commit a position. So a reader's snapshot is given as it was at its last cut: the commits
 * that have no position yet are undone, apart from the {@link KeptCommits}, which never get one.
 * The writer's snapshot is given as it is. Undoing there would hide the commits of a second writer,
 * which no heartbeat ever cuts.
 */
final class JournalSnapshot extends ForwardingSnapshot {
  /** A read of single rows holds no more changes than this, however late the heartbeats are. */
  private static final int MOST_CHANGES = 50_000;

  private final SqlSnapshot raw;
  private final Journal journal;
  private final KeptCommits.InSnapshot kept;

  private JournalSnapshot(SqlSnapshot raw, Journal journal, KeptCommits kept) {
    super(raw);
    this.raw = raw;
    this.journal = journal;
    this.kept = kept.in(raw.server());
  }

  static Snapshots.Snapshot of(SqlSnapshot raw, Journal journal, KeptCommits kept) {
    return raw.isPrefix() ? new JournalSnapshot(raw, journal, kept) : raw;
  }

  @Override
  public CompletableFuture<Rows> read(long[] keys) {
    return uncut((connection, except) -> changesOf(connection, keys, except))
        .thenCompose(uncut -> raw.read(keys).thenApply(uncut::undoEach));
  }

  /** A row that an undone commit deleted is put back in its place among the others. */
  @Override
  public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
    return uncut((connection, except) -> journal.changes(connection, range, except))
        .thenCompose(
            uncut ->
                raw.scan(range, page -> pages.accept(uncut.undoPage(page)))
                    .thenRun(
                        () -> {
                          Rows rest = uncut.rest();
                          if (rest.size() > 0) {
                            pages.accept(rest);
                          }
                        }));
  }

  /** It is read for each call, since a check may have moved the snapshot on. */
  private CompletableFuture<Uncut> uncut(ChangeQuery query) {
    return raw.ask(
        connection -> {
          List<RowImages> all = query.on(connection, Set.of());
          Set<Long> except = all.isEmpty() ? Set.of() : kept.numbers(connection);
          return new Uncut(RowImages.net(except.isEmpty() ? all : query.on(connection, except)));
        });
  }

  private List<RowImages> changesOf(Connection connection, long[] keys, Set<Long> except)
      throws SQLException {
    List<RowImages> changes = journal.changes(connection, keys, MOST_CHANGES, except);
    if (changes.size() == MOST_CHANGES) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "too many commits are waiting for a heartbeat to give them a position");
    }
    return changes;
  }

  private interface ChangeQuery {
    List<RowImages> on(Connection connection, Set<Long> except) throws SQLException;
  }

  /** The net changes that are still to be undone. */
  private static final class Uncut {
    private final NavigableMap<Long, RowImages> changes = new TreeMap<>();

    Uncut(List<RowImages> net) {
      net.forEach(change -> changes.put(change.key(), change));
    }

    Rows undoEach(Rows found) {
      Rows rows = new Rows(0, found.size());
      for (int i = 0; i < found.size(); i++) {
        long key = found.keys().get(i);
        RowImages change = changes.get(key);
        rows.add(key, change == null ? found.values().get(i) : change.undo(found.values().get(i)));
      }
      return rows;
    }

    /** Pages come in key order. */
    Rows undoPage(Rows page) {
      Rows rows = new Rows(0, page.size());
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        while (!changes.isEmpty() && changes.firstKey() < key) {
          undoFirst(null, rows);
        }
        if (!changes.isEmpty() && changes.firstKey() == key) {
          undoFirst(page.values().get(i), rows);
        } else {
          rows.keys().add(key);
          rows.values().add(page.values(), i);
        }
      }
      return rows;
    }

    /** The rows beyond the last page. */
    Rows rest() {
      Rows rows = new Rows(0, changes.size());
      while (!changes.isEmpty()) {
        undoFirst(null, rows);
      }
      return rows;
    }

    private void undoFirst(byte @Nullable [] now, Rows into) {
      RowImages change = changes.pollFirstEntry().getValue();
      byte[] value = change.undo(now);
      if (value != null) {
        into.add(change.key(), value);
      }
    }
  }
}

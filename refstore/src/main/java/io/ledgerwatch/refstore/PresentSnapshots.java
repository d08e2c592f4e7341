package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.mvstore.Branch;
import io.ledgerwatch.mvstore.TableClient;
import io.ledgerwatch.refstore.commit.CommitClient;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Snapshots of the present, for the mode with no old reads. Every other one of the primary is no
 * prefix, as on PostgreSQL: it holds all that was acknowledged before it was opened, and may then
 * lack one commit although it has the next.
 */
final class PresentSnapshots implements Snapshots {
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

  private final CommitClient commits;
  private final TableClient tables;
  private final AtomicLong opened = new AtomicLong();

  PresentSnapshots(CommitClient commits, TableClient tables) {
    this.commits = commits;
    this.tables = tables;
  }

  @Override
  public CompletableFuture<Snapshot> open(String copy) {
    Branch branch = new Branch();
    if (!copy.equals(RefStoreLayout.PRIMARY) || opened.incrementAndGet() % 2 == 1) {
      return tables
          .newest(copy, 0, branch)
          .thenApply(now -> new View(copy, now, branch, true, new Changes(0)));
    }
    return commits
        .barrier()
        .thenCompose(end -> tables.newest(copy, end, branch))
        .thenComposeAsync(
            after ->
                tables.newest(copy, 0, branch).thenCompose(now -> withHole(after, now, branch)),
            SOON);
  }

  private CompletableFuture<Snapshot> withHole(long after, long now, Branch branch) {
    NavigableMap<Long, Changes> byVersion = new TreeMap<>();
    Consumer<Changes> sort =
        page -> {
          for (int i = 0; i < page.size(); i++) {
            byVersion
                .computeIfAbsent(page.versions().get(i), version -> new Changes(4))
                .add(page, i);
          }
        };
    return lasting(tables.changes(RefStoreLayout.PRIMARY, KeyRange.ALL, after, now, sort, branch))
        .thenApply(listed -> new View(RefStoreLayout.PRIMARY, now, branch, false, hole(byVersion)));
  }

  /** The last transfer but one, if the last commit is a transfer that shares no row with it. */
  private static Changes hole(NavigableMap<Long, Changes> byVersion) {
    if (byVersion.size() < 2) {
      return new Changes(0);
    }
    Changes last = byVersion.pollLastEntry().getValue();
    Changes before = byVersion.lastEntry().getValue();
    long rows =
        LongStream.concat(
                LongStream.of(last.keys().toArray()), LongStream.of(before.keys().toArray()))
            .distinct()
            .count();
    return last.size() > 1 && before.size() > 1 && rows == last.size() + before.size()
        ? before
        : new Changes(0);
  }

  /**
   * A snapshot that outlived its rows has timed out. Nothing is gone that its caller could name.
   */
  private static <T> CompletableFuture<T> lasting(CompletableFuture<T> read) {
    return read.exceptionally(
        failure -> {
          throw new StoreException(
              StoreException.Kind.UNAVAILABLE,
              "the snapshot ended: " + StoreException.of(failure).getMessage());
        });
  }

  /** Moves the keys that are before the end of a page into their places there, as absent rows. */
  private static Rows withRowsFor(NavigableSet<Long> keys, Rows page) {
    if (keys.isEmpty()) {
      return page;
    }
    Rows all = new Rows(0, page.size() + keys.size());
    for (int i = 0; i < page.size(); i++) {
      while (!keys.isEmpty() && keys.first() < page.keys().get(i)) {
        addAbsent(all, keys.pollFirst());
      }
      all.keys().add(page.keys().get(i));
      all.values().add(page.values(), i);
    }
    return all;
  }

  private static void addAbsent(Rows rows, long key) {
    rows.keys().add(key);
    rows.values().addAbsent();
  }

  private final class View implements Snapshot {
    private final String copy;
    private final long version;
    private final Branch branch;
    private final boolean prefix;
    private final Changes lacking;

    View(String copy, long version, Branch branch, boolean prefix, Changes lacking) {
      this.copy = copy;
      this.version = version;
      this.branch = branch;
      this.prefix = prefix;
      this.lacking = lacking;
    }

    @Override
    public boolean isPrefix() {
      return prefix;
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return lasting(tables.read(copy, version, keys, branch)).thenApply(rows -> show(rows, true));
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      // The stored rows lack those that the commit which is left out has deleted.
      NavigableSet<Long> deleted = new TreeSet<>();
      for (int i = 0; i < lacking.size(); i++) {
        if (lacking.after().isAbsent(i) && range.contains(lacking.keys().get(i))) {
          deleted.add(lacking.keys().get(i));
        }
      }
      Consumer<Rows> shown = page -> pages.accept(show(withRowsFor(deleted, page), false));
      return lasting(tables.scan(copy, version, range, shown, branch))
          .thenRun(
              () -> {
                if (!deleted.isEmpty()) {
                  Rows rest = new Rows(0, deleted.size());
                  deleted.forEach(key -> addAbsent(rest, key));
                  pages.accept(show(rest, false));
                }
              });
    }

    @Override
    public void close() {}

    private Rows show(Rows rows, boolean withAbsent) {
      if (lacking.size() == 0) {
        return new Rows(0, rows.keys(), rows.values());
      }
      Rows shown = new Rows(0, rows.size());
      for (int i = 0; i < rows.size(); i++) {
        Values column = rows.values();
        int at = i;
        for (int change = 0; change < lacking.size(); change++) {
          if (lacking.keys().get(change) == rows.keys().get(i)) {
            column = lacking.before();
            at = change;
          }
        }
        if (withAbsent || !column.isAbsent(at)) {
          shown.keys().add(rows.keys().get(i));
          shown.values().add(column, at);
        }
      }
      return shown;
    }
  }
}

package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitReader.Change;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import io.ledgerwatch.sql.SqlTable;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes to the run's tables that a node's feeds have met and could not deliver. A session may
 * commit outside the cluster, which gives no position. Or it may keep the rows of a commit of the
 * cluster out of its own node's binlog; the other nodes then log them in full.
 */
final class Omissions {
  private static final int MAX_ENTRIES = 100_000;

  /** By the position before them. */
  private final NavigableMap<Long, Local> locals = new TreeMap<>();

  /** By their last position. */
  private final NavigableMap<Long, Blank> blanks = new TreeMap<>();

  private final NavigableMap<Long, List<Change>> borrowed = new TreeMap<>();

  private record Local(String gtid, Set<SqlTable> tables) {}

  /**
   * Positions whose rows the binlog does not give.
   *
   * @param anchor the last commit to those tables before them, by which to tell that another node
   *     has the same numbers there
   */
  record Blank(long first, long last, Sign sign, @Nullable Commit anchor) {
    boolean ours() {
      return sign == Sign.OUR_TABLES;
    }
  }

  /** What a binlog shows of a blank. */
  enum Sign {
    NOTHING,
    /** A write as text, which a view, trigger or function may have led to the run's tables. */
    STATEMENT,
    OUR_TABLES
  }

  synchronized void addLocal(long after, String gtid, Set<SqlTable> tables) {
    locals.merge(
        after,
        new Local(gtid, EnumSet.copyOf(tables)),
        (first, next) -> {
          first.tables.addAll(next.tables);
          return first;
        });
    if (locals.size() > MAX_ENTRIES) {
      locals.pollLastEntry();
    }
  }

  /** A gap is never read, so the stretch after it answers for the local commits in it. */
  synchronized void carryLocalsOver(long first, long last) {
    List.copyOf(locals.subMap(first - 1, last).values())
        .forEach(local -> addLocal(last, local.gtid, local.tables));
  }

  synchronized void add(Blank blank) {
    blanks.merge(blank.last, blank, (known, again) -> again.anchor == null ? known : again);
    if (blanks.size() > MAX_ENTRIES) {
      blanks.pollFirstEntry();
    }
  }

  /** A node that went back may use a position again. */
  synchronized void logged(long position) {
    borrowed.remove(position);
    open(position - 1, position).forEach(blank -> blanks.remove(blank.last));
  }

  /** The blanks in a stretch for which no other node has answered. */
  synchronized List<Blank> open(long after, long through) {
    return blanks.tailMap(after, false).values().stream()
        .takeWhile(blank -> blank.first <= through && after < through)
        .toList();
  }

  synchronized void fill(Blank blank, Map<Long, List<Change>> commits) {
    blanks.remove(blank.last);
    borrowed.putAll(commits);
  }

  /** Fails rather than leave out a change to a range. */
  synchronized void requireNone(KeyRange range, long after, long through) {
    for (Local local : locals.subMap(after, Math.max(after, through)).values()) {
      if (local.tables.stream().anyMatch(table -> range.intersect(table.keys()).isPresent())) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "its commit " + local.gtid + ", outside the cluster, reaches the run's tables");
      }
    }
    for (Blank blank : open(after, through)) {
      if (blank.sign != Sign.NOTHING) {
        String why =
            blank.ours()
                ? ""
                : ", which is logged as a statement and may have reached the run's tables";
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "no binlog gives the rows of commit " + blank.last + why);
      }
    }
  }

  /** A page of a stretch, with the borrowed changes in their places. */
  synchronized Changes with(Changes page, KeyRange range, long after, long through) {
    Map<Long, List<Change>> commits = borrowed.subMap(after, false, Math.max(after, through), true);
    if (commits.isEmpty()) {
      return page;
    }
    Changes all = new Changes(page.size() + 1);
    int own = 0;
    for (Map.Entry<Long, List<Change>> commit : commits.entrySet()) {
      while (own < page.size() && page.versions().get(own) < commit.getKey()) {
        all.add(page, own++);
      }
      commit.getValue().stream()
          .filter(change -> range.contains(change.key()))
          .forEach(
              change -> all.add(commit.getKey(), change.key(), change.before(), change.after()));
    }
    while (own < page.size()) {
      all.add(page, own++);
    }
    return all;
  }
}

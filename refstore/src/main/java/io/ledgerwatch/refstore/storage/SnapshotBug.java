package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.mvstore.Table;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The two bugs in which a copy stores the right rows, and reads them wrongly for a while. Both turn
 * on the settled version, which is the one that the copy applied a moment ago.
 *
 * <ul>
 *   <li>Premature: above it, half of the rows have not been written yet.
 *   <li>Collected: below it, a row's value is gone if a settled commit has replaced it.
 * </ul>
 *
 * <p>With no old reads, a version is read as a snapshot that was opened when it was the newest. A
 * snapshot never changes, so a premature one stays so however late its rows are read.
 */
final class SnapshotBug implements ArmedBug {
  private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Arming arming;
  private final boolean premature;
  private final Shard shard;
  private final Table table;
  private final Loop loop;
  private final Deque<Applied> unsettled = new ArrayDeque<>();

  /** With no old reads: from which version on each settled version held. */
  private final @Nullable NavigableMap<Long, Long> settledAt;

  private long settled;
  private long startedAt;
  private int strikes;

  /** The first leg seen, which decides the rows that are struck; -1 until there is one. */
  private long firstLeg = -1;

  private record Applied(long version, long nanos) {}

  SnapshotBug(Arming arming, Shard shard, Loop loop, Mode mode) {
    this.arming = arming;
    this.premature = arming.bug() == Bug.PREMATURE_SNAPSHOT;
    this.settledAt = premature && !mode.oldReads() ? new TreeMap<>() : null;
    this.shard = shard;
    this.table = shard.table();
    this.loop = loop;
  }

  @Override
  public void take(IncomingCommit commit, Consumer<IncomingCommit> next) {
    long now = loop.nanoTime();
    if (firstLeg < 0 && commit.writes.size() > 1) {
      firstLeg = commit.legs().get(0).getKey();
      startedAt = now;
      settled = premature ? commit.version - 1 : commit.version;
    }
    if (firstLeg >= 0) {
      settle(now);
      if (settledAt != null
          && (settledAt.isEmpty() || settledAt.lastEntry().getValue() != settled)) {
        settledAt.put(commit.version, settled);
      }
      unsettled.add(new Applied(commit.version, now));
      long number = strikeAt(now);
      if (number > strikes && number <= arming.count() && showsHere(commit)) {
        strikes = (int) number;
        commit.afterwards.add(() -> shard.struck(arming, (int) number, commit.version));
      }
    }
    next.accept(commit);
  }

  @Override
  public boolean needsWholeCommits() {
    return firstLeg < 0;
  }

  @Override
  public boolean isOver() {
    return firstLeg >= 0 && strikeAt(loop.nanoTime()) > arming.count();
  }

  @Override
  public Rows show(Rows rows) {
    settle(loop.nanoTime());
    Map.Entry<Long, Long> opened = settledAt == null ? null : settledAt.floorEntry(rows.version());
    long edge =
        Math.max(
            table.floor(), Math.min(opened == null ? settled : opened.getValue(), table.applied()));
    if (firstLeg < 0 || isOver() || (premature ? rows.version() <= edge : rows.version() >= edge)) {
      return rows;
    }
    Rows atEdge = table.read(edge, rows.keys());
    Rows shown = new Rows(rows.version(), rows.size());
    for (int i = 0; i < rows.size(); i++) {
      long key = rows.keys().get(i);
      shown.keys().add(key);
      if (!strikes(key) || rows.values().same(i, atEdge.values(), i)) {
        shown.values().add(rows.values(), i);
      } else if (premature) {
        shown.values().add(atEdge.values(), i);
      } else {
        shown.values().addAbsent();
      }
    }
    return shown;
  }

  private long strikeAt(long nanos) {
    return 1 + (nanos - startedAt) / arming.length().toNanos();
  }

  private boolean showsHere(IncomingCommit commit) {
    return commit.legs().stream()
        .map(Map.Entry::getKey)
        .filter(this::strikes)
        .anyMatch(shard::holds);
  }

  private boolean strikes(long key) {
    return Keys.table(key) == Keys.table(firstLeg) && (!premature || (key ^ firstLeg) % 2 == 0);
  }

  private void settle(long now) {
    while (!unsettled.isEmpty() && now - unsettled.element().nanos() > SETTLE_NANOS) {
      settled = unsettled.remove().version();
    }
  }
}

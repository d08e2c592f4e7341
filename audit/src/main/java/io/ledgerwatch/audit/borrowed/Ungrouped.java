package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.Differences;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.Replacements;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Step;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An atomic follower, which may apply several commits in one transaction of its own. If a heartbeat
 * is among them, the transfers that the members committed after it are shown at the next position.
 * A window then ends at the same commit as on the members. Of several heartbeats at one position,
 * only the last is shown. Thread-safe.
 */
public final class Ungrouped implements Copy {
  private static final int MAX_CUTS = 256;
  private static final KeyRange MARKERS = KeyRange.table(Keys.MARKERS);

  private final Copy own;
  private final boolean lists;
  private final MembersOrder members;
  private final Step.Reader steps;
  private final Recent<Long, Known> cuts = new Recent<>(MAX_CUTS);

  /** A follower that is restored may use a position again, for another heartbeat. */
  private record Known(String heartbeat, GroupCut cut) {}

  /** {@code lists} says whether the follower has a history. If not, only its rows may be asked. */
  public Ungrouped(Copy own, boolean lists, MembersOrder members, Step.Reader steps) {
    this.own = own;
    this.lists = lists;
    this.members = members;
    this.steps = steps;
  }

  @Override
  public CompletableFuture<Long> newest() {
    return own.newest();
  }

  @Override
  public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
    if (wanted.range().from() >= MARKERS.from()) {
      return own.rows(position, wanted, pages);
    }
    List<Rows> read = new ArrayList<>();
    return own.rows(position, wanted, read::add)
        .thenAcceptBoth(
            cutAt(position),
            (done, cut) -> read.forEach(page -> pages.accept(cut.undo(page, wanted))));
  }

  /** Most stretches lie between two heartbeats, and then all that is needed is asked at once. */
  @Override
  public CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages) {
    List<Changes> listed = new ArrayList<>();
    CompletableFuture<List<GroupCut>> moved =
        after >= through || range.from() >= MARKERS.from()
            ? completedFuture(List.of())
            : cutsIn(after, through);
    return Replacements.list(own, range, after, through, listed::add)
        .thenAcceptBoth(
            moved,
            (done, all) -> {
              if (all.isEmpty() && !sharesAHeartbeatsPosition(listed)) {
                listed.forEach(pages);
              } else {
                pages.accept(rewrite(listed, all, range, after, through));
              }
            });
  }

  private static boolean sharesAHeartbeatsPosition(List<Changes> listed) {
    Set<Long> positions = new HashSet<>();
    return listed.stream()
        .anyMatch(
            page ->
                IntStream.range(0, page.size())
                    .filter(i -> page.keys().get(i) == Heartbeat.KEY)
                    .anyMatch(i -> !positions.add(page.versions().get(i))));
  }

  private static Changes rewrite(
      List<Changes> listed, List<GroupCut> cuts, KeyRange range, long after, long through) {
    Changes all = new Changes(16);
    Map<Long, GroupCut> moved = new HashMap<>();
    for (GroupCut cut : cuts) {
      cut.list(range, after, through, all);
      moved.put(cut.position(), cut);
    }
    Map<Long, Runnable> lastBeats = new HashMap<>();
    for (Changes page : listed) {
      for (int i = 0; i < page.size(); i++) {
        int change = i;
        long key = page.keys().get(i);
        long at = page.versions().get(i);
        if (key == Heartbeat.KEY) {
          lastBeats.put(at, () -> all.add(page, change));
        } else if (!moved.getOrDefault(at, GroupCut.NONE).moves(key)) {
          all.add(page, i);
        }
      }
    }
    lastBeats.values().forEach(Runnable::run);
    return Differences.inOrder(all);
  }

  /** The cuts from one position through another that move something, in order. */
  private CompletableFuture<List<GroupCut>> cutsIn(long after, long through) {
    CompletableFuture<List<GroupCut>> first = cutAt(after).thenApply(List::of);
    CompletableFuture<GroupCut> last = cutAt(through);
    return HeartbeatIndex.read(own, after, through)
        .thenCompose(
            beats -> {
              CompletableFuture<List<GroupCut>> all = first;
              for (long at : beats.stream().map(SeenHeartbeat::position).distinct().toList()) {
                all =
                    all.thenCompose(
                        some ->
                            (at == through ? last : cutAt(at))
                                .thenApply(
                                    cut -> Stream.concat(some.stream(), Stream.of(cut)).toList()));
              }
              return all;
            })
        .thenApply(all -> all.stream().filter(cut -> !cut.isEmpty()).toList());
  }

  /** The audit pins one position more than it needs, so only a gap can hide what happened there. */
  private CompletableFuture<GroupCut> cutAt(long position) {
    Known known = cuts.get(position);
    CompletableFuture<Changes> slots =
        known == null && lists ? at(WantedRows.SLOTS, position) : null;
    return at(WantedRows.HEARTBEAT, position)
        .thenCompose(
            beats -> {
              if (beats.size() == 0) {
                return completedFuture(GroupCut.NONE);
              }
              String beat = SeenHeartbeat.text(beats.after(), beats.size() - 1);
              return known != null && known.heartbeat.equals(beat)
                  ? completedFuture(known.cut)
                  : (slots == null ? at(WantedRows.SLOTS, position) : slots)
                      .thenCompose(
                          group -> merges(beats) ? steps.unmerged(group) : completedFuture(group))
                      .thenCompose(group -> cut(position, beat, group, merges(beats)));
            })
        .exceptionallyCompose(
            failure ->
                Waits.isCollected(failure)
                    ? completedFuture(known == null ? GroupCut.NONE : known.cut)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A transaction that leaves out a heartbeat also leaves out the receipts that it overwrites. */
  private static boolean merges(Changes beats) {
    long ordinal = Heartbeat.read(beats.after(), 0).ordinal();
    return ordinal > Heartbeat.read(beats.before(), 0).ordinal() + 1;
  }

  private CompletableFuture<GroupCut> cut(
      long position, String heartbeat, Changes slots, boolean merged) {
    return members
        .later(TransferColumns.of(slots), heartbeat)
        .thenCompose(
            late ->
                late.isEmpty() && !merged
                    ? completedFuture(GroupCut.NONE)
                    : GroupCut.of(this, position, slots, late))
        .thenApply(
            cut -> {
              cuts.put(position, new Known(heartbeat, cut));
              return cut;
            });
  }

  /** What the follower's one transaction at a position did to some rows. */
  CompletableFuture<Changes> at(WantedRows wanted, long position) {
    if (position <= 0) {
      return completedFuture(new Changes(0));
    }
    return lists
        ? Replacements.list(own, wanted, position - 1, position)
        : own.rows(position - 1, wanted)
            .thenCombine(
                own.rows(position, wanted),
                (was, is) -> Differences.between(was, is, wanted.isScan()));
  }

  /** Some rows as that transaction left them. */
  CompletableFuture<Rows> leftAt(WantedRows wanted, long position) {
    return own.rows(position, wanted);
  }
}

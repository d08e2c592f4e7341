package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.HistoryEdges;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells on which side of a heartbeat the members committed some transfers.
 *
 * @param members those whose positions heartbeats give. The first that can tell is believed
 */
public record MembersOrder(List<Copy> members, Waits waits) {
  /**
   * Those of the transfers that come after a heartbeat and not after the next. None if the members
   * never had that heartbeat, or none of them has that part of the history any more.
   */
  CompletableFuture<Set<TransferColumns.Id>> later(TransferColumns transfers, String heartbeat) {
    Set<TransferColumns.Id> ids = ids(transfers);
    Heartbeat beat = Text.heartbeat(heartbeat);
    return ids.isEmpty() || beat.floor() == 0
        ? completedFuture(Set.of())
        : waits.until(() -> ask(0, ids, beat, new ArrayList<>()));
  }

  private CompletableFuture<Set<TransferColumns.Id>> ask(
      int member, Set<TransferColumns.Id> ids, Heartbeat beat, List<Throwable> failures) {
    if (member == members.size()) {
      return failures.stream()
          .filter(failure -> !Waits.isCollected(failure))
          .findFirst()
          .map(CompletableFuture::<Set<TransferColumns.Id>>failedFuture)
          .orElse(completedFuture(Set.of()));
    }
    return ask(members.get(member), ids, beat)
        .exceptionallyCompose(
            failure -> {
              failures.add(failure);
              return ask(member + 1, ids, beat, failures);
            });
  }

  private static CompletableFuture<Set<TransferColumns.Id>> ask(
      Copy member, Set<TransferColumns.Id> ids, Heartbeat beat) {
    HistoryEdges edges =
        new HistoryEdges((after, through) -> HeartbeatIndex.read(member, after, through));
    return member
        .newest()
        .thenCompose(
            newest -> {
              if (newest <= beat.floor()) {
                throw notShown();
              }
              return edges
                  .firstServed(beat.floor(), newest)
                  .thenCompose(
                      start ->
                          member
                              .changes(WantedRows.HEARTBEAT, start, newest)
                              .thenCompose(
                                  beats -> place(member, ids, beat, beats, start, newest)));
            });
  }

  /** The heartbeat itself is not listed if the history is pinned right at it. */
  private static CompletableFuture<Set<TransferColumns.Id>> place(
      Copy member,
      Set<TransferColumns.Id> ids,
      Heartbeat beat,
      Changes beats,
      long start,
      long newest) {
    long at = start;
    boolean shown = false;
    for (int i = 0; i < beats.size(); i++) {
      Heartbeat written = Heartbeat.read(beats.after(), i);
      if (Heartbeat.read(beats.before(), i).equals(beat)) {
        return TransferColumns.in(member, at, beats.versions().get(i))
            .thenApply(following -> among(ids, following));
      } else if (written.equals(beat)) {
        at = beats.versions().get(i);
        shown = true;
      } else if (written.ordinal() >= beat.ordinal()) {
        return start > beat.floor()
            ? CompletableFuture.failedFuture(Waits.collected("that heartbeat is gone"))
            : completedFuture(Set.of());
      }
    }
    if (!shown) {
      throw notShown();
    }
    // With no next heartbeat yet, the member may be behind the follower.
    return TransferColumns.in(member, start, at)
        .thenCombine(
            TransferColumns.in(member, at, newest),
            (preceding, following) -> {
              Set<TransferColumns.Id> late = among(ids, following);
              if (among(ids, preceding).size() + late.size() < ids.size()) {
                throw notShown();
              }
              return late;
            });
  }

  private static RuntimeException notShown() {
    return Waits.notYet("no member's history has reached all of one of its transactions");
  }

  private static Set<TransferColumns.Id> among(Set<TransferColumns.Id> ids, TransferColumns some) {
    return ids(some).stream().filter(ids::contains).collect(Collectors.toSet());
  }

  private static Set<TransferColumns.Id> ids(TransferColumns transfers) {
    return IntStream.range(0, transfers.size()).mapToObj(transfers::id).collect(Collectors.toSet());
  }
}

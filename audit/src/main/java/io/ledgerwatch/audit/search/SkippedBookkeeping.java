package io.ledgerwatch.audit.search;

import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.search.WindowSearch.Side;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the fences and heartbeats that a member lacks. They move no money, but they are commits.
 */
final class SkippedBookkeeping {
  private SkippedBookkeeping() {}

  /** A step with no changes for each, on the copies that promise the members' positions. */
  static List<StepExhibit> in(List<Side> sides, int most) {
    Map<String, Map<Change, Long>> byCopy = new LinkedHashMap<>();
    sides.stream()
        .filter(side -> side.numbered() && side.only().isEmpty())
        .forEach(side -> byCopy.put(side.copy(), side.history().bookkeeping()));
    // A copy that went on without the last heartbeat may have the others' later writes before it.
    List<String> witnesses = sides.stream().filter(Side::showsTheEnd).map(Side::copy).toList();
    List<StepExhibit> steps = new ArrayList<>();
    byCopy.forEach(
        (copy, own) ->
            byCopy.entrySet().stream()
                .filter(other -> witnesses.isEmpty() || witnesses.contains(other.getKey()))
                .flatMap(other -> other.getValue().keySet().stream())
                .filter(write -> !own.containsKey(write))
                .distinct()
                .limit(most)
                .forEach(write -> steps.add(step(copy, write, byCopy))));
    return steps;
  }

  private static StepExhibit step(
      String copy, Change write, Map<String, Map<Change, Long>> byCopy) {
    List<StepExhibit.Peer> peers = new ArrayList<>();
    byCopy.forEach(
        (other, its) -> {
          Long own = its.get(write);
          if (own != null) {
            peers.add(
                new StepExhibit.Peer(other, new Change(own, write.key(), null, write.after())));
          }
        });
    long position = peers.get(0).change().own();
    return new StepExhibit(
        copy,
        StepExhibit.Grain.POSITION,
        position,
        position,
        List.of(write.key()),
        List.of(),
        peers,
        List.of());
  }
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.facts.Part;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the watched accounts held in the latest verified windows, as far back as fits. A new leader
 * reads history only from there on, and needs these for the reads that were still on their way.
 *
 * @param blocks by the number of each few windows, the lower half of each {@link
 *     io.ledgerwatch.audit.capture.Watched#state} in them, in order
 */
public record LastBalances(NavigableMap<Long, List<Integer>> blocks) implements Part<LastBalances> {
  static final LastBalances NONE = new LastBalances(new TreeMap<>());

  private static final int WINDOWS_IN_A_BLOCK = 16;

  /** About a minute at 2,000 transfers a second. */
  private static final int MAX_STATES = 8192;

  private static final int MAX_BLOCKS = 32;

  static LastBalances of(long window, LongStream states) {
    List<Integer> block = inOrder(states.mapToObj(state -> (int) state));
    return block.isEmpty()
        ? NONE
        : new LastBalances(new TreeMap<>(Map.of(window / WINDOWS_IN_A_BLOCK, block)));
  }

  /** It looks a block further each way, as commits show late and a leader can merge windows. */
  boolean has(long state, long firstWindow, long lastWindow) {
    Long end = blocks.higherKey(lastWindow / WINDOWS_IN_A_BLOCK);
    return blocks
        .subMap(
            firstWindow / WINDOWS_IN_A_BLOCK - 1, true, end == null ? Long.MAX_VALUE : end, true)
        .values()
        .stream()
        .anyMatch(block -> Collections.binarySearch(block, (int) state) >= 0);
  }

  @Override
  public LastBalances merge(LastBalances other) {
    NavigableMap<Long, List<Integer>> both = new TreeMap<>(blocks);
    other.blocks.forEach(
        (number, its) ->
            both.merge(
                number,
                its,
                (mine, theirs) ->
                    mine.equals(theirs)
                        ? mine
                        : inOrder(Stream.concat(mine.stream(), theirs.stream()))));
    NavigableMap<Long, List<Integer>> latest = new TreeMap<>();
    for (int states = 0; states < MAX_STATES && !both.isEmpty(); ) {
      Map.Entry<Long, List<Integer>> block = both.pollLastEntry();
      latest.put(block.getKey(), block.getValue());
      states += Math.max(block.getValue().size(), MAX_STATES / MAX_BLOCKS);
    }
    return new LastBalances(latest);
  }

  @Override
  public List<LastBalances> slices() {
    return blocks.isEmpty()
        ? List.of(this)
        : blocks.keySet().stream()
            .map(number -> new LastBalances(new TreeMap<>(blocks.subMap(number, number + 1))))
            .toList();
  }

  private static List<Integer> inOrder(Stream<Integer> states) {
    return states.distinct().sorted().limit(MAX_STATES).toList();
  }
}

package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/**
 * The episodes of a plan's faults, in order. Each draw follows from the seed and from the episode's
 * own time, action and target. So every host of a fleet makes the same, whenever it joined, and no
 * fault's nodes depend on the other faults.
 */
final class Schedule {
  private final long seed;
  private final List<Plan.Fault> faults;
  private final Topology topology;
  private final int[] begun;
  private final int[] backedUp;

  /** By fault, the time from which its {@code at} counts, if it has an {@code after}. */
  private final Map<Integer, Long> cues = new HashMap<>();

  private long postponedMillis;

  Schedule(long seed, List<Plan.Fault> faults, Topology topology) {
    this.seed = seed;
    this.faults = faults;
    this.topology = topology;
    begun = new int[faults.size()];
    backedUp = new int[faults.size()];
  }

  /** The episodes that have not been given yet come this much later than the plan says. */
  void postpone(long millis) {
    postponedMillis = millis;
  }

  void cue(int index, long millis) {
    cues.put(index, millis);
  }

  /** A fault that happens once has been applied by another launcher. */
  void skip(int index) {
    begun[index] = 1;
    backedUp[index] = 1;
  }

  /**
   * The episodes that are due and have not been given yet.
   *
   * @param repeats whether recurring faults still recur
   */
  List<Episode> due(long nowMillis, boolean repeats) {
    return take(begun, fault -> nowMillis, repeats);
  }

  /** Whether an episode that has not been given yet is due by then. */
  boolean hasOneBy(long millis) {
    return !take(begun.clone(), fault -> millis, true).isEmpty();
  }

  /** The restores whose copy must be taken now. None goes back to before the load. */
  List<Episode> backupsDue(long nowMillis, boolean repeats) {
    return take(
        backedUp,
        fault ->
            fault.effect().action() == Action.RESTORE
                ? nowMillis + fault.effect().amount().toMillis()
                : -1,
        repeats);
  }

  private List<Episode> take(int[] given, ToLongFunction<Plan.Fault> through, boolean repeats) {
    List<Episode> due = new ArrayList<>();
    for (int index = 0; index < faults.size(); index++) {
      Plan.Fault fault = faults.get(index);
      Duration every = fault.every();
      Long origin = fault.after() == null ? Long.valueOf(postponedMillis) : cues.get(index);
      while (origin != null && (given[index] == 0 || (repeats && every != null))) {
        long planned =
            fault.at().toMillis() + (every == null ? 0 : every.toMillis() * given[index]);
        long at = planned + origin;
        if (at > through.applyAsLong(fault)) {
          break;
        }
        int number = given[index]++ * faults.size() + index + 1;
        Duration length = fault.length();
        long until = length == null ? Long.MAX_VALUE : at + length.toMillis();
        long own =
            mix(mix(mix(seed) + planned) + (fault.effect().verb() + fault.target()).hashCode());
        due.add(
            new Episode(
                number,
                index,
                fault,
                draw(topology.target(fault.target()), fault, own),
                own,
                at,
                until));
      }
    }
    due.sort(Comparator.comparingLong(Episode::atMillis));
    return due;
  }

  /** A fault's share of these nodes. */
  static List<String> draw(List<Node> nodes, Plan.Fault fault, long own) {
    List<String> all = nodes.stream().map(Node::name).toList();
    List<String> shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, new Random(own));
    List<String> drawn = shuffled.subList(0, Math.min(all.size(), fault.share().of(all.size())));
    return all.stream().filter(drawn::contains).toList();
  }

  /** The algorithm of Random is fixed by its specification, but near seeds give near draws. */
  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}

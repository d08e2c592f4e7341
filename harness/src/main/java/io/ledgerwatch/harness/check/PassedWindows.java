package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.facts.Part;
import io.ledgerwatch.wire.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The work that was done beyond the progress, while a copy that is down or late, or the wait for
 * the next snapshot, holds that back. A new leader makes the checks again on these tallies, and so
 * need not read minutes of history before it sees the present. They verify nothing by themselves.
 *
 * @param verified nothing up to this heartbeat is needed any more
 * @param windows in order
 * @param ledgers at most two. A new leader goes on from the last. The first is where the progress
 *     can move next, however often the leader changes
 */
public record PassedWindows(long verified, List<PassedWindow> windows, List<Joined> ledgers)
    implements Part<PassedWindows> {
  public static final PassedWindows NONE = new PassedWindows(0, List.of(), List.of());

  private static final int PER_SLICE = 16;

  /** Of two records of one window, the longer has more copies. The rest only breaks ties. */
  private static final Comparator<PassedWindow> FULLER =
      Comparator.<PassedWindow>comparingInt(one -> one.tallies().length())
          .thenComparing(PassedWindow::tallies)
          .thenComparing(PassedWindow::snapshot)
          .thenComparing(PassedWindow::common)
          .thenComparingLong(one -> one.heartbeat().nonce());

  /**
   * The ledger check at a window that it has cleared. As text, two of them can be compared.
   *
   * @param checkpoint whether the window has no snapshot, so that the progress cannot move there
   */
  public record Joined(Heartbeat heartbeat, String json, boolean checkpoint) {
    static Joined of(Window window, Join.State state) {
      return new Joined(window.heartbeat, Json.MAPPER.writeValueAsString(state), !window.snapshot);
    }

    long ordinal() {
      return heartbeat.ordinal();
    }

    Join.State state() {
      return Json.MAPPER.readValue(json, Join.State.class);
    }
  }

  @Override
  public PassedWindows merge(PassedWindows other) {
    long through = Math.max(verified, other.verified);
    List<Joined> all =
        after(through, ledgers, other.ledgers, Joined::ordinal, Comparator.comparing(Joined::json));
    return new PassedWindows(
        through,
        after(through, windows, other.windows, PassedWindow::ordinal, FULLER),
        Stream.concat(
                all.stream().filter(one -> !one.checkpoint).limit(1),
                all.stream().skip(Math.max(0, all.size() - 1)))
            .distinct()
            .toList());
  }

  @Override
  public List<PassedWindows> slices() {
    Map<Long, List<PassedWindow>> runs =
        windows.stream()
            .collect(
                Collectors.groupingBy(
                    one -> one.ordinal() / PER_SLICE, TreeMap::new, Collectors.toList()));
    return Stream.of(
            Stream.of(new PassedWindows(verified, List.of(), List.of())),
            runs.values().stream().map(run -> new PassedWindows(0, run, List.of())),
            ledgers.stream().map(one -> new PassedWindows(0, List.of(), List.of(one))))
        .flatMap(some -> some)
        .toList();
  }

  /** The best of each heartbeat above one, in order. */
  private static <T> List<T> after(
      long ordinal,
      List<T> some,
      List<T> others,
      Function<T, Long> ordinalOf,
      Comparator<T> order) {
    TreeMap<Long, T> all =
        Stream.concat(some.stream(), others.stream())
            .collect(
                Collectors.toMap(ordinalOf, one -> one, BinaryOperator.maxBy(order), TreeMap::new));
    return List.copyOf(all.tailMap(ordinal, false).values());
  }
}

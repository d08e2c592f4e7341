package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the search has looked after a check failed. It only grows.
 *
 * @param examined for each copy, the position through which its history and a snapshot were
 *     examined
 * @param readForWriting the copies from which transfers may have read their balances
 * @param accounted the position through which the history was held against all that the log has
 * @param weighed for each copy, the size in transfers of the largest loss after which its balances
 *     were held against its receipts. A member's balances speak for the followers. Null if an older
 *     release stored it, whose conclusions stand
 * @param standIns upper bounds that an older release took while no member was there to give
 *     positions. Each is only where the last one left off
 * @param owners on a sharded store, the shard of each account that an anomaly names
 */
public record SearchExtent(
    Map<String, Long> examined,
    List<String> readForWriting,
    long accounted,
    @Nullable Map<String, Long> weighed,
    List<Long> standIns,
    Map<String, String> owners) {
  public static final SearchExtent NONE = new SearchExtent(Map.of(), List.of(), 0L);

  /** With no balances read after a loss. */
  public SearchExtent(Map<String, Long> examined, List<String> readForWriting, long accounted) {
    this(examined, readForWriting, accounted, Map.of(), List.of(), Map.of());
  }

  /** With nothing held against the log. */
  public SearchExtent(Map<String, Long> examined, List<String> readForWriting) {
    this(examined, readForWriting, 0L);
  }

  /** Every check has been made on these copies through a position. */
  public static SearchExtent through(Collection<String> copies, long position) {
    return new SearchExtent(each(copies, position), List.of(), position);
  }

  /** The balances that a loss of so many transfers left on these copies have been read. */
  public static SearchExtent weighing(Collection<String> copies, long lost) {
    return new SearchExtent(Map.of(), List.of(), 0L, each(copies, lost), List.of(), Map.of());
  }

  /** This shard had an account then. */
  public static SearchExtent placing(Anomaly.AccountAt row, String shard) {
    return new SearchExtent(Map.of(), List.of(), 0L, Map.of(), List.of(), Map.of(name(row), shard));
  }

  public Optional<String> owner(Anomaly.AccountAt row) {
    return Optional.ofNullable(owners.get(name(row)));
  }

  private static String name(Anomaly.AccountAt row) {
    return row.account() + " at " + row.version();
  }

  private static Map<String, Long> each(Collection<String> copies, long extent) {
    Map<String, Long> each = new TreeMap<>();
    copies.forEach(copy -> each.put(copy, extent));
    return each;
  }

  public SearchExtent merge(SearchExtent other) {
    Set<String> sources = new TreeSet<>(readForWriting);
    sources.addAll(other.readForWriting);
    Map<String, String> placed = new TreeMap<>(owners);
    other.owners.forEach(
        (row, shard) -> placed.merge(row, shard, BinaryOperator.minBy(Comparator.naturalOrder())));
    return new SearchExtent(
        further(examined, other.examined),
        List.copyOf(sources),
        Math.max(accounted, other.accounted),
        weighed == null || other.weighed == null ? null : further(weighed, other.weighed),
        Stream.concat(standIns.stream(), other.standIns.stream()).distinct().sorted().toList(),
        placed);
  }

  private static Map<String, Long> further(Map<String, Long> some, Map<String, Long> others) {
    Map<String, Long> both = new TreeMap<>(some);
    others.forEach((copy, extent) -> both.merge(copy, extent, Math::max));
    return both;
  }

  /**
   * The copies that went back, and whose balances have not been read since. A store that went back
   * to before the opening has none to speak of.
   */
  public List<String> unweighed(Setting setting, LossExhibit loss) {
    Map<String, Long> done = weighed;
    if (done == null || (loss.fork() != null && loss.fork().builtOn().floor() == 0)) {
      return List.of();
    }
    return LossRule.anomalies(loss).stream()
        .filter(anomaly -> anomaly.kind() == Kind.LOST_HISTORY)
        .flatMap(anomaly -> setting.copies().stream().filter(anomaly::mayBeOn))
        .filter(copy -> done.getOrDefault(copy, -1L) < loss.lost().transfers())
        .toList();
  }

  /** The position through which no check on these copies is left to be made. */
  public long reach(Collection<String> copies) {
    return copies.stream()
        .mapToLong(copy -> examined.getOrDefault(copy, 0L))
        .reduce(accounted, Math::min);
  }

  boolean covers(String copy, long position) {
    return examined.getOrDefault(copy, 0L) >= position;
  }
}

package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.facts.Buckets;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Part;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The reads that looked wrong and have not been cleared. Each of them bars a pass.
 *
 * <p>A suspicion that has been cleared takes no room. It is known by its absence: its origin has
 * raised at least that many, and it is not open.
 *
 * @param raised how many each origin has raised, as far as is known
 */
public record Suspicions(Map<String, Long> raised, List<Suspicion> open)
    implements Part<Suspicions> {
  public static final Suspicions NONE = new Suspicions(new TreeMap<>(), List.of());

  /**
   * Raises none. It tells the audit that workers sample reads which name no copy or position, and
   * which it must judge by history even if every copy reads the past.
   */
  static final Suspicions UNPLACED = new Suspicions(Map.of("unplaced reads", 0L), List.of());

  private static final Comparator<Suspicion> FURTHER =
      Comparator.comparingLong(Suspicion::progress).thenComparing(Suspicion::toString);

  /** What is left of a file in a node's data folder, if the reads in it cannot be read. */
  public static Suspicions ofDamaged(Path file) {
    String name = file.subpath(file.getNameCount() - 2, file.getNameCount()).toString();
    return lasting(
        name, "The file " + name + " cannot be read, and may have held a read that was wrong.");
  }

  /** One that nothing can settle. All of one subject count as the same. */
  public static Suspicions lasting(String subject, String why) {
    return NONE.with(new Suspicion(subject, 1, null, 0, new Suspicion.Lasting(why)));
  }

  /** These and one more, which must be its origin's next, or a later stage of an open one. */
  public Suspicions with(Suspicion one) {
    Map<String, Long> more = new TreeMap<>(raised);
    more.merge(one.origin(), one.number(), Math::max);
    return new Suspicions(more, furthest(Stream.concat(open.stream(), Stream.of(one))));
  }

  public Suspicions clearing(Suspicion one) {
    return new Suspicions(
        raised, open.stream().filter(other -> !other.name().equals(one.name())).toList());
  }

  /** Whether an open one is of a read in which a copy had no row for an account. */
  public boolean missAnAccountOf(String copy) {
    return open.stream()
        .anyMatch(
            one ->
                copy.equals(one.copy())
                    && one.stage() instanceof Suspicion.OfARead stage
                    && stage.read().got() == null
                    && Text.isAccount(stage.read().key()));
  }

  public boolean expectUnplacedReads() {
    return raised.keySet().containsAll(UNPLACED.raised.keySet());
  }

  /** All that is known of some origins. */
  public Suspicions of(Set<String> origins) {
    Map<String, Long> theirs = new TreeMap<>();
    origins.stream().filter(raised::containsKey).forEach(one -> theirs.put(one, raised.get(one)));
    return new Suspicions(
        theirs, open.stream().filter(one -> origins.contains(one.origin())).toList());
  }

  @Override
  public Suspicions merge(Suspicions other) {
    Map<String, Long> both = new TreeMap<>(raised);
    other.raised.forEach((origin, count) -> both.merge(origin, count, Math::max));
    return new Suspicions(
        both, furthest(Stream.concat(notClearedBy(other), other.notClearedBy(this))));
  }

  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    return open.stream().limit(1).map(Suspicions::reason).toList();
  }

  @Override
  public boolean objects() {
    return true;
  }

  @Override
  public List<Suspicions> slices() {
    return raised.isEmpty()
        ? List.of(this)
        : Buckets.of(raised.keySet(), String::hashCode, some -> of(Set.copyOf(some))).toList();
  }

  /** A proof stands even if another node, which knew less, has cleared that suspicion. */
  private Stream<Suspicion> notClearedBy(Suspicions other) {
    Set<String> openThere = other.open.stream().map(Suspicion::name).collect(Collectors.toSet());
    return open.stream()
        .filter(
            one ->
                one.stage() instanceof Suspicion.Proven
                    || one.number() > other.raised.getOrDefault(one.origin(), 0L)
                    || openThere.contains(one.name()));
  }

  private static List<Suspicion> furthest(Stream<Suspicion> all) {
    Map<String, Suspicion> byName = new TreeMap<>();
    all.distinct().forEach(one -> byName.merge(one.name(), one, BinaryOperator.maxBy(FURTHER)));
    return List.copyOf(byName.values());
  }

  private static Reason reason(Suspicion one) {
    return new Reason(
        ReasonCode.UNSETTLED_READ,
        one.stage().sentence(Objects.requireNonNullElse(one.copy(), "the store")));
  }
}

package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Filings;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run for good. Facts only accumulate, so any two sets merge, in any order. A
 * set never changes once it is made. Run folders store the fields under their names, and one that a
 * folder lacks keeps its value for "nothing known".
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
public final class Facts {
  public static final Facts NONE = new Facts();

  private static final int MAX_SKIPPED = 50;

  private Phase phase = Phase.OPENING;
  private RunClock clock = RunClock.ZERO;
  private Heartbeat heartbeat = Heartbeat.NONE;
  private @Nullable Progress progress;
  private List<Filing> filings = List.of();
  private SearchExtent coverage = SearchExtent.NONE;
  private List<Reason> obstacles = List.of();
  private @Nullable Reason suspicion;
  private List<String> skipped = List.of();
  private List<Part<?>> parts = List.of();
  private @Nullable Ending ending;

  /**
   * Stands for what is large, so that nodes send it only when it differs.
   *
   * @param rest a hash of the filings and the parts
   */
  public record Digest(long window, int rest) {
    public static final Digest NONE = new Digest(0, 0);
  }

  private Facts() {}

  public static Facts of(Phase phase, RunClock clock) {
    return NONE.with(facts -> facts.phase = phase).with(facts -> facts.clock = clock);
  }

  public static Facts of(Heartbeat heartbeat, SearchExtent coverage) {
    return NONE.with(facts -> facts.heartbeat = heartbeat).with(facts -> facts.coverage = coverage);
  }

  public static Facts of(Progress progress) {
    return NONE.with(facts -> facts.progress = progress);
  }

  public static Facts of(Part<?> part) {
    return NONE.with(facts -> facts.parts = List.of(part));
  }

  public static Facts of(Ending ending) {
    return NONE.with(facts -> facts.phase = Phase.ENDED).with(facts -> facts.ending = ending);
  }

  static Facts filed(List<Filing> filings) {
    return NONE.with(facts -> facts.filings = filings);
  }

  public static Facts obstacle(Reason reason) {
    return NONE.with(facts -> facts.obstacles = List.of(reason));
  }

  static Facts suspected(Reason reason) {
    return NONE.with(facts -> facts.suspicion = reason);
  }

  static Facts skipping(String sentence) {
    return NONE.with(facts -> facts.skipped = List.of(sentence));
  }

  public Phase phase() {
    return phase;
  }

  public RunClock clock() {
    return clock;
  }

  /** The latest that the store has acknowledged. */
  public Heartbeat heartbeat() {
    return heartbeat;
  }

  /** Null until the opening audit has passed. */
  public @Nullable Progress progress() {
    return progress;
  }

  public List<Filing> filings() {
    return filings;
  }

  /** How far the checks and the search have examined the store. */
  public SearchExtent coverage() {
    Progress verified = progress;
    return verified == null
        ? coverage
        : coverage.merge(SearchExtent.through(verified.positions().keySet(), verified.position()));
  }

  /** Why the run cannot pass although nothing is contradicted; one for each code. */
  public List<Reason> obstacles() {
    return obstacles;
  }

  /** The first check that failed for certain. It bars a pass even if its rows are lost. */
  public @Nullable Reason suspicion() {
    return suspicion;
  }

  /** Sentences on stretches of history that a copy could not give. */
  public List<String> skipped() {
    return skipped;
  }

  /** The part of the same type as {@code none}, or else {@code none}. */
  @SuppressWarnings("unchecked")
  public <P extends Part<P>> P part(P none) {
    return parts.stream()
        .filter(none.getClass()::isInstance)
        .map(part -> (P) part)
        .findFirst()
        .orElse(none);
  }

  List<Part<?>> parts() {
    return parts;
  }

  /**
   * How a leader's close ended: with a proof, which it calls a pass, or with its reasons for giving
   * up. That is one fact among others, and the run's verdict comes from {@link Verdicts}.
   */
  public @Nullable Ending ending() {
    return ending;
  }

  /**
   * The ordinal of the heartbeat through which every check has passed; 0 before the opening has.
   */
  public long verifiedWindow() {
    return progress == null ? 0 : progress.window();
  }

  /** The first sign that the store's history went back, if any node has seen one. */
  public Exhibit.@Nullable Fork fork() {
    return loss().map(Exhibit.Loss::fork).orElse(null);
  }

  /** The exhibit of commits that the whole store has lost. */
  public Optional<Exhibit.Loss> loss() {
    return filings.stream()
        .map(Filing::exhibit)
        .filter(Exhibit.Loss.class::isInstance)
        .map(Exhibit.Loss.class::cast)
        .findFirst();
  }

  /** Whether the log is taken to have every commit that the store may have lost. */
  public boolean canCountLosses() {
    return obstacles.stream()
        .map(Reason::code)
        .noneMatch(code -> code == ReasonCode.RECORDS_LOST || code == ReasonCode.REPLIES_LOST);
  }

  /** Whether nothing has happened that ends the load. */
  public boolean clean() {
    return filings.isEmpty() && obstacles.isEmpty() && suspicion == null;
  }

  /** What both know. A fork that only the two together show is filed as of {@code now}. */
  Facts merge(Judge judge, Facts other, Instant now) {
    Facts both = mergeAllButFilings(other);
    List<Filing> mine = both.asCounted(filings);
    both.filings =
        other.filings.isEmpty() ? mine : Filings.merge(judge, mine, both.asCounted(other.filings));
    if (both.fork() == null) {
      Chain chain = both.part(Chain.NONE);
      chain
          .fork()
          .or(() -> both.part(Unanswered.NONE).fork(chain))
          .map(fork -> List.of(chain.filing(fork, both.loss(), now)))
          .ifPresent(filed -> both.filings = Filings.merge(judge, both.filings, filed));
    }
    return both;
  }

  private List<Filing> asCounted(List<Filing> some) {
    return canCountLosses() ? some : some.stream().map(Facts::asLowerBound).toList();
  }

  private static Filing asLowerBound(Filing filing) {
    return filing.exhibit() instanceof Exhibit.Loss loss
        ? new Filing(
            loss.inexact(), filing.check(), filing.reportedAt(), filing.namedAt(), filing.steps())
        : filing;
  }

  private Facts mergeAllButFilings(Facts other) {
    Facts both = new Facts();
    both.phase = phase.compareTo(other.phase) >= 0 ? phase : other.phase;
    both.clock = clock.later(other.clock);
    both.heartbeat = heartbeat.ordinal() >= other.heartbeat.ordinal() ? heartbeat : other.heartbeat;
    both.progress = verifiedWindow() >= other.verifiedWindow() ? progress : other.progress;
    both.coverage = coverage.merge(other.coverage);
    Stream<Reason> newObstacles =
        other.obstacles.stream()
            .filter(one -> obstacles.stream().noneMatch(known -> known.code() == one.code()));
    both.obstacles = Stream.concat(obstacles.stream(), newObstacles).toList();
    both.suspicion = suspicion == null ? other.suspicion : suspicion;
    both.skipped =
        Stream.concat(skipped.stream(), other.skipped.stream())
            .distinct()
            .sorted()
            .limit(MAX_SKIPPED)
            .toList();
    Map<String, Part<?>> byType = new TreeMap<>();
    Stream.concat(parts.stream(), other.parts.stream())
        .forEach(part -> byType.merge(part.getClass().getName(), part, Facts::mergeParts));
    both.parts = List.copyOf(byType.values());
    both.ending = ending == null || (other.proven() && !proven()) ? other.ending : ending;
    return both;
  }

  @SuppressWarnings("unchecked")
  private static <P extends Part<P>> Part<P> mergeParts(Part<P> one, Part<?> other) {
    return one.merge((P) other);
  }

  /** Whether some leader has closed the run with a proof. */
  boolean proven() {
    return ending != null && ending.verdict() == Verdict.PASS;
  }

  public Digest digest() {
    List<String> exhibits =
        filings.stream()
            .map(
                one ->
                    one.exhibit().subject()
                        + one.exhibit().fullness()
                        + (one.exhibit() instanceof Exhibit.Loss loss ? "" + loss.after() : "")
                        + one.reportedAt()
                        + one.namedAt())
            .toList();
    return new Digest(
        verifiedWindow(), exhibits.hashCode() + parts.stream().mapToInt(Part::digest).sum());
  }

  /** These facts, less the large fields that another node has. */
  public Facts beyond(Digest theirs) {
    // The other node may have been wiped since, and must not report an ending with no findings.
    if (ending != null) {
      return this;
    }
    Digest mine = digest();
    return with(
        facts -> {
          facts.progress = mine.window > theirs.window ? progress : null;
          if (mine.rest == theirs.rest) {
            facts.filings = List.of();
            facts.parts = parts.stream().<Part<?>>map(Part::changing).toList();
          }
        });
  }

  /** These facts, less the parts that can wait. An ending never travels without them. */
  public Facts brief() {
    return ending != null
        ? this
        : with(facts -> facts.parts = parts.stream().filter(part -> !part.canWait()).toList());
  }

  private Facts with(Consumer<Facts> change) {
    Facts copy = mergeAllButFilings(NONE);
    copy.filings = filings;
    change.accept(copy);
    return copy;
  }

  /** All but the clock, which moves all the time. */
  List<@Nullable Object> substance() {
    return Arrays.asList(
        phase, heartbeat, digest(), coverage, obstacles, suspicion, skipped, parts, ending);
  }

  private List<@Nullable Object> fields() {
    return Arrays.asList(substance(), clock, progress, filings);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Facts facts && fields().equals(facts.fields());
  }

  @Override
  public int hashCode() {
    return fields().hashCode();
  }

  @Override
  public String toString() {
    return fields().toString();
  }
}

package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Filings;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public final class Facts {
  public static final Facts NONE = new Facts();

  private Phase phase = Phase.OPENING;
  private RunClock clock = RunClock.ZERO;
  private Heartbeat heartbeat = Heartbeat.NONE;
  private @Nullable Encoded<Progress> progress;
  private List<Encoded<Filing>> filings = List.of();
  private SearchExtent coverage = SearchExtent.NONE;
  private List<Reason> obstacles = List.of();
  private @Nullable Reason suspicion;
  private List<Encoded<String>> skipped = List.of();
  private Parts parts = Parts.NONE;
  private @Nullable Ending ending;

  /**
   * What a node has of all that is large, so that it is sent only the rest.
   *
   * @param ended 0 with no ending, 1 with a leader's reasons, and 2 with a proof
   * @param hashes of each filing, sentence and slice of a part
   */
  public record Digest(long window, int ended, Set<Long> hashes) {
    public static final Digest NONE = new Digest(0, 0, Set.of());

    public Digest and(Set<Long> more) {
      Set<Long> all = new LinkedHashSet<>(hashes);
      all.addAll(more);
      return new Digest(window, ended, all);
    }

    /** The hashes that another lacks. */
    public Set<Long> less(Digest other) {
      Set<Long> rest = new LinkedHashSet<>(hashes);
      rest.removeAll(other.hashes);
      return rest;
    }
  }

  private Facts() {}

  public static Facts of(Phase phase, RunClock clock) {
    return NONE.with(facts -> facts.phase = phase).with(facts -> facts.clock = clock);
  }

  public static Facts of(Heartbeat heartbeat, SearchExtent coverage) {
    return NONE.with(facts -> facts.heartbeat = heartbeat).with(facts -> facts.coverage = coverage);
  }

  public static Facts of(Progress progress) {
    return NONE.with(facts -> facts.progress = new Encoded<>(progress));
  }

  public static Facts of(Part<?> part) {
    return NONE.with(facts -> facts.parts = Parts.of(List.of(part)));
  }

  public static Facts of(Ending ending) {
    return NONE.with(facts -> facts.phase = Phase.ENDED).with(facts -> facts.ending = ending);
  }

  public static Facts filed(List<Filing> filings) {
    return NONE.with(facts -> facts.file(filings));
  }

  public static Facts obstacle(Reason reason) {
    return NONE.with(facts -> facts.obstacles = List.of(reason));
  }

  static Facts suspected(Reason reason) {
    return NONE.with(facts -> facts.suspicion = reason);
  }

  /** A sentence for the report on what was not checked. It excuses nothing that is {@link Owed}. */
  public static Facts excluding(String sentence) {
    return NONE.with(facts -> facts.skipped = List.of(new Encoded<>(sentence)));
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
    return progress == null ? null : progress.value();
  }

  public List<Filing> filings() {
    return filings.stream().map(Encoded::value).toList();
  }

  /** How far the checks and the search have examined the store. */
  public SearchExtent coverage() {
    Progress verified = progress();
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

  /** Sentences on what the opening has excluded from the checks. */
  public List<String> skipped() {
    return skipped.stream().map(Encoded::value).toList();
  }

  /** The part of the same type as {@code none}, or else {@code none}. */
  @SuppressWarnings("unchecked")
  public <P extends Part<P>> P part(P none) {
    return (P) parts.like(none).orElse(none);
  }

  List<Part<?>> parts() {
    return parts.all();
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
    return progress == null ? 0 : progress.value().window();
  }

  /** The first sign that the store's history went back, if any node has seen one. */
  public LossExhibit.@Nullable Fork fork() {
    return loss().map(LossExhibit::fork).orElse(null);
  }

  /** The exhibit of commits that the whole store has lost. */
  public Optional<LossExhibit> loss() {
    return filings().stream()
        .map(Filing::exhibit)
        .filter(LossExhibit.class::isInstance)
        .map(LossExhibit.class::cast)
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
    return obstacles.isEmpty() && !hasFailedACheck();
  }

  /** Whether the store is accused or suspected. Any other obstacle to a pass stops no check. */
  public boolean hasFailedACheck() {
    return !filings.isEmpty() || suspicion != null;
  }

  /**
   * What both know, which is this very set if the other adds nothing. A fork that only the two
   * together show is filed as of {@code now}.
   */
  Facts merge(Judge judge, Facts other, Instant now) {
    Facts both = mergeAllButFilings(other);
    if (!other.filings.isEmpty() || both.canCountLosses() != canCountLosses()) {
      both.file(Filings.merge(judge, both.asCounted(filings()), both.asCounted(other.filings())));
    }
    if (both.mayShowAnotherForkThan(this) && both.fork() == null) {
      Chain chain = both.part(Chain.NONE);
      chain
          .fork()
          .or(() -> both.part(Unanswered.NONE).fork(chain))
          .map(fork -> List.of(chain.filing(fork, both.loss(), now)))
          .ifPresent(filed -> both.file(Filings.merge(judge, both.filings(), filed)));
    }
    return both.equals(this) ? this : both;
  }

  private boolean mayShowAnotherForkThan(Facts other) {
    return !filings.equals(other.filings)
        || !part(Chain.NONE).equals(other.part(Chain.NONE))
        || !part(Unanswered.NONE).equals(other.part(Unanswered.NONE));
  }

  /** Only for a set that is being made. */
  private void file(List<Filing> all) {
    List<Encoded<Filing>> earlier = filings;
    filings = all.stream().map(one -> Encoded.of(one, earlier)).toList();
  }

  private List<Filing> asCounted(List<Filing> some) {
    return canCountLosses() ? some : some.stream().map(Facts::asLowerBound).toList();
  }

  private static Filing asLowerBound(Filing filing) {
    return filing.exhibit() instanceof LossExhibit loss
        ? new Filing(
            loss.inexact(), filing.check(), filing.reportedAt(), filing.namedAt(), filing.steps())
        : filing;
  }

  private Facts mergeAllButFilings(Facts other) {
    Facts both = copy();
    both.phase = phase.compareTo(other.phase) >= 0 ? phase : other.phase;
    // A node that missed the end of a proven run has gone on counting.
    both.clock =
        hasFinalClock() == other.hasFinalClock()
            ? clock.later(other.clock)
            : (hasFinalClock() ? this : other).clock;
    both.heartbeat = heartbeat.ordinal() >= other.heartbeat.ordinal() ? heartbeat : other.heartbeat;
    both.progress = verifiedWindow() >= other.verifiedWindow() ? progress : other.progress;
    both.coverage = coverage.merge(other.coverage);
    Stream<Reason> newObstacles =
        other.obstacles.stream()
            .filter(one -> obstacles.stream().noneMatch(known -> known.code() == one.code()));
    both.obstacles = Stream.concat(obstacles.stream(), newObstacles).toList();
    both.suspicion = suspicion == null ? other.suspicion : suspicion;
    if (!other.skipped.isEmpty()) {
      both.skipped =
          Stream.concat(skipped.stream(), other.skipped.stream())
              .distinct()
              .sorted(Comparator.comparing(Encoded::value))
              .toList();
    }
    both.parts = parts.merge(other.parts);
    both.ending = other.ended() > ended() ? other.ending : ending;
    return both;
  }

  /** Whether some leader has closed the run with a proof. */
  boolean proven() {
    return ending != null && ending.verdict() == Verdict.PASS;
  }

  private boolean hasFinalClock() {
    return proven() && clock.loadStartedAt() != null;
  }

  private int ended() {
    return (ending == null ? 0 : 1) + (proven() ? 1 : 0);
  }

  /** How many kilobytes each kind of large fact takes as JSON, if it takes some. */
  public Map<String, Long> sizes() {
    Map<String, Long> sizes = new TreeMap<>();
    Stream.of(Stream.ofNullable(progress), filings.stream(), parts.slices().stream())
        .<Encoded<?>>flatMap(some -> some)
        .forEach(
            one -> sizes.merge(one.value().getClass().getSimpleName(), one.bytes(), Long::sum));
    sizes.replaceAll((kind, bytes) -> bytes >> 10);
    sizes.values().removeIf(kilobytes -> kilobytes == 0);
    return sizes;
  }

  public Digest digest() {
    Set<Long> hashes = new LinkedHashSet<>();
    filings.forEach(one -> hashes.add(one.hash()));
    skipped.forEach(one -> hashes.add(one.hash()));
    parts.slices().forEach(one -> hashes.add(one.hash()));
    return new Digest(verifiedWindow(), ended(), hashes);
  }

  /**
   * These facts, less what another node has. It may have been wiped since it said so, and must not
   * report an ending with no findings. So an ending goes with all the facts, or not at all.
   */
  public Facts beyond(Digest theirs) {
    if (ended() > theirs.ended) {
      return this;
    }
    return with(
        facts -> {
          facts.phase = ending == null ? phase : Phase.CLOSING;
          facts.ending = null;
          facts.progress = verifiedWindow() > theirs.window ? progress : null;
          facts.filings = Encoded.beyond(filings, theirs.hashes);
          facts.skipped = Encoded.beyond(skipped, theirs.hashes);
          facts.parts = parts.beyond(theirs.hashes);
        });
  }

  /**
   * What another node lacks of all that speaks against a pass or limits one. It is small, so it can
   * go with every word that brings a pass nearer. One wrong read is enough for that.
   */
  public Facts notes(Digest theirs) {
    return NONE.with(
        notes -> {
          notes.obstacles = obstacles;
          notes.suspicion = suspicion;
          notes.parts = parts.objecting().beyond(theirs.hashes);
          notes.skipped = Encoded.beyond(skipped, theirs.hashes);
          notes.filings =
              Encoded.beyond(filings, theirs.hashes).stream()
                  .filter(one -> one.value().exhibit() instanceof ReadsExhibit)
                  .limit(1)
                  .toList();
        });
  }

  /**
   * These facts, less the small ones that a digest does not cover and that another node has told.
   */
  public Facts without(Facts told) {
    if (ending != null) {
      return this;
    }
    return with(
        facts -> {
          facts.clock = told.clock.later(clock).equals(told.clock) ? RunClock.ZERO : clock;
          facts.heartbeat =
              heartbeat.ordinal() <= told.heartbeat.ordinal() ? Heartbeat.NONE : heartbeat;
          facts.coverage = coverage.equals(told.coverage) ? SearchExtent.NONE : coverage;
        });
  }

  /** These facts, less the parts that can wait. An ending never travels without them. */
  public Facts brief() {
    return ending != null ? this : with(facts -> facts.parts = parts.urgent());
  }

  private Facts with(Consumer<Facts> change) {
    Facts copy = copy();
    change.accept(copy);
    return copy;
  }

  private Facts copy() {
    Facts copy = new Facts();
    copy.phase = phase;
    copy.clock = clock;
    copy.heartbeat = heartbeat;
    copy.progress = progress;
    copy.filings = filings;
    copy.coverage = coverage;
    copy.obstacles = obstacles;
    copy.suspicion = suspicion;
    copy.skipped = skipped;
    copy.parts = parts;
    copy.ending = ending;
    return copy;
  }

  /** All but the clock and the parts that can wait, which move all the time. */
  List<@Nullable Object> substance() {
    return Arrays.asList(
        phase,
        heartbeat,
        progress,
        filings,
        coverage,
        obstacles,
        suspicion,
        skipped,
        brief().parts,
        ending);
  }

  private List<@Nullable Object> fields() {
    return Arrays.asList(clock, parts, substance());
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

package io.ledgerwatch.harness.sim.schedule;

import static java.util.stream.Collectors.toSet;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A store with a bug that gets rows wrong. Each bug that struck must be one exact entry. */
public class BugSchedule extends RunSchedule {
  public final List<Plant> plants = new ArrayList<>();

  public BugSchedule(long seed) {
    this(seed, UnaryOperator.identity());
  }

  public BugSchedule(long seed, UnaryOperator<RunSpec> change) {
    super(seed, false, change);
  }

  @Override
  public void plan() {
    Plant plant = draw(List.of(Bug.values()), Cluster.COPIES, world.chance(0.25) ? 50 : 1);
    underLoad(300, Specs.LOAD.toMillis(), () -> arm(plant));
  }

  /** One of some bugs, on one of some copies where it has a copy. */
  public final Plant draw(List<Bug> bugs, List<String> copies, int strikes) {
    Bug bug = oneOf(bugs);
    String copy = oneOf(copies);
    return bug.fits(cluster, copy)
        ? new Plant(
            bug,
            bug.place() == Bug.Place.STORE ? null : copy,
            bug.place() == Bug.Place.READ ? 1 : strikes)
        : draw(bugs, copies, strikes);
  }

  public final void arm(Plant plant) {
    faults.tell("arm " + plant.bug(), 0);
    plants.add(plant);
    if (plant.bug().isInTheReply()) {
      truth.distrustStore();
    } else if (plant.bug() == Bug.SKIPPED_ENTRY && "primary".equals(plant.copy)) {
      truth.distrustSlots(
          version -> plant.struck().stream().anyMatch(one -> one.version() == version));
    } else if (plant.bug() == Bug.APPLIED_TWICE
        || (Set.of(Bug.SLIPPED_NUMBERS, Bug.DUPLICATED_ENTRY).contains(plant.bug())
            && "primary".equals(plant.copy))) {
      truth.distrustVersions();
    }
    cluster.arm(plant);
  }

  @Override
  public void judge(RunState report) {
    List<Plant> struck = plants.stream().filter(Plant::hasStruck).toList();
    if (struck.isEmpty()) {
      if (!namesSlipOfHeartbeats(report)) {
        requirePass(report);
      }
      return;
    }
    boolean passed = report.ending().verdict() == Verdict.PASS;
    require(!passed || !isSuspected(), Invariant.PASS_EARNED, "a check had failed", report);
    List<Finding> left = new ArrayList<>(report.findings());
    for (Plant plant : struck) {
      Optional<Finding> entry =
          left.stream()
              .filter(one -> describes(one, plant))
              .findFirst()
              .or(() -> sharedEntry(report, plant, struck));
      entry.ifPresent(left::remove);
      world.mark((entry.isPresent() ? "named " : "not to be known: ") + plant.bug());
      require(
          entry.isPresent() || mayGoUnseen(plant),
          passed ? Invariant.PASS_EARNED : Invariant.RIGHT_FINDING,
          "no entry for " + plant.bug(),
          report);
      entry.ifPresent(one -> note(one));
    }
    require(
        left.isEmpty(),
        Invariant.RIGHT_FINDING,
        "an entry for no bug, " + plants.get(0).bug(),
        report);
    require(
        report.findings().isEmpty() || report.ending().verdict() == Verdict.FAIL,
        Invariant.RIGHT_FINDING,
        "a finding is no fail",
        report);
  }

  /** Bugs that leave one shape at one version of two copies are one entry, which lists both. */
  private Optional<Finding> sharedEntry(RunState report, Plant plant, List<Plant> struck) {
    return report.findings().stream()
        .filter(entry -> entry.firstBadCommit() != null && entry.copies().size() > 1)
        .filter(entry -> struck.size() > 1 && struck.stream().allMatch(one -> isFirst(entry, one)))
        .filter(entry -> plant.bug().isCalled(entry.kind()) || mayLookOtherwise(plant))
        .filter(
            entry ->
                Set.copyOf(entry.copies())
                    .equals(struck.stream().flatMap(one -> one.copies().stream()).collect(toSet())))
        .filter(entry -> struck.stream().allMatch(one -> one.copies().size() == 1))
        .findFirst();
  }

  /** A copy's numbers slip from the arming on, also if no transfer commits after it. */
  private boolean namesSlipOfHeartbeats(RunState report) {
    return plants.size() == 1
        && plants.get(0).bug() == Bug.SLIPPED_NUMBERS
        && report.ending().verdict() == Verdict.FAIL
        && report.findings().size() == 1
        && Bug.SLIPPED_NUMBERS.isCalled(report.findings().get(0).kind())
        && describes(report.findings().get(0), plants.get(0));
  }

  /** Whether all that shows the bug may be gone, through no fault of the audit's. */
  public boolean mayGoUnseen(Plant plant) {
    Bug bug = plant.bug();
    if (bug.isInTheReply()) {
      return plant.struck().stream().noneMatch(this::isRemembered);
    }
    // A wrong answer can be lost on its way, or go to a reader that has no use for that row.
    if (bug.place() == Bug.Place.READ) {
      return troubled
          || leadersDie
          || reading
          || modes.contains(Mode.NO_HISTORY)
          || modes.contains(Mode.NO_OLD_READS);
    }
    // A borrower's receipts are kept until they are checked, unless their own fence replaces them.
    if (isOnABorrower(plant)) {
      return cluster.hasHealed(plant)
          && (bug != Bug.SKIPPED_ENTRY || plant.struck().stream().allMatch(cluster::isFenced));
    }
    // Without row history, a wrong row that heals between two reads leaves no trace.
    return modes.contains(Mode.NO_HISTORY)
        && bug.place() == Bug.Place.COPY
        && bug != Bug.SLIPPED_NUMBERS;
  }

  @Override
  public String story() {
    return plants + "\n" + super.story();
  }

  private boolean describes(Finding entry, Plant plant) {
    if (!entry.copies().equals(plant.copies()) || !boundsHold(entry, plant)) {
      return false;
    } else if (isOnABorrower(plant) && !modes.contains(Mode.NO_HISTORY)) {
      return !entry.firstProven() && describesOnABorrower(entry, plant);
    } else if (modes.contains(Mode.NO_HISTORY)) {
      Long named = entry.firstBadCommit();
      return (named == null && !entry.firstProven())
          || isFirst(entry, plant)
          || (!entry.firstProven()
              && plant.struck().stream()
                  .anyMatch(one -> one.version() == named || isOwnPosition(entry, one.version())));
    }
    return isExact(entry, plant);
  }

  /** Some strike lies within the entry's bounds, or undid the commit that does. */
  private boolean boundsHold(Finding entry, Plant plant) {
    if (plant.bug().place() == Bug.Place.READ) {
      return entry.goodThrough() < entry.badAt();
    }
    // Numbers slip with the next commit, which may be a heartbeat.
    if (plant.struck().isEmpty() || plant.bug() == Bug.SLIPPED_NUMBERS) {
      return entry.goodThrough() <= plant.rightThrough() && plant.readsWrongFrom() <= entry.badAt();
    }
    return plant.hasUndone(cluster, entry.badAt())
        || plant.struck().stream()
            .anyMatch(one -> entry.goodThrough() < one.version() && one.version() <= entry.badAt());
  }

  private boolean isExact(Finding entry, Plant plant) {
    return (plant.bug().isCalled(entry.kind()) || mayLookOtherwise(plant)) && isFirst(entry, plant);
  }

  private boolean isOnABorrower(Plant plant) {
    return plant.copy != null && cluster.borrows(plant.copy);
  }

  /**
   * Only a skip shows in a borrower's slots. Any other bug shows as a wrong row, which has bounds,
   * or as the commit that such a row has gone back on.
   */
  private boolean describesOnABorrower(Finding entry, Plant plant) {
    Long named = entry.firstBadCommit();
    if (plant.bug() == Bug.SKIPPED_ENTRY && plant.struck().stream().noneMatch(cluster::isFenced)) {
      // In a position that it shares with a heartbeat, it looks like a write of the copy's own.
      return (named == null && modes.contains(Mode.SHARED_POSITIONS))
          ? entry.goodThrough() <= plant.rightThrough() && plant.rightThrough() < entry.badAt()
          : isExact(entry, plant);
    }
    return named == null
        ? entry.goodThrough() <= plant.rightThrough() && plant.rightThrough() < entry.badAt()
        : (entry.kind().equals(Kind.UNDONE_COMMIT.label()) && plant.hasUndone(cluster, named))
            || plant.struck().stream().anyMatch(one -> one.version() == named);
  }

  /** Other commits of a shared position may write the same rows, and so change the shape. */
  private boolean mayLookOtherwise(Plant plant) {
    return (modes.contains(Mode.SHARED_POSITIONS) && plant.bug().place() != Bug.Place.READ)
        || (plant.bug() == Bug.LOST_ACKED_COMMIT && plant.struck().size() > 1);
  }

  public final boolean isFirst(Finding entry, Plant plant) {
    List<Commit> struck = plant.struck();
    if (struck.isEmpty()) {
      return entry.firstBadCommit() == null;
    }
    // A lie that nobody remembers is no fault that can be named.
    long first = struck.stream().mapToLong(Commit::version).min().orElseThrow();
    long latest =
        !plant.bug().isInTheReply()
            ? first
            : struck.stream()
                .filter(this::isRemembered)
                .mapToLong(Commit::version)
                .min()
                .orElse(Long.MAX_VALUE);
    Stream<Long> right = struck.stream().map(Commit::version).filter(version -> version <= latest);
    if (entry.firstBadCommit() == null) {
      return hasNoPosition(plant)
          && right.anyMatch(version -> entry.goodThrough() < version && version <= entry.badAt());
    }
    if (entry.summary().contains("'s own.")
        && !plant.copies().stream()
            .allMatch(copy -> cluster.isNumbered("replica-1") && cluster.isNumbered(copy))) {
      // The first member lacks that commit, or has it elsewhere, so it goes by another's position.
      world.mark("named by a copy's own position");
      return entry.goodThrough() < first && right.anyMatch(one -> isOwnPosition(entry, one));
    }
    return right.anyMatch(entry.firstBadCommit()::equals);
  }

  private boolean isOwnPosition(Finding entry, long version) {
    return Cluster.COPIES.stream()
        .filter(copy -> entry.summary().contains(" is " + copy + "'s own."))
        .anyMatch(copy -> entry.firstBadCommit() == cluster.copy(copy).positionOf(version));
  }

  /** Whether only bounds can be given, as the commit is in no reply and not on the first member. */
  private boolean hasNoPosition(Plant plant) {
    return modes.contains(Mode.OWN_POSITIONS)
        && (plant.bug() == Bug.LOST_ACKED_COMMIT
            || (plant.bug() == Bug.SKIPPED_ENTRY && plant.copies().contains("primary")));
  }

  private void note(Finding entry) {
    if (entry.firstProven()) {
      world.mark("proven first");
    }
    if (entry.count() > 1) {
      world.mark("counted");
    }
  }
}

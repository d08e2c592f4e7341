package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.function.UnaryOperator;

/** A store that goes back. If it lost a commit of which a worker knows, the run must fail. */
public class LossSchedule extends RunSchedule {
  private List<Commit> lost = List.of();
  private String staying;
  private final boolean shortLog = world.chance(0.2) && !modes.contains(Mode.NO_HISTORY);

  public LossSchedule(long seed) {
    this(seed, UnaryOperator.identity());
  }

  public LossSchedule(long seed, UnaryOperator<RunSpec> change) {
    super(seed, false, change);

    if (shortLog) {
      keepSegments(3);
    }
  }

  @Override
  public void plan() {
    long load = Specs.LOAD.toMillis();
    switch (world.random().nextInt(6)) {
      case 0 -> restore("back by a little", 300, load - 1000, world.nanosBetween(20, 400));
      case 1 -> restore("back by a lot", 300, 1500, world.nanosBetween(3000, 6000));
      case 2 ->
          restore("back in the last second", load - 1000, load - 300, world.nanosBetween(20, 200));
      case 3 -> underLoad(300, load, () -> goBack("back to nothing", 0));
      case 4 -> restoreAllButTheFollower();
      default ->
          underLoad(
              300,
              load - 2000,
              () -> {
                long last = cluster.version();
                cluster.fork(true);
                world.after(world.nanosBetween(100, 1500), () -> goBack("forked", last));
              });
    }
  }

  protected final void restoreAllButTheFollower() {
    staying = "follower";
    long load = Specs.LOAD.toMillis();
    restore("back but for the follower", 300, load - 2000, world.nanosBetween(500, 1500));
  }

  public final void goBack(String how, long last) {
    faults.tell("%s: from %d to %d".formatted(how, cluster.version(), last), 0);
    world.mark(how);
    truth.distrustStore();
    lost = cluster.goBackTo(last, staying);
  }

  @Override
  public void judge(RunState report) {
    List<Commit> told = lost.stream().filter(one -> one.isTransfer() && isVouchedFor(one)).toList();
    List<Commit> remembered =
        told.stream()
            .filter(one -> isRemembered(one) || truth.isSettledAsCommitted(one.id()))
            .toList();
    if (lost.stream().allMatch(one -> one.heardBy() == null) && staying == null) {
      require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "nobody was told", report);
    }
    if (lost.isEmpty() && staying == null) {
      requirePass(report);
    }
    if (remembered.isEmpty() && report.findings().isEmpty()) {
      return;
    }
    Invariant broken =
        report.ending().verdict() == Verdict.PASS ? Invariant.PASS_EARNED : Invariant.RIGHT_FINDING;
    String truly =
        "; lost "
            + remembered.size()
            + " to "
            + told.size()
            + " from "
            + told.stream().limit(3).map(Commit::version).toList();
    require(report.ending().verdict() == Verdict.FAIL, broken, "no fail" + truly, report);
    require(report.findings().size() == 1, broken, "not one entry" + truly, report);
    Finding entry = report.findings().get(0);
    require(
        entry.kind().equals(Kind.LOST_HISTORY.label())
            || (entry.kind().equals(Kind.MISSING_COMMIT.label()) && remembered.size() <= 1),
        broken,
        "wrong kind" + truly,
        report);
    List<String> losers = Cluster.COPIES.stream().filter(copy -> !copy.equals(staying)).toList();
    // A copy that takes rows in any order may show a new heartbeat before any slot.
    List<String> readable =
        losers.stream()
            .filter(copy -> !(modes.contains(Mode.ROW_BY_ROW) && cluster.borrows(copy)))
            .toList();
    require(
        entry.copies().equals(losers)
            || (entry.copies().equals(readable) && entry.unexamined().contains("follower")),
        broken,
        "wrong copies" + truly,
        report);
    require(
        report.verifiedTransfers() <= cluster.transfers(),
        broken,
        "lost ones are verified",
        report);
    if (!remembered.isEmpty()) {
      require(names(entry, remembered.get(0)), broken, "wrong commit" + truly, report);
      require(counts(entry.lost(), remembered, told), broken, "wrong count" + truly, report);
    }
  }

  private void restore(String how, long fromMillis, long toMillis, long backNanos) {
    underLoad(
        fromMillis,
        toMillis,
        () -> {
          long last = cluster.version();
          world.after(backNanos, () -> goBack(how, last));
        });
  }

  /** The commit named is a lost transfer, and none before it is remembered by its worker. */
  private boolean names(Finding entry, Commit first) {
    Long named = entry.firstBadCommit();
    world.mark(named == null ? "loss bounded" : "loss named");
    long start = lost.stream().filter(Commit::isTransfer).findFirst().orElseThrow().version();
    if (named == null) {
      // A settlement has no position once a fence has taken the place of its receipt.
      boolean mayLackPlaces =
          hasLostRecords()
              || lost.stream()
                  .anyMatch(one -> one.isTransfer() && truth.isSettledAsCommitted(one.id()));
      return (modes.contains(Mode.OWN_POSITIONS) || (mayLackPlaces && !entry.lost().exact()))
          && entry.goodThrough() < start
          && lost.get(0).version() <= entry.badAt();
    }
    return named <= first.version()
        && entry.goodThrough() < start
        && named <= entry.badAt()
        && (named == start || !entry.firstProven())
        && lost.stream().anyMatch(one -> one.isTransfer() && one.version() == named);
  }

  /** Whether the figures may be lower bounds, and the commit unnamed. */
  public boolean hasLostRecords() {
    return shortLog || hasLostReplies();
  }

  /** Whether the schedule has kept some replies from the log's count. */
  private boolean mayLackRecords() {
    return hasLostRecords()
        || lost.stream().anyMatch(one -> one.isTransfer() && one.heardBy() == null);
  }

  /** Nothing shows the harness that a log node came back on the disk that it had. */
  private boolean mayHaveGoneBackUnseen() {
    return hasRestartedALogNode;
  }

  private boolean counts(Finding.Lost said, List<Commit> least, List<Commit> most) {
    if (said == null || said.transfers() > most.size() || said.amount() > amount(most)) {
      return false;
    }
    world.mark(said.exact() ? "loss counted exactly" : "loss counted in part");
    boolean hasAll = said.transfers() >= least.size() && said.amount() >= amount(least);
    if (hasAll) {
      world.mark("every lost transfer counted");
    }
    return said.exact() ? hasAll : mayLackRecords() || (hasAll && mayHaveGoneBackUnseen());
  }

  private static long amount(List<Commit> commits) {
    return commits.stream().mapToLong(Commit::amount).sum();
  }
}

package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;

/** One member goes back to a backup, and the others do not. */
public final class MemberRollbackSchedule extends RunSchedule {
  private static final String MEMBER = "replica-2";

  /** What it does next. */
  public enum Sequel {
    /** It is sound: after a while it applies all that it lacks, in order. */
    CATCHES_UP,
    DIVERGES,
    /** It also acknowledges what fits its own rows, which the others then lack. */
    DIVERGES_AND_ANSWERS
  }

  private final Sequel sequel;
  private final Outcast outcast = new Outcast(cluster, MEMBER);
  private long backup;
  private boolean tokens = true;
  private boolean unseen;
  private boolean deposes;
  private boolean overtaken;
  private List<Commit> lost = List.of();

  public MemberRollbackSchedule(long seed, Sequel sequel) {
    super(seed, false);
    this.sequel = sequel;
  }

  /**
   * A slow copy holds the verified heartbeat back, and the leader falls as the member goes back.
   */
  public MemberRollbackSchedule underANewLeader() {
    troubled = false;
    deposes = true;
    return this;
  }

  /** It goes back by a moment, and then takes a transfer that was sent before all that it lost. */
  public MemberRollbackSchedule withATransferOvertaken() {
    troubled = false;
    overtaken = true;
    return this;
  }

  /** Nothing then tells who took the writes that only the member has, so either side may have. */
  public MemberRollbackSchedule withoutTokens() {
    cluster.telling = state -> CopyState.UNKNOWN;
    tokens = false;
    return this;
  }

  @Override
  public Store connect(SimNode node) {
    return outcast.connect(node, super.connect(node));
  }

  @Override
  public void plan() {
    if (overtaken) {
      underLoad(
          2000,
          4000,
          () -> {
            outcast.takeTheNextTransfersLate(900 * World.MILLISECOND);
            world.after(60 * World.MILLISECOND, () -> backup = cluster.version());
            world.after(250 * World.MILLISECOND, this::restore);
          });
      return;
    }
    underLoad(300, 1000, () -> backup = cluster.version());
    underLoad(2000, Specs.LOAD.toMillis() - 1500, this::restore);
    if (deposes) {
      underLoad(0, 200, () -> cluster.copy("follower").stall(Specs.LOAD.toNanos()));
    }
  }

  private void restore() {
    faults.tell(MEMBER + " goes back to " + backup + " and " + sequel, 0);
    lost = cluster.transfersAfter(backup);
    // An audit that is in trouble may not have seen the member with those transfers.
    unseen =
        (troubled || deposes || overtaken) && !lost.stream().limit(1).allMatch(this::isVerified);
    outcast.restore(backup);
    if (deposes) {
      leader().ifPresent(node -> faults.kill(node, 3000 * World.MILLISECOND));
    }
    if (sequel == Sequel.CATCHES_UP) {
      world.after(world.nanosBetween(3000, 8000), outcast::rejoin);
      return;
    }
    outcast.applyWhatFits();
    if (sequel == Sequel.DIVERGES_AND_ANSWERS) {
      truth.distrustStore();
      outcast.takeWrites(Commits.Status.COMMITTED);
    }
  }

  /** Whether the member made that commit by itself, and had acknowledged no transfer before it. */
  private boolean beginsItsBranch(long position) {
    return outcast.ownCommits().containsKey(position)
        && outcast.ownCommits().headMap(position).values().stream()
            .noneMatch(one -> one.isTransfer() && isRemembered(one));
  }

  private static boolean isOnEitherSide(Finding entry) {
    return entry.summary().contains("or " + MEMBER + " went back");
  }

  /** One entry may leave the side open. If it is the only one, its bounds must hold the loss. */
  private void judgeEitherSide(RunState report, boolean alone) {
    List<Finding> open =
        report.findings().stream().filter(MemberRollbackSchedule::isOnEitherSide).toList();
    Finding entry = open.get(0);
    long first = lost.get(0).version();
    require(
        open.size() == 1
            && entry.kind().equals(Kind.LOST_HISTORY.label())
            && !entry.firstProven()
            && entry.copies().isEmpty()
            && entry.sides().get(1).equals(List.of(MEMBER))
            && (!alone || (entry.goodThrough() < first && backup < entry.badAt())),
        Invariant.RIGHT_FINDING,
        "not one unproven loss on either side, around " + first,
        report);
  }

  private boolean isVerified(Commit commit) {
    return states().stream()
        .allMatch(state -> state.verifiedThrough().getOrDefault(MEMBER, 0L) >= commit.version());
  }

  @Override
  public void judge(RunState report) {
    if (sequel == Sequel.CATCHES_UP) {
      requirePass(report);
      return;
    }
    require(
        report.ending().verdict() != Verdict.PASS || lost.isEmpty(),
        Invariant.PASS_EARNED,
        "passed",
        report);
    boolean wentOn = outcast.ownCommits().values().stream().anyMatch(Commit::isTransfer);
    if (lost.isEmpty() || (!wentOn && report.findings().isEmpty())) {
      return;
    }
    List<Finding> blaming =
        report.findings().stream().filter(one -> tokens || !isOnEitherSide(one)).toList();
    if (blaming.size() < report.findings().size()) {
      world.mark("either side");
      judgeEitherSide(report, blaming.isEmpty());
      if (blaming.isEmpty()) {
        return;
      }
    }
    require(
        blaming.size() == 1 && blaming.get(0).copies().equals(List.of(MEMBER)),
        Invariant.RIGHT_FINDING,
        "not one entry on " + MEMBER,
        report);
    Finding entry = blaming.get(0);
    long first = lost.get(0).version();
    Long named = entry.firstBadCommit();
    world.mark(
        entry.kind()
            + (named == null ? " with bounds" : entry.firstProven() ? " proven" : " named"));
    if (unseen && !entry.kind().equals(Kind.LOST_HISTORY.label())) {
      // For all that the audit knows, it has skipped commits or left the others.
      boolean skipped = entry.kind().equals(Kind.MISSING_COMMIT.label());
      require(
          skipped || entry.kind().equals(Kind.SPLIT_BRAIN.label()),
          Invariant.RIGHT_FINDING,
          "no kind that a loss can look like",
          report);
      boolean byMembers = named != null && (skipped || cluster.isNumbered(MEMBER));
      require(
          entry.goodThrough() < first
              && backup < entry.badAt()
              && (!byMembers
                  || (skipped ? backup < named && named <= first : beginsItsBranch(named))),
          Invariant.RIGHT_FINDING,
          "it lost " + first,
          report);
      require(
          entry.summary().contains("or was lost again before it was read"),
          Invariant.RIGHT_FINDING,
          "too sure of the kind",
          report);
      return;
    }
    world.mark(unseen ? "lost before it was read" : "lost after it was read");
    require(
        entry.kind().equals(Kind.LOST_HISTORY.label())
            && (named == null
                ? entry.goodThrough() < first && first <= entry.badAt()
                : named == first),
        Invariant.RIGHT_FINDING,
        "the first lost commit is " + first,
        report);
  }
}

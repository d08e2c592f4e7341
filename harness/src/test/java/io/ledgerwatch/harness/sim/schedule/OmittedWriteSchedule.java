package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;
import java.util.Optional;

/** One copy's history does not list just what was done to its rows. No other is to be blamed. */
public final class OmittedWriteSchedule extends RunSchedule {
  /** How its history and its rows come apart. */
  public enum Mishap {
    /** A row is damaged to what the next transfer writes, and so that write is not listed. */
    DAMAGE_HIDES_A_LEG,
    /** A follower lists old receipts anew. */
    SLOTS_ARE_RELOADED,
    /** A member acknowledges commits that are in no history. */
    COMMITS_ALONE
  }

  private static final String SETTING = "a filter";

  private final Mishap mishap;
  private final String name;
  private final Outcast outcast;
  private final boolean tellsWhy = world.chance(0.5);
  private Optional<Commit> innocent = Optional.empty();

  public OmittedWriteSchedule(long seed, Mishap mishap) {
    super(seed, false);
    this.mishap = mishap;
    name = mishap == Mishap.SLOTS_ARE_RELOADED ? "follower" : "replica-2";
    outcast = new Outcast(cluster, name);
    if (mishap == Mishap.DAMAGE_HIDES_A_LEG) {
      modes.remove(Mode.NO_HISTORY);
    }
  }

  @Override
  public Store connect(SimNode node) {
    return outcast.connect(node, super.connect(node));
  }

  @Override
  public void plan() {
    cluster.copy(name).listOnlyChanges();
    underLoad(1000, Specs.LOAD.toMillis() - 2000, this::strike);
  }

  private void strike() {
    faults.tell(name + " " + mishap, 0);
    switch (mishap) {
      case DAMAGE_HIDES_A_LEG -> {
        cluster.copy(name).stall(300 * World.MILLISECOND);
        world.after(250 * World.MILLISECOND, () -> innocent = outcast.damageAheadOfATransfer());
      }
      case SLOTS_ARE_RELOADED -> cluster.copy(name).reloadSlots();
      case COMMITS_ALONE -> {
        truth.distrustStore();
        outcast.commitUnlisted(tellsWhy ? SETTING : "");
      }
    }
  }

  @Override
  public void judge(RunState report) {
    List<Finding> entries = report.findings();
    boolean keepsATransfer =
        outcast.ownCommits().values().stream()
            .anyMatch(one -> one.isTransfer() && isRemembered(one));
    if (mishap == Mishap.COMMITS_ALONE && !keepsATransfer) {
      // A heartbeat of its own has been written over, so nothing shows who took it.
      return;
    }
    require(
        entries.stream().allMatch(entry -> entry.copies().equals(List.of(name))),
        Invariant.NO_FALSE_ALARM,
        "a sound copy is blamed",
        report);
    if (innocent.isPresent()) {
      // The damage may happen to be the row's balance before its last commit.
      require(
          entries.size() == 1
              && (entries.get(0).firstBadCommit() == null
                  || entries.get(0).kind().equals(Kind.UNDONE_COMMIT.label())),
          Invariant.RIGHT_FINDING,
          "not one entry with bounds; " + innocent.get().version() + " is innocent",
          report);
    }
    require(!keepsATransfer || !entries.isEmpty(), Invariant.RIGHT_FINDING, "no finding", report);
    entries.forEach(
        entry ->
            world.mark(entry.kind() + (entry.summary().contains(SETTING) ? " by a setting" : "")));
  }
}

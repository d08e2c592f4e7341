package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A copy leaves the chain of heartbeats and still answers. It is blamed only for what is wrong. */
public final class OffChainSchedule extends RunSchedule {
  /** What becomes of the copy. */
  public enum Fate {
    /** It is sound: it keeps commits of which nobody was told, and gives them up in the end. */
    DEPOSED_AND_BACK,
    /** The same, and it never returns. */
    DEPOSED_FOR_GOOD,
    /** It stops on an error, with nothing wrong in its rows. */
    HALTS_SOUND,
    HALTS_WITH_UNDONE_COMMITS,
    HALTS_AFTER_A_WRONG_COMMIT,
    HALTS_AFTER_AN_UNLISTED_COMMIT,
    ROTS_IN_SILENCE,
    SPLITS,
    /** Every copy loses a stretch of history, in which money is moved. */
    GAP
  }

  private static final String LABEL = "103-1-1";
  private static final long FOR_GOOD = Long.MAX_VALUE / 4;

  /** After so long, a copy's lag alone has the audit look for a split. */
  private static final long FAR_BEHIND_MILLIS = 8000;

  private final Fate fate;
  private final String name;
  private final Outcast outcast;
  private final long account = world.random().nextLong(spec.bank().accounts() - 1);
  private boolean struck;
  private long struckAtMillis;
  private long wrongCommit;

  /** How much longer than a moment a deposed copy goes on taking writes. */
  private final long lingersNanos;

  /** How long another member is away from the strike on, so that no side has most of them. */
  private long tiedNanos;

  private long thirdStaysNanos;
  private boolean losesTheLeader;

  /** The members divide while one is away, for good or for a time. */
  public static OffChainSchedule tied(long seed) {
    OffChainSchedule run = new OffChainSchedule(seed, Fate.SPLITS, Duration.ZERO);
    run.tiedNanos = seed % 3 == 0 ? run.world.nanosBetween(3000, 6000) : FOR_GOOD;
    return run;
  }

  /** The third member is lost only after it has gone on with the first. */
  public static OffChainSchedule outvoted(long seed) {
    OffChainSchedule run = new OffChainSchedule(seed, Fate.SPLITS, Duration.ZERO);
    run.troubled = false;
    run.thirdStaysNanos = 1000 * World.MILLISECOND;
    return run;
  }

  /** The leader dies soon after the other side has begun to take writes. */
  public static OffChainSchedule losingTheLeader(long seed) {
    OffChainSchedule run = new OffChainSchedule(seed, Fate.SPLITS, Duration.ZERO);
    run.troubled = false;
    run.losesTheLeader = true;
    return run;
  }

  public OffChainSchedule(long seed) {
    this(seed, Fate.values()[(int) (seed % Fate.values().length)], Duration.ZERO);
  }

  public OffChainSchedule(long seed, Fate fate, Duration lingers) {
    super(seed, false);
    this.fate = fate;
    lingersNanos = lingers.toNanos();
    // Workers read the first two copies. A follower is read only if it says that it has halted.
    boolean member = fate == Fate.SPLITS || fate == Fate.ROTS_IN_SILENCE;
    name = member ? "replica-2" : oneOf(List.of("replica-2", "follower"));
    outcast = new Outcast(cluster, name);
  }

  @Override
  public Store connect(SimNode node) {
    return outcast.connect(node, super.connect(node));
  }

  @Override
  public void plan() {
    underLoad(
        500,
        Specs.LOAD.toMillis() - 2000,
        () -> {
          faults.tell(name + " " + fate, 0);
          struck = true;
          struckAtMillis = wallNanos() / World.MILLISECOND;
          strike();
        });
  }

  private void strike() {
    if (fate == Fate.GAP) {
      long lasts = world.nanosBetween(2500, 4000);
      Cluster.COPIES.forEach(copy -> cluster.copy(copy).reseed(lasts));
      world.after(lasts / 2, this::moveMoneyEverywhere);
      return;
    }
    outcast.leave();
    if (tiedNanos > 0) {
      cluster.copy("replica-1").goDown(tiedNanos);
    } else if (thirdStaysNanos > 0) {
      world.after(thirdStaysNanos, () -> cluster.copy("replica-1").goDown(FOR_GOOD));
    }
    switch (fate) {
      case DEPOSED_AND_BACK -> {
        takeUnanswered();
        world.after(lingersNanos + world.nanosBetween(4000, 18_000), outcast::rejoin);
      }
      case DEPOSED_FOR_GOOD, HALTS_WITH_UNDONE_COMMITS -> takeUnanswered();
      case HALTS_AFTER_A_WRONG_COMMIT -> wrongCommit = outcast.delete(account);
      case HALTS_AFTER_AN_UNLISTED_COMMIT -> outcast.editUnlisted(account, LABEL);
      case ROTS_IN_SILENCE ->
          world.after(
              world.nanosBetween(2000, 4000), () -> Outcast.move(cluster.copy(name), account, 11));
      case SPLITS -> {
        truth.distrustStore();
        world.after(thirdStaysNanos + world.nanosBetween(0, 1500), this::takeAcknowledged);
      }
      default -> {}
    }
    if (fate.name().startsWith("HALTS")) {
      world.after(world.nanosBetween(1000, 1500), outcast::halt);
    }
  }

  private void takeAcknowledged() {
    outcast.takeWrites(Commits.Status.COMMITTED);
    if (losesTheLeader) {
      world.after(
          world.nanosBetween(100, 900),
          () -> leader().ifPresent(node -> faults.kill(node, 2000 * World.MILLISECOND)));
    }
  }

  private void takeUnanswered() {
    outcast.takeWrites(Commits.Status.UNKNOWN);
    world.after(lingersNanos + world.nanosBetween(200, 1000), () -> outcast.takeWrites(null));
  }

  private void moveMoneyEverywhere() {
    boolean conserves =
        Outcast.balance(cluster.copy("primary"), account + 1) >= 11 && world.chance(0.7);
    for (String copy : Cluster.COPIES) {
      Outcast.move(cluster.copy(copy), account, 11);
      Outcast.move(cluster.copy(copy), account + 1, conserves ? -11 : 13);
    }
  }

  @Override
  public void judge(RunState report) {
    List<Map.Entry<Long, Commit>> transfers =
        outcast.ownCommits().entrySet().stream()
            .filter(own -> own.getValue().isTransfer())
            .toList();
    switch (struck ? fate : Fate.DEPOSED_AND_BACK) {
      case DEPOSED_AND_BACK -> requirePass(report);
      case DEPOSED_FOR_GOOD, HALTS_SOUND -> requireNoVerdict(report);
      case HALTS_WITH_UNDONE_COMMITS -> judgeUndone(report, transfers);
      case HALTS_AFTER_A_WRONG_COMMIT -> {
        Finding entry = only(report, Kind.MALFORMED_ROW, List.of(name));
        requireAccounts(entry, List.of(account), report);
        requireCommit(entry, wrongCommit, report);
      }
      case HALTS_AFTER_AN_UNLISTED_COMMIT -> {
        Finding entry = only(report, Kind.STRAY_WRITE, List.of(name));
        require(LABEL.equals(entry.label()), Invariant.RIGHT_FINDING, "no label", report);
      }
      case ROTS_IN_SILENCE -> judgeRows(report, List.of(name), List.of(account));
      case SPLITS -> judgeSplit(report, transfers);
      case GAP -> judgeRows(report, members(), List.of(account, account + 1));
    }
    world.mark(fate + (report.findings().isEmpty() ? "" : " named"));
    if (!transfers.isEmpty()) {
      world.mark(fate + " with transfers of its own");
    }
  }

  private void judgeUndone(RunState report, List<Map.Entry<Long, Commit>> transfers) {
    if (transfers.isEmpty()) {
      requireNoVerdict(report);
    } else {
      requireCommit(
          only(report, Kind.ABORTED_COMMIT, List.of(name)), transfers.get(0).getKey(), report);
    }
  }

  /** A leader that took over after a gap may have no verified snapshot to start from. */
  private void judgeRows(RunState report, List<String> copies, List<Long> accounts) {
    if (troubled && report.findings().isEmpty()) {
      requireNoVerdict(report);
    } else if (report.findings().stream()
        .anyMatch(one -> one.kind().equals(Kind.DAMAGED_ROW.label()))) {
      // A window or a snapshot that was still unread showed it.
      only(report, Kind.DAMAGED_ROW, fate == Fate.GAP ? Cluster.COPIES : copies);
    } else if (troubled && report.findings().get(0).summary().contains("No account is named")) {
      only(report, Kind.STRAY_WRITE, copies);
    } else {
      world.mark(fate + " named by the slots");
      requireAccounts(only(report, Kind.STRAY_WRITE, copies), accounts, report);
    }
  }

  private void judgeSplit(RunState report, List<Map.Entry<Long, Commit>> transfers) {
    List<Map.Entry<Long, Commit>> told =
        transfers.stream().filter(own -> own.getValue().heardBy() != null).toList();
    if (told.stream().noneMatch(own -> isRemembered(own.getValue()))
        && report.findings().isEmpty()) {
      requireNoVerdict(report);
      return;
    }
    boolean tied = tiedNanos == FOR_GOOD;
    // Load stops at a fork. A side that took no write after it looks like a deposed primary.
    if (tiedNanos > 0
        && outcast.ownCommits().values().stream().anyMatch(own -> own.touches(Heartbeat.KEY))
        && report.findings().stream()
            .anyMatch(one -> one.kind().equals(Kind.LOST_HISTORY.label()))) {
      only(
          report,
          Kind.LOST_HISTORY,
          Cluster.COPIES.stream()
              .filter(copy -> !copy.equals(name) && !(tied && copy.equals("replica-1")))
              .toList());
      world.mark("looks like a failover");
      return;
    }
    Finding entry =
        only(
            report,
            Kind.SPLIT_BRAIN,
            tied
                ? members().stream().filter(copy -> !copy.equals("replica-1")).toList()
                : List.of(name));
    require(
        tied == entry.summary().contains("nothing shows which") && !(tied && entry.firstProven()),
        Invariant.RIGHT_FINDING,
        "too sure, or not enough",
        report);
    world.mark(tied ? "both sides named" : "one side named");
    if (!told.isEmpty() && !hasLostReplies()) {
      requireCommit(entry, told.get(0).getKey(), report);
      boolean soon = entry.namedAt().toEpochMilli() - struckAtMillis < FAR_BEHIND_MILLIS;
      world.mark(soon ? "split named soon" : "split named late");
      boolean counted =
          entry.lost().exact()
              ? entry.lost().transfers() == told.size()
              : troubled && entry.lost().transfers() <= told.size();
      require(counted, Invariant.RIGHT_FINDING, told.size() + " are stranded", report);
    }
  }

  private List<String> members() {
    return modes.contains(Mode.DOWNSTREAM) ? Cluster.COPIES.subList(0, 3) : Cluster.COPIES;
  }

  private static Finding only(RunState report, Kind kind, List<String> copies) {
    boolean right =
        report.findings().size() == 1
            && report.findings().get(0).kind().equals(kind.label())
            && report.findings().get(0).copies().equals(copies);
    require(right, Invariant.RIGHT_FINDING, "not " + kind + " on " + copies, report);
    return report.findings().get(0);
  }

  private void requireCommit(Finding entry, long commit, RunState report) {
    Long named = entry.firstBadCommit();
    boolean right = named == null ? modes.contains(Mode.NO_HISTORY) : named == commit;
    require(right, Invariant.RIGHT_FINDING, "the commit is " + commit, report);
  }

  private static void requireAccounts(Finding entry, List<Long> accounts, RunState report) {
    List<Long> named = entry.accounts().stream().map(Finding.Account::account).toList();
    require(named.equals(accounts), Invariant.RIGHT_FINDING, named + " for " + accounts, report);
  }

  private static void requireNoVerdict(RunState report) {
    require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "accused", report);
    require(
        report.ending().verdict() == Verdict.INCONCLUSIVE, Invariant.PASS_EARNED, "passed", report);
  }
}

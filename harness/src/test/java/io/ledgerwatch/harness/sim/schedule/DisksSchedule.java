package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * At one moment any set of disks goes back, is wiped or loses power, and any nodes stay down. The
 * store may go back with them. The run must fail if a disk or the launcher that is left knows of a
 * commit that was lost, and a sound store must pass unless records or replies were destroyed.
 */
public final class DisksSchedule extends RunSchedule {
  private enum Fate {
    UNTOUCHED,
    KILLED,
    POWER_CUT,
    OLD_DISK,
    WIPED;

    boolean keepsSyncedData() {
      return this != OLD_DISK && this != WIPED;
    }
  }

  private final Map<String, Fate> fates = new TreeMap<>();
  private final Map<String, Runnable> backups = new HashMap<>();
  private final Set<String> stranded = new HashSet<>();
  private final List<String> witnesses = new ArrayList<>();

  /** Whether old disks are snapshots of whole volumes, which nothing tells from the present. */
  private final boolean unseen = world.chance(0.3);

  private List<Commit> lost = List.of();
  private SimLauncher launcher;
  private boolean storeCrashed;
  private boolean progressSurvived = true;

  public DisksSchedule(long seed) {
    super(seed, true);
    troubled = false;
  }

  /** Many of these runs wait for a node that never comes back. */
  @Override
  public Duration maxPause(RunSpec drawn) {
    return Duration.ofSeconds(12);
  }

  @Override
  public void plan() {
    launcher = new SimLauncher(this);
    if (world.chance(0.15)) {
      backUpBeforeAnyStream();
    }
    long backNanos = world.nanosBetween(20, world.chance(0.5) ? 300 : 2500);
    underLoad(
        300,
        Specs.LOAD.toMillis() - 2600,
        () -> {
          long version = cluster.version();
          Specs.nodes(spec).forEach(node -> backups.putIfAbsent(node, backUp(node)));
          world.after(world.random().nextLong(backNanos), this::beforehand);
          world.after(backNanos, () -> strike(version));
        });
  }

  @Override
  public void boot(String node) {
    if (!stranded.contains(node)) {
      super.boot(node);
    }
  }

  @Override
  public List<RunState> reports(List<RunState> ofNodes) {
    return List.of(launcher.finish());
  }

  @Override
  public void judge(RunState report) {
    report.ending().reasons().forEach(reason -> world.mark("ended: " + reason.code()));
    List<Commit> told = lost.stream().filter(one -> one.heardBy() != null).toList();
    if (told.isEmpty()) {
      require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "accused", report);
    }
    if (lost.isEmpty()) {
      judgeSound(report);
    } else if (!witnesses.isEmpty()) {
      // With no progress anywhere nothing can be audited, but no pass may come of it.
      boolean fails = report.ending().verdict() == Verdict.FAIL;
      require(
          fails || (!progressSurvived && report.ending().verdict() != Verdict.PASS),
          Invariant.PASS_EARNED,
          "no fail, against " + witnesses,
          report);
      if (fails && witnesses.size() == 1) {
        world.mark("convicted by one " + witnesses.get(0).replaceAll("-\\d+", ""));
      }
    }
    long transfers = lost.stream().filter(Commit::isTransfer).filter(this::isVouchedFor).count();
    for (Finding entry : report.findings()) {
      Finding.Lost said = entry.lost();
      require(
          Stream.of(Kind.LOST_HISTORY, Kind.MISSING_COMMIT, Kind.DISPUTED_OUTCOME)
              .anyMatch(kind -> kind.label().equals(entry.kind())),
          Invariant.RIGHT_FINDING,
          "wrong kind",
          report);
      if (said != null) {
        world.mark(said.exact() ? "loss counted exactly" : "loss counted in part");
        // Nothing shows that a log and its writers lack their last moment, if they went back
        // unseen.
        boolean exact =
            said.exact() && (!unseen || spec.logGroups().stream().allMatch(this::bears));
        require(
            exact ? said.transfers() == transfers : said.transfers() <= transfers,
            Invariant.RIGHT_FINDING,
            transfers + " were lost",
            report);
      }
    }
  }

  private void judgeSound(RunState report) {
    if (report.ending().verdict() == Verdict.PASS) {
      world.mark("passed");
      requireEarned(report);
      return;
    }
    boolean repliesDestroyed =
        spec.workerNodes().stream().anyMatch(node -> fate(node).compareTo(Fate.POWER_CUT) >= 0);
    boolean lacksOnlyReplies =
        report.ending().reasons().stream().allMatch(one -> one.code() == ReasonCode.REPLIES_LOST);
    require(
        !spec.logGroups().stream().allMatch(this::bears)
            || !progressSurvived
            || stranded.containsAll(spec.workerNodes())
            || (repliesDestroyed && storeCrashed && lacksOnlyReplies),
        Invariant.SETTLES,
        "no pass",
        report);
  }

  private boolean bears(List<String> group) {
    long kept =
        group.stream()
            .filter(node -> fate(node).keepsSyncedData() && !stranded.contains(node))
            .count();
    return kept >= 2;
  }

  private Fate fate(String node) {
    return fates.getOrDefault(node, Fate.UNTOUCHED);
  }

  /** Leaves replies on a worker's disk alone, or opens streams that the backups lack. */
  private void beforehand() {
    String worker = oneOf(spec.workerNodes());
    if (world.chance(0.3)) {
      faults.tell("restart " + worker, 0);
      boot(worker);
    } else if (world.chance(0.3)) {
      spec.logGroups().stream()
          .flatMap(List::stream)
          .filter(node -> world.chance(0.8))
          .forEach(node -> faults.pause(node, world.nanosBetween(50, 400)));
    }
  }

  private void strike(long version) {
    drawFates();
    if (!spec.logGroups().stream().allMatch(this::bears)) {
      truth.distrustLog();
    }
    if (world.chance(0.6)) {
      truth.distrustStore();
      lost = cluster.goBackTo(world.chance(0.15) ? 0 : version, null);
      faults.tell("the store loses " + lost.size() + " commits above " + cluster.version(), 0);
      storeCrashed = true;
    } else if (world.chance(0.3)) {
      faults.tell("the store crashes", 0);
      Cluster.COPIES.forEach(copy -> cluster.copy(copy).goDown(600 * World.MILLISECOND));
      storeCrashed = true;
    }
    fates.forEach(this::befall);
    if (world.chance(0.3)) {
      faults.tell("replace the launcher", 0);
      launcher = new SimLauncher(this);
    }
    Map<String, Saved> facts = new TreeMap<>();
    Specs.nodes(spec).forEach(node -> shelf(node).ifPresent(saved -> facts.put(node, saved)));
    launcher.knows().ifPresent(saved -> facts.put("launcher", saved));
    progressSurvived =
        facts.entrySet().stream()
            .anyMatch(
                one ->
                    one.getValue().facts().progress() != null
                        && fate(one.getKey()).keepsSyncedData()
                        && !stranded.contains(one.getKey()));
    facts.forEach(
        (holder, saved) -> {
          if (lost.stream().anyMatch(one -> one.writes(saved.facts().heartbeat()))) {
            witnesses.add("heartbeat of " + holder);
          }
        });
    fates.keySet().stream().filter(this::knowsALostTransfer).forEach(witnesses::add);
  }

  private boolean knowsALostTransfer(String node) {
    Stream<Commit> transfers = lost.stream().filter(Commit::isTransfer);
    return disk(node) == null
        ? fate(node).compareTo(Fate.KILLED) <= 0
            && transfers.anyMatch(one -> node.equals(one.heardBy()))
        : fate(node).keepsSyncedData()
            && transfers.anyMatch(one -> truth.isAcknowledgedOn(disk(node), one.id()));
  }

  /** Nodes of one kind mostly share a fate, and in some runs all but one node do. */
  private void drawFates() {
    List<Fate> all = List.of(Fate.values());
    Fate common =
        world.chance(0.4) ? oneOf(List.of(Fate.OLD_DISK, Fate.WIPED, Fate.POWER_CUT)) : null;
    Map<Character, Fate> byKind = new HashMap<>();
    for (String node : Specs.nodes(spec)) {
      Fate ofKind = byKind.computeIfAbsent(node.charAt(0), kind -> oneOf(all));
      fates.put(node, common != null ? common : world.chance(0.7) ? ofKind : oneOf(all));
    }
    String spared = oneOf(Specs.nodes(spec));
    fates.put(spared, world.chance(0.7) ? oneOf(all.subList(0, 2)) : fate(spared));
    String leads = oneOf(Roster.of(spec).candidates());
    fates.forEach(
        (node, fate) -> {
          if (fate != Fate.UNTOUCHED
              && !node.equals(leads)
              && world.chance(node.equals(spared) ? 0.5 : 0.1)) {
            stranded.add(node);
          }
        });
  }

  private void befall(String node, Fate fate) {
    if (fate == Fate.UNTOUCHED) {
      return;
    }
    long lasts = world.nanosBetween(100, world.chance(0.3) ? 6000 : 1000);
    faults.tell(node + ": " + fate + (stranded.contains(node) ? ", for good" : ""), lasts);
    world.node(node).kill();
    switch (fate) {
      case POWER_CUT -> replyDisk(node).losePower(world.random().nextDouble());
      case OLD_DISK -> backups.get(node).run();
      case WIPED -> {
        forget(node);
        Stream.ofNullable(disk(node)).forEach(disk -> disk.restore(Map.of()));
      }
      default -> {}
    }
    world.after(lasts, () -> boot(node));
  }

  private void backUpBeforeAnyStream() {
    if (truth.everyDiskHasBegun()) {
      faults.tell("back up the log and the workers", 0);
      Specs.nodes(spec).stream()
          .filter(node -> !spec.auditors().contains(node))
          .forEach(node -> backups.put(node, backUp(node)));
    } else {
      world.after(World.MILLISECOND, this::backUpBeforeAnyStream);
    }
  }

  /** Returns what puts the backup back. */
  private Runnable backUp(String node) {
    Saved facts = shelf(node).orElse(null);
    byte[] replies = replyDisk(node).read();
    Map<Long, byte[]> segments = disk(node) == null ? null : disk(node).backup();
    return () -> {
      shelve(node, facts);
      if (!unseen) {
        replyDisk(node).losePower(0);
      }
      replyDisk(node).restore(replies);
      if (segments != null && unseen) {
        disk(node).rollBack(segments);
      } else if (segments != null) {
        disk(node).restore(segments);
      }
    };
  }
}

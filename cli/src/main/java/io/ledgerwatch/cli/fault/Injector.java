package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.node.NetworkFault;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the schedule to the nodes within this launcher's reach. In a fleet the other hosts apply
 * the same schedule to theirs. It does nothing twice that its {@link FaultRecordBook} tells of. One
 * thread at a time uses it, and only {@link #settle}, {@link #mend} and {@link #close} make that
 * thread wait.
 */
public final class Injector implements AutoCloseable {
  private static final long PUNCTUAL_MILLIS = 250;

  private final Plan plan;
  private final Topology topology;
  private final RunFolder folder;
  private final Supervisor supervisor;
  private final Schedule schedule;
  private final Operations operations;
  private final Leaders leaders;
  private final Probation probation;
  private final StoreStateWaits vigils;
  private final Holds holds;
  private final Cues cues;
  private final boolean runsCommands;
  private final FaultRecordBook book;
  private final StoreCommands commands;
  private final Listener listener;

  /** By episode, when the copy for a restore was asked for. */
  private final Map<Integer, Long> copyAskedAt = new HashMap<>();

  /** Episodes that wait for their time, or to learn who leads. */
  private final List<Episode> waiting = new ArrayList<>();

  private final List<Episode> inForce = new ArrayList<>();

  /** The indexes of the plan's faults that have begun at least once. */
  private final Set<Integer> begun = new HashSet<>();

  /** By fault, the leader that the one before it found, and left standing. */
  private final Map<Integer, String> handedOn = new HashMap<>();

  private final Map<Integer, String> struckShards = new HashMap<>();

  private String cuts = "";
  private long committedMillis;

  /**
   * Who is told what happens.
   *
   * @param applied of each fault when it is applied, and again when it is undone
   * @param failed of a fault that could not be applied or undone, in a sentence
   * @param warned of what was done though the plan does not ask for it
   * @param unwell of a cluster that a fault has waited for in vain
   * @param led of the store's leader at some moment, on any thread
   */
  public record Listener(
      Consumer<AppliedFault> applied,
      Consumer<String> failed,
      Consumer<String> warned,
      Consumer<Reason> unwell,
      BiConsumer<String, Instant> led) {}

  /**
   * Makes an injector that has applied nothing.
   *
   * @param runsCommands whether this is the one launcher that reaches a user's own cluster
   */
  public Injector(
      Plan plan,
      Topology topology,
      Supervisor supervisor,
      StoreControl store,
      boolean runsCommands,
      FaultRecordBook book,
      Listener listener) {
    this.plan = plan;
    this.topology = topology;
    this.supervisor = supervisor;
    folder = supervisor.folder();
    schedule = new Schedule(plan.seed(), plan.faults(), topology);
    // Only on a user's own cluster can an address move to another server.
    boolean notesServers =
        !plan.store().endpoints().isEmpty()
            && plan.faults().stream().anyMatch(fault -> fault.until() == Plan.Until.LEADER_CHANGED);
    leaders = new Leaders(store, runsCommands ? listener.led() : (node, at) -> {}, notesServers);
    probation = new Probation(store);
    this.book = book;
    this.listener = listener;
    commands = new StoreCommands(plan, plan.store().commands(), folder, book);
    Victims victims = new Victims(commands, supervisor, store, runsCommands);
    operations = new Operations(victims, folder, book, store, listener, commands::nowMillis);
    this.runsCommands = runsCommands;
    vigils =
        new StoreStateWaits(
            plan,
            topology,
            store,
            leaders,
            ReadyCommand.of(plan, folder).filter(any -> runsCommands));
    holds = new Holds(vigils, operations::remark);
    cues = new Cues(plan, schedule, vigils, listener.unwell());
    if (plan.fleet() != null) {
      book.note(FaultRecords.of(FaultRecords.Step.SKIPS_ARE_TOLD));
    }
  }

  /** Takes how long every host was down, in all. Faults that fell due then are still to come. */
  public void postpone(long millis) {
    schedule.postpone(millis);
  }

  /**
   * Takes up the schedule late. Of the episodes that began before {@code missedMillis}, only those
   * that still last are applied; later ones are left to {@link #advance}.
   */
  public void joinAt(long missedMillis, long nowMillis) {
    commands.advance(nowMillis);
    cues.takeUp(book, nowMillis);
    schedule.backupsDue(missedMillis, true).stream()
        .filter(restore -> restore.atMillis() > missedMillis)
        .forEach(this::backUp);
    List<Episode> over = new ArrayList<>();
    for (Episode missed : schedule.due(missedMillis, true)) {
      boolean recurs =
          !begun.add(missed.index()) || book.known().applied().contains(missed.index());
      Episode episode = asTakenUp(asRecorded(missed), nowMillis);
      boolean untouched =
          book.of(episode.number()).values().stream().allMatch(FaultRecord::wasSkipped);
      if (!untouched && episode.untilMillis() <= nowMillis && !operations.isOver(episode)) {
        over.add(episode);
      }
      // Who led then is not known, no copy was taken, and a user's action is not made up for.
      boolean tooLate =
          untouched
              && (episode.nodes().isEmpty()
                  || episode.action() == Action.RESTORE
                  || (recurs && episode.action() == Action.NAMED));
      if (episode.untilMillis() > nowMillis && !tooLate) {
        begin(episode);
      } else {
        operations.skip(episode);
      }
    }
    over.forEach(episode -> operations.end(episode, inForce));
  }

  /** A transfer that was sent no earlier than this has been acknowledged. */
  public void committed(long millis) {
    committedMillis = millis;
  }

  /**
   * Starts to bring the nodes to where the schedule has them now.
   *
   * @param auditor the lead auditor, or empty
   * @param repeats false once load has stopped, so that recurring faults let the run close
   */
  public void advance(long nowMillis, String auditor, boolean repeats) {
    commands.advance(nowMillis);
    schedule.backupsDue(nowMillis, repeats).forEach(this::backUp);
    // Beginning before ending keeps a node down where one fault takes over from another.
    for (Episode episode : schedule.due(nowMillis, repeats)) {
      // A fault that recurs while there is no leader strikes once when there is one.
      if (!isAiming(episode.index()) && !isHeld(episode.index())) {
        waiting.add(episode);
      }
    }
    operations.report();
    waiting.replaceAll(this::afterItsBackup);
    for (Episode episode : List.copyOf(waiting)) {
      boolean over = !repeats && episode.nodes().isEmpty() && begun.contains(episode.index());
      if (episode.atMillis() <= nowMillis
          && !copyAskedAt.containsKey(episode.number())
          && (over || aim(asRecorded(episode), auditor))) {
        waiting.remove(episode);
      }
    }
    for (Episode episode : List.copyOf(inForce)) {
      if (isOver(episode, nowMillis, repeats)) {
        inForce.remove(episode);
        operations.end(episode, inForce);
        var unused = rewires(episode, "ended");
      }
    }
    vigils.excuse(downBy(episode -> episode.fault().until() == null && !passes(episode.fault())));
    if (runsCommands && repeats) {
      cues.advance(nowMillis, committedMillis, isBusyWith(fault -> fault.every() == null), begun);
    }
    // A cut that could not be ended in time is ended at the first step that finds room on the disk.
    var unused = writeCuts();
    Set<String> down = down();
    supervisor
        .nodes()
        .forEach(node -> probation.look(node, down.contains(node.node().name()), nowMillis));
    supervisor.nodes().stream().filter(this::needsReplacing).forEach(operations::replace);
    operations.report();
    commands.tellLapses(listener.failed());
  }

  /**
   * Brings forward the end of each pause that holds a worker, and returns the nodes of those. The
   * store's last replies wait in a paused worker's sockets, where no disk has them.
   */
  public List<String> wakeWorkers() {
    List<String> woken = new ArrayList<>();
    for (Episode episode : List.copyOf(inForce)) {
      if (episode.action() == Action.PAUSE
          && episode.untilMillis() != Long.MAX_VALUE
          && !Collections.disjoint(episode.nodes(), topology.names(Node.Role.WORKER))) {
        inForce.remove(episode);
        operations.end(episode, inForce);
        woken.addAll(episode.nodes());
      }
    }
    return woken;
  }

  /** The nodes that a fault holds down or cuts off now, on any host. */
  public Set<String> down() {
    return downBy(episode -> true);
  }

  /**
   * Whether load must go on, whatever the plan's duration: a fault that waits for the store has not
   * been through once, and still can be.
   */
  public boolean needsLoad() {
    long overdue = commands.nowMillis() - plan.pass().maxPause().toMillis();
    return !cues.abandoned()
        && waiting.stream().allMatch(one -> one.atMillis() > overdue)
        && (cues.pending()
            || isBusyWith(fault -> fault.after() != null)
            || inForce.stream()
                .anyMatch(one -> one.fault().until() != null && one.number() == one.index() + 1));
  }

  /** Whether some such fault is being applied, or has yet to be ended. */
  private boolean isBusyWith(Predicate<Plan.Fault> which) {
    return Stream.concat(
            inForce.stream().map(Episode::fault).filter(Injector::passes),
            operations.underWay().map(plan.faults()::get))
        .anyMatch(which);
  }

  private static boolean passes(Plan.Fault fault) {
    return fault.length() != null && fault.every() == null;
  }

  private Set<String> downBy(Predicate<Episode> which) {
    return inForce.stream()
        .filter(which)
        .filter(episode -> episode.action().stops() || episode.action().cuts())
        .flatMap(episode -> episode.nodes().stream())
        .collect(Collectors.toSet());
  }

  /** A sentence for each planned fault that has not begun once. */
  public List<String> neverBegun() {
    List<String> sentences = new ArrayList<>();
    for (int index = 0; index < plan.faults().size(); index++) {
      if (!begun.contains(index) && !book.known().applied().contains(index)) {
        sentences.add(
            FaultObligations.sentence(
                index,
                plan.faults().get(index),
                "applied",
                isAiming(index) ? "no leader was found" : "the run ended before its time"));
      }
    }
    return sentences;
  }

  /** Whether a fault falls due within so long. */
  public boolean strikesWithin(Duration time) {
    return schedule.hasOneBy(commands.nowMillis() + time.toMillis());
  }

  /** For how long the next fault, or the end of the load, has waited for the store to recover. */
  public Duration waitedForRecovery() {
    return cues.waited(commands.nowMillis());
  }

  /** Whether all that was due has been done. */
  public boolean idle() {
    return waiting.isEmpty() && operations.idle();
  }

  /** Whether a fault that is overdue has yet to take effect, on nodes that are known. */
  public boolean applying() {
    long due = commands.nowMillis() - PUNCTUAL_MILLIS;
    return operations.applyingSince(due)
        || waiting.stream().anyMatch(one -> !one.nodes().isEmpty());
  }

  /** No fault counts that has not taken effect by now, so none is begun. */
  public void auditEnded() {
    cutShort();
    operations.auditEnded();
  }

  /** Drops the commands that have not begun, but for those that end a fault. */
  public void cutShort() {
    commands.stop();
  }

  /** Waits for all that was started. */
  void settle() {
    operations.settle();
    commands.tellLapses(listener.failed());
  }

  /** Ends every fault now, for a store that is to stay up. */
  public void mend() {
    List<Episode> ended = List.copyOf(inForce);
    inForce.clear();
    var unused = writeCuts();
    ended.forEach(episode -> operations.end(episode, inForce));
    settle();
  }

  /** Leaves a user's own cluster whole, as far as the plan's commands can. */
  @Override
  public void close() {
    leaders.close();
    vigils.close();
    probation.close();
    operations.close();
    commands.endLeases();
    commands.tellLapses(listener.failed());
  }

  private void backUp(Episode restore) {
    if (!operations.isOver(restore)) {
      copyAskedAt.put(restore.number(), commands.nowMillis());
      operations.backUp(
          restore,
          restore.nodes().isEmpty()
              ? topology.candidates(restore.fault().target()).stream().map(Node::name).toList()
              : restore.nodes());
    }
  }

  /**
   * A restore waits for its copy. If that was begun late, or took much of the time to go back by,
   * the restore comes as late, or it might go back by nothing.
   */
  private Episode afterItsBackup(Episode episode) {
    Optional<Long> done = operations.copiedAt(episode);
    Long asked = done.isEmpty() ? null : copyAskedAt.remove(episode.number());
    if (asked == null) {
      return episode;
    }
    long back = episode.effect().amount().toMillis();
    long taken = done.orElseThrow() - asked > back / 2 ? done.orElseThrow() : asked;
    long late = taken - Math.max(0, episode.atMillis() - back);
    return late > PUNCTUAL_MILLIS
        ? episode.at(episode.atMillis() + late, episode.nodes())
        : episode;
  }

  /** A host that has no part in a hold takes the word of those that have. */
  private boolean isOver(Episode episode, long nowMillis, boolean loaded) {
    boolean timeIsUp = episode.untilMillis() <= nowMillis && hasLasted(episode);
    if (episode.fault().until() == null) {
      return timeIsUp;
    }
    Collection<FaultRecord> deeds = book.of(episode.number()).values();
    if (!operations.reaches(episode)) {
      return timeIsUp || deeds.stream().anyMatch(deed -> deed.untilMillis() != null);
    }
    return !operations.isBeginning(episode)
        && (deeds.stream().noneMatch(FaultRecord::applied)
            || holds.isOver(
                episode, nowMillis, loaded ? committedMillis : Long.MAX_VALUE, timeIsUp));
  }

  private boolean isHeld(int index) {
    return inForce.stream().anyMatch(one -> one.index() == index && one.fault().until() != null);
  }

  /**
   * A fault that had to wait for another's command still lasts as long as planned. So does a
   * built-in one, whose time counts from its effect.
   */
  private boolean hasLasted(Episode episode) {
    if (commands.confirms(episode.effect().command()) && operations.isBeginning(episode)) {
      return false;
    }
    return operations.heldUp(episode).stream()
        .anyMatch(
            late ->
                late <= PUNCTUAL_MILLIS || episode.untilMillis() + late <= commands.nowMillis());
  }

  private boolean isAiming(int index) {
    return waiting.stream()
        .anyMatch(
            one ->
                one.index() == index
                    && one.nodes().isEmpty()
                    && one.atMillis() <= commands.nowMillis());
  }

  /** Begins an episode, unless it needs a leader who is not known yet. */
  private boolean aim(Episode episode, String auditor) {
    Plan.Fault fault = episode.fault();
    if (!Collections.disjoint(episode.nodes(), operations.failingOver())) {
      // It would hold its other nodes down until the failover is over, which may need them.
      waiting.replaceAll(
          one -> one.equals(episode) ? one.at(commands.nowMillis(), one.nodes()) : one);
      return false;
    }
    if (!episode.nodes().isEmpty()
        && !(fault.until() == Plan.Until.LEADER_CHANGED && operations.reaches(episode))) {
      begin(episode);
      return true;
    }
    String leader = fault.needsStoreLeader() ? storeLeaderFor(episode) : auditor;
    if (leader.isEmpty() || (fault.target().equals(Plan.Fault.LEADER) && auditor.isEmpty())) {
      return false;
    }
    List<String> nodes =
        switch (fault.target()) {
          case Plan.Fault.LEADER -> List.of(auditor);
          case Plan.Fault.STORE_LEADER, Plan.Fault.SHARD_LEADER -> List.of(leader);
          case Plan.Fault.STORE_STANDBY ->
              Schedule.draw(
                  topology.candidates(fault.target()).stream()
                      .filter(node -> !node.name().equals(leader))
                      .filter(node -> Servers.setOf(node.name()).equals(Servers.setOf(leader)))
                      .toList(),
                  fault,
                  episode.seed());
          default -> episode.nodes();
        };
    holds.strikes(episode, new StoreStateWaits.Deposed(leader, leaders.serverFoundBehind(leader)));
    // Once its standbys are held back, a leader is slow to find, or has stepped down.
    if (fault.target().equals(Plan.Fault.STORE_STANDBY)
        || (fault.followsStoreLeader() && episode.action() == Action.SLOW)) {
      handedOn.put(episode.index() + 1, leader);
    }
    begin(episode.at(commands.nowMillis(), nodes));
    return true;
  }

  private String storeLeaderFor(Episode episode) {
    String known = handedOn.get(episode.index());
    if (known != null && episode.fault().after() == Plan.After.PREVIOUS) {
      return known;
    }
    // The answers about the leader come in any order, so an earlier failover may not have begun.
    if (!operations.failingOver().isEmpty()
        || waiting.stream()
            .takeWhile(one -> one.number() != episode.number())
            .anyMatch(earlier -> earlier.action() == Action.FAILOVER)) {
      leaders.forget(episode);
      return "";
    }
    return leaders.askedFor(episode, setFor(episode));
  }

  /** Whose leader it is about. A fault that follows another keeps to the same shard. */
  private String setFor(Episode episode) {
    List<String> shards = topology.shards();
    String known =
        !episode.nodes().isEmpty()
            ? Servers.setOf(episode.nodes().get(0))
            : episode.fault().after() == Plan.After.PREVIOUS
                ? struckShards.getOrDefault(episode.index() - 1, "")
                : "";
    return shards.isEmpty() || !known.isEmpty()
        ? known
        : shards.get(Math.floorMod(episode.seed(), shards.size()));
  }

  private void begin(Episode episode) {
    begun.add(episode.index());
    episode.nodes().stream()
        .map(Servers::setOf)
        .filter(Servers::isShard)
        .forEach(shard -> struckShards.put(episode.index(), shard));
    cues.struck(episode.index(), commands.nowMillis());
    if (operations.isOver(episode)) {
      return;
    }
    inForce.add(episode);
    if (rewires(episode, "applied")) {
      operations.begin(episode);
    } else {
      inForce.remove(episode);
    }
  }

  /** A fault of a leader keeps the node and the time that some launcher has given it. */
  private Episode asRecorded(Episode episode) {
    return book.of(episode.number()).values().stream()
        .filter(deed -> episode.nodes().isEmpty())
        .findFirst()
        .map(deed -> episode.at(deed.atMillis(), List.copyOf(book.of(episode.number()).keySet())))
        .orElse(episode);
  }

  /**
   * A launcher that dies has its commands' faults ended. If such a fault comes only once, its rest
   * is a further application, under the number that a recurrence would have.
   */
  private Episode asTakenUp(Episode first, long nowMillis) {
    Action action = first.action();
    boolean isState =
        action == Action.KILL
            || action == Action.PAUSE
            || action == Action.SLOW
            || action == Action.CLOCK
            || action.cuts()
            || (action == Action.NAMED && commands.confirms(first.effect().command()));
    if (!isState || first.fault().every() != null || first.fault().until() != null) {
      return first;
    }
    Episode latest = first;
    while (!book.of(latest.number() + plan.faults().size()).isEmpty()) {
      latest = latest.again(plan.faults().size(), latest.atMillis());
    }
    boolean wasEndedEarly =
        latest.untilMillis() > nowMillis
            && operations.isOver(latest)
            && book.of(latest.number()).values().stream()
                .allMatch(deed -> deed.undo() == FaultRecord.Undo.DONE);
    return wasEndedEarly ? latest.again(plan.faults().size(), nowMillis) : latest;
  }

  /** Whether the nodes have been told of a fault of the network. A user's members need not be. */
  private boolean rewires(Episode episode, String stage) {
    boolean byCommands =
        !plan.store().endpoints().isEmpty()
            && topology.names(Node.Role.MEMBER).containsAll(episode.nodes());
    Optional<String> failure =
        writeCuts().filter(any -> episode.effect().onNetwork() && !byCommands);
    failure.ifPresent(why -> listener.failed().accept(Operations.sentence(episode, stage, why)));
    return failure.isEmpty();
  }

  /** Emptying a node loses nothing only while the nodes that back it up are well. */
  private boolean needsReplacing(NodeProcess node) {
    if (!node.refusedDamage()) {
      return false;
    }
    Set<String> down = down();
    return !down.contains(node.node().name())
        && supervisor.nodes().stream()
            .filter(other -> other != node && other.node().group().equals(node.node().group()))
            .allMatch(other -> other.alive() && !down.contains(other.node().name()));
  }

  /** Gives the cause, if it fails. */
  private Optional<String> writeCuts() {
    String latest =
        NetworkFault.format(
            inForce.stream()
                .filter(episode -> episode.effect().onNetwork())
                .flatMap(episode -> NetworkFault.of(episode.effect(), episode.nodes(), topology))
                .toList());
    if (!latest.equals(cuts)) {
      try {
        RunFolder.replace(folder.cuts(), latest);
        cuts = latest;
      } catch (IOException e) {
        return Optional.of("%s could not be written (%s)".formatted(folder.cuts(), e.getMessage()));
      }
    }
    return Optional.empty();
  }
}

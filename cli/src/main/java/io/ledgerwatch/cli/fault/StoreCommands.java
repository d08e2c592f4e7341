package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.ToolLogin;
import io.ledgerwatch.cli.process.Underway;
import io.ledgerwatch.harness.facts.FaultRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the plan's {@code [store.commands]}, for all nodes. */
final class StoreCommands {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCommands.class);

  /** The endpoints from which an isolation cuts the member off. */
  static final String PEERS = "LEDGERWATCH_PEERS";

  /** The built-in cuts that a {@code heal} leaves in force. */
  static final String KEEP = "LEDGERWATCH_KEEP";

  private final Plan plan;
  private final Leases leases = new Leases(Via.LEASE.dividedBy(4));
  private final Optional<Hosts> hosts;
  private final Map<String, String> scripts;
  private final RunFolder folder;
  private final FaultRecordBook book;
  private final OwingRuns.Note note;

  /** Tools such as iptables fail when run twice at once. */
  private final Lock turn = new ReentrantLock(true);

  /** A sentence for each fault that has ended before its time, until the launcher takes it. */
  private final Queue<String> lapses = new ConcurrentLinkedQueue<>();

  private volatile boolean stopping;
  private volatile long nowMillis;

  /** A node as its commands see it. */
  record Target(
      String node, List<String> arguments, Supplier<Map<String, String>> variables, Path log) {}

  /** A command has failed. */
  @SuppressWarnings("serial")
  static final class Failed extends IOException {
    final int status;

    Failed(String message, int status) {
      super(message);
      this.status = status;
    }
  }

  /** What comes just before a command, in its turn. If it throws, the command does not run. */
  interface Prelude {
    void run() throws IOException;
  }

  StoreCommands(Plan plan, Map<String, String> scripts, RunFolder folder, FaultRecordBook book) {
    this.plan = plan;
    this.scripts = scripts;
    this.folder = folder;
    this.book = book;
    note = OwingRuns.of(folder, plan);
    hosts = plan.store().via().map(Hosts::new);
  }

  /** By name, the members of a user's own cluster. */
  Map<String, CommandVictim> members() {
    Map<String, CommandVictim> members = new LinkedHashMap<>();
    for (Servers.Server server : servers().all()) {
      String name = server.node().name();
      Target target = new Target(name, server.arguments(), Map::of, folder.log(name));
      members.put(name, new CommandVictim(this, book, target));
    }
    return members;
  }

  /** Once the run has connected, it knows the servers behind routers too. */
  private Servers servers() {
    boolean connected = !plan.store().endpoints().isEmpty() && Files.exists(folder.wiring());
    return Servers.of(connected ? Wiring.read(folder).settings() : plan.store().settings());
  }

  /** What the command that applies a fault is told of it. */
  Map<String, String> variables(Episode episode, Target target) {
    Effect effect = episode.effect();
    Map<String, String> variables = new HashMap<>();
    variables.put("LEDGERWATCH_FAULT", Integer.toString(episode.number()));
    variables.put("LEDGERWATCH_MILLIS", Long.toString(effect.amount().toMillis()));
    variables.put("LEDGERWATCH_FILE", Objects.requireNonNullElse(effect.file(), ""));
    if (effect.action() == Action.ISOLATE) {
      Servers servers = servers();
      Servers.Server member = servers.named(target.node());
      List<String> peers =
          effect.isPartial()
              ? effect.cutsOff(member, servers.in(member.node().group())).stream()
                  .map(Servers.Server::endpoint)
                  .toList()
              : servers.othersThan(member);
      variables.put(PEERS, String.join(" ", peers));
      if (confirms(effect.command())) {
        variables.put(
            "LEDGERWATCH_PEER_HOSTS",
            String.join(" ", hosts.orElseThrow().addressesOf(peers, servers)));
      }
    }
    if (confirms(effect.command())) {
      Servers servers = servers();
      variables.put(
          "LEDGERWATCH_OTHERS", String.join(" ", servers.othersThan(servers.named(target.node()))));
    }
    return variables;
  }

  /** Whether this command fails unless it has seen its own effect. */
  boolean confirms(String name) {
    return plan.store().isBuiltIn(name);
  }

  /** Keeps the member's host from ending a fault by itself, until this command has ended it. */
  void hold(String undo, Target target, SeenFaults seen) {
    if (confirms(undo)) {
      leases.hold(undo, target.node(), over -> renew(target, seen, over));
    }
  }

  /** The step that ends a fault tells whether it has lasted. A renewal only tells for how long. */
  private void renew(Target target, SeenFaults seen, BooleanSupplier over) {
    Map<Effect, Long> faults = seen.all();
    long askedMillis = nowMillis;
    Map<String, String> all = variables(target);
    all.putAll(SeenFaults.expecting(faults));
    String script = plan.store().via().orElseThrow().script("renew");
    Optional<Shell.Failure> failure =
        Shell.attempt(script, target.arguments(), all, target.log(), plan.longestCommand(), over);
    if (failure.isEmpty()) {
      seen.seenAgain(faults, askedMillis);
    } else if (failure.get().status() != Via.LAPSED && !over.getAsBoolean()) {
      LOG.warn(
          "The host of {} may end its fault early: the renewal {}; see {}",
          target.node(),
          failure.get().text(),
          target.log());
    }
  }

  /** Leaves to the hosts whatever could not be ended. */
  void endLeases() {
    leases.releaseAll();
  }

  /** Says that a fault was found to be over before anything had ended it. */
  void lapsed(FaultRecord deed, Target target) {
    lapses.add(
        FaultObligations.sentence(
            deed.fault(),
            plan.faults().get(deed.fault()),
            "in force for all of its time",
            "on %s, it was found to be over already; see %s"
                .formatted(target.node(), target.log())));
  }

  void tellLapses(Consumer<String> listener) {
    for (String lapse = lapses.poll(); lapse != null; lapse = lapses.poll()) {
      listener.accept(lapse);
    }
  }

  /** A node that the run started. */
  CommandVictim process(String name, String address, String dataDir, LongSupplier pid) {
    return new CommandVictim(
        this,
        book,
        new Target(
            name,
            List.of(address, name.substring(name.lastIndexOf('-') + 1)),
            () ->
                Map.of(
                    "LEDGERWATCH_PID", Long.toString(pid.getAsLong()), "LEDGERWATCH_DATA", dataDir),
            // The node's own log is quoted in the report, and copied into the evidence.
            folder.log(name + "-commands")));
  }

  Effect effect(FaultRecord deed) {
    return plan.faults().get(deed.fault()).effect();
  }

  boolean has(String name) {
    return scripts.containsKey(name);
  }

  /** Notes outside the run's folder that this command, if the plan has it, must yet be run. */
  void owe(String undo, Target target) throws IOException {
    if (has(undo)) {
      note.owe(new OwingRuns.Undo(target.node(), undo, target.arguments(), variables(target)));
    }
  }

  void paid(String undo, Target target) {
    leases.release(undo, target.node());
    note.paid(target.node(), undo);
  }

  /** The time since load first started, as the schedule last had it. */
  long nowMillis() {
    return nowMillis;
  }

  void advance(long millis) {
    nowMillis = millis;
  }

  /** From now on faults are only ended. */
  void stop() {
    stopping = true;
  }

  void requireGoingOn() {
    if (stopping) {
      throw new CancellationException();
    }
  }

  void run(String name, Target target, Map<String, String> more, Duration limit, Prelude prelude)
      throws IOException {
    String script = scripts.get(name);
    if (script == null) {
      return;
    }
    // Members that lose power one after another would have the time to save each other, and a ring
    // would not be whole. The built-in commands take turns on each host.
    Lock lock =
        name.equals(Action.POWER_LOSS.verb()) || confirms(name) ? new ReentrantLock() : turn;
    lock.lock();
    try {
      prelude.run();
      Map<String, String> all = variables(target);
      all.putAll(more);
      String noted =
          Underway.commands(note.standIn(), limit).registered(ToolLogin.before(folder, script));
      run(name, noted, Underway.commands(folder, limit), target.arguments(), all, target.log());
    } finally {
      lock.unlock();
    }
  }

  /** Runs a script, which is known in a folder to be under way. */
  static void run(
      String name,
      String script,
      Underway underway,
      List<String> arguments,
      Map<String, String> variables,
      Path log)
      throws IOException {

    Optional<Shell.Failure> failure =
        Shell.attempt(
            underway.registered(script), arguments, variables, log, underway.limit(), () -> false);
    if (failure.isPresent()) {
      throw new Failed(
          "store.commands.%s %s; see %s".formatted(name, failure.get().text(), log),
          failure.get().status());
    }
  }

  private Map<String, String> variables(Target target) {
    Map<String, String> all = new HashMap<>(target.variables().get());
    all.put("LEDGERWATCH_RUN", folder.root().toString());
    all.put("LEDGERWATCH_NODE", target.node());
    // Runs on two machines may have the same folder, and a run's folder may be moved.
    hosts.ifPresent(any -> all.put("LEDGERWATCH_OWNER", note.id()));
    return all;
  }
}

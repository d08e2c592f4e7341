package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node that is reached through the plan's {@code [store.commands]}. */
final class CommandVictim implements Victim {
  private static final Logger LOG = LoggerFactory.getLogger(CommandVictim.class);

  /** What the report says of a bridge or a ring that had no packet to drop. */
  static final String IDLE = "it sent nothing over the links that were cut";

  private static final String CAME_BACK = "it was back before the fault was ended";

  private final StoreCommands commands;
  private final FaultRecordBook book;
  private final StoreCommands.Target target;

  /** The faults to undo, by their commands. */
  private final Map<String, Effect> applied = new LinkedHashMap<>();

  /** The commands that have put it in a state which, as far as is known, it is still in. */
  private final Set<String> holding = new HashSet<>();

  private final SeenFaults seen = new SeenFaults();

  CommandVictim(StoreCommands commands, FaultRecordBook book, StoreCommands.Target target) {
    this.commands = commands;
    this.book = book;
    this.target = target;
  }

  /** Without the command, the one for {@code restore} has a backup of its own. */
  @Override
  public void backUp(Episode restore) throws IOException {
    commands.run(
        Effect.BACKUP,
        target,
        commands.variables(restore, target),
        restore.effect().timeout(),
        commands::requireGoingOn);
  }

  /** A command that fails may have acted, as when ssh cuts its own link, so it is undone too. */
  @Override
  public Optional<String> apply(Episode episode) throws IOException {
    Effect effect = episode.effect();
    StoreCommands.Prelude writeDown =
        () -> {
          commands.requireGoingOn();
          FaultRecord deed = episode.deed(target.node(), commands.nowMillis());
          commands.owe(effect.undoCommand(), target);
          book.intend(commands.has(effect.undoCommand()) ? deed.with(FaultRecord.Undo.OWED) : deed);
          applied.put(effect.command(), effect);
          commands.hold(effect.undoCommand(), target, seen);
        };
    if (holding.contains(effect.command())) {
      writeDown.run();
      return Optional.of("another fault held it so already, and no command was run");
    }
    String note = confirms(episode) ? "" : AppliedFault.ONLY_RAN;
    // A step that is run again would hide that its earlier fault had ended.
    Map<Effect, Long> earlier =
        seen.take(
            other ->
                other.command().equals(effect.command())
                    || (other.action().kills() && effect.action().kills()));
    Map<String, String> variables = new HashMap<>(commands.variables(episode, target));
    variables.putAll(SeenFaults.expecting(earlier));
    List<FaultRecord> before = owed();
    try {
      commands.run(effect.command(), target, variables, effect.timeout(), writeDown);
    } catch (StoreCommands.Failed e) {
      if (e.status == Via.LAPSED && !earlier.isEmpty()) {
        lapsed(before, earlier);
      } else if (e.status == Via.NO_TRAFFIC && effect.isPartial() && confirms(episode)) {
        note = IDLE;
      } else {
        throw e;
      }
    }
    if (confirms(episode)) {
      earlier.keySet().forEach(other -> seen.add(other, commands.nowMillis()));
      seen.add(effect, commands.nowMillis());
      dateFromItsEffect(episode);
    }
    if (List.of(Action.KILL, Action.PAUSE, Action.PARTITION, Action.ISOLATE)
        .contains(effect.action())) {
      holding.add(effect.command());
    }
    if (effect.action().kills()) {
      endPause();
    }
    return Optional.of(note);
  }

  /** A prefix or a busy host may take many seconds, which are no part of the fault. */
  private void dateFromItsEffect(Episode episode) {
    SeenFaults.ageMillis(episode, target.log())
        .ifPresent(
            age ->
                book.note(
                    FaultRecords.of(
                        List.of(
                            FaultRecord.begun(
                                episode.index(),
                                episode.number(),
                                target.node(),
                                commands.nowMillis() - age,
                                System.currentTimeMillis() - age)))));
  }

  /** Ends some faults in the record at the time at which they were last seen. */
  private void lapsed(List<FaultRecord> deeds, Map<Effect, Long> lastSeen) {
    for (FaultRecord deed : deeds) {
      Long millis = lastSeen.get(commands.effect(deed));
      if (millis != null && deed.untilMillis() == null) {
        book.note(FaultRecords.of(List.of(deed.endedAt(millis))));
        commands.lapsed(deed, target);
      }
    }
  }

  /** Runs the command that ends some faults. */
  private void undo(Effect effect, Predicate<Effect> which, Map<String, String> more)
      throws IOException {
    Map<Effect, Long> expected = seen.take(which);
    Map<String, String> variables = new HashMap<>(more);
    variables.putAll(SeenFaults.expecting(expected));
    try {
      commands.run(effect.undoCommand(), target, variables, effect.undoTimeout(), () -> {});
    } catch (StoreCommands.Failed e) {
      if (e.status != Via.LAPSED || expected.isEmpty()) {
        throw e;
      }
      lapsed(owed(), expected);
    }
    undone(which);
  }

  /**
   * Ends a fault in the record, as the member answers again. Its undo is still owed. Any thread may
   * call it.
   *
   * @return false if the fault has yet to be counted
   */
  boolean cameBack(Episode episode) {
    FaultRecord deed = book.of(episode.number()).get(target.node());
    if (deed == null || !deed.applied()) {
      return false;
    }
    book.note(FaultRecords.of(List.of(deed.seen(CAME_BACK).endedAt(commands.nowMillis()))));
    return true;
  }

  /** Whether no other fault of a command is in force, on any node. */
  boolean isAlone(Episode episode) {
    return book.known().inForce().stream().allMatch(deed -> deed.number() == episode.number());
  }

  @Override
  public void takeUp(Episode episode) {
    commands.hold(episode.effect().undoCommand(), target, seen);
    if (confirms(episode)) {
      owed().stream()
          .filter(deed -> deed.number() == episode.number() && deed.applied())
          .forEach(deed -> seen.add(episode.effect(), deed.atMillis()));
    }
  }

  /** Whether the fault's command fails unless it has seen its own effect. */
  boolean confirms(Episode episode) {
    return commands.confirms(episode.effect().command());
  }

  /** It answers, so something else has ended its kill or pause, as a supervisor does. */
  void revived() {
    holding.removeAll(List.of(Action.KILL.verb(), Action.PAUSE.verb()));
  }

  /**
   * It also ends what an earlier launcher left. A command that fails is tried again at the next
   * call, and so at the end of the run.
   */
  @Override
  public void release(List<Episode> inForce) throws IOException {
    release(inForce, false);
  }

  /**
   * A member may need long to listen again, or another fault's end, so only the last call fails.
   */
  private void release(List<Episode> inForce, boolean last) throws IOException {
    for (FaultRecord deed : owed()) {
      Effect effect = commands.effect(deed);
      applied.putIfAbsent(effect.command(), effect);
    }
    boolean stopped = inForce.stream().anyMatch(episode -> episode.action().stops());
    List<String> held = inForce.stream().map(episode -> episode.effect().undoCommand()).toList();
    IOException failure = null;
    // A member is healed and resumed before it is restarted.
    for (boolean kills : List.of(false, true)) {
      for (Effect effect : List.copyOf(applied.values())) {
        String undo = effect.undoCommand();
        if (effect.action().kills() == kills
            && !(effect.action().kills() ? stopped : held.contains(undo))
            && applied.containsValue(effect)) {
          try {
            undo(effect, other -> other.undoCommand().equals(undo), Map.of());
          } catch (StoreCommands.Failed e) {
            if (e.status != Via.NOT_UP || !commands.confirms(undo)) {
              failure = e;
            } else if (last) {
              failure =
                  new IOException(
                      "store.commands.start has run, but the member does not listen; see "
                          + target.log(),
                      e);
            } else {
              holding.remove(Action.KILL.verb());
            }
          } catch (IOException e) {
            failure = e;
          }
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    healAllBut(
        inForce.stream()
            .filter(one -> one.action().cuts())
            .map(one -> one.effect().command())
            .toList());
  }

  /** A team's own command ends all cuts at once. The built-in one can leave some in force. */
  private void healAllBut(List<String> kept) throws IOException {
    Predicate<Effect> over = effect -> effect.action().cuts() && !kept.contains(effect.command());
    Optional<Effect> ended = applied.values().stream().filter(over).findFirst();
    if (ended.isPresent() && commands.confirms(Effect.HEAL)) {
      Map<String, String> keep = Map.of(StoreCommands.KEEP, String.join(" ", kept));
      undo(ended.get(), over, keep);
    }
  }

  /** A signal from a terminal also ends the command that is running, so each has a second try. */
  @Override
  public void abandon() throws IOException {
    List<FaultRecord> left = owed();
    try {
      release(List.of(), true);
    } catch (IOException first) {
      release(List.of(), true);
    } finally {
      long now = System.currentTimeMillis();
      List<Integer> still = owed().stream().map(FaultRecord::number).toList();
      book.keep(
          FaultRecords.of(
              left.stream()
                  .filter(deed -> !still.contains(deed.number()))
                  .filter(
                      deed ->
                          book.of(deed.number()).getOrDefault(deed.node(), deed).untilMillis()
                              == null)
                  .map(deed -> deed.endedAt(deed.atMillis() + now - deed.wallMillis()))
                  .toList()));
    }
  }

  /**
   * A kill ends a pause, unless its command missed, or sent a signal that a paused process does not
   * take. So the pause is resumed too, which may well fail on a member that is dead.
   */
  private void endPause() {
    Effect pause = applied.get(Action.PAUSE.verb());
    if (pause != null) {
      var unused = seen.take(other -> other.action() == Action.PAUSE);
      try {
        commands.run(pause.undoCommand(), target, Map.of(), pause.undoTimeout(), () -> {});
      } catch (IOException e) {
        LOG.debug("{} is taken to be dead", target.node(), e);
      }
      undone(other -> other.action() == Action.PAUSE);
    }
  }

  private List<FaultRecord> owed() {
    return book.known().inForce().stream()
        .filter(deed -> deed.node().equals(target.node()))
        .toList();
  }

  private void undone(Predicate<Effect> which) {
    Set<String> paid =
        applied.values().stream()
            .map(Effect::undoCommand)
            .collect(Collectors.toCollection(HashSet::new));
    if (applied.values().removeIf(which)) {
      applied.values().forEach(left -> paid.remove(left.undoCommand()));
      paid.forEach(undo -> commands.paid(undo, target));
      holding.retainAll(applied.keySet());
      book.keep(
          FaultRecords.of(
              owed().stream()
                  .filter(deed -> which.test(commands.effect(deed)))
                  .map(deed -> deed.with(FaultRecord.Undo.DONE))
                  .toList()));
    }
  }
}

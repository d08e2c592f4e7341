package io.ledgerwatch.cli.plan;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An action with all that a plan says of how it is done.
 *
 * @param verb the action's name in the plan
 * @param variant a partition's direction, an isolation's shape, what is slow, or the kind of
 *     damage; else empty
 * @param amount the delay, the clock's offset, or how far a restore goes back; else zero
 * @param file a glob for the files that {@code corrupt} may damage; null for all
 * @param timeout of the command that applies it, if one does
 */
public record Effect(
    Action action,
    String verb,
    String variant,
    Duration amount,
    @Nullable String file,
    Duration timeout) {
  public static final String BOTH = "both";
  public static final String INBOUND = "inbound";
  public static final String OUTBOUND = "outbound";
  public static final String NETWORK = "network";
  public static final String DISK = "disk";
  public static final String WHOLE = "whole";
  public static final String BRIDGE = "bridge";
  public static final String RING = "ring";
  public static final String FLAPPING = "flapping";
  public static final String FLIP = "flip";
  public static final String TRUNCATE = "truncate";

  /** The command that takes the copy to which a restore goes back. */
  public static final String BACKUP = "backup";

  /** The command that ends every fault that kills. */
  public static final String RESTART = "restart";

  /** The command that ends every fault that cuts. */
  public static final String HEAL = "heal";

  /** The command that tells whether the cluster is well. */
  public static final String READY = "ready";

  /** The command that prints a member's log. */
  public static final String LOGS = "logs";

  /** The commands that change nothing. */
  static final List<String> QUESTIONS = List.of(READY, LOGS);

  /** What a command gets, unless the plan says otherwise. */
  public static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The command {@code undo-X} ends the action {@code X}, unless that has a verb of its own. */
  static final String UNDO = "undo-";

  /** The key in {@code [store.commands]} that applies it, such as {@code slow-disk}. */
  public String command() {
    return variant.equals(action.variants.get(0)) ? verb : verb + "-" + variant;
  }

  /** The key in {@code [store.commands]} that ends it. */
  public String undoCommand() {
    return switch (action) {
      case KILL, WIPE, POWER_LOSS, RESTORE, CORRUPT, UPGRADE -> RESTART;
      case PAUSE -> "resume";
      case PARTITION, ISOLATE -> HEAL;
      case SLOW, CLOCK, FAILOVER, MOVE_CHUNK, NAMED -> UNDO + command();
    };
  }

  /** A short timeout must not leave a fault in force. */
  public Duration undoTimeout() {
    return Collections.max(List.of(TIMEOUT, timeout));
  }

  /** Whether it acts on the traffic between nodes. */
  public boolean onNetwork() {
    return action.cuts() || variant.equals(NETWORK);
  }

  /** Whether it leaves a member some of its peers. */
  public boolean isPartial() {
    return variant.equals(BRIDGE) || variant.equals(RING);
  }

  /**
   * Of the members of one group, in order, those from which it cuts one of them off. In a bridge
   * that member keeps only the next. In a ring it keeps just enough neighbours for a majority.
   */
  public <T> List<T> cutsOff(T member, List<T> group) {
    int size = group.size();
    int place = group.indexOf(member);
    int reach = variant.equals(RING) ? (size / 2 + 1) / 2 : 0;
    return IntStream.range(variant.equals(BRIDGE) ? 2 : reach + 1, size - reach)
        .mapToObj(ahead -> group.get((place + ahead) % size))
        .toList();
  }

  /** How it is done, for the report, or empty if the verb says all. */
  public String detail() {
    String time = Units.timeText(amount);
    return switch (action) {
      case PARTITION -> variant.equals(BOTH) ? "" : variant + " traffic only";
      case ISOLATE -> variant.equals(WHOLE) ? "" : variant;
      case SLOW -> variant + ", by " + time;
      case CLOCK -> "by " + time;
      case RESTORE -> "back " + time;
      default -> "";
    };
  }

  /** Whether one of the keys of {@code [store.commands]} has a meaning of its own. */
  static boolean isBuiltIn(String key, Set<String> keys) {
    return key.equals(Action.ISOLATE.verb())
        ? keys.contains(HEAL) && !keys.contains(UNDO + key)
        : commands().contains(key);
  }

  /** The commands with a meaning of their own whose faults this command ends. */
  static List<String> commandsEndedBy(String undo) {
    return effects()
        .filter(effect -> effect.undoCommand().equals(undo))
        .map(Effect::command)
        .toList();
  }

  private static List<String> commands() {
    return effects()
        .flatMap(effect -> Stream.of(effect.command(), effect.undoCommand(), BACKUP))
        .distinct()
        .toList();
  }

  private static Stream<Effect> effects() {
    return Action.builtIn().stream()
        .filter(action -> action != Action.MOVE_CHUNK && action != Action.UPGRADE)
        .flatMap(
            action ->
                action.variants.stream()
                    .map(
                        each ->
                            new Effect(action, action.verb(), each, Duration.ZERO, null, TIMEOUT)));
  }
}

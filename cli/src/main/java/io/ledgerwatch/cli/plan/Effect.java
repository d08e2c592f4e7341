package io.ledgerwatch.cli.plan;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An action with all that a plan says of how it is done.
 *
 * @param verb the action's name in the plan
 * @param variant a partition's direction, what is slow, or the kind of damage; else empty
 * @param amount the delay, the clock's offset, or how far a restore goes back; else zero
 * @param file a glob for the files that {@code corrupt} may damage; null for all
 */
public record Effect(
    Action action, String verb, String variant, Duration amount, @Nullable String file) {
  public static final String BOTH = "both";
  public static final String INBOUND = "inbound";
  public static final String OUTBOUND = "outbound";
  public static final String NETWORK = "network";
  public static final String DISK = "disk";
  public static final String FLIP = "flip";
  public static final String TRUNCATE = "truncate";

  /** The command that takes the copy to which a restore goes back. */
  public static final String BACKUP = "backup";

  /** The command that ends every fault that kills. */
  public static final String RESTART = "restart";

  /** The command {@code undo-X} ends the action {@code X}, unless that has a verb of its own. */
  static final String UNDO = "undo-";

  /** The key in {@code [store.commands]} that applies it, such as {@code slow-disk}. */
  public String command() {
    return variant.equals(action.variants.get(0)) ? verb : verb + "-" + variant;
  }

  /** The key in {@code [store.commands]} that ends it. */
  public String undoCommand() {
    return switch (action) {
      case KILL, WIPE, POWER_LOSS, RESTORE, CORRUPT -> RESTART;
      case PAUSE -> "resume";
      case PARTITION -> "heal";
      case SLOW, CLOCK, FAILOVER, NAMED -> UNDO + command();
    };
  }

  /** Whether it acts on the traffic between nodes. */
  public boolean onNetwork() {
    return action == Action.PARTITION || variant.equals(NETWORK);
  }

  /** How it is done, for the report, or empty if the verb says all. */
  public String detail() {
    String time = Units.timeText(amount);
    return switch (action) {
      case PARTITION -> variant.equals(BOTH) ? "" : variant + " traffic only";
      case SLOW -> variant + ", by " + time;
      case CLOCK -> "by " + time;
      case RESTORE -> "back " + time;
      default -> "";
    };
  }

  /** Every key of {@code [store.commands]} that has a meaning of its own. */
  static List<String> commands() {
    return Action.builtIn().stream()
        .flatMap(
            action ->
                action.variants.stream()
                    .map(each -> new Effect(action, action.verb(), each, Duration.ZERO, null)))
        .flatMap(effect -> List.of(effect.command(), effect.undoCommand(), BACKUP).stream())
        .distinct()
        .toList();
  }
}

package io.ledgerwatch.cli.plan;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What a fault does to a node, and the keys of a plan that say how. */
public enum Action {
  KILL,
  PAUSE,
  PARTITION("direction", List.of(Effect.BOTH, Effect.INBOUND, Effect.OUTBOUND), "", 0),
  ISOLATE("shape", List.of(Effect.WHOLE, Effect.BRIDGE, Effect.RING, Effect.FLAPPING), "", 0),
  WIPE,
  POWER_LOSS,
  RESTORE("", List.of(""), "back", 5000),
  CORRUPT("damage", List.of(Effect.FLIP, Effect.TRUNCATE), "", 0),
  SLOW("what", List.of(Effect.NETWORK, Effect.DISK), "delay", 100),
  CLOCK("", List.of(""), "by", 30_000),
  FAILOVER,
  MOVE_CHUNK,
  /** Stops a throwaway member in good order, and starts it as {@code store.upgrade_to}. */
  UPGRADE,
  /** Any other name in {@code [store.commands]}. */
  NAMED;

  /** The key that chooses among the variants, or empty. */
  final String variantKey;

  /** The first is the default. */
  @SuppressWarnings("ImmutableEnumChecker")
  final List<String> variants;

  /** The key of the action's length of time, or empty. */
  final String amountKey;

  final Duration defaultAmount;

  Action() {
    this("", List.of(""), "", 0);
  }

  Action(String variantKey, List<String> variants, String amountKey, long defaultMillis) {
    this.variantKey = variantKey;
    this.variants = variants;
    this.amountKey = amountKey;
    this.defaultAmount = Duration.ofMillis(defaultMillis);
  }

  /** Those that Ledgerwatch itself can apply. */
  public static List<Action> builtIn() {
    return Arrays.stream(values()).filter(action -> action != NAMED).toList();
  }

  public static Optional<Action> of(String verb) {
    return builtIn().stream().filter(action -> action.verb().equals(verb)).findFirst();
  }

  public String verb() {
    return Spelling.word(this);
  }

  /** Whether the store is told to do it, so that there is nothing to undo. */
  public boolean isOrder() {
    return this == FAILOVER || this == MOVE_CHUNK;
  }

  /** Whether it leaves the node dead. */
  public boolean kills() {
    return this == KILL || this == WIPE || showsOnRestart();
  }

  /** Whether the node does nothing while it lasts. */
  public boolean stops() {
    return kills() || this == PAUSE;
  }

  /** Whether it drops the node's traffic with its peers. */
  public boolean cuts() {
    return this == PARTITION || this == ISOLATE;
  }

  /** Whether it is no more than a kill unless the node starts again. */
  boolean showsOnRestart() {
    return this == POWER_LOSS || this == RESTORE || this == CORRUPT || this == UPGRADE;
  }
}

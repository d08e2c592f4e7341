package io.ledgerwatch.refstore;

import io.ledgerwatch.mvstore.Backups;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An order to strike. It travels in the commit log, so every node meets it once, at one version.
 *
 * @param id tells the orders of a run apart; giving the same one again does nothing
 * @param count how many times to strike
 * @param copy the copy to strike, or null for a switch in the commit tier
 * @param millis how long a strike lasts, or how much history is lost; 0 for the bug's default
 * @param shard for a bug that {@link Bug#strikesOneShard}; 0 leaves it to the seed
 */
public record Arming(int id, Bug bug, int count, @Nullable String copy, long millis, int shard) {
  public Arming(int id, Bug bug, int count, @Nullable String copy) {
    this(id, bug, count, copy, 0, 0);
  }

  public Arming {
    if (count > 1 && !bug.repeats()) {
      throw new IllegalArgumentException(bug.label() + " strikes once, so it takes no count");
    }
    if (millis != 0 && bug.defaultLength().isZero()) {
      throw new IllegalArgumentException(
          bug.label() + " does not go by the clock, so it takes no `for`");
    }
    if (shard != 0 && !bug.strikesOneShard()) {
      throw new IllegalArgumentException(
          bug.label() + " is not of one shard, so it takes no shard");
    }
    if (bug.goesBack() && id >= Backups.LIMIT) {
      throw new IllegalArgumentException(
          bug.label() + " must be among the first " + Backups.LIMIT + " bugs");
    }
    millis = millis == 0 ? bug.defaultLength().toMillis() : millis;
    if (count < 1) {
      throw new IllegalArgumentException("a count must be at least 1, not " + count);
    }
    if (copy == null) {
      copy = bug.defaultCopy().orElse(null);
    } else if (!bug.copies().contains(copy)) {
      throw new IllegalArgumentException(
          bug.copies().isEmpty()
              ? bug.label() + " strikes every copy, so it takes no copy"
              : bug.label() + " strikes one of " + bug.copies() + ", not " + copy);
    }
  }

  public Duration length() {
    return Duration.ofMillis(millis);
  }
}

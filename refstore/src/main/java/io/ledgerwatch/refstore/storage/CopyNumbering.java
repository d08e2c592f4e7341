package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.mvstore.Numbering;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.Turns;
import io.ledgerwatch.wire.Json;
import java.time.Duration;
import java.util.function.LongSupplier;

/** What one copy makes of the {@link Turns} in the log: its numbering, and what it may show. */
final class CopyNumbering {
  /** A copy that went back is away for this long, in which all of its shards go back too. */
  private static final long AWAY_NANOS = Duration.ofMillis(600).toNanos();

  private final Mode mode;
  private final String copy;
  private final LongSupplier nanoTime;
  private Turns turns = Turns.NONE;
  private Numbering numbering = Numbering.PLAIN;
  private long limit = Long.MAX_VALUE;
  private long backAt;
  private boolean stranded;

  CopyNumbering(Mode mode, String copy, LongSupplier nanoTime) {
    this.mode = mode;
    this.copy = copy;
    this.nanoTime = nanoTime;
    backAt = nanoTime.getAsLong();
  }

  /** Takes an order that is new to this node, before it is applied. */
  void take(CommitEntry entry, long version) {
    if (entry instanceof CommitEntry.GoBack back) {
      stranded =
          back.arming().bug() == Bug.RESTORED_MEMBERS && copy.equals(RefStoreLayout.FOLLOWER);
      if (stranded) {
        return;
      }
      if (shows(back.arming())) {
        backAt = nanoTime.getAsLong() + AWAY_NANOS;
      }
    }
    set(turns.after(entry, version));
  }

  /** Whether the store has gone back without this copy, which then applies nothing more. */
  boolean isStranded() {
    return stranded;
  }

  boolean isAway() {
    return nanoTime.getAsLong() - backAt < 0;
  }

  Numbering numbering() {
    return numbering;
  }

  /** The losing side of a fork is applied on every copy, but only the primary shows it. */
  long limit() {
    return limit;
  }

  long reported(long version) {
    return turns.reported(mode, version);
  }

  String notes() {
    return Json.MAPPER.writeValueAsString(turns);
  }

  void recall(String notes) {
    set(Json.MAPPER.readValue(notes, Turns.class));
  }

  private boolean shows(Arming arming) {
    return !arming.bug().forks() || copy.equals(RefStoreLayout.PRIMARY);
  }

  private void set(Turns next) {
    turns = next;
    numbering = next.numbering(mode, copy);
    limit =
        next.pending().stream()
            .filter(turn -> !shows(turn.arming()))
            .mapToLong(Turns.Turn::kept)
            .min()
            .orElse(Long.MAX_VALUE);
  }
}

package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.mvstore.Numbering;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The orders in the log that change how versions are numbered. Commit nodes and storage nodes each
 * work them out from the entries, and so agree.
 */
public record Turns(List<Turn> all) {
  public static final Turns NONE = new Turns(List.of());

  /**
   * One such order.
   *
   * @param kept the last version that keeps its rows and its number
   * @param version the version that follows it from then on; 0 until the store has gone back
   */
  public record Turn(Arming arming, long kept, long version) {}

  /** These and whatever an entry adds, which may be known already. */
  public Turns after(CommitEntry entry, long version) {
    List<Turn> next = new ArrayList<>(all);
    if (entry instanceof CommitEntry.Arm order
        && all.stream().noneMatch(turn -> turn.arming.equals(order.arming()))) {
      Bug bug = order.arming().bug();
      if (bug.goesBack()) {
        next.add(new Turn(order.arming(), bug == Bug.LOST_EVERYTHING ? 0 : version, 0));
      } else if (bug == Bug.SLIPPED_NUMBERS) {
        next.add(new Turn(order.arming(), version, version));
      }
    } else if (entry instanceof CommitEntry.GoBack back) {
      next.replaceAll(
          turn ->
              turn.arming.equals(back.arming()) ? new Turn(turn.arming, turn.kept, version) : turn);
    }
    return new Turns(next);
  }

  /** The orders to go back that have not been carried out yet. */
  public List<Turn> pending() {
    return all.stream().filter(turn -> turn.version == 0).toList();
  }

  /** How a copy numbers its versions; for null, how the sound ones do. */
  public Numbering numbering(Mode mode, @Nullable String copy) {
    Numbering numbering = Numbering.PLAIN;
    for (Turn turn : all.stream().sorted(Comparator.comparingLong(Turn::version)).toList()) {
      if (turn.version > turn.kept) {
        // A clock does not go back with the rows.
        long jump = mode.timestamps() ? turn.version - turn.kept : 0;
        numbering = numbering.with(new Numbering.Cut(turn.kept, turn.version, jump));
      } else if (copy != null && copy.equals(turn.arming.copy())) {
        numbering = numbering.with(new Numbering.Cut(turn.kept, turn.version, mode.step()));
      }
    }
    return numbering;
  }

  /** The position that a report should give for a version. */
  public long reported(Mode mode, long version) {
    return mode.position(0, numbering(mode, null).position(version));
  }
}

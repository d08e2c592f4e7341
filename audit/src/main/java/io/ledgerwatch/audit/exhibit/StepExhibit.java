package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Text;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one copy changed in one step, as far as it bears on some rows.
 *
 * @param position that of its transfer, or of the heartbeat before it if no member shows one
 * @param commit the same, or the copy's own position if no member shows its transfer
 * @param keys the rows to be judged
 * @param changes every change to those rows in the step, and every receipt that names them
 * @param held what reads, or the next writes there, gave for the rows {@link #writtenOnlyByPeers}.
 *     Null for a borrower, whose history leaves a write out only after such a read, for a silent
 *     member whose history lists every write, and if an older release stored it
 * @param afterAGap whether the copy went unread for a time since its rows were last verified
 */
public record StepExhibit(
    String copy,
    Grain grain,
    long position,
    long commit,
    List<Long> keys,
    List<Change> changes,
    List<Peer> peers,
    List<Transfer> logged,
    @Nullable List<Change> held,
    boolean afterAGap)
    implements Exhibit {
  /** One for which no row has been asked. */
  public StepExhibit(
      String copy,
      Grain grain,
      long position,
      long commit,
      List<Long> keys,
      List<Change> changes,
      List<Peer> peers,
      List<Transfer> logged) {
    this(copy, grain, position, commit, keys, changes, peers, logged, null, false);
  }

  /** The same, with the answers that came when those rows were read. */
  public StepExhibit holding(List<Change> rows) {
    return new StepExhibit(
        copy, grain, position, commit, keys, changes, peers, logged, rows, afterAGap);
  }

  public StepExhibit followingAGap() {
    return new StepExhibit(copy, grain, position, commit, keys, changes, peers, logged, held, true);
  }

  /** The accounts that another copy wrote in a commit which this one has too, and it did not. */
  public List<Long> writtenOnlyByPeers() {
    return peers.stream()
        .map(peer -> peer.change().key())
        .filter(key -> Text.isAccount(key) && !changes.isEmpty())
        .filter(key -> changes.stream().noneMatch(change -> change.key() == key))
        .distinct()
        .toList();
  }

  @Override
  public String subject() {
    return "step " + (changes.isEmpty() ? commit : changes.get(0).own()) + " of " + copy;
  }

  @Override
  public long fullness() {
    long known = logged.stream().filter(t -> t.outcome() != Outcome.UNKNOWN).count();
    return (position == commit ? 1L << 32 : 0)
        + peers.size()
        + known
        + (held == null ? 0 : held.size());
  }

  /** A change on another copy, in the same commit. */
  public record Peer(String copy, Change change) {}

  /** How a copy's history tells its commits apart. */
  public enum Grain {
    /** Each position is listed by itself, though several commits may share it. */
    POSITION,

    /** The copy lists nothing, and its changes were worked out from reads. */
    READS,

    /**
     * The copy wrote a row at some time in a window, and no commit of the members stands for it.
     */
    WINDOW
  }
}

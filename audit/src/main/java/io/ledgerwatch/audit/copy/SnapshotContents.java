package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Long2ObjectHashMap;

/** Which positions of a history a snapshot holds, as far as their receipts and heartbeats tell. */
final class SnapshotContents {
  /** What a snapshot has of the commits at one position. */
  enum Share {
    /** They wrote no receipt and no heartbeat, as with a fence or an edit from outside. */
    UNTOLD,
    ALL,
    NONE,
    SOME
  }

  private static final int SAMPLE_EVERY = 64;

  private final Long2ObjectHashMap<Share> shares = new Long2ObjectHashMap<>();

  private final List<SeenHeartbeat> beats;

  private long lastHeld;
  private long wholeBelow;
  private long end;

  /**
   * Starts with the heartbeats from the snapshot's own on; it holds nothing above the last.
   *
   * @param wholeBelow it is known to hold all below this position
   */
  SnapshotContents(List<SeenHeartbeat> beats, long wholeBelow) {
    this.beats = beats;
    this.wholeBelow = wholeBelow;
    beats.forEach(beat -> note(beat.position(), beat.equals(beats.get(0))));
    end = beats.get(beats.size() - 1).position();
  }

  /**
   * The cut of a snapshot that must be a prefix. It is put at the last commit held, so a skipped
   * commit is not excused. A sample of the slots narrows the search first.
   */
  static CompletableFuture<SnapshotContents> ofPrefix(
      Copy history, Snapshot snapshot, List<SeenHeartbeat> beats) {
    SnapshotContents cut = new SnapshotContents(beats.subList(0, 2), 0);
    return TransferColumns.in(history, cut.lastHeld - 1, cut.end)
        .thenCompose(
            receipts -> {
              TransferColumns.Answer note = (i, held) -> cut.note(receipts.position(i), held);
              return receipts
                  .ask(snapshot, i -> i % SAMPLE_EVERY == 0, note)
                  .thenCompose(
                      sampled -> {
                        cut.narrow();
                        return receipts.ask(snapshot, i -> cut.isOpen(receipts.position(i)), note);
                      });
            })
        .thenApply(
            done -> {
              cut.wholeBelow = cut.lastHeld;
              return cut;
            });
  }

  /**
   * The cut of a prefix whose skipped commits are reported elsewhere, and so are not rolled back.
   */
  static CompletableFuture<SnapshotContents> ofEachCommit(
      Copy history, Snapshot snapshot, List<SeenHeartbeat> beats, long after) {
    SnapshotContents cut = new SnapshotContents(beats.subList(0, 2), 0);
    return TransferColumns.in(history, after, cut.end)
        .thenCompose(
            receipts ->
                receipts.ask(
                    snapshot, i -> true, (i, held) -> cut.note(receipts.position(i), held)))
        .thenApply(done -> cut);
  }

  void note(long position, boolean held) {
    Share share = held ? Share.ALL : Share.NONE;
    shares.put(position, shares.getOrDefault(position, share) == share ? share : Share.SOME);
    lastHeld = held ? Math.max(lastHeld, position) : lastHeld;
  }

  /** The snapshot's own heartbeat, and those after it on which the cut rests. */
  List<SeenHeartbeat> beats() {
    return beats;
  }

  /** The snapshot holds nothing above this position. */
  long end() {
    return end;
  }

  /** Whether the snapshot must hold all that was written here, fences included. */
  boolean isWhole(long position) {
    return position < wholeBelow;
  }

  Share share(long position) {
    return isWhole(position) ? Share.ALL : shares.getOrDefault(position, Share.UNTOLD);
  }

  /** Ends at the third sample that is lacked, in case the first is a skipped commit. */
  private void narrow() {
    end =
        shares.keySet().stream()
            .filter(at -> at > lastHeld)
            .sorted()
            .skip(2)
            .findFirst()
            .orElse(end);
  }

  private boolean isOpen(long position) {
    return position >= lastHeld && position <= end;
  }
}

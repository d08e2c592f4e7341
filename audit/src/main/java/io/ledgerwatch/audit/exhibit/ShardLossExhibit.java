package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Text;
import java.util.List;

/**
 * Shards that went back, and what is left of the first commit that is known to be damaged.
 *
 * @param seenThrough every transfer up to here is known, also one that has left no row
 * @param copies those in which such a shard's log was read, and had gone back
 */
public record ShardLossExhibit(
    List<Setback> shards, Remnant first, long seenThrough, Finding.Lost lost, List<String> copies)
    implements Exhibit {
  public boolean knowsItsStart() {
    return seenThrough >= first.version - 1;
  }

  @Override
  public String subject() {
    return "shards";
  }

  @Override
  public long fullness() {
    return seenThrough;
  }

  /** A shard whose log now has no entry above {@code kept} and up to {@code had}, and had one. */
  public record Setback(String shard, long kept, long had) {}

  /** The transfers that are known to have had a version, and the rows that still change there. */
  public record Remnant(long version, List<Transfer> transfers, List<Long> keys) {
    /** Those that lack a leg or their receipt. */
    public List<Transfer> damaged(int slots) {
      return transfers.stream()
          .filter(
              one ->
                  !keys.containsAll(one.accounts())
                      || !keys.contains(Streams.slotKey(one.stream(), one.sequence(), slots)))
          .toList();
    }

    public boolean isWhole(int slots) {
      return damaged(slots).isEmpty()
          && keys.stream()
              .filter(Text::isAccount)
              .allMatch(key -> transfers.stream().anyMatch(one -> one.accounts().contains(key)));
    }
  }
}

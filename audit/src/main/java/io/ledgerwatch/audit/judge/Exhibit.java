package io.ledgerwatch.audit.judge;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.audit.Transfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Raw answers of the store and the log about one thing. A null value is a row that is absent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "about")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Exhibit.Commit.class, name = "commit"),
  @JsonSubTypes.Type(value = Exhibit.Row.class, name = "row"),
  @JsonSubTypes.Type(value = Exhibit.Listing.class, name = "listing"),
  @JsonSubTypes.Type(value = Exhibit.Dispute.class, name = "dispute")
})
public sealed interface Exhibit {
  /**
   * One version on every copy within reach.
   *
   * @param logged the log's records of the transfers that committed here, or whose receipts show
   * @param trimmed what the log still says of the receipts whose records it has dropped
   */
  record Commit(long version, List<CommitView> copies, List<Transfer> logged, List<Trimmed> trimmed)
      implements Exhibit {}

  /**
   * The log's word that every transfer of a stream below a sequence number got its outcome, and
   * that none of them committed at the exhibit's version.
   */
  record Trimmed(long stream, long below) {
    public boolean covers(Shown shown) {
      return shown.stream() == stream && shown.receipt().sequence() < below;
    }
  }

  /**
   * What one copy says of a version.
   *
   * @param listsAll whether {@code history} is all that the copy lists; if not, reads fill it in
   * @param history the copy's own record of this version's changes
   * @param reads point reads just before the version and at it, of every row that is involved
   * @param later what changed at a later version, where the log puts a transfer that shows here
   */
  record CommitView(
      String copy,
      boolean listsAll,
      List<Change> history,
      List<Change> reads,
      List<Change> later) {}

  /** A row just before a version, and at it. */
  record Change(long version, long key, @Nullable String before, @Nullable String after) {}

  /**
   * One row at one version, as every copy within reach tells it.
   *
   * @param verified every check had passed up to this version
   * @param opening whether the row should still hold its opening balance
   */
  record Row(long key, long version, long verified, boolean opening, List<RowView> copies)
      implements Exhibit {}

  /**
   * What one copy says of a row.
   *
   * @param snapshotSum the sum of all its balances at that version, if it was needed
   */
  record RowView(String copy, List<Claim> claims, @Nullable Long snapshotSum) {}

  /**
   * One answer that fixes the row's value.
   *
   * @param version the version that was read, or that of the change
   */
  record Claim(Source source, long version, @Nullable String value) {}

  /** Where a claim comes from. */
  enum Source {
    /** The read that raised the suspicion. */
    FIRST_ANSWER,
    /** What a probe held that read against. */
    OTHER_ANSWER,
    /** A point read, made last. */
    READ,
    /** What the row's last change left, by the copy's history. */
    LAST_CHANGE,
    /** What the row's next change replaced, by the copy's history. */
    NEXT_CHANGE,
    /** A read at the verified version, where the copy's history has no change since. */
    EARLIER_READ
  }

  /** Two answers of one copy to what a version changed. */
  record Listing(String copy, long version, List<Change> first, List<Change> second)
      implements Exhibit {}

  /**
   * What the store told a worker, and what the transfer's slot showed.
   *
   * @param slots the slot on every copy within reach; empty if none still has that receipt or fence
   */
  record Dispute(Transfer told, Transfer settled, List<SlotView> slots) implements Exhibit {}

  /** A read of a slot on one copy. */
  record SlotView(String copy, long version, long key, @Nullable String value) {}
}

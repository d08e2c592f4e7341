package io.ledgerwatch.audit.exhibit;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.TransferId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raw answers of the store and the log about one thing. A null value is a row that is absent. A
 * position is on the members unless it is called the copy's own.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "about")
@JsonSubTypes({
  @JsonSubTypes.Type(value = StepExhibit.class, name = "step"),
  @JsonSubTypes.Type(value = PlacementExhibit.class, name = "transfer"),
  @JsonSubTypes.Type(value = RowExhibit.class, name = "row"),
  @JsonSubTypes.Type(value = LimitExhibit.class, name = "limit"),
  @JsonSubTypes.Type(value = PathsExhibit.class, name = "paths"),
  @JsonSubTypes.Type(value = CheckExhibit.class, name = "check"),
  @JsonSubTypes.Type(value = DropsExhibit.class, name = "drops"),
  @JsonSubTypes.Type(value = StoredRowExhibit.class, name = "stored"),
  @JsonSubTypes.Type(value = SlotsExhibit.class, name = "slots"),
  @JsonSubTypes.Type(value = ListingExhibit.class, name = "listing"),
  @JsonSubTypes.Type(value = NumberingExhibit.class, name = "numbering"),
  @JsonSubTypes.Type(value = ReadsExhibit.class, name = "reads"),
  @JsonSubTypes.Type(value = StatementExhibit.class, name = "statement"),
  @JsonSubTypes.Type(value = TableExhibit.class, name = "table"),
  @JsonSubTypes.Type(value = SumExhibit.class, name = "sum"),
  @JsonSubTypes.Type(value = CopyStateMismatch.class, name = "remains"),
  @JsonSubTypes.Type(value = BranchExhibit.class, name = "branch"),
  @JsonSubTypes.Type(value = LossExhibit.class, name = "loss"),
  @JsonSubTypes.Type(value = ShardLossExhibit.class, name = "shards"),
  @JsonSubTypes.Type(value = MemberRollback.class, name = "lapse"),
  @JsonSubTypes.Type(value = VanishedExhibit.class, name = "vanished"),
  @JsonSubTypes.Type(value = SurvivorExhibit.class, name = "survivor"),
  @JsonSubTypes.Type(value = Retraction.class, name = "retraction"),
  @JsonSubTypes.Type(value = LostMarker.class, name = "bookkeeping"),
  @JsonSubTypes.Type(value = DisputeExhibit.class, name = "dispute")
})
public sealed interface Exhibit
    permits StepExhibit,
        PlacementExhibit,
        RowExhibit,
        LimitExhibit,
        PathsExhibit,
        CheckExhibit,
        DropsExhibit,
        StoredRowExhibit,
        SlotsExhibit,
        ListingExhibit,
        NumberingExhibit,
        ReadsExhibit,
        StatementExhibit,
        TableExhibit,
        SumExhibit,
        CopyStateMismatch,
        BranchExhibit,
        LossExhibit,
        ShardLossExhibit,
        MemberRollback,
        VanishedExhibit,
        SurvivorExhibit,
        Retraction,
        LostMarker,
        DisputeExhibit {
  /** What it is about. Of two exhibits with one subject, a run keeps the fuller. */
  String subject();

  /** Grows with what it holds. */
  long fullness();

  /** Whether it shows an acknowledged write to be gone. */
  default boolean showsALoss() {
    return this instanceof LossExhibit
        || this instanceof ShardLossExhibit
        || this instanceof LostMarker;
  }

  /** The copies that keep the first transfer of its loss, and have lost later commits. */
  default List<String> wentBackLessFar() {
    return List.of();
  }

  /** How many aborted transfers were counted on its copies. */
  default long aborted() {
    return 0;
  }

  /**
   * Whether it was seen at a time for which no position is known yet. Whoever files it gives {@link
   * Finding#UNBOUNDED} as its upper bound, and the lead auditor then supplies one.
   */
  default boolean awaitsABound() {
    return !boundedBy(0).equals(this);
  }

  /**
   * The same, with a position that came after it was seen, if it {@linkplain #awaitsABound awaits
   * one}.
   */
  default Exhibit boundedBy(long position) {
    return this;
  }

  /** The same for all exhibits that began with one observation, and so share an upper bound. */
  default String observation() {
    return subject();
  }

  /** The bound that is known, or else this position. */
  static long bound(long known, long position) {
    return known == Finding.UNBOUNDED ? position : known;
  }

  /** The plain reads on which it rests. It falls if a {@link Retraction} takes any of them back. */
  default List<Lack> restsOn() {
    return List.of();
  }

  /** A read of a copy's slots that did not show a committed transfer. */
  record Lack(String copy, TransferId transfer) {}

  /** A row just before one of the copy's own positions, and at it. */
  record Change(long own, long key, @Nullable String before, @Nullable String after) {}

  /**
   * A transfer's slot on one copy.
   *
   * @param current whether the same read showed a heartbeat that was sent after the reply
   * @param wentBack whether the copy has the transfer, and lacks a heartbeat that it had shown
   * @param mayHaveTakenItAlone whether it is the only member that has the transfer, and its tokens
   *     allow that it went back just before
   */
  record Slot(
      String copy,
      boolean current,
      @Nullable String value,
      boolean wentBack,
      boolean mayHaveTakenItAlone) {
    public Slot(String copy, boolean current, @Nullable String value) {
      this(copy, current, value, false);
    }

    public Slot(String copy, boolean current, @Nullable String value, boolean wentBack) {
      this(copy, current, value, wentBack, false);
    }

    public Slot perhapsTakenAlone() {
      return new Slot(copy, current, value, wentBack, true);
    }
  }
}

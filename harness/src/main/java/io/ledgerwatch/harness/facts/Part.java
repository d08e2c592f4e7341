package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.auditor.FollowerMarks;
import io.ledgerwatch.harness.check.LastBalances;
import io.ledgerwatch.harness.check.PassedWindows;
import io.ledgerwatch.harness.check.WindowEnds;
import io.ledgerwatch.harness.reads.CallsToWait;
import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.Suspicions;
import java.util.List;

/**
 * One thing that a pass rests on, as a record that only accumulates. Every node saves it, and is
 * sent it whenever it changes, so its size needs a bound. Parts that are equal must have the same
 * JSON, so their maps are sorted. Run folders store the names below.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "part")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Owed.class, name = "owed"),
  @JsonSubTypes.Type(value = Markers.class, name = "markers"),
  @JsonSubTypes.Type(value = Reading.class, name = "reading"),
  @JsonSubTypes.Type(value = Suspicions.class, name = "suspicions"),
  @JsonSubTypes.Type(value = JudgedChanges.class, name = "judged-changes"),
  @JsonSubTypes.Type(value = LastBalances.class, name = "last-balances"),
  @JsonSubTypes.Type(value = FirstLists.class, name = "first-lists"),
  @JsonSubTypes.Type(value = CallsToWait.class, name = "calls-to-wait"),
  @JsonSubTypes.Type(value = Proof.class, name = "proof"),
  @JsonSubTypes.Type(value = Tails.class, name = "tails"),
  @JsonSubTypes.Type(value = HeldChecks.class, name = "checks"),
  @JsonSubTypes.Type(value = DropCounts.class, name = "drops"),
  @JsonSubTypes.Type(value = OwnSums.class, name = "sums"),
  @JsonSubTypes.Type(value = SnapshotOnly.class, name = "snapshot-only"),
  @JsonSubTypes.Type(value = Witnesses.class, name = "witnesses"),
  @JsonSubTypes.Type(value = FollowerMarks.class, name = "followers"),
  @JsonSubTypes.Type(value = RunEpochs.class, name = "epochs"),
  @JsonSubTypes.Type(value = LeftAccounts.class, name = "left-accounts"),
  @JsonSubTypes.Type(value = Chain.class, name = "chain"),
  @JsonSubTypes.Type(value = Shown.class, name = "shown"),
  @JsonSubTypes.Type(value = Unanswered.class, name = "unanswered"),
  @JsonSubTypes.Type(value = HistoryCoverage.class, name = "history"),
  @JsonSubTypes.Type(value = Stoppages.class, name = "stoppages"),
  @JsonSubTypes.Type(value = Outages.class, name = "outages"),
  @JsonSubTypes.Type(value = Deeds.class, name = "deeds"),
  @JsonSubTypes.Type(value = WindowEnds.class, name = "window-ends"),
  @JsonSubTypes.Type(value = PassedWindows.class, name = "passed-windows"),
})
public interface Part<P extends Part<P>> {
  /** What both know. The order of merges makes no difference, and nor does a repeat. */
  P merge(P other);

  /**
   * What keeps the run from passing, as far as is known. Later facts may discharge it, and the
   * close waits for them as long as it makes headway. Only a part that the facts hold is asked.
   */
  default List<Reason> doubts(Setting setting, Facts facts) {
    return List.of();
  }

  /** Whether it can speak against a pass, and is small enough to go with {@link Facts#notes}. */
  default boolean objects() {
    return false;
  }

  /** A number that changes while its doubts are being cleared up, and that keeps a close going. */
  default long headway(Facts facts) {
    return 0;
  }

  /**
   * At least one part, and together they merge into this one. Only the slices that a node lacks are
   * sent to it, so a large part keeps what changes often apart from the rest.
   */
  default List<? extends Part<P>> slices() {
    return List.of(this);
  }

  /** Whether it is large and only ever helps a run to pass, so that a large run sends it rarely. */
  default boolean canWait() {
    return false;
  }
}

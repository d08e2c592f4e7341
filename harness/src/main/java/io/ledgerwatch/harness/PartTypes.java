package io.ledgerwatch.harness;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.ledgerwatch.harness.auditor.FollowerMarks;
import io.ledgerwatch.harness.check.KeptPast;
import io.ledgerwatch.harness.check.LastBalances;
import io.ledgerwatch.harness.check.PassedWindows;
import io.ledgerwatch.harness.check.WindowEnds;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.ComparedTables;
import io.ledgerwatch.harness.facts.DropCounts;
import io.ledgerwatch.harness.facts.Exercise;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.HeldChecks;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import io.ledgerwatch.harness.facts.LeftAccounts;
import io.ledgerwatch.harness.facts.Markers;
import io.ledgerwatch.harness.facts.OpeningScans;
import io.ledgerwatch.harness.facts.OperationCounts;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.facts.Overdue;
import io.ledgerwatch.harness.facts.Owed;
import io.ledgerwatch.harness.facts.OwnSums;
import io.ledgerwatch.harness.facts.Part;
import io.ledgerwatch.harness.facts.Proof;
import io.ledgerwatch.harness.facts.RunEpochs;
import io.ledgerwatch.harness.facts.SeenForks;
import io.ledgerwatch.harness.facts.Shown;
import io.ledgerwatch.harness.facts.SnapshotOnly;
import io.ledgerwatch.harness.facts.Statements;
import io.ledgerwatch.harness.facts.Stoppages;
import io.ledgerwatch.harness.facts.SurvivingSlots;
import io.ledgerwatch.harness.facts.Tails;
import io.ledgerwatch.harness.facts.Unanswered;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.reads.CallsToWait;
import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.Suspicions;
import tools.jackson.databind.module.SimpleModule;

/** Tells Jackson every kind of {@link Part}. Run folders store the names below. */
public final class PartTypes extends SimpleModule {
  private static final long serialVersionUID = 1;

  /** Carries the list, on behalf of {@link Part}. */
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
    @JsonSubTypes.Type(value = OperationCounts.class, name = "operations"),
    @JsonSubTypes.Type(value = Exercise.class, name = "exercise"),
    @JsonSubTypes.Type(value = OwnSums.class, name = "sums"),
    @JsonSubTypes.Type(value = SeenForks.class, name = "long-forks"),
    @JsonSubTypes.Type(value = Statements.class, name = "statements"),
    @JsonSubTypes.Type(value = ComparedTables.class, name = "tables"),
    @JsonSubTypes.Type(value = SnapshotOnly.class, name = "snapshot-only"),
    @JsonSubTypes.Type(value = Witnesses.class, name = "witnesses"),
    @JsonSubTypes.Type(value = FollowerMarks.class, name = "followers"),
    @JsonSubTypes.Type(value = RunEpochs.class, name = "epochs"),
    @JsonSubTypes.Type(value = LeftAccounts.class, name = "left-accounts"),
    @JsonSubTypes.Type(value = OpeningScans.class, name = "opening-scans"),
    @JsonSubTypes.Type(value = Chain.class, name = "chain"),
    @JsonSubTypes.Type(value = SurvivingSlots.class, name = "surviving-slots"),
    @JsonSubTypes.Type(value = Shown.class, name = "shown"),
    @JsonSubTypes.Type(value = Unanswered.class, name = "unanswered"),
    @JsonSubTypes.Type(value = HistoryCoverage.class, name = "history"),
    @JsonSubTypes.Type(value = Stoppages.class, name = "stoppages"),
    @JsonSubTypes.Type(value = Outages.class, name = "outages"),
    @JsonSubTypes.Type(value = FaultRecords.class, name = "deeds"),
    @JsonSubTypes.Type(value = WindowEnds.class, name = "window-ends"),
    @JsonSubTypes.Type(value = PassedWindows.class, name = "passed-windows"),
    @JsonSubTypes.Type(value = KeptPast.class, name = "kept-past"),
    @JsonSubTypes.Type(value = CloseWork.class, name = "close-work"),
    @JsonSubTypes.Type(value = Overdue.class, name = "overdue"),
  })
  public interface Names {}

  public PartTypes() {
    super("parts");
    setMixInAnnotation(Part.class, Names.class);
  }
}

package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.CheckExhibit;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LimitExhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import io.ledgerwatch.audit.exhibit.PathsExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.Retraction;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.ShardLossExhibit;
import io.ledgerwatch.audit.exhibit.SlotsExhibit;
import io.ledgerwatch.audit.exhibit.StatementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.audit.exhibit.SurvivorExhibit;
import io.ledgerwatch.audit.exhibit.TableExhibit;
import io.ledgerwatch.audit.exhibit.VanishedExhibit;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;

/** The one place that decides what is a violation and who is to blame. It sees only the exhibit. */
public final class Judge {
  private final Setting setting;
  private final Workload workload;

  public Judge(Setting setting) {
    this.setting = setting;
    this.workload = new Workload(setting.bank());
  }

  public Setting setting() {
    return setting;
  }

  /** The anomalies that an exhibit proves; none if it shows nothing wrong. */
  public List<Anomaly> anomalies(Exhibit exhibit) {
    if (exhibit instanceof StepExhibit step) {
      return StepRule.anomalies(setting.bank(), step);
    } else if (exhibit instanceof PlacementExhibit placement) {
      return new PlacementRule(setting, workload, placement).anomalies();
    } else if (exhibit instanceof RowExhibit row) {
      return RowRule.anomalies(setting, row);
    } else if (exhibit instanceof LimitExhibit limit) {
      return LimitRule.anomalies(setting.bank().holds(), limit);
    } else if (exhibit instanceof PathsExhibit paths) {
      return PathRule.anomalies(paths);
    } else if (exhibit instanceof CheckExhibit queried) {
      return FailedChecks.anomalies(queried);
    } else if (exhibit instanceof DropsExhibit dropped) {
      return DropRule.anomalies(dropped);
    } else if (exhibit instanceof StoredRowExhibit stored) {
      return StoredRule.anomalies(workload, stored);
    } else if (exhibit instanceof SlotsExhibit slots) {
      return StoredRule.anomalies(slots);
    } else if (exhibit instanceof ListingExhibit listing) {
      return RowRule.anomalies(setting, listing);
    } else if (exhibit instanceof NumberingExhibit numbering) {
      return NumberingRule.anomalies(setting, numbering);
    } else if (exhibit instanceof ReadsExhibit reads) {
      return ReadRule.anomalies(reads);
    } else if (exhibit instanceof Retraction retraction) {
      return ReadRule.anomalies(retraction);
    } else if (exhibit instanceof SumExhibit sum) {
      return StatementRule.anomalies(setting.bank(), sum);
    } else if (exhibit instanceof StatementExhibit statement) {
      return StatementRule.anomalies(statement);
    } else if (exhibit instanceof TableExhibit table) {
      return StatementRule.anomalies(table);
    } else if (exhibit instanceof CopyStateMismatch remains) {
      return CopyStateRule.anomalies(setting.bank(), remains);
    } else if (exhibit instanceof BranchExhibit branch) {
      return BranchRule.anomalies(branch);
    } else if (exhibit instanceof LostMarker unkept) {
      return BookkeepingRule.anomalies(setting, unkept);
    } else if (exhibit instanceof ShardLossExhibit shards) {
      return ShardRule.anomalies(setting, shards);
    } else if (exhibit instanceof MemberRollback lapse) {
      return MemberRollbackRule.anomalies(setting, lapse);
    } else if (exhibit instanceof VanishedExhibit vanished) {
      return VanishedRule.anomalies(vanished);
    } else if (exhibit instanceof SurvivorExhibit survivor) {
      return SurvivorRule.anomalies(survivor);
    } else if (exhibit instanceof LossExhibit loss) {
      return LossRule.anomalies(loss);
    }
    return LossRule.anomalies((DisputeExhibit) exhibit);
  }
}

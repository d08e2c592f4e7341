package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.exhibit.Exhibit;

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
    if (exhibit instanceof Exhibit.Step step) {
      return StepRule.anomalies(setting.bank(), step);
    } else if (exhibit instanceof Exhibit.Placement placement) {
      return new PlacementRule(setting, workload, placement).anomalies();
    } else if (exhibit instanceof Exhibit.Row row) {
      return RowRule.anomalies(setting, row);
    } else if (exhibit instanceof Exhibit.Paths paths) {
      return PathRule.anomalies(paths);
    } else if (exhibit instanceof Exhibit.Queried queried) {
      return FailedChecks.anomalies(queried);
    } else if (exhibit instanceof Exhibit.Dropped dropped) {
      return DropRule.anomalies(dropped);
    } else if (exhibit instanceof Exhibit.Stored stored) {
      return StoredRule.anomalies(workload, stored);
    } else if (exhibit instanceof Exhibit.Slots slots) {
      return StoredRule.anomalies(slots);
    } else if (exhibit instanceof Exhibit.Listing listing) {
      return RowRule.anomalies(setting, listing);
    } else if (exhibit instanceof Exhibit.Numbering numbering) {
      return NumberingRule.anomalies(setting, numbering);
    } else if (exhibit instanceof Exhibit.Reads reads) {
      return ReadRule.anomalies(reads);
    } else if (exhibit instanceof Exhibit.Retraction retraction) {
      return ReadRule.anomalies(retraction);
    } else if (exhibit instanceof Exhibit.Sum sum) {
      return SumRule.anomalies(setting.bank(), sum);
    } else if (exhibit instanceof Exhibit.Remains remains) {
      return RemainsRule.anomalies(setting.bank(), remains);
    } else if (exhibit instanceof Exhibit.Branch branch) {
      return BranchRule.anomalies(branch);
    } else if (exhibit instanceof Exhibit.Unkept unkept) {
      return BookkeepingRule.anomalies(setting, unkept);
    } else if (exhibit instanceof Exhibit.ShardLoss shards) {
      return ShardRule.anomalies(setting, shards);
    } else if (exhibit instanceof Exhibit.Lapse lapse) {
      return LapseRule.anomalies(setting, lapse);
    } else if (exhibit instanceof Exhibit.Vanished vanished) {
      return VanishedRule.anomalies(vanished);
    } else if (exhibit instanceof Exhibit.Survivor survivor) {
      return SurvivorRule.anomalies(survivor);
    } else if (exhibit instanceof Exhibit.Loss loss) {
      return LossRule.anomalies(loss);
    }
    return LossRule.anomalies((Exhibit.Disputed) exhibit);
  }
}

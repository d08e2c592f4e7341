package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A member may go back, if it then catches up in order. It has lost commits once it lacks one that
 * it had shown, and has gone on beyond it; or once it lacks any, and has a later one of the others,
 * or has gone on without a heartbeat that it had shown.
 */
final class MemberRollbackRule {
  private MemberRollbackRule() {}

  static List<Anomaly> anomalies(Setting setting, MemberRollback lapse) {
    Transfer first = lapse.first();
    List<String> keeping =
        setting.copies().stream()
            .filter(copy -> lapse.reached().getOrDefault(copy, 0L) > first.sequence())
            .toList();
    long badAt = lapse.position() > 0 ? lapse.position() : lapse.shownThrough();
    boolean wasShown = badAt <= lapse.shownThrough();
    boolean wentOn = lapse.later() != null || lapse.passed() >= badAt;
    if (first.outcome() != Outcome.COMMITTED
        || keeping.isEmpty()
        || keeping.contains(lapse.copy())
        || !(wasShown || lapse.shared())
        || !wentOn) {
      return List.of();
    }
    if (isAWrongRead(lapse)) {
      return List.of(
          Anomaly.between(
              Kind.WRONG_READ,
              lapse.copy(),
              lapse.shownThrough() - 1,
              lapse.passed() > lapse.shownThrough() ? lapse.passed() : Finding.UNBOUNDED,
              List.of(),
              "With no sign of a restart, it stopped showing commits that it had shown. Without row history, nothing tells whether it still stores them."));
    }
    boolean named = lapse.position() > 0 && lapse.startKnown();
    boolean proven = named && lapse.lost().exact() && lapse.whole();
    String how =
        wasShown || lapse.later() == null
            ? "It had been checked through version %d, went back, and went on without them."
                .formatted(lapse.shownThrough())
            : "It went on without them, and applied later commits of the others.";
    String remark =
        how + " The first lost transfer is still on " + Explanation.names(keeping) + ".";
    return List.of(
        new Anomaly(
            Kind.LOST_HISTORY,
            List.of(lapse.copy()),
            setting.copies().stream().filter(lapse.reached()::containsKey).toList(),
            proven ? Anomaly.Blame.OWN : Anomaly.Blame.UNPROVEN,
            named ? Long.valueOf(badAt) : null,
            proven ? badAt - 1 : 0,
            badAt,
            List.of(first),
            List.of(),
            lapse.whole() ? lapse.lost() : lapse.lost().inexact(),
            remark));
  }

  /** Later commits with balances to match are no outdated or empty answer. */
  static boolean isAWrongRead(Exhibit exhibit) {
    return exhibit instanceof MemberRollback lapse
        && lapse.mayMisread()
        && !(lapse.later() != null && lapse.whole());
  }

  /**
   * Such a member then answers clients from its own rows, so the others seem to lose what it alone
   * acknowledged. Rewrites a list of anomalies with their filings. Its order makes no difference.
   */
  static void apply(List<Map.Entry<Anomaly, Filing>> all) {
    List<Map.Entry<Anomaly, Filing>> losses =
        all.stream().filter(entry -> entry.getValue().exhibit() instanceof LossExhibit).toList();
    all.removeIf(
        entry ->
            isLapse(entry)
                && losses.stream()
                    .anyMatch(
                        loss -> says(loss.getKey(), loss.getValue().exhibit(), entry.getKey())));
    Set<String> lapsed =
        all.stream()
            .filter(MemberRollbackRule::isLapse)
            .flatMap(entry -> entry.getKey().copies().stream())
            .collect(Collectors.toSet());
    if (!lapsed.isEmpty()) {
      all.removeIf(entry -> comesOf(lapsed, entry.getKey(), entry.getValue().exhibit()));
    }
  }

  /** Whether a loss has that member from as early on, and says more. */
  private static boolean says(Anomaly loss, Exhibit exhibit, Anomaly lapse) {
    boolean asEarly =
        loss.transfers().equals(lapse.transfers())
            || (loss.commit() == null ? lapse.commit() == null : loss.badAt() <= lapse.badAt());
    return isSeenOn(loss, exhibit, lapse.copies().get(0))
        && asEarly
        && (loss.copies().size() > 1 || loss.blame() == Anomaly.Blame.OWN);
  }

  private static boolean comesOf(Set<String> lapsed, Anomaly anomaly, Exhibit exhibit) {
    if (exhibit instanceof BranchExhibit branch) {
      return lapsed.contains(branch.copy()) || !BranchRule.isOutvoted(branch);
    }
    // It has later transfers at versions that it used again, where the others seem to lack them.
    if (exhibit instanceof PlacementExhibit placement) {
      return placement.shownBy().equals(lapsed);
    }
    // A transfer that those members lack too is one that the store has lost besides.
    return exhibit.showsALoss()
        && (lapsed.containsAll(anomaly.copies())
            || !lapsed.stream()
                .allMatch(
                    copy -> isSeenOn(anomaly, exhibit, copy) || lacksAtTheClose(exhibit, copy)));
  }

  /** Such a member shows no more heartbeats, but once the log is closed no reply can be newer. */
  private static boolean lacksAtTheClose(Exhibit exhibit, String copy) {
    return exhibit instanceof LossExhibit loss
        && loss.lost().exact()
        && LossRule.readWithoutTheFirst(loss).contains(copy);
  }

  private static boolean isSeenOn(Anomaly loss, Exhibit exhibit, String copy) {
    return !loss.transfers().isEmpty()
        && loss.copies().contains(copy)
        && loss.examined().contains(copy)
        && !exhibit.wentBackLessFar().contains(copy);
  }

  static boolean isLapse(Map.Entry<Anomaly, Filing> entry) {
    return entry.getValue().exhibit() instanceof MemberRollback lapse && !isAWrongRead(lapse);
  }
}

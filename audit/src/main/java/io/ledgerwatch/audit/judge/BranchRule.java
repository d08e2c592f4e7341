package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A member has a write that most members lack, and lacks one that they have, so no one order holds
 * both. That member is to blame only if it took writes after they had gone on without it. If not,
 * it merely keeps what they lost, and {@link LossRule} speaks. Where no side has most members, the
 * same shows a split, but not who left, and both sides are named.
 */
public final class BranchRule {
  private BranchRule() {}

  static List<Anomaly> anomalies(BranchExhibit branch) {
    BranchExhibit.Side own = side(branch);
    Transfer transfer = branch.transfer();
    BranchExhibit.Unlisted unlisted = branch.unlisted();
    if (unlisted != null) {
      return isApart(branch) ? List.of(unlisted(branch, unlisted)) : List.of();
    }
    boolean wrote =
        transfer == null
            ? (own.rival() != null || branch.bookkeeping() != null)
            : transfer.outcome() == Outcome.COMMITTED && own.holds();
    if (!wrote || !isApart(branch) || !(branch.wentOn() || branch.missed() != null)) {
      return List.of();
    }
    Finding.Lost stranded = branch.stranded();
    String remark =
        String.format(
            Locale.ROOT,
            "%s has %s%,d acknowledged transfers that %s %s, which moved %,d in all, and it lacks %,d of theirs.",
            isOutvoted(branch)
                ? "It"
                : "No side has most of the members, so nothing shows which left the other. "
                    + branch.copy(),
            stranded.exact() ? "" : "at least ",
            stranded.transfers(),
            Explanation.names(apart(branch)),
            apart(branch).size() == 1 ? "lacks" : "lack",
            stranded.amount(),
            branch.lacked());
    boolean named = branch.own() != 0;
    // A member that went back can lack a commit from before the last heartbeat that it shares.
    Transfer lacking = branch.lacking();
    long kept =
        lacking == null || lacking.version() == 0
            ? branch.after()
            : Math.min(branch.after(), lacking.version() - 1);
    boolean outvoted = isOutvoted(branch);
    List<String> answered = branch.sides().stream().map(BranchExhibit.Side::copy).toList();
    return List.of(
        new Anomaly(
            Kind.SPLIT_BRAIN,
            outvoted ? List.of(branch.copy()) : answered,
            answered,
            outvoted && named && stranded.exact() ? Anomaly.Blame.OWN : Anomaly.Blame.UNPROVEN,
            named ? Long.valueOf(branch.own()) : null,
            named ? Math.min(kept, branch.own() - 1) : kept,
            named ? branch.own() : branch.after() + 1,
            Stream.ofNullable(transfer).toList(),
            List.of(),
            stranded,
            named ? remark + " That version is " + branch.copy() + "'s own." : remark));
  }

  /** No other member can have been given a commit that is in no history, so none has lost it. */
  private static Anomaly unlisted(BranchExhibit branch, BranchExhibit.Unlisted unlisted) {
    Finding.Lost stranded = branch.stranded();
    String setting =
        unlisted.setting().isEmpty()
            ? ""
            : ", as it has " + Explanation.printable(unlisted.setting());
    String writes =
        branch.transfer() == null
            ? "is an acknowledged write"
            : String.format(
                Locale.ROOT,
                "are %s%,d acknowledged transfers",
                stranded.exact() ? "" : "at least ",
                stranded.transfers());
    String remark =
        "It made commits with no entry in its own history%s. Among them %s that %s %s%s."
            .formatted(
                setting,
                writes,
                Explanation.names(apart(branch)),
                apart(branch).size() == 1 ? "lacks" : "lack",
                branch.transfer() == null
                    ? ""
                    : String.format(Locale.ROOT, ", which moved %,d in all", stranded.amount()));
    return new Anomaly(
        Kind.SPLIT_BRAIN,
        List.of(branch.copy()),
        branch.sides().stream().map(BranchExhibit.Side::copy).toList(),
        Anomaly.Blame.UNPROVEN,
        null,
        unlisted.after(),
        Math.max(unlisted.after() + 1, unlisted.through()),
        Stream.ofNullable(branch.transfer()).toList(),
        List.of(),
        stranded,
        remark);
  }

  /** Whether some members are on another history than the branch's, and most are not on its own. */
  public static boolean isApart(BranchExhibit branch) {
    int apart = apart(branch).size();
    return apart > 0 && 2 * (branch.sides().size() - apart) <= branch.members();
  }

  /** Whether most members are on another history than the branch's. */
  public static boolean isOutvoted(BranchExhibit branch) {
    return 2 * apart(branch).size() > branch.members();
  }

  /** The members whose snapshot cannot lie on one history with the branch's. */
  private static List<String> apart(BranchExhibit branch) {
    BranchExhibit.Side own = side(branch);
    return branch.sides().stream()
        .filter(
            other ->
                branch.unlisted() != null
                    ? !other.equals(own) && !other.holds()
                    : (branch.transfer() == null && branch.bookkeeping() == null)
                        ? other.rival() != null && !other.rival().equals(own.rival())
                        : !other.holds()
                            && (own.shows().lacks(other.shows())
                                || (other.holdsLacking() && !own.holdsLacking())))
        .map(BranchExhibit.Side::copy)
        .toList();
  }

  /** What the branch's own member shows. */
  public static BranchExhibit.Side side(BranchExhibit branch) {
    return branch.sides().stream()
        .filter(side -> side.copy().equals(branch.copy()))
        .findFirst()
        .orElseThrow();
  }
}

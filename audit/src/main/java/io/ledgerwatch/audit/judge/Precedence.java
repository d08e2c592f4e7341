package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Ranks what was read off the chain against the other anomalies. Such an exhibit has only wide
 * bounds, so it yields to one that a window gave. But a loss cannot tell which side of a split
 * left, and a wrong row cannot tell which local commit wrote it, so there it prevails.
 */
final class Precedence {
  private Precedence() {}

  /** Rewrites a list of anomalies with their filings. Its order makes no difference. */
  static void apply(List<Map.Entry<Anomaly, Filing>> all) {
    blameLocalTransfers(all);
    // A fingerprint cannot show that a copy has a fault beyond those that are known.
    if (all.stream()
        .anyMatch(
            entry ->
                !isWeighed(entry.getValue().exhibit())
                    && entry.getKey().kind() != Kind.WRONG_READ)) {
      all.removeIf(entry -> isWeighed(entry.getValue().exhibit()));
    }
    List<Anomaly> losses =
        all.stream().map(Map.Entry::getKey).filter(one -> one.kind() == Kind.LOST_HISTORY).toList();
    all.removeIf(entry -> losses.stream().anyMatch(loss -> mayBeUndoneWithin(loss, entry)));

    // Once a majority has shown which side left, a tie that was seen before says nothing.
    if (all.stream().anyMatch(entry -> isBranch(entry, true))) {
      all.removeIf(entry -> isBranch(entry, false));
    }
    List<Map.Entry<Anomaly, Filing>> offChain =
        all.stream().filter(entry -> isOffChain(entry.getValue().exhibit())).toList();
    all.removeIf(entry -> isOffChain(entry.getValue().exhibit()));
    List<Map.Entry<Anomaly, Filing>> onChain = List.copyOf(all);
    List<Anomaly> branches =
        offChain.stream().map(Map.Entry::getKey).filter(Precedence::isSplit).toList();
    List<Anomaly> rowsOnly =
        offChain.stream()
            .filter(entry -> CopyStateRule.local(entry.getValue().exhibit()) == null)
            .map(Map.Entry::getKey)
            .filter(anomaly -> !isBlamed(anomaly, onChain.stream().map(Map.Entry::getKey).toList()))
            .toList();
    for (Map.Entry<Anomaly, Filing> entry : offChain) {
      if (entry.getValue().exhibit() instanceof CopyStateMismatch remains) {
        rank(remains, entry, onChain, rowsOnly, all);
      } else if (onChain.stream().noneMatch(other -> precedes(other, entry.getKey(), branches))) {
        all.removeIf(other -> other.getValue().exhibit().showsALoss());
        all.add(entry);
      }
    }
  }

  /** The others never had a transfer that one member committed by itself, so they lost nothing. */
  private static void blameLocalTransfers(List<Map.Entry<Anomaly, Filing>> all) {
    List<Map.Entry<Anomaly, Filing>> losses =
        all.stream().filter(entry -> entry.getValue().exhibit().showsALoss()).toList();
    all.replaceAll(
        entry ->
            CopyStateRule.local(entry.getValue().exhibit()) == null
                ? entry
                : losses.stream()
                    .map(Map.Entry::getKey)
                    .filter(loss -> mayComeOf(loss, entry.getKey()))
                    .min(Grouping.EARLIEST.thenComparing(Anomaly::toString))
                    .map(
                        loss ->
                            Map.entry(CopyStateRule.split(entry.getKey(), loss), entry.getValue()))
                    .orElse(entry));
    if (all.stream()
        .anyMatch(
            entry ->
                isSplit(entry.getKey())
                    && entry.getValue().exhibit() instanceof CopyStateMismatch)) {
      all.removeAll(losses);
      // A commit that has a label says more than one that is only known to be in no history.
      all.removeIf(
          entry ->
              entry.getValue().exhibit() instanceof BranchExhibit branch
                  && branch.unlisted() != null);
    }
  }

  private static boolean mayComeOf(Anomaly loss, Anomaly local) {
    return loss.sparesOnly(local.copies().get(0)) && loss.badAt() > local.goodThrough();
  }

  /**
   * History that is read again after a restore lacks the lost commits, while what was captured has
   * them. A row may then seem to go back, though a lost commit moved it.
   */
  private static boolean mayBeUndoneWithin(Anomaly loss, Map.Entry<Anomaly, Filing> entry) {
    Anomaly undone = entry.getKey();
    return undone.kind() == Kind.UNDONE_COMMIT
        && undone.copies().stream().allMatch(loss::mayBeOn)
        && entry.getValue().exhibit() instanceof RowExhibit row
        && row.observations().stream()
            .mapToLong(RowExhibit.Observation::position)
            .noneMatch(at -> at > undone.badAt() && at <= loss.goodThrough());
  }

  private static void rank(
      CopyStateMismatch remains,
      Map.Entry<Anomaly, Filing> entry,
      List<Map.Entry<Anomaly, Filing>> onChain,
      List<Anomaly> rowsOnly,
      List<Map.Entry<Anomaly, Filing>> all) {
    Anomaly found = entry.getKey();
    boolean local = remains.mishaps().local() != null;
    // A copy that is refilled after it has halted seems to take its rows back.
    Predicate<Anomaly> isEffect =
        other ->
            other.copies().equals(found.copies())
                && (other.kind() == Kind.WRONG_READ
                    ? !remains.mishaps().equals(Mishaps.NONE)
                    : local
                        && (other.kind() == Kind.DAMAGED_ROW
                            || other.kind() == Kind.WRONG_BALANCE));
    List<Anomaly> others =
        onChain.stream().map(Map.Entry::getKey).filter(isEffect.negate()).toList();
    if (!local && isBlamed(found, others)) {
      return;
    }
    Anomaly cause =
        local
            ? found
            : firstOfItsAccounts(found, others)
                .or(() -> firstOfItsAccounts(found, rowsOnly))
                .or(
                    () ->
                        rowsOnly.stream()
                            .filter(any -> isWeighed(remains))
                            .max(Grouping.EARLIEST.thenComparing(Anomaly::toString)))
                .orElse(found);
    all.add(Map.entry(restated(found, cause), entry.getValue()));
    all.replaceAll(
        other ->
            isEffect.test(other.getKey()) && !isOffChain(other.getValue().exhibit())
                ? Map.entry(restated(other.getKey(), cause), other.getValue())
                : other);
  }

  /** Whether a loss blames this member already, and none that stayed. */
  private static boolean precedes(
      Map.Entry<Anomaly, Filing> entry, Anomaly split, List<Anomaly> branches) {
    List<String> blamed = entry.getKey().copies();
    return entry.getValue().exhibit().showsALoss()
        && blamed.containsAll(split.copies())
        && blamed.stream()
            .allMatch(copy -> branches.stream().anyMatch(one -> one.copies().contains(copy)));
  }

  private static boolean isBlamed(Anomaly found, List<Anomaly> others) {
    return others.stream().anyMatch(other -> found.copies().stream().allMatch(other::mayBeOn));
  }

  private static Optional<Anomaly> firstOfItsAccounts(Anomaly found, List<Anomaly> others) {
    return others.stream()
        .filter(other -> other.kind() != Kind.WRONG_READ && found.sharesAnAccount(other))
        .min(Grouping.EARLIEST.thenComparing(Anomaly::toString));
  }

  /** One copy's rows, as a further sight of another anomaly. */
  private static Anomaly restated(Anomaly seen, Anomaly cause) {
    return new Anomaly(
        cause.kind(),
        seen.copies(),
        seen.examined(),
        cause.blame(),
        cause.commit(),
        cause.goodThrough(),
        cause.badAt(),
        cause.transfers(),
        seen.accounts(),
        cause.lost(),
        cause.remark());
  }

  private static boolean isBranch(Map.Entry<Anomaly, Filing> entry, boolean outvoted) {
    return entry.getValue().exhibit() instanceof BranchExhibit branch
        && BranchRule.isOutvoted(branch) == outvoted;
  }

  private static boolean isSplit(Anomaly anomaly) {
    return anomaly.kind() == Kind.SPLIT_BRAIN;
  }

  private static boolean isWeighed(Exhibit exhibit) {
    return exhibit instanceof CopyStateMismatch remains && remains.weighing() != null;
  }

  private static boolean isOffChain(Exhibit exhibit) {
    return exhibit instanceof CopyStateMismatch || exhibit instanceof BranchExhibit;
  }
}

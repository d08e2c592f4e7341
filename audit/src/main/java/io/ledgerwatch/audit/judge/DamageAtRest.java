package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Damage at rest can strike many rows at once, as when a table is swapped. A search keeps only a
 * few of them, which need not be the same on each copy, nor those that a transfer then wrote over.
 *
 * <p>With no row history it also looks like wrong commits, as old reads show a damaged row from its
 * last write on. Copies are read at different times, so each may show it at other commits.
 *
 * @param cutShort the copies with so many wrong rows that they may have any other too
 */
record DamageAtRest(Set<String> cutShort) {
  /** A borrower shows only the wrong rows that last until a snapshot, so its lender's count too. */
  static DamageAtRest in(Setting setting, Stream<Anomaly> anomalies) {
    Map<String, Set<Long>> rows = new HashMap<>();
    for (Anomaly one : anomalies.filter(any -> mayBeShownBy(setting, any)).toList()) {
      for (String copy : one.copies()) {
        one.accounts()
            .forEach(row -> rows.computeIfAbsent(copy, none -> new HashSet<>()).add(row.account()));
      }
    }
    rows.values().removeIf(keys -> keys.size() < Relation.FEWEST_KEPT);
    Set<String> copies = new HashSet<>(rows.keySet());
    if (copies.contains(setting.copies().get(0))) {
      copies.addAll(setting.borrowers());
    }
    return new DamageAtRest(copies);
  }

  static boolean mayBeShownBy(Setting setting, Anomaly anomaly) {
    return anomaly.isDamageAtRest()
        || (!setting.listsCommits()
            && (anomaly.kind() == Kind.WRONG_BALANCE
                || anomaly.blame() == Anomaly.Blame.INHERITED));
  }

  /** Whether the copies of a second wrong row have the first too, or may have. */
  boolean mayShare(Anomaly one, Anomaly other) {
    return one.isDamageAtRest()
        && other.isDamageAtRest()
        && (one.sharesAnAccount(other) || cutShort.containsAll(other.copies()));
  }

  /** Whether an entry is of damage at rest, and nothing tells a later one apart from it. */
  boolean takesIn(Group earlier, Group later) {
    Event cause = earlier.cause();
    Event next = later.cause();
    if (!earlier.setting.listsCommits() && isReadAtOtherTimes(earlier, later)) {
      return true;
    } else if (!cause.isDamageAtRest()) {
      return false;
    } else if (areCutShort(earlier, later)) {
      return next.isWrittenByATransfer() || (next.isDamageAtRest() && !areApart(earlier, later));
    } else if (next.is(cause.anomaly().kind())) {
      return earlier.blamed().equals(later.blamed());
    }
    return wentBackWith(earlier, later) || wentBackWith(later, earlier);
  }

  /** The two have one wrong value in common, or a copy while all their copies are cut short. */
  private boolean isReadAtOtherTimes(Group earlier, Group later) {
    return mayBeShownBy(earlier.setting, earlier.cause().anomaly())
        && mayBeShownBy(later.setting, later.cause().anomaly())
        && (earlier.any(one -> later.any(one::hasValueOf))
            || (areCutShort(earlier, later)
                && !Collections.disjoint(earlier.blamed(), later.blamed())));
  }

  /**
   * A copy's own history shows every damaged row, so copies with the same damage have their {@link
   * Filings#LOWEST_ROWS} in common.
   */
  private static boolean areApart(Group one, Group other) {
    Setting setting = one.setting;
    return setting.listsCommits()
        && Collections.disjoint(one.blamed(), other.blamed())
        && Stream.of(one, other)
            .noneMatch(group -> setting.borrowers().containsAll(group.blamed()));
  }

  private boolean areCutShort(Group one, Group other) {
    return cutShort.containsAll(one.blamed()) && cutShort.containsAll(other.blamed());
  }

  /** Of the rows that went back on several copies, those of the first may show as undone. */
  private static boolean wentBackWith(Group undone, Group damaged) {
    return undone.cause().is(Kind.UNDONE_COMMIT)
        && damaged.cause().is(Kind.DAMAGED_ROW)
        && damaged.blamed().size() > 1
        && damaged.blamed().containsAll(undone.blamed());
  }
}

package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transfer is on every copy once, or on none. A receipt that nothing speaks against is believed
 * on however few copies, so one copy can be right against three with the log out of reach.
 */
final class PlacementRule {
  private final Setting setting;
  private final PlacementExhibit exhibit;
  private final Transfer transfer;
  private final List<Anomaly> anomalies = new ArrayList<>();

  PlacementRule(Setting setting, Workload workload, PlacementExhibit exhibit) {
    this.setting = setting;
    this.exhibit = exhibit;
    TransferId id = exhibit.id();
    transfer =
        Objects.requireNonNullElseGet(
            exhibit.logged(),
            () -> Transfer.unknown(id.stream(), workload.draw(id.stream(), id.sequence())));
  }

  List<Anomaly> anomalies() {
    Map<Shown, Write> sound = new LinkedHashMap<>();
    for (Shown shown : exhibit.copies()) {
      for (Write write : shown.receipts()) {
        Kind objection = objection(write.slot());
        if (objection == null && sound.putIfAbsent(shown, write) != null) {
          objection = Kind.REPEATED_COMMIT;
        }
        if (objection != null) {
          blame(objection, shown, write.position(), write.commit(), whose(write, shown));
        }
      }
    }
    if (sound.isEmpty()) {
      return anomalies;
    }
    Map.Entry<Shown, Write> right = believed(sound);
    Write place = right.getValue();
    // If it belongs after the heartbeat, a copy that was read only that far is right to lack it.
    boolean due =
        (right.getKey().heartbeatAt() == 0 && right.getKey().numbered())
            || !isLate(right.getKey(), place);
    // Reads show a receipt again once a slot that was set back is right. It was due before.
    due &=
        setting.listsCommits() || transfer.version() == 0 || transfer.version() >= place.position();
    for (Shown shown : exhibit.copies()) {
      if (shown.receipts().isEmpty()
          && !hadItAlready(shown)
          && (due || Lending.showsLenderToLack(setting, exhibit, shown.copy()))) {
        blame(
            Kind.MISSING_COMMIT,
            shown,
            place.position(),
            place.commit(),
            whose(place, right.getKey()));
      }
    }
    sound.forEach(
        (shown, write) -> {
          boolean byNumber = shown.numbered() && right.getKey().numbered();
          if (!byNumber && isLate(shown, write) != isLate(right.getKey(), place)) {
            Write first = isPlaced(write) && write.position() < place.position() ? write : place;
            String remark =
                ("The other copies have it on the other side of a heartbeat. "
                        + whose(first, right.getKey()))
                    .strip();
            blame(Kind.MISPLACED_COMMIT, shown, first.position(), first.commit(), remark);
          }
        });
    judgeNumbers(sound, right.getKey(), place.slot().own());
    return anomalies;
  }

  /** A copy that is loaded again shows a receipt anew, which says nothing against the others. */
  private boolean hadItAlready(Shown shown) {
    return shown.rows().stream()
        .anyMatch(
            row -> Receipt.reached(Text.receipt(row.key(), row.after())) > transfer.sequence());
  }

  /**
   * A settlement is only what one copy's slot said, and that copy may have skipped the commit. A
   * borrower only repeats what its lender's history says.
   */
  private boolean isSettledByTheOddCopy() {
    List<Shown> witnesses =
        exhibit.copies().stream().filter(one -> !setting.borrowers().contains(one.copy())).toList();
    long lacking = witnesses.stream().filter(shown -> shown.receipts().isEmpty()).count();
    return transfer.settled() && lacking == 1 && witnesses.size() > 2;
  }

  /** A follower has only what the members gave it, so by itself it is no witness against them. */
  private boolean hasNoSource() {
    List<Shown> members =
        exhibit.copies().stream()
            .filter(one -> !setting.downstream().contains(one.copy()))
            .toList();
    return exhibit.logged() == null
        && 2 * members.size() > setting.copies().size() - setting.downstream().size()
        && members.stream().allMatch(one -> one.receipts().isEmpty());
  }

  private @Nullable Kind objection(Change slot) {
    Receipt before = Text.receipt(slot.key(), slot.before());
    if (!transfer.receipt().equals(Text.receipt(slot.key(), slot.after())) || hasNoSource()) {
      return Kind.INVENTED_COMMIT;
    } else if (setting.isAstray(slot.key(), transfer.sequence())) {
      return Kind.MISPLACED_LEG;
    } else if (transfer.outcome() == Outcome.ABORTED && !isSettledByTheOddCopy()) {
      return Kind.ABORTED_COMMIT;
    } else if (Receipt.reached(before) > transfer.sequence()) {
      return Kind.REPEATED_COMMIT;
    }
    return before != null && before.sequence() >= transfer.sequence() ? Kind.ABORTED_COMMIT : null;
  }

  /**
   * The position that most members give. The reply only breaks a tie: it came from one member,
   * which may be the odd one. Without positions, it is the window that most copies give. A
   * stream-fed follower repeats one member, and has no say.
   */
  private Map.Entry<Shown, Write> believed(Map<Shown, Write> sound) {
    Map<Long, Long> votes = new HashMap<>();
    sound.forEach(
        (shown, write) -> votes.merge(write.slot().own(), votes(shown) ? 2L : 0L, Long::sum));
    votes.computeIfPresent(transfer.version(), (position, count) -> count + 1);
    return sound.entrySet().stream()
        .max(
            Comparator.<Map.Entry<Shown, Write>, Boolean>comparing(entry -> votes(entry.getKey()))
                .thenComparingLong(
                    entry ->
                        votes(entry.getKey())
                            ? votes.getOrDefault(entry.getValue().slot().own(), 0L)
                            : 0)
                .thenComparingLong(
                    entry ->
                        sound.entrySet().stream()
                            .filter(
                                other ->
                                    isLate(other.getKey(), other.getValue())
                                        == isLate(entry.getKey(), entry.getValue()))
                            .count())
                .thenComparing(entry -> isPlaced(entry.getValue()))
                .thenComparingLong(entry -> -entry.getValue().position()))
        .orElseThrow();
  }

  private static boolean isLate(Shown shown, Write write) {
    return write.slot().own() > shown.heartbeatAt();
  }

  /** Whether a member shows that commit too, so that its version is the members'. */
  private static boolean isPlaced(Write write) {
    return write.position() == write.commit();
  }

  private static String whose(Write write, Shown shown) {
    return isPlaced(write) ? "" : "That version is %s's own.".formatted(shown.copy());
  }

  private boolean votes(Shown shown) {
    return shown.numbered() && !setting.repeatsAMember(shown.copy());
  }

  private void judgeNumbers(Map<Shown, Write> sound, Shown model, long right) {
    if (!model.numbered()) {
      return;
    }
    Set<Long> onMembers = new HashSet<>();
    sound.forEach((shown, write) -> onMembers.add(votes(shown) ? write.slot().own() : right));
    long told = transfer.settled() ? 0 : transfer.version();
    sound.forEach(
        (shown, write) -> {
          long own = write.slot().own();
          if (!shown.numbered() || (own != right && !votes(shown) && onMembers.contains(own))) {
            return;
          }
          if (own != right) {
            boolean slipped =
                shown.heartbeatAt() == 0
                    || own - right == shown.heartbeatAt() - model.heartbeatAt();
            long first = slipped ? right : Math.min(own, right);
            String remark = "It has version %d there, and %d on the others.".formatted(own, right);
            blame(slipped ? Kind.RENUMBERED : Kind.MISPLACED_COMMIT, shown, first, first, remark);
          } else if (told != 0 && !onMembers.contains(told)) {
            long first = Math.min(own, told);
            String remark = "It has version %d, and its worker was told %d.".formatted(own, told);
            blame(Kind.MISPLACED_COMMIT, shown, first, first, remark);
          }
        });
  }

  private void blame(Kind kind, Shown shown, long position, long commit, String remark) {
    List<String> examined =
        exhibit.copies().stream()
            .filter(one -> kind != Kind.MISPLACED_COMMIT || one.numbered() || !shown.numbered())
            .map(Shown::copy)
            .toList();
    List<Finding.Account> accounts =
        transfer.accounts().stream().map(key -> account(key, kind, shown)).toList();
    anomalies.add(
        Anomaly.at(
            kind,
            List.of(shown.copy()),
            examined,
            kind != Kind.REPEATED_COMMIT && differedAlready()
                ? Anomaly.Blame.INHERITED
                : Anomaly.Blame.OWN,
            position,
            commit,
            List.of(transfer),
            accounts,
            remark));
  }

  /** A copy that tests conditions by itself refuses a transfer that expects other rows than its. */
  private boolean differedAlready() {
    List<Change> replaced =
        exhibit.copies().stream()
            .filter(shown -> !shown.receipts().isEmpty())
            .flatMap(
                shown ->
                    Stream.concat(
                        shown.rows().stream(), shown.receipts().stream().map(Write::slot)))
            .toList();
    return exhibit.copies().stream()
        .filter(shown -> shown.numbered() && shown.receipts().isEmpty())
        .flatMap(shown -> shown.rows().stream())
        .anyMatch(
            held ->
                replaced.stream().anyMatch(row -> row.key() == held.key())
                    && replaced.stream()
                        .noneMatch(
                            row ->
                                row.key() == held.key()
                                    && Objects.equals(row.before(), held.before())));
  }

  private Finding.Account account(long key, Kind kind, Shown blamed) {
    Map<String, Change> rows = new LinkedHashMap<>();
    for (Shown shown : exhibit.copies()) {
      shown.rows().stream()
          .filter(row -> row.key() == key)
          .forEach(row -> rows.put(shown.copy(), row));
    }
    Map<String, @Nullable String> actual = new LinkedHashMap<>();
    rows.forEach((copy, row) -> actual.put(copy, row.after()));
    boolean owed =
        kind == Kind.MISSING_COMMIT
            || kind == Kind.MISPLACED_LEG
            || kind == Kind.MISPLACED_COMMIT
            || kind == Kind.RENUMBERED;
    Change own =
        exhibit.copies().stream()
            .filter(shown -> !shown.receipts().isEmpty() && rows.containsKey(shown.copy()))
            .min(Comparator.comparing(shown -> !shown.equals(blamed)))
            .map(shown -> rows.get(shown.copy()))
            .orElse(null);
    if (own == null) {
      return new Finding.Account(key, null, actual);
    }
    long right = Text.balance(owed ? own.after() : own.before());
    // Other transfers belong at that version, so this one's own write does not show it to be right.
    boolean unknown =
        (kind == Kind.MISPLACED_COMMIT || kind == Kind.REPEATED_COMMIT)
            && right == Text.balance(own.after());
    return new Finding.Account(key, unknown || right == Decimal.MALFORMED ? null : right, actual);
  }
}

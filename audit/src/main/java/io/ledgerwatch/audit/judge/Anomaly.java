package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.LostAmounts;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One wrong thing in one exhibit.
 *
 * @param copies those that were read and are wrong. None if only the store as a whole has spoken
 * @param commit null where no commit is to blame
 * @param examined the copies that the exhibit speaks for, blamed or not
 * @param remark a sentence that qualifies the finding, or nothing
 */
public record Anomaly(
    Kind kind,
    List<String> copies,
    List<String> examined,
    Blame blame,
    @Nullable Long commit,
    long goodThrough,
    long badAt,
    List<Transfer> transfers,
    List<Finding.Account> accounts,
    Finding.@Nullable Lost lost,
    String remark) {
  public Anomaly {
    lost = lost == null ? null : LostAmounts.stated(lost);
  }

  /** What the exhibit says of earlier anomalies. */
  public enum Blame {
    /** It is the first, if no copy shows an earlier one. */
    OWN,
    /** The method that found it can miss an earlier one. */
    UNPROVEN,
    /** Only reads say that a row is stored wrong, so it is void if that copy's reads are wrong. */
    BY_READS,
    /** A row that could not be read would show whether the copies differed already. */
    UNREAD,
    /** The copies differed already, so it has an earlier cause. */
    INHERITED
  }

  private static final int FIRST_ROWS = 3;

  /** An account, at about the version at which it went wrong. */
  public record AccountAt(long account, long version) {}

  /** Its first few wrong accounts, or else those of its transfers. */
  public List<AccountAt> rows() {
    Stream<Long> all =
        accounts.isEmpty()
            ? transfers.stream().flatMap(one -> one.accounts().stream())
            : accounts.stream().map(Finding.Account::account);
    return all.limit(FIRST_ROWS)
        .map(account -> new AccountAt(account, badAt == Finding.UNBOUNDED ? goodThrough : badAt))
        .toList();
  }

  /**
   * Whether a copy has it, for all that is known. The store's own replies can show that a write is
   * gone before any copy is seen to lack it.
   */
  public boolean mayBeOn(String copy) {
    return (copies.isEmpty() && kind != Kind.WRONG_READ)
        ? !examined.contains(copy)
        : copies.contains(copy);
  }

  /** Whether it does not blame this copy, and clears no other. */
  public boolean sparesOnly(String copy) {
    return !mayBeOn(copy)
        && examined.stream().allMatch(other -> other.equals(copy) || copies.contains(other));
  }

  /** False if its commit is known only by one copy's own number. */
  boolean isPlaced() {
    return commit == null || commit == badAt;
  }

  /** Only a copy with the members' positions can show that such a row went back by one commit. */
  boolean isDamageAtRest() {
    return kind == Kind.DAMAGED_ROW || kind == Kind.UNDONE_COMMIT;
  }

  /**
   * Where its exhibit showed it. A row may be seen to have gone back long after the commit, and any
   * fault in between may have given it that value by chance.
   */
  long seenAt(Exhibit exhibit) {
    return kind == Kind.UNDONE_COMMIT && exhibit instanceof RowExhibit row
        ? row.observations().stream()
            .mapToLong(RowExhibit.Observation::position)
            .filter(at -> at > badAt)
            .findFirst()
            .orElse(badAt)
        : badAt;
  }

  private boolean names(long account) {
    return accounts.stream().anyMatch(one -> one.account() == account);
  }

  boolean sharesAnAccount(Anomaly other) {
    return accounts.stream().anyMatch(one -> other.names(one.account()));
  }

  Anomaly with(Blame other) {
    return new Anomaly(
        kind,
        copies,
        examined,
        other,
        commit,
        goodThrough,
        badAt,
        transfers,
        accounts,
        lost,
        remark);
  }

  Anomaly as(Kind other) {
    return new Anomaly(
        other,
        copies,
        examined,
        blame,
        commit,
        goodThrough,
        badAt,
        transfers,
        accounts,
        lost,
        remark);
  }

  /** An anomaly of one commit. */
  static Anomaly at(
      Kind kind,
      List<String> copies,
      List<String> examined,
      Blame blame,
      long position,
      long commit,
      List<Transfer> transfers,
      List<Finding.Account> accounts,
      String remark) {
    return new Anomaly(
        kind,
        copies,
        examined,
        blame,
        commit,
        position - 1,
        position,
        transfers,
        accounts,
        null,
        remark);
  }

  /** A wrong answer that names no row. With no copy, the store chose which one gave it. */
  static Anomaly ofAnAnswer(Kind kind, @Nullable String copy, long after, long through) {
    List<String> copies = Stream.ofNullable(copy).toList();
    return ofAnswers(kind, copies, copies, after, through);
  }

  /** The same for answers that several copies gave. */
  static Anomaly ofAnswers(
      Kind kind, List<String> copies, List<String> examined, long after, long through) {
    return new Anomaly(
        kind,
        copies,
        examined,
        Blame.UNPROVEN,
        null,
        after,
        through,
        List.of(),
        List.of(),
        null,
        "");
  }

  /** An anomaly of one copy that lies between two positions, with no commit to blame. */
  static Anomaly between(
      Kind kind,
      String copy,
      long after,
      long through,
      List<Finding.Account> accounts,
      String remark) {
    List<String> copies = List.of(copy);
    return new Anomaly(
        kind,
        copies,
        copies,
        Blame.UNPROVEN,
        null,
        Math.max(0, Math.min(after, through - 1)),
        through,
        List.of(),
        accounts,
        null,
        remark);
  }
}

package io.ledgerwatch.audit;

import io.ledgerwatch.api.Keys;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads of one copy that the store itself contradicts, with at most a second between them.
 *
 * @param copy null if the store does not say which copy answers a worker
 * @param reads how many answers were wrong
 * @param millis the time from the first of them to the last
 * @param rows the first few rows, each with the store's other answer
 */
public record WrongReads(@Nullable String copy, long reads, long millis, List<Row> rows) {
  /** What contradicts a read. */
  public enum How {
    /** The copy's history at that position, and what the copy said of the row afterwards. */
    HISTORY,
    /** It gave an account no balance, and a later read gave one. */
    LATER_READ,
    /** Another read of the same copy at the same position. */
    SECOND_READ,
    /** It lacks a commit that was acknowledged before it was sent, and that a later read shows. */
    ACKNOWLEDGEMENT,
    /** It lacks an acknowledged commit, though the copy had shown that one or a later one. */
    ORDER,
    /** The same, where the slot has been written again and the audit shows that nothing is lost. */
    ORDER_AND_AUDIT,
    /** It lacks a leg of a transfer whose receipt it shows, and history has nothing to undo it. */
    RECEIPT,
    /** It is older than an earlier read of the same copy, whose process has lived on. */
    EARLIER_READ,
    /** It is a list of changes that left one out, which the copy listed when it was asked again. */
    SECOND_LIST,
    /** The read before it differs, and the copy's verified history has no such change. */
    NO_SUCH_CHANGE,
    /** A later snapshot, less the transfers that the log has in between. */
    LOG,
    /** It shows a transfer, and gave its row a value that it has not had since. */
    NEVER_HELD,
    /** It was promised to be fresh, and no member's read or history of that time has its value. */
    NOT_IN_HISTORY
  }

  /**
   * One row's two answers, as text; null is no row.
   *
   * @param position of the read on its copy; 0 if the store gave none
   */
  public record Row(
      How how, long key, long position, @Nullable String got, @Nullable String right) {
    /** Whether the two answers differ. */
    public boolean holds() {
      return !Objects.equals(got, right);
    }

    String sentence() {
      String read =
          (position == 0 ? "A" : "At the copy's position " + position + ", a")
              + (how == How.SECOND_LIST ? " list of changes" : " read")
              + " gave "
              + (how == How.SECOND_LIST ? "no change" : quote(got))
              + " for "
              + Keys.name(key);
      String rest =
          switch (how) {
            case HISTORY -> "; the copy's history and its later answers give %s.";
            case LATER_READ -> "; a later read gave %s.";
            case EARLIER_READ -> "; an earlier read gave %s, and the copy had not restarted since.";
            case SECOND_READ -> "; another read at that position gave %s.";
            case ACKNOWLEDGEMENT ->
                ", and so lacked a commit that had been acknowledged, though the store promises"
                    + " fresh reads; a later read gave %s.";
            case ORDER ->
                ", and so lacked an acknowledged commit, though the copy had shown it or one that"
                    + " was sent after it; a later read gave %s.";
            case ORDER_AND_AUDIT ->
                ", and so lacked an acknowledged commit that the copy's history has, though it had"
                    + " shown that one or a later one; a later read gave %s.";
            case RECEIPT ->
                ", beside the receipt of the transfer that changed it to %s; the copy's history"
                    + " does not change it back.";
            case NO_SUCH_CHANGE ->
                "; the read before it gave %s, and the copy's history has no such change.";
            case LOG ->
                "; a later snapshot and the intent log give %s, and no transfer that was under way explains the difference.";
            case NOT_IN_HISTORY ->
                "; a member then gave %s, and the history around the read has no such value.";
            case NEVER_HELD ->
                "; a transfer that it shows left %s, and the audit finds no such value since.";
            case SECOND_LIST -> "; a second list has its change to %s.";
          };
      return read + rest.formatted(quote(right));
    }

    /** The text comes from the store, so nothing in it may reach a terminal as a control. */
    public static String quote(@Nullable String value) {
      return value == null ? "no row" : '"' + value.replaceAll("[^ -~]", "?") + '"';
    }
  }

  public static WrongReads one(@Nullable String copy, Row row) {
    return new WrongReads(copy, 1, 0, List.of(row));
  }

  /** What stays the same as these reads go on, and tells them from others. */
  public String subject() {
    Row first = rows.get(0);
    return "reads of " + copy + " from " + first.key() + " at " + first.position();
  }

  /** Whether the rows show a contradiction. */
  public boolean holds() {
    return rows.stream().anyMatch(Row::holds);
  }

  /** What happened, for reads that {@link #holds}. */
  public String summary() {
    String where = copy == null ? "the store" : copy;
    String head =
        reads == 1
            ? "One read of " + where + " was wrong. "
            : String.format(
                Locale.ROOT,
                "Reads of %s were wrong for at least %,d ms, in %,d answers. ",
                where,
                millis,
                reads);
    Comparator<Row> accountsFirst = Comparator.comparingInt(row -> Keys.table(row.key()));
    return head + rows.stream().filter(Row::holds).min(accountsFirst).orElseThrow().sentence();
  }
}

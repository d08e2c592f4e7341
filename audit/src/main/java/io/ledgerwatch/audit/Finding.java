package io.ledgerwatch.audit;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One anomaly of the store, with its repeats and knock-on effects. Versions are the members'.
 *
 * @param id names the finding and its evidence; letters, digits and dashes; the same from any node
 * @param kind a short stable name for what is wrong
 * @param summary what happened, in a sentence or two
 * @param firstBadCommit null where no commit is to blame; then only the bounds are known
 * @param firstProven whether no earlier commit can be bad
 * @param goodThrough the last version at which the copies are known to be right
 * @param badAt the first version at which they are known to be wrong
 * @param count how many times the anomaly was seen
 * @param steps the search, one line a step
 * @param unexamined the copies that were out of reach, and so are neither blamed nor cleared
 * @param lost null unless the store lost acknowledged transfers
 * @param label the store's name for a bad commit that has no version, and so has only bounds
 * @param checks the plan's checks that fail with it
 * @param sides two sets of copies, if one of them is at fault and nothing shows which; else none.
 *     They are not among {@code copies}
 */
public record Finding(
    String id,
    String kind,
    Check check,
    String summary,
    List<String> copies,
    @Nullable Long firstBadCommit,
    boolean firstProven,
    long goodThrough,
    long badAt,
    long count,
    List<Transfer> transfers,
    List<Account> accounts,
    List<String> steps,
    Instant reportedAt,
    Instant namedAt,
    List<String> unexamined,
    @Nullable Lost lost,
    @Nullable String label,
    List<FailedCheck> checks,
    List<List<String>> sides) {
  /** Stands for {@code badAt} while the store has given no version that is known to be wrong. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  /** The order of a report's entries. */
  public static final Comparator<Finding> ORDER =
      Comparator.comparingLong(Finding::badAt).thenComparing(Finding::id);

  /** One with which no check of the plan fails, and that leaves no side open. */
  public Finding(
      String id,
      String kind,
      Check check,
      String summary,
      List<String> copies,
      @Nullable Long firstBadCommit,
      boolean firstProven,
      long goodThrough,
      long badAt,
      long count,
      List<Transfer> transfers,
      List<Account> accounts,
      List<String> steps,
      Instant reportedAt,
      Instant namedAt,
      List<String> unexamined,
      @Nullable Lost lost,
      @Nullable String label) {
    this(
        id,
        kind,
        check,
        summary,
        copies,
        firstBadCommit,
        firstProven,
        goodThrough,
        badAt,
        count,
        transfers,
        accounts,
        steps,
        reportedAt,
        namedAt,
        unexamined,
        lost,
        label,
        List.of(),
        List.of());
  }

  /** Whether a copy is blamed, or could be where none is. */
  public boolean mayBeOn(String copy) {
    return suspects().contains(copy) || (copies.isEmpty() && unexamined.contains(copy));
  }

  /** The copies that are blamed, and those of both sides. */
  public List<String> suspects() {
    return Stream.concat(copies.stream(), sides.stream().flatMap(List::stream)).toList();
  }

  /** The same, with these checks, and a further sentence on them. */
  public Finding with(List<FailedCheck> failed, String sentence) {
    return with(accounts, failed, sentence);
  }

  public Finding withAccounts(List<Account> others) {
    return with(others, checks, "");
  }

  private Finding with(List<Account> accounts, List<FailedCheck> failed, String sentence) {
    return new Finding(
        id,
        kind,
        check,
        (summary + " " + sentence).strip(),
        copies,
        firstBadCommit,
        firstProven,
        goodThrough,
        badAt,
        count,
        transfers,
        accounts,
        steps,
        reportedAt,
        namedAt,
        unexamined,
        lost,
        label,
        failed,
        sides);
  }

  /** The first rows that one of the plan's checks gave on a copy; {@code more} if it had others. */
  public record FailedCheck(
      String name,
      String query,
      String copy,
      List<String> columns,
      List<List<@Nullable String>> rows,
      boolean more) {}

  /**
   * One account at the bad version.
   *
   * @param expected its right balance, or null if it should have no row or that is not known
   * @param actual the text of its row on each copy that was read; a copy with no row maps to null
   * @param overdraft how far below zero it may be
   */
  public record Account(
      long account, @Nullable Long expected, Map<String, @Nullable String> actual, long overdraft) {
    public Account(long account, @Nullable Long expected, Map<String, @Nullable String> actual) {
      this(account, expected, actual, 0);
    }
  }

  /**
   * The acknowledged transfers that are gone, and the money that they moved.
   *
   * @param exact false if the figures are only lower bounds
   */
  public record Lost(long transfers, long amount, boolean exact) {
    public Lost inexact() {
      return new Lost(transfers, amount, false);
    }
  }
}

package io.ledgerwatch.report;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.workload.Leg;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Finding} as the report gives it. Versions are decimal text, because JSON readers round
 * numbers above 2^53.
 *
 * @param commitLabel the first bad commit as the store's own tools print it
 * @param evidence the evidence file, from the run's folder; null until it is written
 * @param explanation the whole finding, in lines of plain words
 * @param lookups commands that show the wrong rows in the store itself
 * @param lost null unless the store lost acknowledged transfers
 * @param checks the plan's checks that fail with it, and their rows
 * @param sides two sets of copies, if one of them is at fault and nothing shows which; else none
 */
public record Violation(
    String kind,
    List<String> copies,
    @Nullable String firstBadCommit,
    @Nullable String commitLabel,
    List<Transfer> transfers,
    List<Account> accounts,
    Instant reportedAt,
    Instant namedAt,
    @Nullable String evidence,
    String id,
    Check check,
    String summary,
    List<String> explanation,
    boolean firstProven,
    String goodThrough,
    String badAt,
    long count,
    List<String> steps,
    List<String> lookups,
    Finding.@Nullable Lost lost,
    List<Finding.FailedCheck> checks,
    List<List<String>> sides) {

  /** Finds the versions in a summary, such as both of "went back from version 9 to 7". */
  public static final Pattern VERSION =
      Pattern.compile(
          "(?<=version |earlier than |was told |version [0-9]{1,19}( to | there, and ))[0-9]+");

  /** By the first version known to be wrong. A commit's number may be one copy's own. */
  static final Comparator<Violation> ORDER =
      Comparator.comparingLong(
          v ->
              v.firstBadCommit != null && Long.parseLong(v.badAt) == Finding.UNBOUNDED
                  ? Long.parseLong(v.goodThrough) + 1
                  : Long.parseLong(v.badAt));

  /**
   * A transfer that is part of a violation.
   *
   * @param version null unless it committed
   * @param feeAccount null if it has no fee
   * @param repeats the id of its original if it is a repeat, whose amount is 0; else null
   * @param furtherLegs those after the first two. {@code from} pays what makes all sum to zero
   */
  public record Transfer(
      String id,
      long from,
      long to,
      long amount,
      Outcome outcome,
      @Nullable String version,
      @Nullable Long feeAccount,
      long fee,
      @Nullable String repeats,
      List<Leg> furtherLegs) {

    /** What it is besides a plain transfer, to follow its amount. */
    public String extras() {
      if (repeats != null) {
        return ", as it repeats " + repeats;
      }
      if (!furtherLegs.isEmpty()) {
        return furtherLegs.stream()
            .map(leg -> "%+d to account %d".formatted(leg.by(), leg.account()))
            .collect(Collectors.joining(", ", ", and ", ""));
      }
      return fee == 0 ? "" : ", and a fee of " + fee + " to account " + feeAccount;
    }
  }

  /**
   * An account at the bad version.
   *
   * @param actual its balance on the first blamed copy that is wrong; null if there is no row, or
   *     the row is not a number
   * @param onCopies the text of its row on each copy that was read; null where there is no row
   * @param overdraft how far below zero it may be
   */
  public record Account(
      long account,
      @Nullable Long expected,
      @Nullable Long actual,
      Map<String, @Nullable String> onCopies,
      long overdraft) {

    /** Whether a copy holds anything but what is expected, or a balance beyond the limit. */
    public boolean wrongOn(String copy) {
      return wrong(expected, overdraft, onCopies, copy);
    }
  }

  static Violation of(
      Finding finding,
      @Nullable String evidence,
      List<String> lookups,
      LongFunction<String> label) {
    return new Violation(
        finding.kind(),
        finding.copies(),
        finding.firstBadCommit() == null ? null : finding.firstBadCommit().toString(),
        finding.firstBadCommit() == null ? finding.label() : label.apply(finding.firstBadCommit()),
        finding.transfers().stream().map(Violation::transfer).toList(),
        finding.accounts().stream().map(each -> account(each, finding.copies())).toList(),
        finding.reportedAt(),
        finding.namedAt(),
        evidence,
        finding.id(),
        finding.check(),
        finding.summary(),
        Explanation.of(finding),
        finding.firstProven(),
        Long.toString(finding.goodThrough()),
        Long.toString(finding.badAt()),
        finding.count(),
        finding.steps(),
        lookups,
        finding.lost(),
        finding.checks(),
        finding.sides());
  }

  /** The commit, or else the bounds, as the end of a sentence. */
  public String where() {
    return firstBadCommit != null
        ? "at commit "
            + firstBadCommit
            + (firstBadCommit.equals(commitLabel) ? "" : " (" + commitLabel + ")")
        : (commitLabel == null ? "" : "at commit " + commitLabel + ", ")
            + (Long.parseLong(badAt) == Finding.UNBOUNDED
                ? "after version " + goodThrough
                : "between versions " + goodThrough + " and " + badAt);
  }

  /** The id of the transfer that is the bad commit, or the first that was lost. */
  public Optional<String> ownTransfer() {
    return transfers.stream()
        .filter(
            transfer ->
                lost != null || (firstBadCommit != null && firstBadCommit.equals(transfer.version)))
        .map(Transfer::id)
        .findFirst();
  }

  /** The versions that its page speaks of. */
  Stream<Long> versions() {
    return Stream.of(
            Stream.of(goodThrough, badAt, Objects.requireNonNullElse(firstBadCommit, badAt)),
            transfers.stream().map(Transfer::version).filter(Objects::nonNull),
            VERSION.matcher(summary).results().map(MatchResult::group))
        .flatMap(texts -> texts)
        // A commit that has no label may be in a follower's own positions.
        .filter(version -> !(version.equals(firstBadCommit) && version.equals(commitLabel)))
        .map(BigInteger::new)
        .filter(number -> number.signum() > 0 && number.bitLength() < Long.SIZE)
        .map(BigInteger::longValue);
  }

  /** One line: what, on which copies, and where. */
  public String headline() {
    return kind + blamed().map(names -> " on " + names).orElse("") + " " + where();
  }

  /** The copies at fault in running text, as far as they are known. */
  public Optional<String> blamed() {
    if (!copies.isEmpty() || sides.isEmpty()) {
      return Optional.of(String.join(", ", copies)).filter(names -> !names.isEmpty());
    }
    return Optional.of(
        sides.stream().map(Explanation::names).collect(Collectors.joining(", or ", "either ", "")));
  }

  /** The headline, with the explanation set in beneath it. */
  public String text() {
    return "VIOLATION: " + headline() + "\n  " + String.join("\n  ", explanation);
  }

  private static Transfer transfer(io.ledgerwatch.audit.Transfer transfer) {
    return new Transfer(
        transfer.id(),
        transfer.from(),
        transfer.to(),
        transfer.amount(),
        transfer.outcome(),
        transfer.version() == 0 ? null : Long.toString(transfer.version()),
        transfer.fee() == 0 ? null : transfer.feeAccount(),
        transfer.fee(),
        transfer.repeats() ? transfer.originalId() : null,
        transfer.further());
  }

  private static Account account(Finding.Account account, List<String> blamed) {
    Long actual =
        blamed.stream()
            .filter(account.actual()::containsKey)
            .max(
                Comparator.comparing(
                    copy -> wrong(account.expected(), account.overdraft(), account.actual(), copy)))
            .map(account.actual()::get)
            .filter(
                row -> row.matches("-?[0-9]{1,19}") && new BigInteger(row).bitLength() < Long.SIZE)
            .map(Long::valueOf)
            .orElse(null);
    return new Account(
        account.account(), account.expected(), actual, account.actual(), account.overdraft());
  }

  private static boolean wrong(
      @Nullable Long expected, long overdraft, Map<String, @Nullable String> rows, String copy) {
    return rows.containsKey(copy)
        && ((expected != null && expected < -overdraft)
            || !Objects.equals(rows.get(copy), expected == null ? null : expected.toString()));
  }
}

package io.ledgerwatch.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A finding in plain words. */
public final class Explanation {
  private static final int MAX_LISTED = 6;

  private Explanation() {}

  /** A few lines: what is wrong and where, the commit, its transfers and its accounts. */
  public static List<String> of(Finding finding) {
    List<String> lines = new ArrayList<>();
    lines.add(finding.summary());
    lines.add(commit(finding));
    details(finding, finding.transfers(), finding.accounts(), lines);
    finding.checks().forEach(check -> rows(check, lines));
    unexamined(finding).ifPresent(lines::add);
    if (finding.count() > 1) {
      lines.add("It happened at least " + finding.count() + " times; this is the first.");
    }
    return List.copyOf(lines);
  }

  /** The lines on a finding's transfers and right balances that some others all lack. */
  public static List<String> beyond(Finding finding, List<Finding> others) {
    List<Transfer> transfers = new ArrayList<>(finding.transfers());
    List<Finding.Account> accounts = new ArrayList<>(finding.accounts());
    accounts.removeIf(account -> account.expected() == null);
    for (Finding other : others) {
      transfers.removeAll(other.transfers());
      accounts.removeAll(other.accounts());
    }
    List<String> lines = new ArrayList<>();
    details(finding, transfers, accounts, lines);
    return List.copyOf(lines);
  }

  private static void details(
      Finding finding,
      List<Transfer> transfers,
      List<Finding.Account> accounts,
      List<String> lines) {
    list(transfers, Explanation::transfer, "transfers", lines);
    list(
        accounts.stream().filter(account -> !account.actual().isEmpty()).toList(),
        account -> account(account, finding.kind().equals(Kind.WRONG_READ.label())),
        "accounts",
        lines);
    if (finding.kind().equals(Kind.MISSING_LEG.label())) {
      list(
          accounts.stream().filter(account -> account.actual().isEmpty()).toList(),
          account -> "Account %d was not written.".formatted(account.account()),
          "accounts",
          lines);
    }
  }

  /** A sentence on the copies that may share the anomaly, if some could not be read. */
  public static Optional<String> unexamined(Finding finding) {
    return finding.unexamined().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The fault %s was not examined on %s."
                .formatted(
                    place(finding.goodThrough(), finding.badAt()), names(finding.unexamined())));
  }

  /** Where a fault with these bounds shows, in running text. */
  public static String place(long goodThrough, long badAt) {
    return badAt == Finding.UNBOUNDED ? "after version " + goodThrough : "at version " + badAt;
  }

  /** Names in running text, such as {@code primary, replica-1 and follower}. */
  public static String names(List<String> names) {
    int last = names.size() - 1;
    return last < 1
        ? String.join("", names)
        : String.join(", ", names.subList(0, last)) + " and " + names.get(last);
  }

  private static String commit(Finding finding) {
    if (finding.label() != null) {
      return "Bad commit: %s. It has no version, and lies between versions %d and %d."
          .formatted(printable(finding.label()), finding.goodThrough(), finding.badAt());
    }
    if (finding.firstBadCommit() == null) {
      return "No commit is named. The last version known to have been right is %d; %s is wrong."
          .formatted(
              finding.goodThrough(),
              finding.badAt() == Finding.UNBOUNDED ? "a later one" : finding.badAt());
    }
    return finding.firstProven()
        ? "First bad commit: " + finding.firstBadCommit() + "."
        : "Bad commit: " + finding.firstBadCommit() + ". It is not proven to be the first.";
  }

  private static void rows(Finding.FailedCheck check, List<String> lines) {
    int count = check.rows().size();
    lines.add(
        "On %s, the check %s gave %s%d %s:"
            .formatted(
                check.copy(),
                value(check.name()),
                check.more() ? "over " : "",
                count,
                count == 1 ? "row" : "rows"));
    list(
        check.rows(),
        row ->
            IntStream.range(0, Math.min(row.size(), check.columns().size()))
                .mapToObj(
                    i ->
                        printable(check.columns().get(i))
                            + " = "
                            + (row.get(i) == null ? "null" : value(row.get(i))))
                .collect(Collectors.joining(", ")),
        "rows",
        lines);
  }

  private static String transfer(Transfer transfer) {
    String outcome =
        switch (transfer.outcome()) {
          case COMMITTED ->
              transfer.version() == 0 ? "committed" : "committed at " + transfer.version();
          case ABORTED -> "aborted";
          case UNKNOWN -> "outcome not known";
        };
    if (transfer.repeats()) {
      return "Transfer %s: a repeat of %s, which must move nothing, %s."
          .formatted(transfer.id(), transfer.originalId(), outcome);
    }
    return "Transfer %s: %s, %s.".formatted(transfer.id(), transfer.describe(), outcome);
  }

  private static String account(Finding.Account account, boolean onlyRead) {
    Map<String, List<String>> copiesByValue = new LinkedHashMap<>();
    account
        .actual()
        .forEach(
            (copy, value) ->
                copiesByValue.computeIfAbsent(value(value), text -> new ArrayList<>()).add(copy));
    String held =
        copiesByValue.entrySet().stream()
            .map(value -> value.getKey() + " on " + names(value.getValue()))
            .collect(Collectors.joining("; "));
    String expected = Objects.toString(account.expected(), "");
    if (account.expected() != null
        && account.expected() < -account.overdraft()
        && account.actual().containsValue(expected)) {
      String floor =
          account.overdraft() == 0
              ? "below zero: a transfer took more than it had"
              : "beyond its overdraft limit of " + account.overdraft();
      return "Account %d is %s. It has %s.".formatted(account.account(), floor, held);
    }
    String has = onlyRead ? "was read with" : "has";
    return expected.isEmpty()
        ? "Account %d %s %s.".formatted(account.account(), has, held)
        : "Account %d should have %s. It %s %s.".formatted(account.account(), expected, has, held);
  }

  /** Nothing in a store's text may reach a terminal as a control. */
  public static String printable(String text) {
    return text.replaceAll("[^ -~]", "?");
  }

  private static String value(@Nullable String text) {
    if (text == null) {
      return "no row";
    }
    return text.matches("-?[0-9]+") ? text : '"' + printable(text) + '"';
  }

  private static <T> void list(
      List<T> items, Function<T, String> line, String what, List<String> lines) {
    items.stream().limit(MAX_LISTED).map(line).forEach(lines::add);
    if (items.size() > MAX_LISTED) {
      lines.add("The evidence has " + (items.size() - MAX_LISTED) + " more " + what + ".");
    }
  }
}

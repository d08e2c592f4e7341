package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.StatementExhibit;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.audit.exhibit.TableExhibit;
import io.ledgerwatch.audit.judge.Grouping.Entry;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges what a copy works out by itself. Its own sum of all accounts must be the bank's total, the
 * answers to a statement must agree, and so must the members' digests of a ledger's table. Such an
 * answer names no row and no commit, so it yields to any other entry that can be its cause, and
 * adds nothing to that.
 */
final class StatementRule {
  /** A filing whose answer is wrong. Those with one {@code id} make one entry. */
  private record Wrong(Filing filing, Anomaly anomaly, String id, String summary) {}

  private StatementRule() {}

  static List<Anomaly> anomalies(Bank bank, SumExhibit sum) {
    return sum.isOf(bank)
        ? List.of()
        : List.of(Anomaly.ofAnAnswer(Kind.WRONG_READ, sum.copy(), sum.after(), sum.through()));
  }

  /** Each try asks about other rows, so no earlier one shows that these were right before. */
  static List<Anomaly> anomalies(StatementExhibit stated) {
    return Answer.dissenting(stated.answers()).isEmpty()
        ? List.of()
        : List.of(Anomaly.ofAnAnswer(Kind.WRONG_STATEMENT, stated.copy(), 0, stated.through()));
  }

  /** It blames the members outside a majority that agrees, and all if there is none. */
  static List<Anomaly> anomalies(TableExhibit table) {
    if (!table.differsAtRest()) {
      return List.of();
    }
    Map<String, String> digests = table.rounds().get(0);
    List<String> members = List.copyOf(digests.keySet());
    List<String> odd =
        members.stream()
            .filter(
                one ->
                    2 * Collections.frequency(digests.values(), digests.get(one)) <= members.size())
            .toList();
    return List.of(Anomaly.ofAnswers(Kind.DIFFERING_TABLE, odd, members, 0, table.through()));
  }

  /** The entries of all other exhibits, and one for each question that those leave over. */
  static List<Entry> entries(
      Judge judge, List<Filing> all, Function<List<Filing>, List<Entry>> ofOthers) {
    List<Entry> others = ofOthers.apply(all.stream().filter(one -> !isAnAnswer(one)).toList());
    Map<String, List<Wrong>> left =
        all.stream()
            .filter(StatementRule::isAnAnswer)
            .flatMap(
                one ->
                    judge.anomalies(one.exhibit()).stream()
                        .map(anomaly -> described(judge.setting().bank(), one, anomaly)))
            .filter(one -> others.stream().noneMatch(other -> mayExplain(other.finding(), one)))
            .sorted(
                Comparator.comparingLong((Wrong one) -> one.anomaly.badAt())
                    .thenComparing(one -> one.filing.exhibit().subject()))
            .collect(Collectors.groupingBy(Wrong::id, LinkedHashMap::new, Collectors.toList()));
    return Stream.concat(
            others.stream(), left.values().stream().map(same -> entry(judge.setting(), same)))
        .toList();
  }

  /** Transfers carry a wrong balance to every copy, so the copies of a cause rule nothing out. */
  private static boolean mayExplain(Finding cause, Wrong answer) {
    return cause.goodThrough() < answer.anomaly.badAt();
  }

  private static Wrong described(Bank bank, Filing filing, Anomaly anomaly) {
    String kind = anomaly.kind().label();
    if (filing.exhibit() instanceof StatementExhibit stated) {
      return new Wrong(filing, anomaly, id(kind, stated.statement()), summary(stated));
    }
    if (filing.exhibit() instanceof TableExhibit table) {
      return new Wrong(filing, anomaly, id(kind, table.table()), summary(table));
    }
    return new Wrong(filing, anomaly, kind + "-sum", summary(bank, (SumExhibit) filing.exhibit()));
  }

  private static String id(String kind, String name) {
    return kind + "-" + name.replaceAll("[^A-Za-z0-9-]", "-");
  }

  private static String summary(TableExhibit table) {
    Map<String, List<String>> members = new LinkedHashMap<>();
    table
        .rounds()
        .get(0)
        .forEach(
            (member, digest) ->
                members.computeIfAbsent(digest, any -> new ArrayList<>()).add(member));
    return Explanation.printable(
        "After the load, the members had the same transfers, and the table \"%s\" differed between them: %s."
            .formatted(
                table.table(),
                members.entrySet().stream()
                    .map(one -> one.getKey() + " on " + Explanation.names(one.getValue()))
                    .collect(Collectors.joining("; "))));
  }

  private static String summary(Bank bank, SumExhibit sum) {
    return String.format(
        Locale.ROOT,
        "Asked for its own total, %s gave %s in %,d accounts. The bank has %d in %,d, and no check found the stored rows wrong. The query: %s",
        Objects.requireNonNullElse(sum.copy(), "the store"),
        Explanation.printable(sum.sum()),
        sum.accounts(),
        bank.total(),
        bank.accounts(),
        Explanation.printable(sum.query()));
  }

  private static String summary(StatementExhibit stated) {
    Answer first = stated.answers().get(0);
    Answer other = Answer.dissenting(stated.answers()).orElseThrow();
    return Explanation.printable(
        ("The copy %s gave two answers to the statement \"%s\" that must agree: %s, and"
                + " then %s. The first came from: %s; the other from: %s")
            .formatted(
                stated.copy(),
                stated.statement(),
                first.rows(),
                other.rows(),
                first.query(),
                other.query())
            .replaceAll("\\s+", " "));
  }

  private static Entry entry(Setting setting, List<Wrong> same) {
    Wrong first = same.get(0);
    List<String> copies =
        setting.copies().stream()
            .filter(copy -> same.stream().anyMatch(one -> one.anomaly.copies().contains(copy)))
            .toList();
    Finding finding =
        new Finding(
            first.id,
            first.anomaly.kind().label(),
            first.filing.check(),
            first.summary,
            copies,
            null,
            false,
            same.stream().mapToLong(one -> one.anomaly.goodThrough()).min().orElseThrow(),
            first.anomaly.badAt(),
            same.size(),
            List.of(),
            List.of(),
            first.filing.steps(),
            first.filing.reportedAt(),
            first.filing.namedAt(),
            List.of(),
            null,
            null);
    return new Entry(finding, same.stream().map(Wrong::filing).toList());
  }

  private static boolean isAnAnswer(Filing filing) {
    return filing.exhibit() instanceof SumExhibit
        || filing.exhibit() instanceof StatementExhibit
        || filing.exhibit() instanceof TableExhibit;
  }
}

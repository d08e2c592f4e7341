package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Anomalies of one kind at one place, on however many copies.
 *
 * @param anomalies at least one, with the exhibit of each in {@code filings}
 * @param copies those that {@linkplain Anomaly#mayBeOn may have} it
 */
record Event(
    List<Anomaly> anomalies,
    List<Filing> filings,
    Set<String> copies,
    Set<Long> accounts,
    Set<TransferId> transfers) {
  /** Every anomaly in some exhibits, the earliest event first. */
  static List<Event> of(Judge judge, List<Filing> filings) {
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>();
    BiPredicate<Exhibit, Anomaly> isMisread = ReadRule.misread(judge.setting(), filings);
    for (Filing filing : filings) {
      judge.anomalies(filing.exhibit()).stream()
          .filter(anomaly -> !isMisread.test(filing.exhibit(), anomaly))
          .forEach(anomaly -> all.add(Map.entry(anomaly, filing)));
    }
    Set<String> misreading =
        all.stream()
            .map(Map.Entry::getKey)
            .filter(anomaly -> anomaly.kind() == Kind.WRONG_READ)
            .flatMap(anomaly -> anomaly.copies().stream())
            .collect(Collectors.toSet());
    all.removeIf(
        entry ->
            entry.getKey().blame() == Anomaly.Blame.BY_READS
                && misreading.containsAll(entry.getKey().copies()));
    all.removeIf(
        entry ->
            filings.stream()
                .anyMatch(
                    other ->
                        ReadRule.takesBack(
                            other.exhibit(), entry.getValue().exhibit(), entry.getKey())));
    ShardRule.apply(all);
    VanishedRule.apply(all);
    Lending.apply(judge.setting(), all);
    SlotEffects.apply(judge.setting(), all);
    LossRule.apply(all);
    MemberRollbackRule.apply(all);

    SurvivorRule.apply(all);
    Precedence.apply(all);
    List<Anomaly> causes = all.stream().map(Map.Entry::getKey).toList();
    all.removeIf(entry -> causes.stream().anyMatch(cause -> unplaces(cause, entry)));
    all.sort(
        Map.Entry.<Anomaly, Filing>comparingByKey(Grouping.EARLIEST)
            .thenComparing(entry -> entry.getKey().transfers().toString())
            .thenComparing(entry -> entry.getValue().exhibit().subject()));
    Map<List<Object>, List<Map.Entry<Anomaly, Filing>>> places =
        all.stream().collect(Collectors.groupingBy(Event::place));
    Map<List<Object>, Event> events = new LinkedHashMap<>();
    for (Map.Entry<Anomaly, Filing> entry : all) {
      List<Object> place = place(entry);
      events
          .computeIfAbsent(
              List.of(place, firstLinked(entry, Objects.requireNonNull(places.get(place)))),
              none ->
                  new Event(
                      new ArrayList<>(),
                      new ArrayList<>(),
                      new TreeSet<>(),
                      new TreeSet<>(),
                      new HashSet<>()))
          .add(judge.setting(), entry.getKey(), entry.getValue());
    }
    return List.copyOf(events.values());
  }

  private static List<Object> place(Map.Entry<Anomaly, Filing> entry) {
    Anomaly anomaly = entry.getKey();
    boolean inherited = anomaly.blame() == Anomaly.Blame.INHERITED;
    Exhibit exhibit = entry.getValue().exhibit();
    // Between copies that have diverged, one version can be two commits.
    boolean ambiguous = exhibit instanceof PlacementExhibit && (inherited || isSlipped(exhibit));
    boolean mayBeWritten = anomaly.kind() == Kind.DAMAGED_ROW && exhibit instanceof StepExhibit;
    // Reads tell a wrong row from a wrong commit only by the peers, which differ for each copy.
    boolean byReads = mayBeWritten && ((StepExhibit) exhibit).grain() == StepExhibit.Grain.READS;
    return List.of(
        byReads ? Kind.WRONG_BALANCE : anomaly.kind(),
        anomaly.badAt(),
        inherited,
        mayBeWritten && !byReads,
        ambiguous ? exhibit.subject() : "");
  }

  /** Other rows on other copies are another fault, also at the same place. */
  private static int firstLinked(
      Map.Entry<Anomaly, Filing> entry, List<Map.Entry<Anomaly, Filing>> atPlace) {
    List<Map.Entry<Anomaly, Filing>> linked = new ArrayList<>(List.of(entry));
    for (int i = 0; i < linked.size(); i++) {
      Map.Entry<Anomaly, Filing> one = linked.get(i);
      atPlace.stream()
          .filter(other -> !linked.contains(other) && !areApart(one, other))
          .forEachOrdered(linked::add);
    }
    return linked.stream().mapToInt(atPlace::indexOf).min().orElseThrow();
  }

  private static boolean areApart(
      Map.Entry<Anomaly, Filing> one, Map.Entry<Anomaly, Filing> other) {
    return Stream.of(one, other).allMatch(Event::isOfAccounts)
        && Collections.disjoint(one.getKey().copies(), other.getKey().copies())
        && !one.getKey().sharesAnAccount(other.getKey());
  }

  private static boolean isOfAccounts(Map.Entry<Anomaly, Filing> entry) {
    Exhibit exhibit = entry.getValue().exhibit();
    return (exhibit instanceof StepExhibit
            || exhibit instanceof PlacementExhibit
            || exhibit instanceof RowExhibit)
        && !entry.getKey().accounts().isEmpty();
  }

  /** Whether a step has no place on the members only because its copy misplaced its transfer. */
  private static boolean unplaces(Anomaly cause, Map.Entry<Anomaly, Filing> entry) {
    return cause.kind() == Kind.MISPLACED_COMMIT
        && entry.getValue().exhibit() instanceof StepExhibit step
        && step.position() != step.commit()
        && cause.copies().contains(step.copy())
        && !cause.transfers().isEmpty()
        && entry.getKey().transfers().stream()
            .map(TransferId::of)
            .anyMatch(TransferId.of(cause.transfers().get(0))::equals);
  }

  /** The anomaly that speaks for the others. */
  Anomaly anomaly() {
    return anomalies.get(0);
  }

  Exhibit exhibit() {
    return filings.get(0).exhibit();
  }

  boolean is(Kind kind) {
    return anomaly().kind() == kind;
  }

  boolean isDamageAtRest() {
    return anomaly().isDamageAtRest();
  }

  boolean isInherited() {
    return anomaly().blame() == Anomaly.Blame.INHERITED;
  }

  /** A transfer writes what it read, so only this can come of another copy's wrong balance. */
  boolean isWrittenByATransfer() {
    return is(Kind.WRONG_AMOUNT)
        || is(Kind.WRONG_BALANCE)
        || (is(Kind.DAMAGED_ROW) && exhibit() instanceof StepExhibit);
  }

  /**
   * Whether a copy took a commit before an earlier one to the same row. Such a step is placed at
   * the commit that it overtook, which is below where the first member has its own.
   */
  boolean showsASwap(Setting setting) {
    return isInherited()
        && filings.stream()
            .anyMatch(
                filing ->
                    filing.exhibit() instanceof StepExhibit step
                        && step.grain() == StepExhibit.Grain.POSITION
                        && step.peers().stream()
                                .filter(peer -> peer.copy().equals(setting.copies().get(0)))
                                .mapToLong(peer -> peer.change().own())
                                .min()
                                .orElse(0)
                            > step.position());
  }

  /** Whether its row was still wrong when the copy's wrong reads had ended. */
  boolean outlastedWrongReads() {
    return filings.stream()
        .anyMatch(
            filing -> filing.exhibit() instanceof RowExhibit row && row.outlastedWrongReads());
  }

  /** Whether only another copy tells what its row should be. */
  boolean isHeldAgainstAnotherCopy() {
    return exhibit() instanceof RowExhibit row
        && row.observations().stream().limit(1).anyMatch(first -> !first.copy().equals(row.copy()));
  }

  /** Whether one listed commit shows it, whatever the rows were before. */
  boolean isWrongInItself() {
    return exhibit() instanceof StepExhibit step
        && step.grain() == StepExhibit.Grain.POSITION
        && !isWrittenByATransfer()
        && !is(Kind.MISSING_COMMIT)
        && !isInherited();
  }

  /** Whether it holds copies against each other or the log, so that it can blame the wrong side. */
  boolean comparesCopies() {
    return is(Kind.MISSING_COMMIT)
        || !(exhibit() instanceof StepExhibit || exhibit() instanceof RowExhibit);
  }

  /**
   * Whether its copies decide or number commits otherwise than the rest: they lack one because
   * their rows differed, or have the next heartbeat at another position for lacking it.
   */
  boolean showsDivergence() {
    return is(Kind.RENUMBERED)
        || (is(Kind.MISSING_COMMIT) && (isInherited() || isSlipped(exhibit())));
  }

  private static boolean isSlipped(Exhibit exhibit) {
    return exhibit instanceof PlacementExhibit placement
        && placement.copies().stream()
                .filter(PlacementExhibit.Shown::numbered)
                .map(PlacementExhibit.Shown::heartbeatAt)
                .distinct()
                .count()
            > 1;
  }

  /**
   * Its place among the events of one version. A copy that has diverged may first skip a commit,
   * then accept in its place what the others refused, and by either misnumber what follows. But a
   * commit that it dropped because its rows differed is the cause of nothing.
   */
  int turn(Set<String> diverged, List<Event> all) {
    if (Collections.disjoint(copies, diverged)) {
      return 0;
    }
    if (is(Kind.RENUMBERED) || is(Kind.MISPLACED_COMMIT)) {
      return 2;
    }
    return is(Kind.ABORTED_COMMIT) && all.stream().anyMatch(this::takesThePlaceOf) ? 1 : 0;
  }

  private boolean takesThePlaceOf(Event skip) {
    return skip.is(Kind.MISSING_COMMIT)
        && !skip.isInherited()
        && skip.anomaly().goodThrough() == anomaly().goodThrough()
        && !Collections.disjoint(copies, skip.copies);
  }

  boolean isOfCommitOf(Event other) {
    boolean sameStep =
        anomaly().commit() != null
            && anomaly().commit().equals(other.anomaly().commit())
            && !Collections.disjoint(copies, other.copies);
    return sameStep || !Collections.disjoint(culprits(), other.culprits());
  }

  /** Its transfers, less those that only share a position with the one that wrote a wrong row. */
  private Set<TransferId> culprits() {
    Set<Long> wrong = wrongAccounts();
    Set<TransferId> writers =
        anomalies.stream()
            .flatMap(anomaly -> anomaly.transfers().stream())
            .filter(one -> !Collections.disjoint(wrong, one.accounts()))
            .map(TransferId::of)
            .collect(Collectors.toSet());
    return exhibit() instanceof StepExhibit && !writers.isEmpty() ? writers : transfers;
  }

  /** Whether one of its accounts is wrong in a later event. */
  boolean involves(Event later) {
    return !Collections.disjoint(accounts, later.wrongAccounts());
  }

  /**
   * Whether a listed step has a wrong account that none of its transfers links to one that was
   * wrong already. Commits that share a version can carry an old error and make a new one.
   */
  boolean hasAFaultBeyond(Predicate<Long> wasWrong) {
    Set<Long> unexplained = new HashSet<>(wrongAccounts());
    unexplained.removeIf(wasWrong);
    anomalies.stream()
        .flatMap(anomaly -> anomaly.transfers().stream())
        .map(Transfer::accounts)
        .filter(legs -> legs.stream().anyMatch(wasWrong))
        .forEach(unexplained::removeAll);
    return !unexplained.isEmpty()
        && !isInherited()
        && exhibit() instanceof StepExhibit step
        && step.grain() == StepExhibit.Grain.POSITION;
  }

  /** Whether an account is off by the same amount in both, or by one that is not known. */
  boolean hasErrorOf(Event later, long account) {
    return accounts.contains(account)
        && (errors(account).isEmpty()
            || !Collections.disjoint(errors(account), later.errors(account)));
  }

  /** Whether each wrong account is off by just what one of its transfers should have moved. */
  boolean isShortOfLegs() {
    return wrongAccounts().stream()
        .allMatch(
            account ->
                anomaly().transfers().stream()
                    .anyMatch(transfer -> errors(account).contains(-transfer.move(account))));
  }

  /** Whether some account has the same wrong value in both. */
  boolean hasValueOf(Event later) {
    return later.wrongAccounts().stream()
        .anyMatch(account -> !Collections.disjoint(values(account), later.values(account)));
  }

  /** Whether its step began with a row that is wrong in another event, or left it as it was. */
  boolean met(Event other) {
    return exhibit() instanceof StepExhibit step
        && other.copies.contains(step.copy())
        && other.wrongAccounts().stream()
            .filter(step.keys()::contains)
            .anyMatch(
                key ->
                    step.changes().stream()
                        .filter(row -> row.key() == key)
                        .allMatch(row -> other.values(key).contains(row.before())));
  }

  /** Whether one of its wrong accounts has the balance that another event says it should. */
  boolean holdsWhatWasDueIn(Event other) {
    return wrongAccounts().stream()
        .flatMap(other::views)
        .anyMatch(
            due ->
                due.expected() != null
                    && values(due.account()).contains(due.expected().toString()));
  }

  /** Whether it shows that a copy has no row for an account. */
  boolean showsNoRow(String copy, long account) {
    return copies.contains(copy)
        && views(account)
            .map(Finding.Account::actual)
            .anyMatch(rows -> rows.containsKey(copy) && rows.get(copy) == null);
  }

  private Set<Long> errors(long account) {
    return views(account)
        .filter(view -> view.expected() != null)
        .flatMap(
            view ->
                values(view).stream()
                    .map(Text::balance)
                    .filter(balance -> balance != Decimal.MALFORMED)
                    .map(balance -> balance - Objects.requireNonNull(view.expected())))
        .collect(Collectors.toSet());
  }

  private List<@Nullable String> values(long account) {
    return views(account).flatMap(view -> values(view).stream()).toList();
  }

  private List<@Nullable String> values(Finding.Account view) {
    return copies.stream().filter(view.actual()::containsKey).map(view.actual()::get).toList();
  }

  private Stream<Finding.Account> views(long account) {
    return anomalies.stream()
        .flatMap(anomaly -> anomaly.accounts().stream())
        .filter(view -> view.account() == account);
  }

  /** The copies that were examined, and are not blamed. */
  Set<String> cleared() {
    return examined().stream().filter(copy -> !copies.contains(copy)).collect(Collectors.toSet());
  }

  /** Whether no copy that was examined for both is blamed by only one. */
  boolean blamesAlike(Event other) {
    return examined().stream()
        .filter(other.examined()::contains)
        .allMatch(copy -> copies.contains(copy) == other.copies.contains(copy));
  }

  /** The accounts that are shown to be wrong, which its transfers' other accounts are not. */
  Set<Long> wrongAccounts() {
    return anomalies.stream()
        .flatMap(anomaly -> anomaly.accounts().stream())
        .map(Finding.Account::account)
        .collect(Collectors.toSet());
  }

  Set<String> examined() {
    return anomalies.stream()
        .flatMap(anomaly -> anomaly.examined().stream())
        .collect(Collectors.toSet());
  }

  private void add(Setting setting, Anomaly anomaly, Filing filing) {
    anomalies.add(anomaly);
    filings.add(filing);
    copies.addAll(anomaly.copies());
    setting.copies().stream().filter(anomaly::mayBeOn).forEach(copies::add);
    anomaly.accounts().forEach(account -> accounts.add(account.account()));
    for (Transfer transfer : anomaly.transfers()) {
      transfers.add(TransferId.of(transfer));
      if (anomaly.accounts().isEmpty()) {
        accounts.addAll(transfer.accounts());
      }
    }
  }
}

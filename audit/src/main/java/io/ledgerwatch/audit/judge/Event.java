package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Anomalies of one kind at one place, on however many copies.
 *
 * @param anomalies at least one, with the exhibit of each in {@code filings}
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
    for (Filing filing : ReadRule.withoutMisreadSteps(filings)) {
      judge.anomalies(filing.exhibit()).forEach(anomaly -> all.add(Map.entry(anomaly, filing)));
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
    List<Anomaly> misplaced =
        all.stream()
            .map(Map.Entry::getKey)
            .filter(anomaly -> anomaly.kind() == Kind.MISPLACED_COMMIT)
            .toList();
    all.removeIf(entry -> misplaced.stream().anyMatch(cause -> cameEarly(entry, cause)));
    all.sort(
        Map.Entry.<Anomaly, Filing>comparingByKey(Grouping.EARLIEST)
            .thenComparing(entry -> entry.getKey().transfers().toString())
            .thenComparing(entry -> entry.getValue().exhibit().subject()));
    Map<List<Object>, Event> events = new LinkedHashMap<>();
    for (Map.Entry<Anomaly, Filing> entry : all) {
      Anomaly anomaly = entry.getKey();
      List<Object> place =
          List.of(anomaly.kind(), anomaly.badAt(), anomaly.blame() == Anomaly.Blame.INHERITED);
      events
          .computeIfAbsent(
              place,
              none ->
                  new Event(
                      new ArrayList<>(),
                      new ArrayList<>(),
                      new TreeSet<>(),
                      new TreeSet<>(),
                      new HashSet<>()))
          .add(anomaly, entry.getValue());
    }
    return List.copyOf(events.values());
  }

  /** Whether a step has no place on the members only because its transfer is misplaced. */
  private static boolean cameEarly(Map.Entry<Anomaly, Filing> entry, Anomaly misplaced) {
    return entry.getValue().exhibit() instanceof Exhibit.Step step
        && step.position() != step.commit()
        && misplaced.copies().contains(step.copy())
        && entry.getKey().transfers().stream()
            .map(TransferId::of)
            .anyMatch(TransferId.of(misplaced.transfers().get(0))::equals);
  }

  /** The anomaly that speaks for the others. */
  Anomaly anomaly() {
    return anomalies.get(0);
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

  private void add(Anomaly anomaly, Filing filing) {
    anomalies.add(anomaly);
    filings.add(filing);
    copies.addAll(anomaly.copies());
    anomaly.accounts().forEach(account -> accounts.add(account.account()));
    for (Transfer transfer : anomaly.transfers()) {
      transfers.add(TransferId.of(transfer));
      accounts.addAll(List.of(transfer.from(), transfer.to()));
    }
  }
}

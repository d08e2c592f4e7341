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
    List<Anomaly> causes = all.stream().map(Map.Entry::getKey).toList();
    all.removeIf(entry -> causes.stream().anyMatch(cause -> unplaces(cause, entry)));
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

  /**
   * Whether a step has no place on the members only because of another anomaly of its copy: its
   * transfer is misplaced, or a skipped commit never made the slot that its receipt would update.
   */
  private static boolean unplaces(Anomaly cause, Map.Entry<Anomaly, Filing> entry) {
    if (!(entry.getValue().exhibit() instanceof Exhibit.Step step)
        || step.position() == step.commit()
        || !cause.copies().contains(step.copy())
        || cause.transfers().isEmpty()) {
      return false;
    }
    Anomaly effect = entry.getKey();
    return switch (cause.kind()) {
      case MISPLACED_COMMIT ->
          effect.transfers().stream()
              .map(TransferId::of)
              .anyMatch(TransferId.of(cause.transfers().get(0))::equals);
      case MISSING_COMMIT -> effect.kind() == Kind.MISSING_LEG && cause.badAt() < step.position();
      default -> false;
    };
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

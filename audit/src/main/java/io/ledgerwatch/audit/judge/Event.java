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
 * Faults of one kind at one place, on however many copies.
 *
 * @param faults at least one, with the exhibit of each in {@code filings}
 */
record Event(
    List<Fault> faults,
    List<Filing> filings,
    Set<String> copies,
    Set<Long> accounts,
    Set<TransferId> transfers) {
  /** Every fault in some exhibits, the earliest event first. */
  static List<Event> of(Judge judge, List<Filing> filings) {
    List<Map.Entry<Fault, Filing>> all = new ArrayList<>();
    for (Filing filing : ReadRule.withoutMisreadSteps(filings)) {
      judge.faults(filing.exhibit()).forEach(fault -> all.add(Map.entry(fault, filing)));
    }
    Set<String> misreading =
        all.stream()
            .map(Map.Entry::getKey)
            .filter(fault -> fault.kind() == Kind.WRONG_READ)
            .flatMap(fault -> fault.copies().stream())
            .collect(Collectors.toSet());
    all.removeIf(
        entry ->
            entry.getKey().blame() == Fault.Blame.BY_READS
                && misreading.containsAll(entry.getKey().copies()));
    all.removeIf(
        entry ->
            filings.stream()
                .anyMatch(
                    other ->
                        ReadRule.takesBack(
                            other.exhibit(), entry.getValue().exhibit(), entry.getKey())));
    List<Fault> misplaced =
        all.stream()
            .map(Map.Entry::getKey)
            .filter(fault -> fault.kind() == Kind.MISPLACED_COMMIT)
            .toList();
    all.removeIf(entry -> misplaced.stream().anyMatch(cause -> cameEarly(entry, cause)));
    all.sort(
        Map.Entry.<Fault, Filing>comparingByKey(Grouping.EARLIEST)
            .thenComparing(entry -> entry.getKey().transfers().toString())
            .thenComparing(entry -> entry.getValue().exhibit().subject()));
    Map<List<Object>, Event> events = new LinkedHashMap<>();
    for (Map.Entry<Fault, Filing> entry : all) {
      Fault fault = entry.getKey();
      List<Object> place =
          List.of(fault.kind(), fault.badAt(), fault.blame() == Fault.Blame.INHERITED);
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
          .add(fault, entry.getValue());
    }
    return List.copyOf(events.values());
  }

  /** Whether a step has no place on the members only because its transfer is misplaced. */
  private static boolean cameEarly(Map.Entry<Fault, Filing> entry, Fault misplaced) {
    return entry.getValue().exhibit() instanceof Exhibit.Step step
        && step.position() != step.commit()
        && misplaced.copies().contains(step.copy())
        && entry.getKey().transfers().stream()
            .map(TransferId::of)
            .anyMatch(TransferId.of(misplaced.transfers().get(0))::equals);
  }

  /** The fault that speaks for the others. */
  Fault fault() {
    return faults.get(0);
  }

  /** Whether no copy that was examined for both is blamed by only one. */
  boolean blamesAlike(Event other) {
    return examined().stream()
        .filter(other.examined()::contains)
        .allMatch(copy -> copies.contains(copy) == other.copies.contains(copy));
  }

  /** The accounts that are shown to be wrong, which its transfers' other accounts are not. */
  Set<Long> wrongAccounts() {
    return faults.stream()
        .flatMap(fault -> fault.accounts().stream())
        .map(Finding.Account::account)
        .collect(Collectors.toSet());
  }

  Set<String> examined() {
    return faults.stream().flatMap(fault -> fault.examined().stream()).collect(Collectors.toSet());
  }

  private void add(Fault fault, Filing filing) {
    faults.add(fault);
    filings.add(filing);
    copies.addAll(fault.copies());
    fault.accounts().forEach(account -> accounts.add(account.account()));
    for (Transfer transfer : fault.transfers()) {
      transfers.add(TransferId.of(transfer));
      accounts.addAll(List.of(transfer.from(), transfer.to()));
    }
  }
}

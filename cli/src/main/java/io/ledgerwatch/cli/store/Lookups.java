package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.report.Words;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Commands that show a finding's rows with a store's own tools. */
public record Lookups(StoreAdapter adapter, Supplier<StoreSettings> latest) {
  private static final int MOST = 6;

  public Lookups(StoreAdapter adapter, StoreSettings settings) {
    this(adapter, () -> settings);
  }

  /** A shard may have been added since the run began. */
  public StoreSettings settings() {
    return latest.get();
  }

  public List<String> of(Finding finding) {
    long version = Objects.requireNonNullElse(finding.firstBadCommit(), finding.badAt());
    if (version == Finding.UNBOUNDED) {
      return List.of();
    }
    // A commit that is missing leaves no wrong account, so its transfer's are shown.
    Stream<Long> accounts =
        finding.accounts().isEmpty()
            ? finding.transfers().stream().map(transfer -> transfer.parties().get(0))
            : finding.accounts().stream().map(Finding.Account::account);
    return accounts
        .flatMap(
            account ->
                finding.suspects().stream()
                    .flatMap(copy -> adapter.lookup(settings(), copy, version, account).stream()))
        .distinct()
        .limit(MOST)
        .map(words -> words.stream().map(Words::argument).collect(Collectors.joining(" ")))
        .toList();
  }
}

package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.report.Words;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Commands that show a finding's rows with a store's own tools. */
public record Lookups(StoreAdapter adapter, StoreSettings settings) {
  private static final int MOST = 6;

  public List<String> of(Finding finding) {
    long version = Objects.requireNonNullElse(finding.firstBadCommit(), finding.badAt());
    return finding.accounts().stream()
        .flatMap(
            wrong ->
                finding.copies().stream()
                    .flatMap(
                        copy -> adapter.lookup(settings, copy, version, wrong.account()).stream()))
        .limit(MOST)
        .map(words -> words.stream().map(Words::argument).collect(Collectors.joining(" ")))
        .toList();
  }
}

package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.UnlistedRule;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.search.Looks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Once several accounts of a copy have changed with no commit, looks whether they are those of one
 * transfer that the copy has applied and its history lacks. See {@link UnlistedRule}.
 */
final class HistoryOmissions {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final CopySource source;
  private final String copy;
  private final Looks looks;
  private Set<RowExhibit> asked = Set.of();
  private Set<RowExhibit> answered = Set.of();

  HistoryOmissions(CopySource source, String copy) {
    this.source = source;
    this.copy = copy;
    looks = new Looks(source.audit().scope());
  }

  boolean idle() {
    return !looks.isOwed(() -> asked.equals(answered));
  }

  /**
   * Starts a look, if more is known of the wrong rows than at the last. A row explains nothing
   * until a later read or change has shown that it is stored so.
   */
  void advance() {
    Set<RowExhibit> open =
        rows().stream().filter(row -> row.unlisted() == null).collect(Collectors.toSet());
    asked = open.size() < 2 ? answered : open;
    if (!idle()) {
      looks.start(true, () -> look(open));
    }
  }

  private CompletableFuture<Void> look(Set<RowExhibit> open) {
    Map<Long, Long> floors = Unverified.floors(source.audit().progress().join());
    KeyRange slots = KeyRange.table(Keys.RECEIPTS);
    long verified =
        rows().stream().mapToLong(row -> row.observations().get(0).position()).min().orElse(0);
    return source
        .auditors()
        .patience()
        .within(
            source.audit().scope(),
            LIMIT,
            Present.rows(source.store(), copy, slots, Heartbeat.NONE))
        .thenCompose(
            now ->
                source
                    .history(copy, slots, verified)
                    .thenAcceptAsync(
                        tail -> {
                          if (now.isPresent() && tail.isPresent()) {
                            answered = open;
                            tail.get().unlisted(RowSearch.values(now.get())).stream()
                                .filter(
                                    one -> one.sequence() >= floors.getOrDefault(one.stream(), 0L))
                                .forEach(this::fileIfItExplains);
                          }
                        },
                        source.audit().scope()));
  }

  private void fileIfItExplains(Transfer transfer) {
    List<RowExhibit> legs =
        rows().stream()
            .filter(row -> row.unlisted() == null && transfer.move(row.key()) != 0)
            .filter(row -> UnlistedRule.explains(source.keeper().judge(), transfer, row))
            .toList();
    if (legs.isEmpty() || legs.size() < transfer.legs()) {
      return;
    }
    for (Filing filing : source.keeper().facts().filings()) {
      if (filing.exhibit() instanceof RowExhibit row && legs.contains(row)) {
        source
            .keeper()
            .file(
                List.of(row.changedBy(transfer)),
                filing.check(),
                filing.reportedAt(),
                filing.steps());
      }
    }
  }

  private List<RowExhibit> rows() {
    return source.filed(RowExhibit.class).filter(row -> row.copy().equals(copy)).toList();
  }
}

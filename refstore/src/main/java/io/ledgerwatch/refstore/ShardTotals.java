package io.ledgerwatch.refstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.mvstore.Branch;
import io.ledgerwatch.mvstore.RowSum;
import io.ledgerwatch.mvstore.TableClient;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** A copy's own total: each shard sums its accounts, at the newest version that all have. */
record ShardTotals(TableClient tables, Mode mode, String copy) implements OwnTotal.Query {
  private static final long[] MARKER = {Keys.of(Keys.MARKERS, 0)};

  static List<OwnTotal> of(TableClient tables, Mode mode) {
    return RefStoreLayout.COPIES.stream()
        .map(copy -> new OwnTotal(copy, new ShardTotals(tables, mode, copy)))
        .toList();
  }

  @Override
  public CompletableFuture<OwnTotal.Answer> ask(CompletionStage<?> unwanted) {
    Branch branch = new Branch();
    return tables
        .newest(copy, 0, branch)
        .thenCompose(
            version ->
                tables
                    .sum(copy, version, KeyRange.table(Keys.ACCOUNTS), branch)
                    .thenCombine(
                        tables.read(copy, version, MARKER, branch),
                        (sum, marker) -> answer(version, sum, marker.values().get(0))));
  }

  private OwnTotal.Answer answer(long version, RowSum sum, byte @Nullable [] marker) {
    return new OwnTotal.Answer(
        "table.sum of the accounts, on each shard",
        mode.position(RefStoreLayout.COPIES.indexOf(copy), version),
        sum.rows(),
        BigDecimal.valueOf(sum.sum()),
        marker == null ? null : new String(marker, StandardCharsets.ISO_8859_1));
  }
}

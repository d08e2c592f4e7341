package io.ledgerwatch.sql;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A server's own sum of the accounts, in one statement. */
public final class SqlTotals {
  private static final Pattern EXACT = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");

  private SqlTotals() {}

  /** One for each copy of a store whose snapshots run queries. */
  public static List<OwnTotal> of(Store store, Function<String, Dialect> dialects) {
    Snapshots snapshots = store.snapshots().orElseThrow();
    return store.copies().stream()
        .map(
            copy ->
                new OwnTotal(
                    copy,
                    unwanted ->
                        snapshots
                            .open(copy)
                            .thenCompose(
                                snapshot -> ask(snapshot, query(dialects.apply(copy)), unwanted))))
        .toList();
  }

  public static String query(Dialect dialect) {
    return "SELECT count(*), sum(%s), (SELECT %s FROM %s WHERE %s = 0) FROM %s"
        .formatted(
            dialect.quotedColumn(SqlTable.ACCOUNT),
            dialect.quotedColumn(SqlTable.MARKER),
            dialect.name(SqlTable.MARKER),
            dialect.quotedId(SqlTable.MARKER),
            dialect.name(SqlTable.ACCOUNT));
  }

  private static CompletableFuture<OwnTotal.Answer> ask(
      Snapshots.Snapshot snapshot, String query, CompletionStage<?> unwanted) {
    var unused = unwanted.thenRun(snapshot::cancel);
    return snapshot
        .check(new CheckQuery("total", query, OwnTotal.LIMIT))
        .whenComplete((rows, failure) -> snapshot.close())
        .thenApply(rows -> answer(query, rows.rows().get(0)));
  }

  /** A sum of floats is printed with an exponent before it is large enough to be rounded. */
  static OwnTotal.Answer answer(String query, List<@Nullable String> row) {
    return new OwnTotal.Answer(
        query, 0, exact(row.get(0)).longValueExact(), exact(row.get(1)), row.get(2));
  }

  private static BigDecimal exact(@Nullable String number) {
    if (number != null && !EXACT.matcher(number).matches()) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "its sum is no exact number");
    }
    return number == null ? BigDecimal.ZERO : new BigDecimal(number);
  }
}

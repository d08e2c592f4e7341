package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.postgresql.CommitRoute.Via;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.WriteEndpoint;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads for writing, and commits, on whichever member is the primary. */
final class PrimaryWriter implements AutoCloseable {

  private final Members members;
  private final Pool reads;
  private final Spellings spellings;

  /** Heartbeats and fences must not wait behind transfers that a pooler or a ledger holds up. */
  private final CommitRoute own;

  private final CommitRoute transfers;

  PrimaryWriter(
      Members members, PostgresOptions options, Style style, List<Ingredient> ingredients) {
    spellings = new Spellings(ingredients);
    this.members = members;
    own = new CommitRoute(Via.OWN, members, options, style, spellings);
    transfers =
        options.transfersApart()
            ? new CommitRoute(
                options.all().writeEndpoint().isPresent() ? Via.POOLER : Via.GUEST,
                members,
                options,
                style,
                spellings)
            : own;
    reads = new Pool("read-latest", Math.max(2, options.inFlight() / 4), PostgresServer.QUICK);
  }

  CompletableFuture<LatestRows> readLatest(long[] keys) {
    return reads.call(
        () -> {
          int source = members.primaryIndex();
          PostgresServer server = members.servers().get(source);
          Rows rows =
              server.call(
                  PostgresServer.QUICK,
                  connection -> new Reads(server.layout()).read(connection, keys));
          // Conditions are tested by value, so no row has a stamp or a version.
          Longs zeros = new Longs(keys.length);
          Longs sources = new Longs(keys.length);
          for (int i = 0; i < keys.length; i++) {
            zeros.add(0);
            sources.add(source);
          }
          return new LatestRows(rows.values(), zeros, zeros, sources, new Longs(0));
        });
  }

  CompletableFuture<Commits> commit(Transactions batch) {
    return (WriteEndpoint.isFor(batch) ? transfers : own).commit(batch);
  }

  Map<String, Count> spellingCounts() {
    return spellings.counts();
  }

  @Override
  public void close() {
    own.close();
    transfers.close();
    reads.close();
  }
}

package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.postgresql.CommitRoute.Via;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.SqlWriter;
import io.ledgerwatch.sql.WriteEndpoint;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads for writing, and commits, on whichever member is the primary. */
final class PrimaryWriter implements SqlWriter {

  private final Members members;
  private final Pool reads;
  private final Filler filler;
  private final Spellings spellings;

  /** Heartbeats and fences must not wait behind transfers that a pooler or a ledger holds up. */
  private final CommitRoute own;

  private final CommitRoute transfers;

  PrimaryWriter(Members members, StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    Style style = settings.style();
    spellings = new Spellings(settings.ingredients());
    filler = new Filler(members);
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

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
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

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return (WriteEndpoint.isFor(batch) ? transfers : own).commit(batch);
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return filler.fill(range, value);
  }

  @Override
  public Map<String, Count> spellingCounts() {
    return spellings.counts();
  }

  @Override
  public void close() {
    own.close();
    transfers.close();
    reads.close();
    filler.close();
  }
}

package io.ledgerwatch.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Names;
import io.ledgerwatch.api.kit.Pool;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Adds MongoDB's own totals: a {@code $sum} on the primary or through a router, in the driver's own
 * transactions or snapshot sessions, as an application would ask. Each member of a replica set is
 * also asked directly, in a snapshot session.
 */
final class WithTotal extends ForwardingStore {
  private static final String ACCOUNTS = Keys.folder(Keys.ACCOUNTS);
  private static final List<BsonDocument> SUM =
      List.of(
          new BsonDocument("$match", Documents.between(ACCOUNTS, Names.endOf(ACCOUNTS))),
          BsonDocument.parse("{$group: {_id: 0, accounts: {$sum: 1}, sum: {$sum: '$value'}}}"));
  private static final BsonDocument NO_ROWS = BsonDocument.parse("{accounts: 0, sum: 0}");
  private static final double EXACT_DOUBLES = 0x1p53;

  private final List<Asker> askers = new ArrayList<>();

  WithTotal(Store store, StoreSettings settings) {
    super(store);
    askers.add(
        new Asker(
            null,
            () -> Client.toPrimary(settings, OwnTotal.LIMIT),
            MongoOptions.of(settings).totalInTransaction()));
    // A shard's member would also sum rows that the shard does not own.
    for (int i = 0; !settings.layout().sharded() && i < settings.endpoints().size(); i++) {
      StoreSettings member = settings.at(List.of(settings.endpoints().get(i)));
      askers.add(
          new Asker(
              store.copies().get(i), () -> Client.toMembers(member, OwnTotal.LIMIT).get(0), false));
    }
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return askers.stream().map(Asker::total).toList();
  }

  @Override
  public void close() {
    askers.forEach(Asker::close);
    super.close();
  }

  /** The thread and the connection of one total. */
  private static final class Asker {
    private final Pool thread = new Pool("total", 1, OwnTotal.LIMIT);
    private final @Nullable String copy;
    private final Supplier<Client> connect;
    private final boolean inTransaction;
    private @Nullable Client client;
    private boolean closed;

    Asker(@Nullable String copy, Supplier<Client> connect, boolean inTransaction) {
      this.copy = copy;
      this.connect = connect;
      this.inTransaction = inTransaction;
    }

    OwnTotal total() {
      return new OwnTotal(copy, unwanted -> thread.call(() -> ask(client(), inTransaction)));
    }

    synchronized void close() {
      closed = true;
      thread.close();
      if (client != null) {
        client.close();
      }
    }

    /** Only a leader asks, so most nodes never connect. */
    private synchronized Client client() {
      if (closed) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "the store was closed");
      }
      client = client == null ? connect.get() : client;
      return client;
    }
  }

  /** A transaction promises one snapshot only once it has committed on a majority. */
  private static OwnTotal.Answer ask(Client server, boolean inTransaction) {
    try (ClientSession session =
        server.session(ClientSessionOptions.builder().snapshot(!inTransaction))) {
      if (inTransaction) {
        session.startTransaction(
            TransactionOptions.builder()
                .readConcern(ReadConcern.SNAPSHOT)
                .writeConcern(WriteConcern.MAJORITY)
                .build());
      }
      MongoCollection<BsonDocument> rows = server.collection();
      BsonDocument sum =
          Objects.requireNonNullElse(
              rows.aggregate(session, SUM)
                  .maxTime(OwnTotal.LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                  .first(),
              NO_ROWS);
      BsonDocument marker =
          rows.find(session, Documents.named(Keys.name(Keys.of(Keys.MARKERS, 0)))).first();
      if (inTransaction) {
        session.commitTransaction();
      }

      BsonTimestamp at = session.getSnapshotTimestamp();
      return new OwnTotal.Answer(
          "aggregate(%s) in a %s"
              .formatted(SUM, inTransaction ? "transaction" : "snapshot session"),
          at == null ? 0 : at.getValue(),
          sum.getNumber("accounts").longValue(),
          exact(sum.getNumber("sum")),
          marker == null ? null : new String(Documents.value(marker), StandardCharsets.UTF_8));
    } catch (MongoException e) {
      throw server.failure(e);
    }
  }

  private static BigDecimal exact(BsonNumber sum) {
    if (sum.isDouble() && Math.abs(sum.doubleValue()) >= EXACT_DOUBLES) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "its sum is no exact number");
    }
    return sum.decimal128Value().bigDecimalValue();
  }
}

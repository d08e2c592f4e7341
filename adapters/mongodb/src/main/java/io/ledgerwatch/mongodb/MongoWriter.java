package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.ServerAddress;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.SpelledTransfer;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.api.kit.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Writes on the primary. A conditional write tests the value that was read. */
final class MongoWriter implements Writer {
  private static final int MAX_NAMES = 1000;
  private static final int DUPLICATE_KEY = 11000;

  /** No row has this value. A condition that is plainly false would reach the wrong shard. */
  private static final BsonValue NOTHING = new BsonObjectId();

  private final Client primary;
  private final List<Client> members;
  private final MongoOptions options;
  private final Style style;
  private final Spellings spellings;
  private final AbandonedSessions abandoned;

  /**
   * {@code members} of the set or, behind routers, the shards that are asked for exact versions.
   */
  MongoWriter(Client primary, List<Client> members, StoreSettings settings) {
    this.primary = primary;
    this.members = members;
    options = MongoOptions.of(settings);
    style = settings.style();
    spellings = new Spellings(settings.ingredients());
    abandoned = new AbandonedSessions(primary);
  }

  @Override
  public int maxNames() {
    return MAX_NAMES;
  }

  @Override
  public void readLatest(List<String> names, LatestRows into) {
    Client.Found found =
        primary.find(
            Documents.anyOf(names), names.size(), Client.readConcern(options.latestReads()));
    Map<String, byte[]> values = new HashMap<>();
    found.rows().forEach(row -> values.put(row.name(), row.value()));
    // A router names no member, but every copy must have a snapshot's rows at its time.
    OptionalInt source =
        options.sharded() && found.at().isPresent()
            ? OptionalInt.of(0)
            : member(Client.lastToAnswer());
    for (String name : names) {
      into.add(values.get(name), 0, 0);
      if (source.isPresent()) {
        into.sources().add(source.getAsInt());
        found.at().ifPresent(into.readAt()::add);
      }
    }
  }

  @Override
  public void commit(Transactions batch, int transaction, Commits into) {
    // Until the commit command is sent, nothing can make this transaction commit.
    into.set(transaction, Commits.Status.REFUSED, 0);
    spellings
        .transferOf(batch, transaction)
        .ifPresentOrElse(
            transfer ->
                spellings.use(transfer, spelling -> commit(batch, transfer, spelling, into)),
            () -> commitPlainly(batch, transaction, into));
  }

  @Override
  public Map<String, Count> spellingCounts() {
    return spellings.counts();
  }

  private void commitPlainly(Transactions batch, int transaction, Commits into) {
    List<Integer> accounts = writes(batch, transaction, true);
    // Only the default level can make the collection again, for a heartbeat after it was lost.
    Optional<String> level = accounts.isEmpty() ? Optional.empty() : options.transactionReads();
    try (Transaction open = new Transaction(primary, abandoned, level)) {
      Map<String, byte[]> balances =
          style != Style.READ_WRITE || accounts.isEmpty()
              ? Map.of()
              : open.read(accounts.stream().map(i -> name(batch, i)).toList());
      BsonArray updates = new BsonArray();
      BsonArray deletes = new BsonArray();
      for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
        // A hold is inserted or deleted, which is no difference.
        boolean updated = batch.expected().get(i) != null && batch.values().get(i) != null;
        if (!style.writesDifferences() || !accounts.contains(i) || !updated) {
          addConditional(batch, i, updates, deletes);
        } else if (!addMoved(batch, i, balances.get(name(batch, i)), updates)) {
          open.abort();
          return;
        }
      }
      if (open.write("update", updates) && open.write("delete", deletes)) {
        finish(open, transaction, into);
      }
    }
  }

  private Count commit(
      Transactions batch, SpelledTransfer transfer, Ingredient spelling, Commits into) {
    int transaction = transfer.transaction();
    try (Transaction open = new Transaction(primary, abandoned, options.transactionReads())) {
      String error = open.spell(new SpelledCommands(primary.rows()), spelling, transfer.legs());
      if (!error.isEmpty()) {
        return Count.failure(error);
      }
      if (open
          .read(transfer.legs().keySet().stream().map(SpelledCommands::name).toList())
          .values()
          .stream()
          .anyMatch(balance -> Documents.number(balance).orElse(0) < 0)) {
        open.abort();
        return Count.failure("");
      }
      BsonArray receipt = new BsonArray();
      writes(batch, transaction, false).forEach(i -> addConditional(batch, i, receipt, receipt));
      if (open.write("update", receipt)) {
        finish(open, transaction, into);
      }
      return into.status(transaction).isCommitted() ? Count.WORKED : Count.failure("");
    }
  }

  private void finish(Transaction open, int transaction, Commits into) {
    into.set(transaction, Commits.Status.UNKNOWN, 0);
    OptionalLong time = open.commit(options.writeConcern());
    into.set(
        transaction,
        time.isPresent() ? status(open, time.getAsLong()) : Commits.Status.REFUSED,
        time.orElse(0));
    member(Client.lastToAnswer()).ifPresent(index -> into.sentTo(transaction, index));
  }

  /** A transaction's writes to accounts, or its others. */
  private static List<Integer> writes(Transactions batch, int transaction, boolean toAccounts) {
    return IntStream.range(batch.firstWrite(transaction), batch.endWrite(transaction))
        .filter(i -> (Keys.table(batch.keys().get(i)) == Keys.ACCOUNTS) == toAccounts)
        .boxed()
        .toList();
  }

  @Override
  public void fill(List<String> names, byte[] value) {
    BsonDocument reply =
        primary.run(
            primary
                .command("insert")
                .append(
                    "documents",
                    new BsonArray(names.stream().map(name -> Documents.of(name, value)).toList()))
                .append("ordered", BsonBoolean.FALSE)
                .append("writeConcern", MongoOptions.onMajority()));
    for (BsonValue error : reply.getArray("writeErrors", new BsonArray())) {
      if (error.asDocument().getNumber("code").intValue() != DUPLICATE_KEY) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE, "MongoDB refused a row: " + error);
      }
    }
  }

  @Override
  public void close() {
    abandoned.close();
    primary.close();
    members.forEach(Client::close);
  }

  /**
   * A router's reply is later than a commit in two phases, and than one that it sent again. Only a
   * commit on one shard can be lost under a weak write concern, and then only its reply can name
   * it.
   */
  private Commits.Status status(Transaction committed, long time) {
    return !options.sharded() || members.stream().anyMatch(shard -> committed.isLogged(shard, time))
        ? Commits.Status.COMMITTED
        : Commits.Status.COMMITTED_BY;
  }

  private OptionalInt member(ServerAddress server) {
    return IntStream.range(0, options.sharded() ? 0 : members.size())
        .filter(i -> members.get(i).reaches(server))
        .findFirst();
  }

  /**
   * Has the server add the difference, or writes the balance that was read plus the difference.
   * False if that would be no balance.
   */
  private boolean addMoved(Transactions batch, int i, byte @Nullable [] read, BsonArray updates) {
    OptionalLong from = Documents.number(batch.expected().get(i));
    OptionalLong to = Documents.number(batch.values().get(i));
    if (from.isEmpty() || to.isEmpty()) {
      return false;
    }
    long change = Math.subtractExact(to.getAsLong(), from.getAsLong());
    BsonDocument row = Documents.named(name(batch, i));
    if (style == Style.RELATIVE) {
      row.append(Documents.VALUE, new BsonDocument("$gte", new BsonInt64(-change)));
      BsonDocument add = new BsonDocument(Documents.VALUE, new BsonInt64(change));
      return updates.add(new BsonDocument("q", row).append("u", new BsonDocument("$inc", add)));
    }
    OptionalLong balance = Documents.number(read);
    long moved = Math.addExact(balance.orElse(0), change);
    updates.add(
        new BsonDocument("q", row)
            .append("u", Documents.of(name(batch, i), Long.toString(moved).getBytes(UTF_8))));
    return balance.isPresent() && moved >= 0;
  }

  private static void addConditional(
      Transactions batch, int i, BsonArray updates, BsonArray deletes) {
    String name = name(batch, i);
    byte[] expected = batch.expected().get(i);
    byte[] value = batch.values().get(i);
    // Where no row is expected, nothing matches; the insert then fails if there is one after all.
    BsonDocument condition =
        expected == null
            ? Documents.named(name).append(Documents.VALUE, NOTHING)
            : Documents.of(name, expected);
    BsonDocument statement = new BsonDocument("q", condition);
    if (value == null) {
      deletes.add(statement.append("limit", new BsonInt32(1)));
    } else {
      updates.add(
          statement
              .append("u", Documents.of(name, value))
              .append("upsert", BsonBoolean.valueOf(expected == null)));
    }
  }

  private static String name(Transactions batch, int write) {
    return Keys.name(batch.keys().get(write));
  }
}

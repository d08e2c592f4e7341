package io.ledgerwatch.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;

/** One transaction on the primary, in plain commands, because the driver would retry its commit. */
final class Transaction implements AutoCloseable {
  private static final int NO_SUCH_TRANSACTION = 251;

  private final Client primary;
  private final AbandonedSessions abandoned;
  private final Optional<String> readConcern;
  private final ClientSession session;
  private final BsonInt64 number;
  private boolean started;
  private boolean unanswered;

  Transaction(Client primary, AbandonedSessions abandoned, Optional<String> readConcern) {
    this.abandoned = abandoned;
    this.primary = primary;
    this.readConcern = readConcern;
    session = primary.session();
    number = new BsonInt64(session.getServerSession().advanceTransactionNumber());
  }

  /** The values of those rows that exist. */
  Map<String, byte[]> read(List<String> names) {
    BsonDocument reply = run(primary.command("find").append("filter", Documents.anyOf(names)));
    Map<String, byte[]> found = new HashMap<>();
    Client.batch(reply.getDocument("cursor")).stream()
        .map(Documents::row)
        .forEach(row -> found.put(row.name(), row.value()));
    return found;
  }

  /** Sends a spelling's commands. Gives the error that has ended the transaction, if any. */
  String spell(SpelledCommands commands, Ingredient spelling, SortedMap<Long, Long> legs) {
    return commands.transfer(
        spelling,
        legs,
        SpelledCommands.pausing(command -> run(commands.takeDatabase(command), command)));
  }

  /** Runs a query, and follows its cursor to the end. */
  List<BsonDocument> query(String database, BsonDocument command) {
    BsonDocument cursor = run(database, command).getDocument("cursor");
    List<BsonDocument> documents = new ArrayList<>(Client.batch(cursor));
    while (cursor.getInt64("id").getValue() != 0) {
      cursor = run(database, Client.getMore(command, cursor)).getDocument("cursor");
      documents.addAll(Client.batch(cursor));
    }
    return documents;
  }

  /** Commits on a majority. */
  void commitOrFail() {
    end("commitTransaction", MongoOptions.onMajority());
  }

  /** Whether every statement found its row. If not, the transaction is over. */
  boolean write(String verb, BsonArray statements) {
    if (statements.isEmpty()) {
      return true;
    }
    // A router sends ordered statements to one shard after another.
    BsonDocument reply =
        run(
            primary
                .command(verb)
                .append(verb + "s", statements)
                .append("ordered", BsonBoolean.FALSE));
    if (reply.containsKey("writeErrors")) {
      return false;
    }
    boolean matched = reply.getNumber("n").intValue() == statements.size();
    if (!matched) {
      abort();
    }
    return matched;
  }

  /**
   * Returns the commit's cluster time, or nothing if the server had already aborted it, as it does
   * when a worker is paused for long. The commit is sent once, so no earlier one can have held.
   */
  OptionalLong commit(BsonDocument writeConcern) {
    try {
      return OptionalLong.of(
          end("commitTransaction", writeConcern).getTimestamp("operationTime").getValue());
    } catch (StoreException e) {
      if (Client.code(e) == NO_SUCH_TRANSACTION
          && e.getCause() instanceof MongoException cause
          && cause.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL)) {
        return OptionalLong.empty();
      }
      throw e;
    }
  }

  /** Whether a shard has logged all of it as one commit at that time. */
  boolean isLogged(Client shard, long time) {
    try {
      BsonDocument entry = new ShardOplog(shard).entry(time);
      return number.equals(entry.get("txnNumber"))
          && session
              .getServerSession()
              .getIdentifier()
              .getBinary("id")
              .equals(entry.getDocument("lsid").get("id"))
          && entry.getDocument("o").keySet().equals(Set.of("applyOps"));
    } catch (StoreException notThere) {
      return false;
    }
  }

  void abort() {
    end("abortTransaction", MongoOptions.on(1));
    unanswered = false;
  }

  @Override
  public void close() {
    if (unanswered) {
      abandoned.add(session.getServerSession());
    }
    session.close();
  }

  private BsonDocument run(BsonDocument command) {
    return run(primary.rows().getDatabaseName(), command);
  }

  BsonDocument run(String database, BsonDocument command) {
    within(command);
    if (!started) {
      started = true;
      command.append("startTransaction", BsonBoolean.TRUE);
      readConcern.ifPresent(level -> command.append("readConcern", Client.readConcern(level)));
    }
    try {
      return send(database, command);
    } catch (StoreException e) {
      // The server aborts on an error of its own. After a timeout the rows may still be locked.
      if (Client.code(e) <= 0) {
        abort();
      }
      throw e;
    }
  }

  private BsonDocument end(String verb, BsonDocument writeConcern) {
    BsonDocument command = within(new BsonDocument(verb, new BsonInt32(1)));
    return send(Client.ADMIN, command.append("writeConcern", writeConcern));
  }

  private BsonDocument send(String database, BsonDocument command) {
    try {
      return primary.run(session, database, command);
    } catch (StoreException e) {
      unanswered |= Client.code(e) <= 0;
      throw e;
    }
  }

  private BsonDocument within(BsonDocument command) {
    return command.append("txnNumber", number).append("autocommit", BsonBoolean.FALSE);
  }
}

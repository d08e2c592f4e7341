package io.ledgerwatch.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoCredential;
import com.mongodb.MongoException;
import com.mongodb.MongoIncompatibleDriverException;
import com.mongodb.MongoNamespace;
import com.mongodb.MongoSecurityException;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ServerDescription;
import com.mongodb.event.CommandListener;
import com.mongodb.event.CommandSucceededEvent;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.NamedRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A connection to one member, or to whichever is primary. It sends each command at most once. */
final class Client implements AutoCloseable {
  static final String ADMIN = "admin";
  static final int UNAUTHORIZED = 13;

  /**
   * SnapshotUnavailable, which is how MongoDB 6.0 refuses a time before the member last started.
   */
  static final int SNAPSHOT_DROPPED = 246;

  static final Duration QUICK = Duration.ofSeconds(3);
  private static final Duration PATIENT = Duration.ofSeconds(10);
  static final Duration SLOW = Duration.ofSeconds(30);

  /** The first two are SnapshotTooOld and ChangeStreamHistoryLost. */
  private static final Set<Integer> COLLECTED = Set.of(239, 286, SNAPSHOT_DROPPED);

  /** The driver tells a listener which server answered, on the thread that asked. */
  private static final ThreadLocal<ServerAddress> ANSWERED = new ThreadLocal<>();

  /**
   * The answer to a read.
   *
   * @param at the cluster time that it was read at, if it read a snapshot
   */
  record Found(List<NamedRow> rows, OptionalLong at, ServerAddress server) {}

  private final MongoClient driver;
  private final String description;
  private final Duration limit;
  private final MongoNamespace rows;
  private final Supplier<Client> withPatience;
  private @Nullable Client patient;
  private boolean closed;

  private Client(
      StoreSettings settings,
      List<Endpoint> endpoints,
      ClusterConnectionMode mode,
      Duration limit,
      boolean logsIn) {
    MongoOptions options = MongoOptions.of(settings.options());
    rows = rows(settings);
    this.limit = limit;
    withPatience = () -> new Client(settings, endpoints, mode, PATIENT, logsIn);
    description = "MongoDB at " + (endpoints.size() == 1 ? endpoints.get(0) : endpoints);
    MongoClientSettings.Builder builder =
        MongoClientSettings.builder()
            .applicationName(application())
            .addCommandListener(
                new CommandListener() {
                  @Override
                  public void commandSucceeded(CommandSucceededEvent event) {
                    ANSWERED.set(event.getConnectionDescription().getServerAddress());
                  }
                })
            .retryReads(false)
            .retryWrites(false)
            .applyToClusterSettings(
                cluster ->
                    cluster
                        .hosts(
                            endpoints.stream()
                                .map(at -> new ServerAddress(at.host(), at.port()))
                                .toList())
                        .mode(mode)
                        .serverSelectionTimeout(2, TimeUnit.SECONDS))
            .applyToServerSettings(server -> server.heartbeatFrequency(1, TimeUnit.SECONDS))
            .applyToSocketSettings(
                socket ->
                    socket
                        .connectTimeout(2, TimeUnit.SECONDS)
                        .readTimeout(limit.toMillis(), TimeUnit.MILLISECONDS))
            // The threads that call are bounded, and so are the connections.
            .applyToConnectionPoolSettings(
                pool -> pool.maxSize(0).maxWaitTime(2, TimeUnit.SECONDS));
    options
        .all()
        .login()
        .filter(who -> logsIn)
        .ifPresent(
            who ->
                builder.credential(
                    MongoCredential.createCredential(
                        who.user(), options.authSource(), who.password().toCharArray())));
    if (!settings.owned()) {
      ClientTls.of(options.all())
          .ifPresent(
              tls -> builder.applyToSslSettings(ssl -> ssl.enabled(true).context(tls.context())));
    }
    driver = MongoClients.create(builder.build());
  }

  static Client toPrimary(StoreSettings settings, Duration limit) {
    return new Client(
        settings,
        Endpoint.parse(settings.endpoints()),
        ClusterConnectionMode.MULTIPLE,
        limit,
        true);
  }

  static List<Client> toMembers(StoreSettings settings, Duration limit) {
    return toMembers(settings, limit, true);
  }

  /** They can only say hello, which spares them the derivation of a key. */
  static List<Client> toMembersWithoutLogin(StoreSettings settings) {
    return toMembers(settings, QUICK, false);
  }

  private static List<Client> toMembers(StoreSettings settings, Duration limit, boolean logsIn) {
    return Endpoint.parse(settings.endpoints()).stream()
        .map(
            member ->
                new Client(settings, List.of(member), ClusterConnectionMode.SINGLE, limit, logsIn))
        .toList();
  }

  static MongoNamespace rows(StoreSettings settings) {
    if (settings.prefix().isEmpty()
        || settings.prefix().contains("$")
        || settings.prefix().startsWith("system.")) {
      throw new IllegalArgumentException(
          "store.prefix must be fit to start the name of a MongoDB collection");
    }
    return new MongoNamespace(
        MongoOptions.of(settings.options()).database(), settings.prefix() + "rows");
  }

  /** The same server, for a scan or a feed: all their work is lost if one answer comes too late. */
  synchronized Client patient() {
    if (patient == null && !closed) {
      patient = withPatience.get();
    }
    return patient == null ? this : patient;
  }

  /** The collection that holds the run's rows. */
  MongoNamespace rows() {
    return rows;
  }

  /** Marks the sessions of all runs on this collection. The server allows 128 bytes. */
  String application() {
    return "ledgerwatch-" + Integer.toHexString(rows.getFullName().hashCode());
  }

  /** The member that answered this thread's last command. */
  static ServerAddress lastToAnswer() {
    return Objects.requireNonNull(ANSWERED.get());
  }

  /** Whether this connection's member is the one that the set knows by that address. */
  boolean reaches(ServerAddress server) {
    return driver.getClusterDescription().getServerDescriptions().stream()
        .map(ServerDescription::getCanonicalAddress)
        .anyMatch(me -> me != null && new ServerAddress(me).equals(server));
  }

  /** The start of a command on that collection. */
  BsonDocument command(String name) {
    return new BsonDocument(name, new BsonString(rows.getCollectionName()));
  }

  ClientSession session() {
    return driver.startSession(ClientSessionOptions.builder().causallyConsistent(false).build());
  }

  BsonDocument run(BsonDocument command) {
    return run(rows.getDatabaseName(), command);
  }

  BsonDocument run(String database, BsonDocument command) {
    try (ClientSession session = session()) {
      return run(session, database, command);
    }
  }

  BsonDocument run(ClientSession session, String database, BsonDocument command) {
    BsonDocument reply;
    try {
      reply = driver.getDatabase(database).runCommand(session, command, BsonDocument.class);
    } catch (MongoSecurityException e) {
      // Its message names the user.
      throw new StoreException(StoreException.Kind.UNAVAILABLE, description + " refused the login");
    } catch (MongoIncompatibleDriverException e) {
      throw new IllegalArgumentException(
          description + " is too old: Ledgerwatch needs release 6.0 or later", e);
    } catch (MongoException e) {
      String why =
          e instanceof MongoCommandException refusal
              ? refusal.getErrorCodeName() + ", " + refusal.getErrorMessage()
              : e.getMessage();
      throw new StoreException(
          COLLECTED.contains(e.getCode())
              ? StoreException.Kind.COLLECTED
              : StoreException.Kind.UNAVAILABLE,
          description + ": " + why,
          e);
    }
    if (reply.containsKey("writeConcernError")) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, description + ": " + reply.get("writeConcernError"));
    }
    return reply;
  }

  /** The first rows that match, in name order. */
  Found find(BsonDocument filter, int limit, BsonDocument readConcern) {
    List<NamedRow> found = new ArrayList<>();
    try (ClientSession session = session()) {
      BsonDocument cursor =
          run(session, rows.getDatabaseName(), findCommand(filter, limit, readConcern))
              .getDocument("cursor");
      BsonValue asked = readConcern.get("atClusterTime");
      if (asked != null && !asked.equals(cursor.get("atClusterTime"))) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE, description + " read at another cluster time");
      }
      OptionalLong at =
          cursor.get("atClusterTime") instanceof BsonTimestamp time
              ? OptionalLong.of(time.getValue())
              : OptionalLong.empty();
      while (true) {
        batch(cursor).forEach(document -> found.add(Documents.row(document)));
        if (cursor.getInt64("id").getValue() == 0) {
          return new Found(found, at, lastToAnswer());
        }
        cursor =
            run(session, rows.getDatabaseName(), getMore(cursor.getInt64("id")))
                .getDocument("cursor");
      }
    }
  }

  /** An aggregation, because a plain find on a missing collection does not say when it read. */
  BsonDocument findCommand(BsonDocument filter, int limit, BsonDocument readConcern) {
    List<BsonDocument> stages =
        List.of(
            new BsonDocument("$match", filter),
            new BsonDocument("$sort", new BsonDocument(Documents.ID, new BsonInt32(1))),
            new BsonDocument("$limit", new BsonInt32(limit)));
    return command("aggregate")
        .append("pipeline", new BsonArray(stages))
        .append("cursor", new BsonDocument("batchSize", new BsonInt32(limit + 1)))
        .append("readConcern", readConcern)
        .append("maxTimeMS", new BsonInt64(this.limit.toMillis()));
  }

  BsonDocument getMore(BsonInt64 cursor) {
    return new BsonDocument("getMore", cursor)
        .append("collection", new BsonString(rows.getCollectionName()));
  }

  static List<BsonDocument> batch(BsonDocument cursor) {
    return cursor.getArray(cursor.containsKey("firstBatch") ? "firstBatch" : "nextBatch").stream()
        .map(BsonValue::asDocument)
        .toList();
  }

  static BsonDocument readConcern(String level) {
    return new BsonDocument("level", new BsonString(level));
  }

  /** The server's error code behind a failure, or 0. */
  static int code(StoreException failure) {
    return failure.getCause() instanceof MongoException cause ? cause.getCode() : 0;
  }

  @Override
  public String toString() {
    return description;
  }

  @Override
  public synchronized void close() {
    driver.close();
    closed = true;
    if (patient != null) {
      patient.close();
    }
  }
}

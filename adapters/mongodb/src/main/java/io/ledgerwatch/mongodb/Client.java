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
import com.mongodb.client.MongoCollection;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ServerDescription;
import com.mongodb.event.CommandListener;
import com.mongodb.event.CommandSucceededEvent;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Answerers;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.NamedRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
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

/**
 * A connection to one member, to whichever is primary, or to the routers. It sends each command at
 * most once.
 */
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

  private static final int READY_CONNECTIONS = 2;

  /** The first two are SnapshotTooOld and ChangeStreamHistoryLost. */
  private static final Set<Integer> COLLECTED = Set.of(239, 286, SNAPSHOT_DROPPED);

  /** The driver tells a listener which server answered, on the thread that asked. */
  private static final ThreadLocal<ServerAddress> ANSWERED = new ThreadLocal<>();

  /** It also picks a server on that thread. This is the lot of the session that asks. */
  private static final ThreadLocal<Integer> LOT = ThreadLocal.withInitial(() -> 0);

  /**
   * The answer to a read.
   *
   * @param at the cluster time that it was read at, if it read a snapshot
   */
  record Found(List<NamedRow> rows, OptionalLong at) {}

  /** The same as it came, with the server's time when it first answered. */
  record Batches(List<BsonDocument> documents, OptionalLong at, long answeredAt) {}

  private final MongoClient driver;
  private final String description;
  private final Duration limit;
  private final MongoNamespace rows;
  private final boolean direct;
  private final Answerers answerers;
  private final Supplier<Client> withPatience;
  private @Nullable Client patient;
  private boolean closed;

  private Client(
      StoreSettings settings,
      List<Endpoint> endpoints,
      ClusterConnectionMode mode,
      Duration limit,
      boolean logsIn,
      int ready,
      Answerers answerers) {
    MongoOptions options = MongoOptions.of(settings);
    rows = rows(settings);
    this.limit = limit;
    this.answerers = answerers;
    direct = mode == ClusterConnectionMode.SINGLE;
    withPatience = () -> new Client(settings, endpoints, mode, PATIENT, logsIn, 0, answerers);
    description = "MongoDB at " + (endpoints.size() == 1 ? endpoints.get(0) : endpoints);
    MongoClientSettings.Builder builder =
        MongoClientSettings.builder()
            .applicationName(application())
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
                        .serverSelector(Client::oneRouter)
                        .serverSelectionTimeout(2, TimeUnit.SECONDS))
            // With one server there is no choice to keep up to date.
            .applyToServerSettings(
                server -> server.heartbeatFrequency(direct ? 10 : 1, TimeUnit.SECONDS))
            .applyToSocketSettings(
                socket ->
                    socket
                        .connectTimeout(2, TimeUnit.SECONDS)
                        .readTimeout(limit.toMillis(), TimeUnit.MILLISECONDS))
            // The threads that call are bounded, and so are the connections. The first derives the
            // login's key, and the others wait for it.
            .applyToConnectionPoolSettings(
                pool ->
                    pool.minSize(ready)
                        .maxSize(Integer.MAX_VALUE)
                        .maxConnecting(1)
                        .maxWaitTime(2, TimeUnit.SECONDS));
    options
        .all()
        .login()
        .filter(who -> logsIn)
        .ifPresent(
            who ->
                builder.credential(
                    MongoCredential.createCredential(
                        who.user(), options.authSource(), who.password().toCharArray())));
    if (direct) {
      AnsweringServers servers = new AnsweringServers(answerers);
      builder
          .addCommandListener(servers)
          .applyToConnectionPoolSettings(pool -> pool.addConnectionPoolListener(servers));
    } else {
      builder.addCommandListener(
          new CommandListener() {
            @Override
            public void commandSucceeded(CommandSucceededEvent event) {
              ANSWERED.set(event.getConnectionDescription().getServerAddress());
            }
          });
    }
    if (!settings.owned()) {
      ClientTls.of(options.all())
          .ifPresent(
              tls -> builder.applyToSslSettings(ssl -> ssl.enabled(true).context(tls.context())));
    }
    driver = MongoClients.create(builder.build());
  }

  static Client toPrimary(StoreSettings settings, Duration limit) {
    return toPrimary(settings, limit, 0);
  }

  /**
   * Stays logged in to every member. The driver would otherwise connect to a new primary only once
   * it is elected, and that time would count as the store's outage.
   */
  static Client forLoad(StoreSettings settings) {
    return toPrimary(settings, QUICK, READY_CONNECTIONS);
  }

  private static Client toPrimary(StoreSettings settings, Duration limit, int ready) {
    return new Client(
        settings,
        Endpoint.parse(settings.endpoints()),
        ClusterConnectionMode.MULTIPLE,
        limit,
        true,
        ready,
        new Answerers());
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
                new Client(
                    settings,
                    List.of(member),
                    ClusterConnectionMode.SINGLE,
                    limit,
                    logsIn,
                    0,
                    new Answerers()))
        .toList();
  }

  /** A transaction or a cursor lives on one router, so a session keeps to its own. */
  private static List<ServerDescription> oneRouter(ClusterDescription cluster) {
    List<ServerDescription> routers =
        cluster.getServerDescriptions().stream()
            .filter(ServerDescription::isShardRouter)
            .sorted(Comparator.comparing(server -> server.getAddress().toString()))
            .toList();
    return routers.isEmpty()
        ? cluster.getServerDescriptions()
        : List.of(routers.get(Math.floorMod(LOT.get(), routers.size())));
  }

  static MongoNamespace rows(StoreSettings settings) {
    if (settings.prefix().isEmpty()
        || settings.prefix().contains("$")
        || settings.prefix().startsWith("system.")) {
      throw new IllegalArgumentException(
          "store.prefix must be fit to start the name of a MongoDB collection");
    }
    return new MongoNamespace(MongoOptions.of(settings).database(), settings.prefix() + "rows");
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

  /** The member that answered this thread's last command to the primary. */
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
    return session(ClientSessionOptions.builder());
  }

  ClientSession session(ClientSessionOptions.Builder options) {
    return driver.startSession(options.causallyConsistent(false).build());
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
    BsonDocument reply = send(session, database, command);
    if (reply.containsKey("writeConcernError")) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, description + ": " + reply.get("writeConcernError"));
    }
    if (direct && AnsweringServers.lastWasUnknown() && !command.containsKey("hello")) {
      askWhoAnswered();
    }
    return reply;
  }

  /** Gives the reply even if the command's write concern was not met. */
  BsonDocument runUnconfirmed(String database, BsonDocument command) {
    try (ClientSession session = session()) {
      return send(session, database, command);
    }
  }

  private BsonDocument send(ClientSession session, String database, BsonDocument command) {
    LOT.set(System.identityHashCode(session));
    try {
      return driver.getDatabase(database).runCommand(session, command, BsonDocument.class);
    } catch (MongoIncompatibleDriverException e) {
      throw new IllegalArgumentException(
          description + " is too old: Ledgerwatch needs release 5.0 or later", e);
    } catch (MongoException e) {
      throw failure(e);
    }
  }

  /**
   * The pool hands out the connection that came back last. If another thread takes that one first,
   * it finds it unknown too, and asks in its turn.
   */
  private void askWhoAnswered() {
    try {
      ReplicaSet.ask(this, "hello");
    } catch (StoreException ignored) {
      // The driver has closed that connection, and the command before must not seem to have failed.
    }
  }

  /** Whether several servers have answered in turn at this member's endpoint. */
  boolean balances() {
    return answerers.balances();
  }

  StoreException failure(MongoException e) {
    if (e instanceof MongoSecurityException) {
      // Its message names the user.
      return new StoreException(
          StoreException.Kind.UNAVAILABLE, description + " refused the login");
    }

    String why =
        e instanceof MongoCommandException refusal
            ? refusal.getErrorCodeName() + ", " + refusal.getErrorMessage()
            : e.getMessage();
    return new StoreException(
        COLLECTED.contains(e.getCode())
            ? StoreException.Kind.COLLECTED
            : StoreException.Kind.UNAVAILABLE,
        description + ": " + why,
        e);
  }

  /** For the driver's own calls, whose errors go through {@link #failure}. */
  MongoCollection<BsonDocument> collection() {
    return driver
        .getDatabase(rows.getDatabaseName())
        .getCollection(rows.getCollectionName(), BsonDocument.class);
  }

  /**
   * The named rows, or the first of a range in name order. They come in one batch of a plain find:
   * neither an aggregation nor a later batch waits for a transaction that is prepared below its
   * snapshot.
   */
  Found find(BsonDocument filter, int limit, BsonDocument readConcern) {
    BsonDocument find =
        command("find").append("filter", filter).append("batchSize", new BsonInt32(limit + 1));
    if (filter.get(Documents.ID) instanceof BsonDocument range && range.containsKey("$gte")) {
      find.append("sort", new BsonDocument(Documents.ID, new BsonInt32(1)))
          .append("limit", new BsonInt32(limit));
    }
    Batches found = read(rows.getDatabaseName(), find, readConcern);
    if (found.at().isEmpty() && readConcern.getString("level").getValue().equals("snapshot")) {
      found = read(rows.getDatabaseName(), findCommand(filter, limit, readConcern), readConcern);
    }
    if (readConcern.get("atClusterTime") instanceof BsonTimestamp asked
        && !found.at().equals(OptionalLong.of(asked.getValue()))) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, description + " read at another cluster time");
    }
    return new Found(found.documents().stream().map(Documents::row).toList(), found.at());
  }

  /** All that match in one of the server's own collections. */
  Batches findIn(
      String database, String collection, BsonDocument filter, BsonDocument readConcern) {
    return read(
        database,
        new BsonDocument("find", new BsonString(collection)).append("filter", filter),
        readConcern);
  }

  /** Runs a query, and follows its cursor to the end. */
  Batches read(String database, BsonDocument command, BsonDocument readConcern) {
    command.append("readConcern", readConcern).append("maxTimeMS", new BsonInt64(limit.toMillis()));
    try (ClientSession session = session()) {
      BsonDocument reply = run(session, database, command);
      BsonDocument cursor = reply.getDocument("cursor");
      OptionalLong at =
          cursor.get("atClusterTime") instanceof BsonTimestamp time
              ? OptionalLong.of(time.getValue())
              : OptionalLong.empty();
      List<BsonDocument> documents = new ArrayList<>(batch(cursor));
      while (cursor.getInt64("id").getValue() != 0) {
        cursor = run(session, database, getMore(command, cursor)).getDocument("cursor");
        documents.addAll(batch(cursor));
      }
      return new Batches(
          documents, at, reply.getTimestamp("operationTime", new BsonTimestamp()).getValue());
    }
  }

  static BsonDocument getMore(BsonDocument query, BsonDocument cursor) {
    return new BsonDocument("getMore", cursor.getInt64("id"))
        .append("collection", query.get(query.getFirstKey()));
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

  static BsonDocument snapshotAt(long version) {
    // A time within second 0 would be refused as no time at all.
    return Client.readConcern("snapshot")
        .append("atClusterTime", new BsonTimestamp(Math.max(1L << 32, version)));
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

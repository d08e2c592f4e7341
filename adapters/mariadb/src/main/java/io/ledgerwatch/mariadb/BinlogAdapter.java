package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Downstream;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.cluster.LocalGalera;
import io.ledgerwatch.mariadb.cluster.Throwaway;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.WriteEndpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the adapters for MariaDB and MySQL share, which is all but their names. */
abstract class BinlogAdapter implements StoreAdapter {
  private static final Duration QUICK = Duration.ofSeconds(2);
  private static final Duration DDL_LIMIT = Duration.ofMinutes(1);

  private final Map<List<String>, String> gtidStarts = new ConcurrentHashMap<>();

  private final Product product;

  BinlogAdapter(Product product) {
    this.product = product;
  }

  @Override
  public String name() {
    return product.kind();
  }

  @Override
  public Set<Style> styles() {
    return EnumSet.allOf(Style.class);
  }

  @Override
  public boolean takesPayments() {
    return true;
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    MariaOptions.of(product, settings.options());
    Database.of(product, settings).columns().requireFor(settings.style());
    MariaSetup.of(Database.of(product, settings));
    if (!settings.endpoints().isEmpty()) {
      MariaServer.all(product, settings);
    }
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    return answering(settings).map(NodeSettings::info).toList();
  }

  /** Every node takes writes, so this is the first that does. */
  @Override
  public OptionalInt leader(StoreSettings settings) {
    List<MariaServer> servers = MariaServer.all(product, settings);
    return IntStream.range(0, servers.size())
        .filter(i -> ask(servers.get(i)).anyMatch(NodeSettings::isSynced))
        .findFirst();
  }

  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return Optional.of(Throwaway.electing(MariaOptions.of(product, settings.options())));
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    List<MariaServer> servers = MariaServer.all(product, settings);
    return IntStream.range(0, servers.size())
        .filter(i -> ask(servers.get(i)).noneMatch(NodeSettings::isSynced))
        .mapToObj(i -> settings.endpoints().get(i) + " is not synced")
        .findFirst();
  }

  @Override
  public String label(StoreSettings settings, long position) {
    String start =
        settings.owned() || settings.endpoints().isEmpty()
            ? LocalGalera.GTID_START
            : gtidStarts.computeIfAbsent(
                settings.endpoints(),
                any -> answering(settings).map(NodeSettings::gtidStart).findFirst().orElse(null));
    return start == null ? "the GTID that ends in -" + position : start + position;
  }

  @Override
  public Store open(StoreSettings settings) {
    return new MariaStore(product, settings, CopyKind.History.OWN);
  }

  /** Any MariaDB server will do: only its rows are read. */
  @Override
  public Store openFollower(StoreSettings settings) {
    return new Downstream(
        new MariaStore(product, settings, CopyKind.History.NONE),
        MariaOptions.of(product, settings.options()).atomic());
  }

  /** One that does not answer now is waited for by the run. */
  @Override
  public StoreSettings examineFollower(StoreSettings settings, Needs needs) {
    for (MariaServer server : MariaServer.all(product, settings)) {
      try {
        server.once(QUICK, c -> MariaRoom.require(server, c, MariaRoom.neededOnFollower(needs)));
      } catch (StoreException ignored) {
        // The opening audit names it, if it stays away.
      }
    }
    return settings;
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    Database database = Database.of(product, settings);
    database.columns().requireMaker();
    Optional<MariaSetup> setup = MariaSetup.of(database);
    Set<String> warnings = new TreeSet<>();
    Set<String> numberings = new HashSet<>();
    for (MariaServer server : MariaServer.all(product, settings)) {
      NodeSettings node = refusing(() -> NodeSettings.of(server, DDL_LIMIT));
      warnings.addAll(node.check(needs));
      numberings.add(node.gtidStart());
      refusing(
          () ->
              server.once(
                  DDL_LIMIT,
                  connection -> {
                    node.requireReplicated(connection, Database.of(product, settings));
                    return MariaRoom.require(
                        server, connection, MariaRoom.neededOnNode(server, needs));
                  }));
      refusing(() -> Binlog.tryReading(server, Database.of(product, settings)));
    }
    if (numberings.size() > 1) {
      throw new IllegalArgumentException(
          "all nodes need the same wsrep_gtid_domain_id, and the same server_id");
    }
    first(settings).pooler().ifPresent(pooler -> requireLeadsHere(settings, pooler));
    onSchema(settings, (schema, on) -> schema.dropLedger(on, false));
    Contents contents = contents(settings);
    onSchema(settings, (schema, on) -> schema.claim(on, contents));
    setup.ifPresent(own -> runSetup(settings, own, needs));
    onSchema(
        settings,
        (plain, on) -> new MariaSchema(database).create(on, OptionalLong.of(needs.accounts())));
    return List.copyOf(warnings);
  }

  /** No transaction can undo a setup, so what it has made is listed even if it fails. */
  private void runSetup(StoreSettings settings, MariaSetup setup, Needs needs) {
    try {
      onSchema(settings, MariaSchema::expectSetup);
      try {
        onSchema(settings, (schema, on) -> setup.run(on));
      } finally {
        onSchema(settings, (schema, on) -> new MariaInventory(schema.database()).take(on));
      }
      onSchema(settings, (schema, on) -> setup.rehearse(on, needs, settings.style()));
    } catch (IllegalArgumentException e) {
      remove(settings);
      throw e;
    }
  }

  private void requireLeadsHere(StoreSettings settings, MariaServer pooler) {
    Connections.Work<String> place =
        on ->
            Sql.text(on, "SELECT concat(@@datadir, ' on ', @@hostname, ':', @@port)").orElseThrow();
    try (Connections through = pooler.connections(QUICK)) {
      WriteEndpoint.require(
          through,
          place,
          () ->
              MariaServer.all(product, settings).stream()
                  .map(node -> node.once(QUICK, place))
                  .toList());
    }
  }

  /** The last run's tables have these names, whatever this plan's have. */
  private Database plain(StoreSettings settings) {
    return new Database(product, Database.of(product, settings).name());
  }

  @Override
  public boolean takesChecks() {
    return true;
  }

  @Override
  public void prepareCheck(StoreSettings settings, CheckQuery query) {
    caughtUp(first(settings), on -> Database.of(product, settings).checks().require(on, query));
  }

  @Override
  public void release(StoreSettings settings) {
    onSchema(settings, MariaSchema::release);
  }

  @Override
  public void remove(StoreSettings settings) {
    onSchema(settings, (schema, on) -> schema.dropLedger(on, true));
    Contents contents = contents(settings);
    onSchema(settings, (schema, on) -> schema.remove(on, contents));
  }

  @Override
  public List<String> remains(StoreSettings settings) {
    List<String> remains = new ArrayList<>();
    if (!settings.endpoints().isEmpty()) {
      remains.addAll(caughtUp(first(settings), new MariaSchema(plain(settings))::remains));
    }
    remains.add("The run's commits stay in each node's binlog until that expires.");
    return remains;
  }

  @Override
  public Optional<LocalCluster> localCluster() {
    return Throwaway.of(product);
  }

  @Override
  public Optional<List<String>> lookup(
      StoreSettings settings, String copy, long version, long key) {
    return BlockingStore.endpointOf(copy, settings.endpoints())
        .map(
            endpoint ->
                MariaServer.all(product, settings).get(settings.endpoints().indexOf(endpoint)))
        .map(server -> MariaLookup.command(settings, server, QUICK, version, key));
  }

  private interface Step {
    void on(MariaSchema schema, Connection connection) throws SQLException;
  }

  /** Returns once every node that is up has done the step, so that none shows the old tables. */
  private void onSchema(StoreSettings settings, Step step) {
    MariaSchema schema = new MariaSchema(plain(settings));
    caughtUp(
        first(settings),
        connection -> {
          step.on(schema, connection);
          return true;
        });
    synced(settings).forEach(server -> caughtUp(server, connection -> true));
  }

  private Contents contents(StoreSettings settings) {
    List<MariaServer> synced = synced(settings).toList();
    return (synced.isEmpty() ? List.of(first(settings)) : synced)
        .stream()
            .map(server -> caughtUp(server, on -> Contents.of(on, plain(settings))))
            .reduce(Contents::and)
            .orElseThrow();
  }

  private MariaServer first(StoreSettings settings) {
    return MariaServer.all(product, settings).get(leader(settings).orElse(0));
  }

  private Stream<MariaServer> synced(StoreSettings settings) {
    return MariaServer.all(product, settings).stream()
        .filter(server -> ask(server).anyMatch(NodeSettings::isSynced));
  }

  /** Does some work on a node, once that has all that the cluster has committed. */
  private static <T> T caughtUp(MariaServer server, Connections.Work<T> work) {
    return refusing(
        () ->
            server.once(
                DDL_LIMIT,
                connection -> {
                  Sql.execute(connection, "SET SESSION wsrep_sync_wait = 15");
                  Sql.execute(connection, "SELECT 1");
                  return work.on(connection);
                }));
  }

  private Stream<NodeSettings> answering(StoreSettings settings) {
    return MariaServer.all(product, settings).stream().flatMap(BinlogAdapter::ask);
  }

  private static Stream<NodeSettings> ask(MariaServer server) {
    try {
      return Stream.of(NodeSettings.of(server, QUICK));
    } catch (StoreException down) {
      return Stream.empty();
    }
  }

  private static <T> T refusing(Supplier<T> step) {
    try {
      return step.get();
    } catch (StoreException e) {
      throw new IllegalArgumentException("cannot use MariaDB: " + MariaServer.withoutUser(e));
    }
  }
}

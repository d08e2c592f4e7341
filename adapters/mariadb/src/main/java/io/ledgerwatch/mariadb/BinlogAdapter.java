package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.IngredientSupport;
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
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.BinlogFeed;
import io.ledgerwatch.mariadb.binlog.StartingColumns;
import io.ledgerwatch.mariadb.cluster.LocalGalera;
import io.ledgerwatch.mariadb.cluster.Throwaway;
import io.ledgerwatch.mariadb.replica.MemberRole;
import io.ledgerwatch.mariadb.replica.StartingCommits;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.mariadb.server.StartNote;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.WriteEndpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the adapters for MariaDB and MySQL share, which is all but their names. */
abstract class BinlogAdapter implements StoreAdapter {
  private static final Duration QUICK = Arrangement.QUICK;
  private static final Duration TRIAL = Duration.ofSeconds(10);
  private static final Duration DDL_LIMIT = Duration.ofMinutes(1);

  /** Each remembers what it has seen of its cluster. */
  private final Map<StoreSettings, Arrangement> arrangements = new ConcurrentHashMap<>();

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
  public boolean takesHolds() {
    return true;
  }

  @Override
  public boolean takesReads() {
    return true;
  }

  @Override
  public boolean takesPayments() {
    return true;
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    Throwaway.validate(MariaOptions.of(product, settings.options()), settings);
    Database.of(product, settings).columns().requireFor(settings.style());
    Database.of(product, settings).columns().requireCodesFor(needs.currencies());
    MariaSetup.of(Database.of(product, settings));
    ReplicationMode mode = MariaOptions.of(product, settings.options()).replication();
    if (needs.reads() && mode == ReplicationMode.GALERA) {
      throw new IllegalArgumentException(
          "load.shared_limits needs serializable transactions, which Galera does not give across its nodes");
    }
    if (!settings.endpoints().isEmpty()) {
      MariaServer.all(product, settings);
    }
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    return MariaServer.all(product, settings).stream()
        .flatMap(NodeSettings::ifUp)
        .map(NodeSettings::info)
        .toList();
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    return arrangement(settings).leader();
  }

  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return Throwaway.electing(MariaOptions.of(product, settings.options()), settings);
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    return arrangement(settings).ailment();
  }

  @Override
  public String label(StoreSettings settings, long position) {
    boolean galera =
        MariaOptions.of(product, settings.options()).replication() == ReplicationMode.GALERA;
    if (galera && (settings.owned() || settings.endpoints().isEmpty())) {
      return LocalGalera.GTID_START + position;
    }
    try {
      return arrangement(settings).label(position);
    } catch (IllegalArgumentException noLogin) {
      return Long.toString(position); // A throwaway cluster's login goes with it.
    }
  }

  @Override
  public Store open(StoreSettings settings) {
    return new MariaStore(arrange(settings), settings, CopyKind.History.OWN);
  }

  /** Any server will do: only its rows are read. */
  @Override
  public Store openFollower(StoreSettings settings) {
    return new Downstream(
        new MariaStore(arrange(settings), settings, CopyKind.History.NONE),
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
    List<MariaServer> servers = MariaServer.all(product, settings);
    List<NodeSettings> nodes =
        servers.stream().map(server -> refusing(() -> NodeSettings.of(server, DDL_LIMIT))).toList();
    for (MariaServer server : servers) {
      NodeSettings node = nodes.get(servers.indexOf(server));
      warnings.addAll(node.check(needs));
      BinlogRetention retention = new BinlogRetention(node.endpoint(), node.variables());
      warnings.addAll(
          refusing(() -> server.once(DDL_LIMIT, on -> retention.require(needs.history(), on))));
      refusing(
          JournalVariant.ADVICE,
          () ->
              server.once(
                  DDL_LIMIT,
                  connection -> {
                    node.requireReplicated(connection, database, nodes);
                    if (needs.holds()
                        && setup.isEmpty()
                        && !new Grants(database).hasOnTheRun(connection, "DELETE")) {
                      throw new IllegalArgumentException(
                          "load.holds deletes rows, so the login needs GRANT DELETE ON %s.*"
                              .formatted(database.quoted()));
                    }
                    return MariaRoom.require(
                        server, connection, MariaRoom.neededOnNode(server, needs));
                  }));
      refusing(JournalVariant.ADVICE, () -> tryReading(settings, server));
    }
    warnings.addAll(refusing(() -> arrangement(settings).check(nodes)));
    first(settings).pooler().ifPresent(pooler -> requireLeadsHere(settings, pooler));
    setup.ifPresent(own -> KeptPassword.requireUnmentioned(own.script()));
    Optional<SetupLogin> login = setup.flatMap(own -> setupLogin(settings, own));
    dropLedger(settings, false);
    Contents contents = contents(settings);
    onSchema(settings, (schema, on) -> schema.claim(on, contents));
    setup.ifPresent(own -> runSetup(settings, own, needs, login));
    onSchema(
        settings,
        (plain, on) ->
            new MariaSchema(database)
                .create(
                    on,
                    OptionalLong.of(needs.accounts()),
                    startNotes(on, database, servers.get(0).options(), nodes)));
    return List.copyOf(warnings);
  }

  /**
   * One is needed if the plan's login may change more than the run's database, on any member. The
   * run is refused unless that login can be kept from every replica.
   */
  private Optional<SetupLogin> setupLogin(StoreSettings settings, MariaSetup setup) {
    Optional<String> beyond =
        MariaServer.all(product, settings).stream()
            .flatMap(
                server ->
                    onMember(settings, server, new Grants(plain(settings))::beyondTheRun).stream())
            .findFirst();
    if (beyond.isEmpty()) {
      return Optional.empty();
    }
    MariaServer source = first(settings);
    SetupLogin login = new SetupLogin(plain(settings), List.of(source));
    onSchema(settings, (schema, on) -> login.requirePossible(on, setup, beyond.get()));
    return Optional.of(login);
  }

  /** No transaction can undo a setup, so what a faulty one has made is removed. */
  private void runSetup(
      StoreSettings settings, MariaSetup setup, Needs needs, Optional<SetupLogin> login) {
    MariaServer source = first(settings);
    try {
      onSchema(
          settings,
          (schema, on) -> {
            schema.expectSetup(on);
            MariaServer confined = login.isPresent() ? source.as(login.get().create(on)) : source;
            try (Connections sessions = forSchema(settings, confined);
                Connection script = sessions.take();
                Connection keeper = sessions.take()) {
              if (login.isPresent()) {
                login.get().lock(on);
                login.get().requireConfined(script);
              }
              try {
                setup.run(script, keeper);
              } finally {
                new KeptPassword(source, setup.script()).requireUnchanged(on);
              }
              setup.rehearse(keeper, needs, settings.style());
            }
            if (login.isPresent()) {
              login.get().dismiss(on);
            }
          });
    } catch (IllegalArgumentException e) {
      remove(settings);
      // The setup may have dropped the list that names it.
      login.ifPresent(made -> onSchema(settings, (schema, on) -> made.dropUnlisted(on)));
      throw e;
    }
  }

  private void dropLedger(StoreSettings settings, boolean evenIfHeld) {
    LedgerRemoval removal = new LedgerRemoval(plain(settings));
    Supplier<Set<Catalog.Item>> others =
        () -> onEach(settings, removal::others).flatMap(Set::stream).collect(Collectors.toSet());
    onSchema(
        settings,
        (schema, on) ->
            schema.dropLedger(on, evenIfHeld, others, MariaServer.all(product, settings)));
  }

  private Map<StartNote, String> startNotes(
      Connection source, Database database, MariaOptions options, List<NodeSettings> nodes)
      throws SQLException {
    List<String> ids = nodes.stream().map(node -> node.get("server_id")).toList();
    return Map.of(
        StartNote.COMMITS,
        StartingCommits.note(source, options, ids),
        StartNote.COLUMNS,
        StartingColumns.note(source, database));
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
              arrangement(settings).writers().stream()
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
    onMember(
        settings,
        first(settings),
        on -> Database.of(product, settings).checks().require(on, query));
  }

  @Override
  public void release(StoreSettings settings) {
    onSchema(settings, MariaSchema::release);
  }

  @Override
  public void remove(StoreSettings settings) {
    dropLedger(settings, true);
    Contents contents = contents(settings);
    onSchema(settings, (schema, on) -> schema.remove(on, contents));
    dropUnlistedLogins(settings);
  }

  /**
   * One that several members have came down the binlog, and goes the same way. A member that lags
   * is left out, as it may have yet to apply a grant to that login.
   */
  private void dropUnlistedLogins(StoreSettings settings) {
    SetupLogin login = new SetupLogin(plain(settings), List.of());
    long holders = onEach(settings, login::accountsOn).filter(any -> !any.isEmpty()).count();
    if (holders > 1) {
      onSchema(settings, (schema, on) -> login.dropFrom(on, true));
    }
    if (holders > 0) {
      for (MariaServer member : arrangement(settings).caughtUp()) {
        onMember(
            settings,
            member,
            on -> {
              login.dropFrom(on, false);
              return true;
            });
      }
    }
  }

  @Override
  public List<String> remains(StoreSettings settings) {
    List<String> remains = new ArrayList<>();
    if (!settings.endpoints().isEmpty()) {
      remains.addAll(
          onMember(settings, first(settings), new MariaSchema(plain(settings))::remains));
      MariaServer.all(product, settings)
          .forEach(member -> remains.addAll(logins(settings, member)));
    }
    remains.add("The run's commits stay in each node's binlog until that expires.");
    return remains;
  }

  private List<String> logins(StoreSettings settings, MariaServer member) {
    String stays =
        "But a setup's locked login %s stays on %s. Clean again as an administrator, once that member takes changes and no object has this definer.";
    try {
      return member.once(QUICK, new SetupLogin(plain(settings), List.of())::accountsOn).stream()
          .map(account -> stays.formatted(account, member.endpoint()))
          .toList();
    } catch (StoreException down) {
      return List.of();
    }
  }

  @Override
  public Optional<IngredientSupport> ingredients() {
    return Optional.of(new MariaIngredients(product, this::arrangement));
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
        .map(server -> MariaLookup.command(settings, arrangement(settings), server, version, key));
  }

  private interface Step {
    void on(MariaSchema schema, Connection connection) throws SQLException;
  }

  /** Returns once every node that is up has done the step, so that none shows the old tables. */
  private void onSchema(StoreSettings settings, Step step) {
    MariaSchema schema = new MariaSchema(plain(settings));
    onMember(
        settings,
        first(settings),
        connection -> {
          step.on(schema, connection);
          return true;
        });
    arrangement(settings)
        .caughtUp()
        .forEach(server -> onMember(settings, server, connection -> true));
  }

  private Contents contents(StoreSettings settings) {
    return onEach(settings, on -> Contents.of(on, plain(settings)))
        .reduce(Contents::and)
        .orElseThrow();
  }

  /** The answers of the members that have caught up. */
  private <T> Stream<T> onEach(StoreSettings settings, Connections.Work<T> question) {
    List<MariaServer> synced = arrangement(settings).caughtUp();
    return (synced.isEmpty() ? List.of(first(settings)) : synced)
        .stream().map(server -> onMember(settings, server, question));
  }

  /** A change to the schema that a replica took would be its alone. */
  private MariaServer first(StoreSettings settings) {
    List<MariaServer> servers = MariaServer.all(product, settings);
    OptionalInt leader = leader(settings);
    if (leader.isEmpty()) {
      MariaServer any = servers.get(0);
      refusing(() -> NodeSettings.of(any, QUICK)).requireAsPlanned();
      if (any.options().replication() != ReplicationMode.GALERA) {
        refusing(() -> any.once(QUICK, on -> MemberRole.of(on, any.options())));
        throw new IllegalArgumentException("none of store.endpoints takes writes");
      }
    }
    return servers.get(leader.orElse(0));
  }

  private <T> T onMember(StoreSettings settings, MariaServer server, Connections.Work<T> work) {
    try (Connections connections = forSchema(settings, server)) {
      return refusing(() -> connections.call(work));
    }
  }

  private Connections forSchema(StoreSettings settings, MariaServer server) {
    List<String> session = arrangement(settings).session(Arrangement.Purpose.SCHEMA);
    return server.connections(DDL_LIMIT, session.toArray(String[]::new));
  }

  /** Fails unless the login may list a member's binlog and stream it. */
  private long tryReading(StoreSettings settings, MariaServer server) {
    try (Connections connections = server.connections(TRIAL);
        Binlog binlog = arrange(settings).binlog("trial", server, connections)) {
      long newest = binlog.newest();
      if (!server.mayStreamInClear()
          && connections
              .call(
                  on ->
                      Sql.list(
                          on, row -> row.getString(2), "SHOW SESSION STATUS LIKE 'Ssl_cipher'"))
              .contains("")) {
        throw new IllegalArgumentException(
            server.endpoint()
                + " offers no TLS, so its binlog, with the rows of every database, would cross the"
                + " network unencrypted; give it TLS, or accept that with store.options.tls = false");
      }
      try (BinlogFeed feed = binlog.feed(newest)) {
        return feed.awaitStart();
      }
    }
  }

  private Arrangement arrangement(StoreSettings settings) {
    return arrangements.computeIfAbsent(settings, this::arrange);
  }

  private Arrangement arrange(StoreSettings settings) {
    List<MariaServer> servers =
        settings.endpoints().isEmpty() ? List.of() : MariaServer.all(product, settings);
    Database database = Database.of(product, settings);
    return MariaOptions.of(product, settings.options()).replication() == ReplicationMode.GALERA
        ? new GaleraArrangement(servers, database)
        : new ReplicaArrangement(servers, database);
  }

  private <T> T refusing(Supplier<T> step) {
    return refusing("", step);
  }

  private <T> T refusing(String advice, Supplier<T> step) {
    try {
      return step.get();
    } catch (StoreException e) {
      throw new IllegalArgumentException(
          "cannot use " + product.title() + ": " + MariaServer.withoutUser(e) + advice);
    }
  }
}

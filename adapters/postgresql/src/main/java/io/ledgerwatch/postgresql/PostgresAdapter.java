package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.jdbc.EndpointSurvey;
import io.ledgerwatch.jdbc.JournalOptions;
import io.ledgerwatch.jdbc.JournalStore;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.PostgresSetup;
import io.ledgerwatch.postgresql.client.Replication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.TriggerJournal;
import io.ledgerwatch.postgresql.cluster.LocalPostgres;
import io.ledgerwatch.postgresql.history.SlotGuard;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** The adapter for {@code store.kind = "postgresql"}. */
public final class PostgresAdapter implements StoreAdapter {
  @Override
  public String name() {
    return "postgresql";
  }

  @Override
  public Set<Style> styles() {
    return Set.of(Style.values());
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
    PostgresOptions options = PostgresOptions.of(settings.options());
    SchemaNames layout = SchemaNames.of(options, settings.prefix());
    if (layout.schema().startsWith("pg_")) {
      throw new IllegalArgumentException("store.prefix: PostgreSQL reserves names that start pg_");
    }
    layout.columns().requireFor(settings.style());
    layout.columns().requireCodesFor(needs.currencies());
    PostgresSetup.of(layout);
    JournalOptions.of(options.all()).requireAmong(settings.endpoints());
    if (settings.owned()) {
      layout.columns().requireMaker();
      LocalPostgres.validate(settings);
      return;
    }
    PostgresServer.all(settings).forEach(PostgresServer::close);
    for (String name :
        List.of("binary", "pooler", "pool_mode", "subscriber", "promote", "manager")) {
      if (settings.options().containsKey(name)) {
        throw new IllegalArgumentException(
            "store.options." + name + " is for a throwaway cluster, and this plan has endpoints");
      }
    }
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    List<MemberInfo> members = new ArrayList<>();
    for (PostgresServer server : PostgresServer.all(settings)) {
      try (server) {
        MemberInfo member = ServerInfo.member(server, settings.owned());
        members.add(
            server.options().keepsJournal()
                ? new EndpointSurvey(settings, TriggerJournal.access(settings)).named(member)
                : member);
      } catch (StoreException ignored) {
        // One that does not answer is left out.
      }
    }
    return members;
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    try (Members members = new Members(settings)) {
      return members.findPrimary();
    }
  }

  /**
   * A server has no lasting name of its own, but each promotion begins a new timeline. Aurora hides
   * that, and has such a name.
   */
  @Override
  public Optional<String> leadingServer(StoreSettings settings) {
    try (PostgresServer server = PostgresServer.all(settings).get(0)) {
      return Optional.of(Position.of(server))
          .filter(Position::writable)
          .map(
              at ->
                  at.showsWal()
                      ? "timeline " + at.timeline()
                      : server.call(
                          PostgresServer.QUICK,
                          on -> Sql.text(on, "SELECT aurora_db_instance_identifier()").orElse("")));
    }
  }

  /** Nothing in PostgreSQL says whether a user's cluster has a manager. */
  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return settings.owned()
        ? Optional.of(Electing.after(LocalPostgres.lease(settings)))
        : Optional.empty();
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    try (Members members = new Members(settings)) {
      return Replication.ailment(members.servers());
    }
  }

  @Override
  public String label(StoreSettings settings, long position) {
    return PostgresOptions.of(settings.options()).keepsJournal()
        ? Long.toString(position)
        : Lsn.text(position);
  }

  @Override
  public StoreSettings withFollowers(StoreSettings settings) {
    return PostgresOptions.of(settings.options()).keepsJournal()
        ? JournalOptions.followed(settings)
        : settings;
  }

  @Override
  public Store open(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    if (!options.keepsJournal()) {
      return new PostgresStore(settings, PostgresStore.MEMBER);
    }
    return new JournalStore(
        new PostgresStore(settings, PostgresStore.MEMBER.with(CopyKind.History.NONE)),
        settings,
        TriggerJournal.access(settings));
  }

  @Override
  public Store openFollower(StoreSettings settings) {
    return new PostgresStore(settings, FollowerSetup.kind(settings));
  }

  @Override
  public StoreSettings examineFollower(StoreSettings settings) {
    return examineFollower(settings, new Needs(0, 0, Duration.ZERO, Duration.ZERO));
  }

  @Override
  public StoreSettings examineFollower(StoreSettings settings, Needs needs) {
    if (!settings.owned() && PostgresOptions.of(settings.options()).keepsJournal()) {
      throw new IllegalArgumentException(
          "a follower keeps no journal, as nothing is written to it; set history = false to read no WAL there");
    }
    return FollowerSetup.examine(settings, needs);
  }

  @Override
  public void claimFollower(StoreSettings settings) {
    FollowerSetup.claim(settings);
  }

  @Override
  public void releaseFollower(StoreSettings settings) {
    FollowerSetup.release(settings);
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    if (!settings.owned() && PostgresOptions.of(settings.options()).keepsJournal()) {
      KeptSessions.require(settings);
    }
    try (SchemaClaim claim = new SchemaClaim(settings)) {
      return claim.take(needs);
    }
  }

  @Override
  public boolean takesChecks() {
    return true;
  }

  @Override
  public void prepareCheck(StoreSettings settings, CheckQuery query) {
    try (Members members = new Members(settings)) {
      PostgresServer primary = members.primary();
      primary.call(PostgresServer.SLOW, on -> primary.layout().checks().require(on, query));
    }
  }

  @Override
  public void release(StoreSettings settings) {
    try (SchemaClaim claim = new SchemaClaim(settings)) {
      claim.release();
    }
  }

  @Override
  public void abandon(StoreSettings settings) {
    List<PostgresServer> servers = PostgresServer.all(settings);
    try {
      if (Pool.askEach(servers, SlotGuard::seeOut).size() < servers.size()) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "a server does not answer");
      }
    } finally {
      servers.forEach(PostgresServer::close);
    }
  }

  @Override
  public void remove(StoreSettings settings) {
    try (SchemaClaim claim = new SchemaClaim(settings)) {
      claim.remove();
    }
  }

  @Override
  public List<String> remains(StoreSettings settings) {
    try (SchemaClaim claim = new SchemaClaim(settings)) {
      return claim.remains();
    }
  }

  @Override
  public Optional<IngredientSupport> ingredients() {
    return Optional.of(new PostgresIngredients());
  }

  @Override
  public Optional<LocalCluster> localCluster() {
    return Optional.of(new LocalPostgres());
  }

  /** It shows the row as it is now, with the transaction that last wrote it. */
  @Override
  public Optional<List<String>> lookup(
      StoreSettings settings, String copy, long version, long key) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    SchemaNames layout = SchemaNames.of(options, settings.prefix());
    SqlTable table = SqlTable.of(key);
    String query =
        "SELECT xmin, * FROM %s WHERE %s = %d"
            .formatted(layout.name(table), layout.quotedId(table), Keys.index(key));
    return BlockingStore.endpointOf(copy, settings.endpoints())
        .map(endpoint -> conninfo(Endpoint.parse(List.of(endpoint)).get(0), options))
        .map(
            conninfo -> {
              List<String> psql = List.of("psql", "-X", "-d", conninfo, "-c", query);
              List<String> withLogin = options.all().withLogin("PGUSER", "PGPASSWORD", psql);
              return withLogin.equals(psql)
                  ? List.of(
                      "psql", "-X", "-U", PostgresServer.DEFAULT_USER, "-d", conninfo, "-c", query)
                  : withLogin;
            });
  }

  private static String conninfo(Endpoint endpoint, PostgresOptions options) {
    Options all = options.all();
    Map<String, String> words = new LinkedHashMap<>();
    words.put("host", endpoint.host());
    words.put("port", Integer.toString(endpoint.port()));
    words.put("dbname", options.database());
    if (ClientTls.of(all).isPresent()) {
      words.put("sslmode", "verify-full");
      words.put("sslrootcert", all.text("ca_file").orElse("system"));
      all.text("cert_file").ifPresent(file -> words.put("sslcert", file));
      all.text("key_file").or(() -> all.text("cert_file")).ifPresent(f -> words.put("sslkey", f));
    }
    return words.entrySet().stream()
        .map(word -> word.getKey() + "=" + SchemaNames.inConninfo(word.getValue()))
        .collect(Collectors.joining(" "));
  }
}

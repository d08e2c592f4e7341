package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options.Login;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One server of a throwaway cluster, as its operator sees it and gives it orders. */
final class ManagedServer {
  private static final String STATE =
      """
      SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'),
        current_setting('primary_conninfo') = '' AND NOT EXISTS (SELECT FROM pg_stat_wal_receiver)
          AND EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
            AND wait_event = ?),
        current_setting('primary_conninfo')""";

  private static final Duration RESTART = Duration.ofSeconds(5);

  private final Place place;
  private final int release;
  private final Control control;
  private final Map<String, String> planSettings;
  private final PostgresServer asSuperuser;
  private final PostgresServer asRun;
  private final int clientPort;
  private int generation = 1;
  private String conninfo = "";
  private long redirectedAt = System.nanoTime();

  /**
   * Where a server lives.
   *
   * @param front the port that other servers dial, which a partition can cut
   */
  record Place(String name, Path home, int port, int front) {}

  /**
   * A server's answer.
   *
   * @param settled whether it is a standby of nobody that has replayed all the WAL that it has
   */
  record State(Position at, boolean streaming, boolean settled, String conninfo) {}

  ManagedServer(Place place, int release, Control control, StoreSettings settings) {
    this.release = release;
    this.place = place;
    this.control = control;
    planSettings = settings.settings();
    PostgresOptions options = PostgresOptions.of(settings.options());
    SchemaNames layout = SchemaNames.of(options, settings.prefix());
    Endpoint endpoint = new Endpoint("127.0.0.1", place.port);
    clientPort = settings.endpoints().contains(endpoint.toString()) ? place.port : place.front;
    Login login = new Login(Configuration.SUPERUSER, control.read(Control.PASSWORD));
    asSuperuser = new PostgresServer(endpoint, options, layout, Optional.of(login));
    asRun = new PostgresServer(endpoint, options, layout, options.all().login());
  }

  String name() {
    return place.name;
  }

  int front() {
    return place.front;
  }

  /** Tells the subscriber and the pooler that this is the primary. */
  void announce() {
    control.write(Control.PRIMARY, Integer.toString(place.front));
    control.write(Control.PRIMARY_FOR_CLIENTS, Integer.toString(clientPort));
  }

  /** Its physical slot on the primary. */
  String slot() {
    return place.name.replace('-', '_');
  }

  PostgresServer asSuperuser() {
    return asSuperuser;
  }

  PostgresServer asRun() {
    return asRun;
  }

  /** Whether its script last found data of the current generation. It may be down since. */
  synchronized boolean hasData() {
    return control.read(place.name + ".holds").equals(Integer.toString(generation));
  }

  /** Empty if it does not answer, or has no current data. */
  Optional<State> state() {
    try {
      return hasData() ? Optional.of(ask()).filter(any -> hasData()) : Optional.empty();
    } catch (StoreException e) {
      return Optional.empty();
    }
  }

  /** Whether the run's role may log in. On a new database it may not, until {@link #admitRun}. */
  boolean admitsRun() {
    String query = "SELECT 1 FROM pg_roles WHERE rolname = ? AND rolcanlogin";
    return asSuperuser
        .call(PostgresServer.QUICK, on -> Sql.text(on, query, PostgresServer.DEFAULT_USER))
        .isPresent();
  }

  void admitRun() {
    String statements = "BEGIN; SET LOCAL synchronous_commit = local; ALTER ROLE %s LOGIN; COMMIT";
    asSuperuser.run(
        PostgresServer.USUAL,
        on -> Sql.execute(on, statements.formatted(PostgresServer.DEFAULT_USER)));
  }

  /** Its data counts no longer. Its next orders stop its server, and say where to get new data. */
  synchronized void discardData() {
    generation++;
  }

  /** Orders a new, empty database, if it has no current data. */
  synchronized void create(Map<String, String> own) {
    configure(own);
    order("create");
  }

  /** Makes it a standby of this primary, or of nobody. A running server needs {@link #reload}. */
  synchronized void follow(@Nullable ManagedServer primary) {
    String before = conninfo;
    conninfo =
        primary == null
            ? ""
            : "host=127.0.0.1 port=%d user=%s sslmode=disable"
                .formatted(primary.front(), PostgresServer.DEFAULT_USER);
    redirectedAt = before.equals(conninfo) ? redirectedAt : System.nanoTime();
    configure(Map.of("primary_conninfo", conninfo, "primary_slot_name", slot()));
    order(
        primary == null
            ? "wait"
            : "clone " + primary.front() + " " + primary.place.home.resolve("data"));
  }

  /** Makes its server read its configuration, if that has changed. */
  void reload(State state) {
    if (!state.conninfo.equals(conninfo())) {
      asSuperuser.run(
          PostgresServer.QUICK, connection -> Sql.text(connection, "SELECT pg_reload_conf()"));
    }
  }

  /** Release 12 takes another primary only as it starts, so its script restarts it for that. */
  synchronized boolean mayBeRestarting() {
    return release < 13 && System.nanoTime() - redirectedAt < RESTART.toNanos();
  }

  private synchronized String conninfo() {
    return conninfo;
  }

  private State ask() {
    return asSuperuser.call(
        PostgresServer.QUICK,
        connection -> {
          Position at = Position.on(connection);
          return Sql.list(
                  connection,
                  row -> new State(at, row.getBoolean(1), row.getBoolean(2), row.getString(3)),
                  STATE,
                  release >= 13 ? "RecoveryRetrieveRetryInterval" : "RecoveryWalStream")
              .get(0);
        });
  }

  private void configure(Map<String, String> more) {
    Map<String, String> own = new HashMap<>(more);
    own.put("port", Integer.toString(place.port));
    own.put("cluster_name", place.name);
    control.write(
        place.name + ".conf",
        Configuration.of(release, asRun.options().walSegmentMb(), planSettings, own));
  }

  /** Tells its script what to do when it has no current data. */
  synchronized void order(String action) {
    control.write(place.name + ".orders", generation + " " + action);
  }
}

package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.ConfigurableCluster;
import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.postgresql.client.Manager;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three members and a subscriber on loopback. The first member is the first primary. */
public final class LocalPostgres implements ConfigurableCluster {

  private static final int MEMBERS = 3;

  /** A server is started before the control folder is written, which {@code initialize} does. */
  private static final String START =
      "until [ -e \"$1/member.sh\" ]; do sleep 0.05; done; . \"$1/member.sh\"";

  private final List<ManagedServer.Place> places = new ArrayList<>();
  private final List<ManagedServer> servers = new CopyOnWriteArrayList<>();
  private @Nullable Control control;
  private @Nullable ClusterKeys keys;
  private @Nullable Patroni patroni;
  private @Nullable Member pooler;
  private int gatePort;
  private volatile @Nullable RunningCluster cluster;

  /** Refuses a plan whose cluster could not start. */
  public static void validate(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    if (ClientTls.of(options.all()).isPresent()) {
      throw new IllegalArgumentException("a throwaway PostgreSQL cluster has no TLS");
    }
    Configuration.requireAllowed(settings.settings(), options.manager());
    Installation installation = Installation.find(options);
    installation.requireRelease(options);
    installation.requireReach();
    installation.requireValid(settings.settings());
    options.manager().ifPresent(Patroni::validate);
    if (options.hasOwnPooler()) {
      PgBouncer.program();
      if (options.all().writeEndpoint().isPresent()) {
        throw new IllegalArgumentException(
            "give store.write_endpoint or store.options.pooler, not both");
      }
    }
  }

  /** The release that the cluster will run. */
  public static Release release(StoreSettings settings) {
    return Installation.find(PostgresOptions.of(settings.options())).release();
  }

  /** One of its servers with the superuser's login. Only that may change a subscription. */
  public static PostgresServer asSuperuser(PostgresServer server) {
    return new PostgresServer(
        server.endpoint(),
        server.options(),
        server.layout(),
        server
            .options()
            .all()
            .login()
            .map(run -> new Options.Login(Configuration.SUPERUSER, run.password())));
  }

  /** How long the primary must be away before another is chosen. */
  public static Duration lease(StoreSettings settings) {
    return PostgresOptions.of(settings.options())
        .manager()
        .map(Manager::ttl)
        .orElse(PostgresOperator.SUSPICION);
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    boolean subscribes = !options.subscriber().equals("none");
    Path folder = dir.toAbsolutePath().resolve("postgresql");
    control = new Control(folder);
    keys = ClusterKeys.under(dir);
    gatePort = freePorts.getAsInt();
    pooler =
        options.hasOwnPooler() ? PgBouncer.process(folder, freePorts.getAsInt(), options) : null;
    places.clear();
    String bin =
        options.all().text("binary").isEmpty() ? "" : Installation.find(options).bin().toString();
    List<Member> members = new ArrayList<>();
    for (int i = 1; i <= MEMBERS + (subscribes ? 1 : 0); i++) {
      String name = i <= MEMBERS ? "member-" + i : Subscriber.NAME;
      Path home = folder.resolveSibling(name);
      int port = freePorts.getAsInt();
      ManagedServer.Place place = new ManagedServer.Place(name, home, port, front.applyAsInt(port));
      places.add(place);
      List<String> command =
          List.of("/bin/sh", "-c", START, name, folder.toString(), name, home.toString(), bin);
      members.add(new Member("127.0.0.1:" + place.front(), home, command, i > MEMBERS));
    }
    patroni =
        options
            .manager()
            .map(manager -> new Patroni(manager, dir, places.subList(0, MEMBERS), freePorts, front))
            .orElse(null);
    return members;
  }

  /** Each clone and each promotion fills a file of WAL, which every member then gets. */
  @Override
  public Map<String, String> campaignOptions() {
    return Map.of(PostgresOptions.WAL_SEGMENT, "2");
  }

  @Override
  public Optional<Member> manager() {
    return Optional.ofNullable(patroni).map(each -> each.etcd().process());
  }

  @Override
  public String directEndpoint(Member member) {
    return places.stream()
        .filter(place -> place.home().equals(member.dataDir()))
        .map(place -> "127.0.0.1:" + place.port())
        .findFirst()
        .orElseThrow();
  }

  /** Patroni takes a server for a stranger if its start time is not the kernel's. */
  @Override
  public Optional<String> refusal(String action) {
    return Optional.of("Patroni would lose sight of a server whose clock alone is shifted")
        .filter(any -> patroni != null && action.equals("clock"));
  }

  @Override
  public Map<String, String> loginOptions() {
    Map<String, String> options = new HashMap<>(Objects.requireNonNull(keys).loginOptions());
    options.put(LogFolder.OPTION, String.valueOf(places.get(0).home().getParent()));
    pooler().ifPresent(own -> options.put(Options.WRITE_ENDPOINT, own.endpoint()));
    return options;
  }

  @Override
  public Optional<Member> pooler() {
    return Optional.ofNullable(pooler);
  }

  @Override
  public Map<String, String> makeKeys() {
    String password = Objects.requireNonNull(keys).makeLogin(PostgresServer.DEFAULT_USER);
    keys.write("verifier", ScramVerifier.of(password));
    String lines =
        Stream.concat(
                places.stream()
                    .flatMap(place -> Stream.of(place.port(), place.front()))
                    .distinct()
                    .map(port -> "127.0.0.1:" + port),
                pooler().stream().map(Member::endpoint))
            .map(address -> address + ":*:*:" + password)
            .collect(Collectors.joining("\n"));
    Map<String, String> variables =
        new HashMap<>(patroni == null ? Map.of() : patroni.makeKeys(password));
    variables.put("PGPASSFILE", keys.write("pgpass", lines).toString());
    // A password in the environment would be tried instead of the file's.
    variables.put("PGPASSWORD", "");
    return variables;
  }

  /** The member's script is in a hurry after {@code TERM}. */
  @Override
  public String orderlyStopSignal() {
    return "USR1";
  }

  @Override
  public void initialize(StoreSettings settings) {
    Control folder = Objects.requireNonNull(control);
    PostgresOptions options = PostgresOptions.of(settings.options());
    SchemaNames layout = SchemaNames.of(options, settings.prefix());
    folder.create(Objects.requireNonNull(keys).password());
    folder.write("logins.conf", Configuration.LOGINS);
    String holds = Boolean.toString(options.subscriber().equals("behind-standbys"));
    Installation installation = Installation.find(options);
    folder.write(
        "environment.sh",
        (patroni == null ? "" : Installation.patroniEnvironment())
            + "segment_mb=%d\n".formatted(options.walSegmentMb())
            + installation.environment(
                List.of(folder.folder().toString(), Integer.toString(gatePort), holds)));
    int release = installation.release().major();
    List<ManagedServer> members = new ArrayList<>();
    Subscriber subscriber = null;
    for (ManagedServer.Place place : places) {
      ManagedServer node = new ManagedServer(place, release, folder, settings);
      servers.add(node);
      boolean member = members.size() < MEMBERS;
      folder.write(place.name() + ".sql", Configuration.firstStatements(layout));
      if (member) {
        node.follow(null);
        members.add(node);
        if (patroni != null) {
          folder.write(place.name() + ".yml", patroni.memberConfiguration(place));
        }
      } else {
        subscriber = new Subscriber(node, gatePort);
        subscriber.create();
      }
    }
    RunningCluster forming =
        new RunningCluster(
            members, subscriber, ready -> operator(members, settings, ready), options);
    for (String script : List.of("keeper.py", "member.sh", "rewind.sh", PgBouncer.SCRIPT)) {
      folder.write(script, Installation.script(script));
    }
    Retry.within(Duration.ofSeconds(60), "PostgreSQL did not form a cluster", forming::form);
    cluster = forming;
  }

  @Override
  public void tend(StoreSettings settings) {
    Objects.requireNonNull(cluster).tend();
  }

  @Override
  public Optional<String> ailment() {
    return Objects.requireNonNull(cluster).operator().ailment();
  }

  @Override
  public void failover(StoreSettings settings) {
    Objects.requireNonNull(cluster).operator().failover();
  }

  @Override
  public void disconnect() {
    for (ManagedServer server : servers) {
      server.asSuperuser().close();
      server.asRun().close();
    }
  }

  private Operator operator(
      List<ManagedServer> members, StoreSettings settings, Consumer<ManagedServer> ready) {
    Control folder = Objects.requireNonNull(control);
    PostgresServer any = members.get(0).asRun();
    return patroni == null
        ? new PostgresOperator(
            members, folder, StandbySlots.of(any), any.options().promotesMostAdvanced(), ready)
        : new PatroniOperator(
            members, folder, patroni, patroni.clusterConfiguration(settings), ready);
  }
}

package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.ConfigurableCluster;
import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The throwaway cluster of either product, in the {@link Formation} that the plan asks for. */
public final class Throwaway implements ConfigurableCluster {
  /** A group suspects a silent member after 5 s, and by default expels it after 5 more. */
  private static final Duration GROUP_LEASE = Duration.ofSeconds(10);

  private final Product product;
  private @Nullable ClusterKeys keys;
  private @Nullable Formation formation;
  private volatile @Nullable ClusterOperator operator;

  private Throwaway(Product product) {
    this.product = product;
  }

  public static Optional<LocalCluster> of(Product product) {
    return Optional.of(new Throwaway(product));
  }

  /** Refuses options that are bad, or that this plan's cluster has no use for. */
  public static void validate(MariaOptions options, StoreSettings settings) {
    Policy.of(options, isThrowaway(settings));
    if (options.twoPhase() && !isThrowaway(settings)) {
      throw new IllegalArgumentException(
          "store.options.two_phase needs a throwaway cluster, as a killed run would leave prepared transactions that hold locks");
    }
  }

  /** What its server says of its release. */
  public static String release(MariaOptions options) {
    return ServerProgram.version(ServerProgram.find(options).server());
  }

  /** Empty for a source that the user runs: a manager may stand behind it, or none. */
  public static Optional<Electing> electing(MariaOptions options, StoreSettings settings) {
    return switch (options.replication()) {
      case GALERA -> Optional.of(Electing.NEVER);
      case GROUP -> Optional.of(Electing.after(GROUP_LEASE));
      case SEMI_SYNC, ASYNC ->
          Optional.of(Electing.after(Policy.of(options, true).failoverAfter()))
              .filter(any -> isThrowaway(settings));
    };
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    MariaOptions options = MariaOptions.of(product, settings.options());
    Database database = Database.of(product, settings);
    ClusterSite site =
        new ClusterSite(
            dir.toAbsolutePath(),
            freePorts,
            front,
            options,
            database,
            settings.settings(),
            // With a setup they are only statements, and its login may have no further right.
            !settings.ingredients().isEmpty() && database.columns().setup().isEmpty());
    keys = site.keys();
    formation =
        options.replication() == ReplicationMode.GALERA
            ? new LocalGalera(site)
            : new LocalReplicas(site);
    return formation.members();
  }

  @Override
  public String directEndpoint(Member member) {
    return Objects.requireNonNull(formation).directEndpoint(member);
  }

  @Override
  public Optional<String> refusal(String action) {
    return Optional.of("every Galera node takes writes, so none can take over")
        .filter(any -> formation instanceof LocalGalera && action.equals("failover"));
  }

  @Override
  public Map<String, String> loginOptions() {
    Map<String, String> options = new HashMap<>(Objects.requireNonNull(keys).loginOptions());
    options.put(LogFolder.OPTION, String.valueOf(keys.folder().getParent()));
    return options;
  }

  @Override
  public Map<String, String> makeKeys() {
    String password = Objects.requireNonNull(keys).makeLogin(Logins.RUN);
    Objects.requireNonNull(formation).makeKeys(password);
    return Map.of("MYSQL_PWD", password);
  }

  @Override
  public List<String> confinement() {
    return Objects.requireNonNull(formation).confinement();
  }

  /** The member's script is in a hurry after {@code TERM}. */
  @Override
  public String orderlyStopSignal() {
    return "USR1";
  }

  @Override
  public void initialize(StoreSettings settings) {
    ClusterOperator made =
        Objects.requireNonNull(formation).operator(MariaServer.all(product, settings));
    made.form();
    operator = made;
  }

  @Override
  public void tend(StoreSettings settings) {
    Objects.requireNonNull(operator).tend();
  }

  @Override
  public Optional<String> ailment() {
    return Objects.requireNonNull(operator).ailment();
  }

  @Override
  public void failover(StoreSettings settings) {
    Objects.requireNonNull(operator).failover();
  }

  @Override
  public void disconnect() {
    Optional.ofNullable(formation).ifPresent(Formation::disconnect);
  }

  private static boolean isThrowaway(StoreSettings settings) {
    return settings.owned() || settings.endpoints().isEmpty();
  }
}

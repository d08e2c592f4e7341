package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.ConfigurableCluster;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Release;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A throwaway cluster on loopback: one replica set, or shards behind routers. */
final class LocalMongo implements ConfigurableCluster {
  private static final String MEMBERS_USER = "__system";

  private List<LocalReplicaSet> sets = List.of();
  private Optional<LocalShards> shards = Optional.empty();
  private @Nullable ClusterKeys keys;

  static void validate(StoreSettings settings, StoreAdapter.Needs needs) {
    MongoOptions options = MongoOptions.of(settings);
    Release.in(release(settings))
        .ifPresent(release -> release.require(ReplicaSet.LOWEST, binary(settings)));
    if (!settings.settings().containsKey(Retention.WINDOW)) {
      Retention.requireWindow(options.historySeconds(), needs, true);
    }
    if (options.acknowledgers() > options.members()) {
      throw new IllegalArgumentException(
          "store.options.write_concern is more than the "
              + options.members()
              + " members of a throwaway cluster");
    }
  }

  static String release(StoreSettings settings) {
    return Release.ask(binary(settings), "--version");
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    String binary = binary(settings);
    keys = ClusterKeys.under(dir);
    LocalServers servers =
        new LocalServers(dir, freePorts, front, binary, ServerFlags.of(binary, settings), keys);
    int count = MongoOptions.of(settings).shards();
    int size = MongoOptions.of(settings).members();
    shards = count == 0 ? Optional.empty() : Optional.of(new LocalShards(count, size, servers));
    sets =
        shards
            .map(LocalShards::sets)
            .orElseGet(
                () ->
                    List.of(
                        new LocalReplicaSet("ledgerwatch", "member", size, List.of(), servers)));
    return Stream.concat(
            shards.map(LocalShards::routers).stream(), sets.stream().map(LocalReplicaSet::members))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public ShardLayout layout() {
    return shards.map(LocalShards::layout).orElse(ShardLayout.NONE);
  }

  /**
   * The run logs in as the members do, with their key. That user is in no database, so there is no
   * moment at which an empty member lets anyone in, or keeps the run out.
   */
  @Override
  public Map<String, String> loginOptions() {
    Map<String, String> options = new HashMap<>(Objects.requireNonNull(keys).loginOptions());
    options.put("auth_source", "local");
    return options;
  }

  @Override
  public Map<String, String> makeKeys() {
    String password = Objects.requireNonNull(keys).makeLogin(MEMBERS_USER);
    String script =
        "db.getSiblingDB(db.hello().msg == 'isdbgrid' ? 'admin' : 'local').auth('%s', '%s');"
            .formatted(MEMBERS_USER, password);
    return Map.of("MONGOSH_LOGIN", keys.write("login.js", script).toString());
  }

  @Override
  public List<String> confinement() {
    return Confinement.words();
  }

  @Override
  public void initialize(StoreSettings settings) {
    Pool.askEach(
        sets,
        set -> {
          set.initialize(settings.at(set.endpoints()));
          return set;
        });
    shards.ifPresent(all -> all.join(settings));
  }

  @Override
  public List<String> rejoin(StoreSettings settings, Member member) {
    sets.stream()
        .filter(set -> set.endpoints().contains(member.endpoint()))
        .forEach(set -> set.starts(member.dataDir()));
    return member.command();
  }

  @Override
  public void tend(StoreSettings settings) {
    sets.forEach(set -> set.tend(settings.at(set.endpoints())));
  }

  @Override
  public void failover(StoreSettings settings) {
    LocalReplicaSet.failover(settings);
  }

  private static String binary(StoreSettings settings) {
    return MongoOptions.of(settings)
        .all()
        .binary("mongod", "install it (on conda-forge, the package mongodb)");
  }
}

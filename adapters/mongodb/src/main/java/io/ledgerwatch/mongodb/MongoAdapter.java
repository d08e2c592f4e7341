package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.Sharding;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Downstream;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Prefix;
import io.ledgerwatch.api.kit.Retry;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The adapter for {@code store.kind = "mongodb"}. It has no pins: MongoDB keeps a fixed window. */
public final class MongoAdapter implements StoreAdapter {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  static final String FAILURE = "cannot use MongoDB";

  @Override
  public String name() {
    return "mongodb";
  }

  @Override
  public Set<Style> styles() {
    return Set.of(Style.CONDITIONAL, Style.READ_WRITE, Style.RELATIVE);
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    MongoOptions options = MongoOptions.of(settings);
    Client.rows(settings);
    if (settings.owned()) {
      LocalMongo.validate(settings, needs);
    } else {
      Endpoint.parse(settings.endpoints());
      options.all().login();
      ClientTls.of(options.all());
    }
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    return Pool.askEach(
            ShardedCluster.sets(settings),
            one -> {
              try (ReplicaSet set = ReplicaSet.of(one, Client.QUICK)) {
                return set.describe(settings);
              }
            })
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public Optional<Sharding> sharding() {
    return Optional.of(new ShardedCluster());
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    try (ReplicaSet set = ReplicaSet.withoutLogin(settings)) {
      return set.primary();
    }
  }

  /** The throwaway set's election timeout, or MongoDB's default. */
  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return Optional.of(Electing.after(Duration.ofSeconds(settings.owned() ? 3 : 10)));
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    try (ReplicaSet set = ReplicaSet.withoutLogin(settings)) {
      return set.ailment();
    }
  }

  @Override
  public String label(StoreSettings settings, long position) {
    return MongoLookup.label(position);
  }

  @Override
  public Store open(StoreSettings settings) {
    return new WithTotal(
        settings.layout().sharded() ? ShardedCluster.open(settings) : openSet(settings), settings);
  }

  private static Store openSet(StoreSettings settings) {
    MongoOptions options = MongoOptions.of(settings);
    List<Client> members = Client.toMembers(settings, Client.QUICK);
    Store set =
        new BlockingStore(
            members.stream().map(MongoMember::new).toList(),
            new MongoWriter(Client.forLoad(settings), members, settings),
            options.inFlight()) {
          @Override
          public Set<Promise> promises() {
            return options.freshReads()
                ? Set.of(Promise.SAME_POSITIONS, Promise.POSITION_IN_REPLY, Promise.FRESH_READS)
                : super.promises();
          }
        };
    return WithStatements.ofMembers(set, members, settings.ingredients());
  }

  @Override
  public StoreSettings examineFollower(StoreSettings settings, Needs needs) {
    members(settings); // Refuses a server that cannot be audited.
    return settings;
  }

  @Override
  public Store openFollower(StoreSettings settings) {
    return new Downstream(open(settings), MongoOptions.of(settings).atomic());
  }

  @Override
  public boolean takesHolds() {
    return true;
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    MongoOptions options = MongoOptions.of(settings);
    Set<String> warnings = new LinkedHashSet<>();
    members(settings); // Refuses a server that cannot be tested.
    List<String> holders =
        ShardedCluster.sets(settings).stream().flatMap(one -> one.endpoints().stream()).toList();
    try (ReplicaSet set = ReplicaSet.of(settings.at(holders), Client.QUICK);
        Client primary = Client.toPrimary(settings, Client.SLOW)) {
      if (settings.layout().sharded() && !settings.owned()) {
        warnings.addAll(ShardedCluster.requireAccess(primary, settings));
      }
      Prefix prefix = new MongoPrefix(primary, settings);
      Retry.within(
          settings.owned() ? LocalShards.TO_FORM : PATIENCE,
          FAILURE,
          () -> {
            set.members()
                .forEach(
                    member -> warnings.addAll(Retention.check(member, needs, settings.owned())));
            prefix.claim();
          });
    }
    if (options.acknowledgers() == 1) {
      warnings.add("write_concern is 1: MongoDB documents that a failover can undo such commits");
    }
    if (!options.majority() && !options.journal().orElse(false)) {
      warnings.add("journal is not set: a crash can undo commits that were acknowledged");
    }
    return List.copyOf(warnings);
  }

  @Override
  public void release(StoreSettings settings) {
    ReplicaSet.endSessions(settings);
    onPrefix(settings, Prefix::release);
  }

  @Override
  public void remove(StoreSettings settings) {
    onPrefix(settings, Prefix::remove);
    onPrefix(settings, MongoPrefix::removeUnused);
  }

  @Override
  public Optional<IngredientSupport> ingredients() {
    return Optional.of(new MongoIngredients());
  }

  @Override
  public Optional<LocalCluster> localCluster() {
    return Optional.of(new LocalMongo());
  }

  @Override
  public Optional<List<String>> lookup(
      StoreSettings settings, String copy, long version, long key) {
    ShardLayout layout = settings.layout();
    return IntStream.range(0, layout.copies())
        .filter(i -> BlockingStore.copyName(i).equals(copy))
        .mapToObj(layout::copy)
        .findFirst()
        .or(() -> BlockingStore.endpointOf(copy, settings.endpoints()).map(List::of))
        .map(members -> MongoLookup.of(settings.at(members), version, key));
  }

  private static void onPrefix(StoreSettings settings, Consumer<MongoPrefix> step) {
    try (Client primary = Client.toPrimary(settings, Client.SLOW)) {
      MongoPrefix prefix = new MongoPrefix(primary, settings);
      Retry.within(PATIENCE, FAILURE, () -> step.accept(prefix));
    }
  }
}

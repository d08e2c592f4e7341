package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Ports;
import io.ledgerwatch.cli.process.Supervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store behind an adapter: the user's own cluster, or a throwaway one that the run starts. */
public final class RealStore implements StoreControl, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RealStore.class);

  private final Plan plan;
  private final StoreAdapter adapter;
  private final @Nullable Throwaway throwaway;
  private final StoreSettings settings;

  /** By endpoint, as each first answered. */
  private final Map<String, MemberInfo> members = new LinkedHashMap<>();

  /** Lays a throwaway cluster out, and starts nothing. */
  RealStore(Plan plan, RunFolder folder, Ports ports) {
    this.plan = plan;
    adapter = Adapters.of(plan.store());
    throwaway =
        plan.store().endpoints().isEmpty() ? new Throwaway(plan, adapter, folder, ports) : null;
    settings = throwaway == null ? plan.store().settings() : throwaway.settings();
    if (follower().isPresent()
        && plan.followers().stream().anyMatch(each -> each.name().equals(Follower.DEFAULT_NAME))) {
      throw new UsageException(
          "followers: the throwaway cluster has a copy named \"follower\"; choose another name");
    }
  }

  /** Removes a run's rows from a cluster that the user runs. */
  public static void remove(Plan.Store store) {
    Adapters.telling("store", () -> Adapters.of(store).remove(store.settings()));
  }

  /** What a cluster that the user runs keeps of a run even after {@link #remove}. */
  public static List<String> remains(Plan.Store store) {
    return Adapters.asking("store", () -> Adapters.of(store).remains(store.settings()));
  }

  StoreAdapter adapter() {
    return adapter;
  }

  StoreSettings settings() {
    return settings;
  }

  Topology topology() {
    Topology topology = Topology.of(plan, settings.endpoints().size());
    return follower().isEmpty() ? topology : topology.withStoresFollower();
  }

  /** A throwaway cluster's own follower, if it has one. */
  Optional<Follower> follower() {
    return Optional.ofNullable(throwaway)
        .flatMap(Throwaway::follower)
        .map(own -> new Follower(Follower.DEFAULT_NAME, plan.store().kind(), own));
  }

  /** The program of a member, if the run starts it. */
  Optional<Path> program(Node member) {
    return Optional.ofNullable(throwaway).flatMap(cluster -> cluster.program(member));
  }

  /** Starts a throwaway cluster, and refuses endpoints that are not one cluster's members. */
  void start(Equipment equipment, Supervisor supervisor) throws IOException {
    if (throwaway != null) {
      throwaway.start(equipment, supervisor);
    }
    Optional<String> objection = identify();
    if (objection.isPresent()) {
      throw new UsageException("store.endpoints: " + objection.get());
    }
  }

  /** Asks who they are, unless all have said, and tells why they cannot be compared if so. */
  Optional<String> identify() {
    if (members.size() < settings.endpoints().size()) {
      Adapters.asking("store", () -> adapter.members(settings))
          .forEach(member -> members.putIfAbsent(member.endpoint(), member));
    }
    return Identities.objection(members());
  }

  List<MemberInfo> members() {
    return List.copyOf(members.values());
  }

  Store open() {
    return Adapters.asking("store", () -> adapter.open(settings));
  }

  /** Takes the prefix for this run, which empties it, and gives the adapter's warnings. */
  List<String> claim(StoreAdapter.Needs needs) {
    return Adapters.asking("store", () -> adapter.claim(settings, needs));
  }

  /** Lets a later run have the prefix. A failure here has no bearing on this run's verdict. */
  void release() {
    try {
      if (throwaway == null) {
        adapter.release(settings);
      }
    } catch (IllegalArgumentException | StoreException e) {
      LOG.warn("The prefix is still held; `ledgerwatch clean PLAN` frees it: {}", e.getMessage());
    }
  }

  @Override
  public Optional<String> leader() {
    return adapter.leader(settings).stream().mapToObj(Node::memberName).findFirst();
  }

  @Override
  public void failover(String leader) {
    Objects.requireNonNull(throwaway, "a user's cluster fails over by a command").failover();
  }

  void stopTending() {
    if (throwaway != null) {
      throwaway.stopTending();
    }
  }

  @Override
  public void close() throws IOException {
    if (throwaway != null) {
      throwaway.close();
    }
  }
}

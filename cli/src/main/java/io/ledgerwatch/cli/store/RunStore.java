package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.HostedKind;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The store of one run, whoever runs its processes. The defaults are for steps it does not need.
 */
public interface RunStore extends AutoCloseable {
  /** Lays the store out, and starts nothing. */
  static RunStore of(Plan plan, RunFolder folder, Ports ports) {
    return plan.store().traits() instanceof HostedKind hosted
        ? new HostedNodes(plan, hosted)
        : new ExternalStore(plan, folder, ports);
  }

  StoreAdapter adapter();

  StoreSettings settings();

  /** All nodes of the run, the store's among them. */
  Topology topology();

  /** A throwaway cluster's own follower, if it has one. */
  default Optional<Follower> follower() {
    return Optional.empty();
  }

  /** The program of a member, if the run starts it. */
  default Optional<Path> program(Node member) {
    return Optional.empty();
  }

  /** Starts what must be up before Ledgerwatch's own nodes, in the folder as the run holds it. */
  Started start(RunFolder folder, Equipment equipment, Supervisor supervisor) throws IOException;

  /**
   * Asks who the members are, unless all have said, and tells why they cannot be compared if so.
   */
  default Optional<String> identify() {
    return Optional.empty();
  }

  /** Asks whether a sharded store still has the shards that the run began with. Says so if not. */
  default Optional<String> changeOfShards() {
    return Optional.empty();
  }

  /** The settings, with each shard that {@link #identify} has found added since the start. */
  default StoreSettings withAddedShards() {
    return settings();
  }

  /** Those that have said who they are. */
  default List<MemberInfo> members() {
    return List.of();
  }

  /** Whether it has a prefix that must be claimed before any node writes. */
  boolean needsClaim();

  /** Takes the prefix for this run, which empties it, and gives the adapter's warnings. */
  default List<String> claim(StoreAdapter.Needs needs) {
    return Adapters.asking("store", () -> adapter().claim(settings(), needs));
  }

  /** Comes after the claim, as a check may name what that makes. */
  default void prepareChecks() {}

  /** Lets a later run have the prefix. False if it failed, which has no bearing on the verdict. */
  default boolean release() {
    return true;
  }

  StoreControl control(Network network, Supervisor supervisor);

  /** Comes before the members are stopped, which would otherwise look like a crash to mend. */
  default void stopTending() {}

  @Override
  default void close() throws IOException {}

  /**
   * What a store says of itself once it is up.
   *
   * @param feedsFollower whether it has a change stream for Ledgerwatch's own follower
   */
  record Started(List<String> copies, boolean feedsFollower) {}
}

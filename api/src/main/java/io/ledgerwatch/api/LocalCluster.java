package io.ledgerwatch.api;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/** Describes a throwaway cluster on this machine. The launcher runs its processes. */
public interface LocalCluster {
  /**
   * Lays the cluster out, and starts nothing.
   *
   * @param dir the folder under which each member gets its own
   * @param freePorts gives a different free loopback port at each call
   * @param front for a port on which a member listens, the port that everyone else must dial. It
   *     differs when the plan has partitions, which are made by a relay in between. The fault
   *     {@code isolate} is made there too: it cuts a member off from the other members, and from
   *     any other port with a front, such as a manager's.
   */
  List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, Map<String, String> options);

  /**
   * The same, with the plan's {@code [store.settings]}. The launcher calls this one; the endpoints
   * are still empty.
   */
  default List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    if (!settings.settings().isEmpty()) {
      throw new IllegalArgumentException("this store's adapter takes no [store.settings]");
    }
    return members(dir, freePorts, front, settings.options());
  }

  /**
   * A server that the members as laid out need beside them, such as the etcd of their manager. It
   * becomes the node {@code manager}, which is the target of no fault.
   */
  default Optional<Member> manager() {
    return Optional.empty();
  }

  /** The same for a pooler in front of them, which becomes the node {@code pooler}. */
  default Optional<Member> pooler() {
    return Optional.empty();
  }

  /** Which of the members as laid out are shards and config servers. The others are routers. */
  default ShardLayout layout() {
    return ShardLayout.NONE;
  }

  /** Where the harness reaches a member with no relay between, if no fault has to cut that way. */
  default String directEndpoint(Member member) {
    return member.endpoint();
  }

  /** Why the members as laid out cannot be given a fault, by the name of its action. */
  default Optional<String> refusal(String action) {
    return Optional.empty();
  }

  /**
   * Options that make the cluster's faults cheaper and leave it as safe. A campaign writes them
   * into each seed's plan, unless the plan has them. It asks before any cluster is laid out.
   */
  default Map<String, String> campaignOptions() {
    return Map.of();
  }

  /** Options that let the adapter into the cluster as laid out. They override the plan's. */
  default Map<String, String> loginOptions() {
    return Map.of();
  }

  /**
   * Called once before the members start, to write the files that {@link #loginOptions} names.
   *
   * @return variables that let the store's own tools in, for the user and the plan's commands
   */
  default Map<String, String> makeKeys() {
    return Map.of();
  }

  /** Words that the launcher puts before each member's command, to take privileges from it. */
  default List<String> confinement() {
    return List.of();
  }

  /**
   * The signal on which a member's command shuts its server down in good order, and then ends. An
   * upgrade sends it. The end of a run sends {@code TERM}, and kills the member a second later.
   */
  default String orderlyStopSignal() {
    return "TERM";
  }

  /**
   * Makes another member take the writes, and returns once it does. The leader may be up or down.
   *
   * @throws UnsupportedOperationException if the store has no way to be told
   */
  default void failover(StoreSettings settings) {
    throw new UnsupportedOperationException("this store cannot be told to fail over");
  }

  /**
   * Called about twice a second during a run, for what an operator would do: promote a standby, or
   * bring a cluster back after all of its members crashed.
   */
  default void tend(StoreSettings settings) {}

  /** As {@link StoreAdapter#ailment}, for what only the cluster's operator or manager knows. */
  default Optional<String> ailment() {
    return Optional.empty();
  }

  /**
   * Called before a member is started again, for what an operator would do if its folder is now
   * empty. It may wait up to a minute for the other members.
   *
   * @return the command that starts it this time
   */
  default List<String> rejoin(StoreSettings settings, Member member) {
    return member.command();
  }

  /** Waits until the started members form a cluster, and does any one-time set-up. */
  void initialize(StoreSettings settings);

  /** Called last, to close any connections that it keeps. It stops no member. */
  default void disconnect() {}

  /**
   * One process of the cluster.
   *
   * @param endpoint where clients reach it, as {@code host:port}
   * @param command starts it, the first time and after a crash
   * @param follower whether it is a downstream system. It is then no endpoint of the store, and is
   *     audited as the copy {@code follower} through {@link StoreAdapter#openFollower}
   */
  record Member(String endpoint, Path dataDir, List<String> command, boolean follower) {
    public Member(String endpoint, Path dataDir, List<String> command) {
      this(endpoint, dataDir, command, false);
    }
  }
}

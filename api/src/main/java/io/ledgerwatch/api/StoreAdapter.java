package io.ledgerwatch.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The entry point of an adapter, found with {@link java.util.ServiceLoader}. Its methods may block.
 * They throw {@link IllegalArgumentException}, with a message for the user, to refuse a plan.
 */
public interface StoreAdapter {
  /** The value of {@code store.kind} that selects this adapter. */
  String name();

  /** The values of {@code load.style} that it can write, apart from {@link Style#CUSTOM}. */
  default Set<Style> styles() {
    return Set.of(Style.CONDITIONAL);
  }

  /** Whether it has the style {@link Style#CUSTOM}: it makes {@link Transactions#payments}. */
  default boolean takesPayments() {
    return false;
  }

  /**
   * Whether transfers may insert and delete rows among the accounts, as {@code load.holds} has them
   * do. Such a write is conditional in every style. If it {@link #takesPayments}, it must make each
   * {@link LedgerCall}. A follower's adapter is asked too.
   */
  default boolean takesHolds() {
    return false;
  }

  /**
   * Whether a transaction may have a {@link Transactions#isRead read}, as {@code
   * load.shared_limits} needs. {@link #validate} should refuse {@link Needs#reads} for a cluster
   * that cannot be serializable, or whose history may not have commits in their true order.
   */
  default boolean takesReads() {
    return false;
  }

  /** Whether its members' snapshots run a plan's checks: see {@link Snapshots.Snapshot#check}. */
  default boolean takesChecks() {
    return false;
  }

  /** Refuses a plan for all that can be told without a connection. {@code check} calls it too. */
  default void validate(StoreSettings settings, Needs needs) {}

  /**
   * Asks each endpoint who it is, and leaves out those that do not answer. Ledgerwatch refuses two
   * endpoints with one identity, and endpoints of different clusters.
   */
  default List<MemberInfo> members(StoreSettings settings) {
    return List.of();
  }

  /** The index of the endpoint that takes writes now, if one does and the adapter can tell. */
  default OptionalInt leader(StoreSettings settings) {
    return OptionalInt.empty();
  }

  /**
   * Names the server that takes the writes, given settings with only the leader's endpoint. A
   * failover is seen by this name if the endpoint stays and moves to another server. So the name
   * must not change when a server merely restarts; override this if a member's identity does.
   */
  default Optional<String> leadingServer(StoreSettings settings) {
    return members(settings).stream().findFirst().map(MemberInfo::identity);
  }

  /**
   * Whether the cluster elects its leaders, or nothing if the adapter cannot tell. A campaign asks
   * before its first run, so a throwaway cluster has no endpoints yet, and its options must tell.
   */
  default Optional<Electing> electing(StoreSettings settings) {
    return Optional.empty();
  }

  /**
   * Why the cluster could not bear a fault now, such as "member-2 is not streaming", or nothing if
   * it is well. It is asked only once every member answers.
   */
  default Optional<String> ailment(StoreSettings settings) {
    return Optional.empty();
  }

  /** Present if the endpoints may be the routers of a sharded cluster. */
  default Optional<Sharding> sharding() {
    return Optional.empty();
  }

  /** A position on the members, as the store's own tools print it. */
  default String label(StoreSettings settings, long position) {
    return Long.toString(position);
  }

  /**
   * Called before the claim if the plan has followers, which get the commits in the order of the
   * store's own log. It refuses a store whose history cannot keep to that order.
   *
   * @return the settings with which the store is claimed and opened
   */
  default StoreSettings withFollowers(StoreSettings settings) {
    return settings;
  }

  /** Opens a connection. It must succeed while members of the store are down. */
  Store open(StoreSettings settings);

  /**
   * Opens a downstream system that the user feeds. Its one copy is read, and nothing is written to
   * its tables.
   */
  default Store openFollower(StoreSettings settings) {
    return open(settings);
  }

  /**
   * Finds out what a follower can give, and changes nothing there.
   *
   * @return the settings with which every node opens it, so that all agree on its kind
   */
  default StoreSettings examineFollower(StoreSettings settings) {
    return settings;
  }

  /** The same, for an adapter that refuses a follower with too little room for a run's size. */
  default StoreSettings examineFollower(StoreSettings settings, Needs needs) {
    return examineFollower(settings);
  }

  /**
   * Opens a follower of the kind {@code kafka}, in place of {@link #openFollower}.
   *
   * @param bookmark where an earlier reader of this run was; empty for the run's beginning
   */
  default FollowedLog openLog(
      StoreSettings settings, FollowedLog.Beginning beginning, String bookmark) {
    throw new IllegalArgumentException("its adapter reads no log");
  }

  /** Called once after {@link #claim}, to ready what its history needs, such as a slot. */
  default void claimFollower(StoreSettings settings) {}

  /** Removes what {@link #claimFollower} made, once the run is over and in {@code clean}. */
  default void releaseFollower(StoreSettings settings) {}

  /**
   * Called once before a run. Refuses a prefix that holds data which Ledgerwatch did not write, one
   * that was claimed and not released, a store whose retention or quota cannot last, and one whose
   * other users the run would harm. It refuses before it writes anything. Otherwise it leaves the
   * prefix with no rows.
   *
   * @return warnings for the user
   */
  List<String> claim(StoreSettings settings, Needs needs);

  /**
   * Whether it runs a program of the user's even to {@link #validate}, which {@code check} must
   * not.
   */
  default boolean startsAProgram(StoreSettings settings) {
    return false;
  }

  /** Called after {@link #claim}. Refuses a query that the store cannot prepare, or that writes. */
  default void prepareCheck(StoreSettings settings, CheckQuery query) {}

  /**
   * Called once the run is over: a later claim may empty the prefix. An adapter whose claim never
   * deletes anything has nothing to do here.
   */
  default void release(StoreSettings settings) {}

  /**
   * Called on a store or follower after the launcher that claimed it was killed or failed to
   * release one, to end what would harm it if it stayed, such as a slot. Other hosts may go on with
   * the run, and a later run may have begun. While it throws a {@link StoreException}, it is called
   * again, for up to an hour.
   */
  default void abandon(StoreSettings settings) {}

  /** Removes what a run wrote, and nothing else. */
  void remove(StoreSettings settings);

  /** Sentences for the user on what the store keeps of a run even after {@link #remove}. */
  default List<String> remains(StoreSettings settings) {
    return List.of();
  }

  /** Present if it can run the statements of {@link StoreSettings#ingredients}. */
  default Optional<IngredientSupport> ingredients() {
    return Optional.empty();
  }

  /** A way to start a throwaway cluster, for plans that give no endpoints. */
  default Optional<LocalCluster> localCluster() {
    return Optional.empty();
  }

  /** A command that shows a row of a copy in the store's own tools, as a list of its words. */
  default Optional<List<String>> lookup(
      StoreSettings settings, String copy, long version, long key) {
    return Optional.empty();
  }

  /**
   * The size of a run.
   *
   * @param rate committed transfers a second, or 0 for as many as possible
   * @param history how long old versions must stay readable
   * @param workerNodes how many processes write, each with connections of its own
   * @param auditors how many processes read every copy
   * @param fees whether each transfer also pays a fee to a third account
   * @param legs the most that a payment without a fee has
   * @param currencies an account's currency is its number modulo this
   * @param holds whether transfers insert and delete rows, which count among the {@code accounts}
   * @param reads whether they depend on rows that they do not write
   */
  record Needs(
      long accounts,
      long rate,
      Duration duration,
      Duration history,
      int workerNodes,
      int auditors,
      boolean fees,
      int legs,
      int currencies,
      boolean holds,
      boolean reads) {
    /** With transfers between accounts alone. */
    public Needs(
        long accounts,
        long rate,
        Duration duration,
        Duration history,
        int workerNodes,
        int auditors,
        boolean fees) {
      this(accounts, rate, duration, history, workerNodes, auditors, fees, 2, 1, false, false);
    }

    /** With no fees. */
    public Needs(
        long accounts,
        long rate,
        Duration duration,
        Duration history,
        int workerNodes,
        int auditors) {
      this(accounts, rate, duration, history, workerNodes, auditors, false);
    }

    /** With one process of each kind. */
    public Needs(long accounts, long rate, Duration duration, Duration history) {
      this(accounts, rate, duration, history, 1, 1);
    }

    /** The most rows that one transaction reads and writes, with its receipt. */
    public int rows() {
      return 1 + Math.max(legs, fees || reads ? 3 : 0);
    }

    public Needs withAccounts(long other) {
      return new Needs(
          other,
          rate,
          duration,
          history,
          workerNodes,
          auditors,
          fees,
          legs,
          currencies,
          holds,
          reads);
    }
  }
}

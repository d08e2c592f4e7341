package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The faults that a campaign draws from. A move is a few faults, timed to meet at a bad moment. */
final class Moves {
  /** Actions that a store need not survive, so they are drawn only when asked for. */
  static final Set<String> ON_REQUEST = Set.of("wipe", "restore", "corrupt", "clock");

  private static final String LEADER = Plan.Fault.STORE_LEADER;
  private static final String STANDBYS = Plan.Fault.STORE_STANDBY;

  /** The processes of the store that hold its data: a real store's, or the reference store's. */
  static final String MEMBERS = "members";

  /**
   * One fault.
   *
   * @param after milliseconds from the fault before it in its move
   * @param lasts in milliseconds, before the draw stretches it; 0 for a failover
   * @param keys more of its keys
   */
  record Step(long after, String action, String target, long lasts, Map<String, String> keys) {
    Step(long after, String action, String target, long lasts) {
      this(after, action, target, lasts, Map.of());
    }

    /** Whether it leaves a standby that may need the leader in order to come back. */
    boolean unsettlesStandby() {
      return action.equals(Action.FAILOVER.verb())
          || (target.equals(STANDBYS) && action.equals(Action.KILL.verb()));
    }

    /** Whether a store that elects must replace its leader, if this lasts. */
    boolean deposes() {
      return target.equals(LEADER)
          && !keys.containsKey("shape")
          && Action.of(action).filter(known -> known.stops() || known.cuts()).isPresent();
    }
  }

  /**
   * A move, which is drawn in proportion to its weight.
   *
   * @param inTurn whether it is one of the few that seeds take in turn, so that none is left to
   *     luck
   */
  record Move(String name, int weight, boolean inTurn, List<Step> steps) {}

  private static final Map<String, String> ONE = Map.of("share", "1/100");

  private static final Step CHUNK = new Step(0, Action.MOVE_CHUNK.verb(), Servers.FIRST_ROUTER, 0);

  static final List<Move> ALL =
      List.of(
          inTurn("the leader is isolated", 3, new Step(0, "isolate", LEADER, 9000)),
          inTurn("the leader is killed", 2, new Step(0, "kill", LEADER, 2000)),
          inTurn(
              "the leader dies while the standbys are isolated",
              1,
              new Step(0, "isolate", STANDBYS, 3000),
              new Step(700, "kill", LEADER, 4000)),
          inTurn("the leader is paused", 1, new Step(0, "pause", LEADER, 3000)),
          inTurn(
              "the leader dies while it is ahead of the others",
              4,
              new Step(0, "slow", LEADER, 3000, Map.of("delay", "400ms")),
              new Step(1200, "kill", LEADER, 8000)),
          inTurn("the leader is cut off", 2, new Step(0, "partition", LEADER, 4000)),
          inTurn(
              "the leader dies while the standbys are paused",
              1,
              new Step(0, "pause", STANDBYS, 6000),
              new Step(3000, "kill", LEADER, 4000)),
          inTurn("the leader loses power", 3, new Step(0, "power-loss", LEADER, 1000)),
          move("every member loses power", 7, new Step(0, "power-loss", MEMBERS, 1000)),
          move("every member is killed", 3, new Step(0, "kill", MEMBERS, 1000)),
          move(
              "the leader is not heard",
              1,
              new Step(0, "partition", LEADER, 3000, Map.of("direction", "outbound"))),
          move(
              "the new leader dies in a failover",
              2,
              new Step(0, "failover", LEADER, 0),
              new Step(300, "kill", LEADER, 2000)),
          move(
              "the members die again just after a restart",
              3,
              new Step(0, "kill", MEMBERS, 1000),
              new Step(3500, "power-loss", MEMBERS, 1000)),
          move(
              "the leader loses power on a slow disk",
              1,
              new Step(0, "slow", LEADER, 1500, Map.of("what", "disk")),
              new Step(1000, "power-loss", LEADER, 1000)),
          move(
              "a member and the leader go down together",
              1,
              new Step(0, "kill", STANDBYS, 2000, ONE),
              new Step(200, "kill", LEADER, 2000)),
          move(
              "the leader and a third of the harness go down together",
              1,
              new Step(0, "kill", "harness", 2000, Map.of("share", "1/3")),
              new Step(50, "kill", LEADER, 2000)),
          move("a member is killed", 1, new Step(0, "kill", MEMBERS, 2000, ONE)),
          move("a standby is isolated", 1, new Step(0, "isolate", STANDBYS, 4000, ONE)),
          move(
              "the leader reaches only one other member",
              1,
              new Step(0, "isolate", LEADER, 4000, Map.of("shape", "bridge"))),
          move(
              "the members form a ring of majorities",
              1,
              new Step(0, "isolate", MEMBERS, 4000, Map.of("shape", "ring"))),
          move(
              "the leader's links flap",
              1,
              new Step(0, "isolate", LEADER, 5000, Map.of("shape", "flapping"))),
          move("a member is wiped", 3, new Step(0, "wipe", MEMBERS, 1000, ONE)),
          move("a member is restored", 3, new Step(0, "restore", MEMBERS, 1000, ONE)),
          move("a member's file is damaged", 3, new Step(0, "corrupt", MEMBERS, 1000, ONE)),
          move("the leader's clock jumps", 3, new Step(0, "clock", LEADER, 4000)));

  /** For a cluster that can be failed over but not killed, as on a managed service. */
  static final Move FAILOVER = move("the leader fails over", 2, new Step(0, "failover", LEADER, 0));

  /** A sharded store gets these too. There, the leader and the standbys are those of one shard. */
  static final List<Move> ON_SHARDS =
      List.of(
          move("a router is killed", 3, new Step(0, "kill", Servers.ROUTER, 2000, ONE)),
          move("a router is paused", 2, new Step(0, "pause", Servers.ROUTER, 4000, ONE)),
          move("every router is killed", 1, new Step(0, "kill", Servers.ROUTER, 1000)),
          move("a config server is killed", 1, new Step(0, "kill", Servers.CONFIG, 2000, ONE)),
          move(
              "the config servers are cut off", 2, new Step(0, "partition", Servers.CONFIG, 3000)));

  /** Each of its runs has one of these. */
  static final List<Move> OF_CHUNKS =
      List.of(
          move("a chunk moves", 2, CHUNK),
          move(
              "a shard's leader dies while a chunk moves",
              2,
              CHUNK,
              new Step(300, "kill", Plan.Fault.SHARD_LEADER, 2000)),
          move(
              "the config servers die while a chunk moves",
              1,
              CHUNK,
              new Step(300, "kill", Servers.CONFIG, 1000)));

  private Moves() {}

  /** How many moves the seeds take in turn. */
  static long turns() {
    return ALL.stream().filter(Move::inTurn).count();
  }

  /** One step of a rolling upgrade. */
  static Move upgrade(String member) {
    return move(member + " is upgraded", 1, new Step(0, Action.UPGRADE.verb(), member, 500));
  }

  /** An action of the plan's own. */
  static Move own(String action) {
    return move(action + " on a member", 3, new Step(0, action, MEMBERS, 2000, ONE));
  }

  private static Move move(String name, int weight, Step... steps) {
    return new Move(name, weight, false, List.of(steps));
  }

  private static Move inTurn(String name, int weight, Step... steps) {
    return new Move(name, weight, true, List.of(steps));
  }
}

package io.ledgerwatch.cli.hunt;

import java.util.List;
import java.util.Set;

/** The faults that a campaign draws from. A move is a few faults, timed to meet at a bad moment. */
final class Moves {
  /** Actions that a store need not survive, so they are drawn only when asked for. */
  static final Set<String> ON_REQUEST = Set.of("wipe", "restore", "corrupt", "clock");

  private static final String LEADER = "store-leader";

  /** The processes of the store that hold its data: a real store's, or the reference store's. */
  static final String MEMBERS = "members";

  /**
   * One fault.
   *
   * @param after milliseconds from the start of its move
   * @param lasts in milliseconds, before the draw stretches it; 0 for a failover
   * @param keys more of its keys, as TOML
   */
  record Step(long after, String action, String target, long lasts, String keys) {}

  /** A move, which is drawn in proportion to its weight. */
  record Move(String name, int weight, List<Step> steps) {}

  private static final String ONE = "share = '1/3'";

  static final List<Move> ALL =
      List.of(
          move("the leader loses power", 3, new Step(0, "power-loss", LEADER, 1000, "")),
          move("every member loses power", 5, new Step(0, "power-loss", MEMBERS, 1000, "")),
          move("the leader is killed", 2, new Step(0, "kill", LEADER, 2000, "")),
          move("every member is killed", 2, new Step(0, "kill", MEMBERS, 1000, "")),
          move("the leader is paused", 1, new Step(0, "pause", LEADER, 3000, "")),
          move("the leader is cut off", 2, new Step(0, "partition", LEADER, 4000, "")),
          move(
              "the leader is not heard",
              1,
              new Step(0, "partition", LEADER, 3000, "direction = 'outbound'")),
          move(
              "the leader dies while it is ahead of the others",
              4,
              new Step(0, "slow", LEADER, 1500, "delay = '400ms'"),
              new Step(1200, "kill", LEADER, 8000, "")),
          move(
              "the new leader dies in a failover",
              2,
              new Step(0, "failover", LEADER, 0, ""),
              new Step(300, "kill", LEADER, 2000, "")),
          move(
              "the members die again just after a restart",
              2,
              new Step(0, "kill", MEMBERS, 1000, ""),
              new Step(3500, "power-loss", MEMBERS, 1000, "")),
          move(
              "the leader loses power on a slow disk",
              1,
              new Step(0, "slow", LEADER, 1500, "what = 'disk'"),
              new Step(1000, "power-loss", LEADER, 1000, "")),
          move(
              "a member and the leader go down together",
              1,
              new Step(0, "kill", MEMBERS, 2000, ONE),
              new Step(200, "kill", LEADER, 2000, "")),
          move(
              "the leader and a third of the harness go down together",
              1,
              new Step(0, "kill", "harness", 2000, ONE),
              new Step(50, "kill", LEADER, 2000, "")),
          move("a member is killed", 1, new Step(0, "kill", MEMBERS, 2000, ONE)),
          move("a member is wiped", 3, new Step(0, "wipe", MEMBERS, 1000, ONE)),
          move("a member is restored", 3, new Step(0, "restore", MEMBERS, 1000, ONE)),
          move("a member's file is damaged", 3, new Step(0, "corrupt", MEMBERS, 1000, ONE)),
          move("the leader's clock jumps", 3, new Step(0, "clock", LEADER, 4000, "")));

  private Moves() {}

  private static Move move(String name, int weight, Step... steps) {
    return new Move(name, weight, List.of(steps));
  }
}

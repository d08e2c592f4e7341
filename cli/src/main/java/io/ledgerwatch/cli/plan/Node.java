package io.ledgerwatch.cli.plan;

import java.util.Locale;

/**
 * One process of a run.
 *
 * @param label its role as users see it; for a storage node that is the name of its copy
 * @param group nodes with the same group back each other up, and belong on different machines
 */
public record Node(String name, Role role, String label, String group) {
  /** The name of a real store's member, by the index of its endpoint. */
  public static String memberName(int index) {
    return Role.MEMBER.label() + "-" + (index + 1);
  }

  /** What a node runs. */
  public enum Role {
    AUDITOR,
    LOG,
    WORKER,
    COMMIT,
    STORAGE,
    GATEWAY,
    /** The copy that Ledgerwatch feeds from a real store's change stream. */
    FOLLOWER,
    /** Keeps the rows of a follower that is only a log of commits. */
    READER,
    /** A process of a real store: a member, or a throwaway cluster's own follower. */
    MEMBER;

    public boolean harness() {
      return this == AUDITOR || this == LOG || this == WORKER;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String side() {
    return role.harness() ? "harness" : "store";
  }

  /**
   * Whether it is one of the store's own servers, which {@code isolate} cuts off from each other.
   */
  public boolean inCluster() {
    return role == Role.COMMIT || role == Role.STORAGE || role == Role.MEMBER;
  }

  /** Whether it may be the store's leader. Of several commit groups, that is the first one's. */
  public boolean mayLeadStore() {
    return role == Role.MEMBER || (role == Role.COMMIT && group.equals(label));
  }

  /** Whether a fault with this target may draw this node. */
  boolean answersTo(String target) {
    return target.equals(name)
        || target.equals(label)
        || (role == Role.STORAGE && target.equals(role.label()))
        || (role == Role.MEMBER && Servers.isShard(label) && target.equals(role.label()))
        || target.equals(side());
  }
}

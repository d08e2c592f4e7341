package io.ledgerwatch.mariadb.cluster;

import java.util.List;
import java.util.Optional;

/**
 * Says which members may choose the next source, so that one of them has every acknowledged commit.
 *
 * <p>Such a commit is on the source's disk, and in the relay log of one replica. A restart drops a
 * relay log, so two members are not always enough: it takes the last source, or both replicas with
 * their relay logs. If neither is to be had, it takes every member that has any data.
 */
final class SourceElection {
  private static final int REPLICAS = 2;

  private SourceElection() {}

  /** What a member is known to hold. */
  enum Holds {
    /** It was the last source, and has not gone back. */
    EVERYTHING,
    /** It caught up with the last source, and has kept all that it has received since. */
    ITS_SHARE,
    UNKNOWN
  }

  /**
   * A member that answers.
   *
   * @param deposed whether it is the source that was given up, which may still be cut off
   */
  record Voter<M>(M member, Holds holds, boolean deposed) {}

  /** Those of whom the most advanced is to be promoted; none if that would not be safe yet. */
  static <M> List<M> candidates(List<Voter<M>> voters, long membersWithData, boolean semiSync) {
    List<Voter<M>> others = voters.stream().filter(voter -> !voter.deposed).toList();
    return Optional.of(others)
        .filter(some -> suffice(some, membersWithData, semiSync))
        .or(() -> Optional.of(voters).filter(all -> suffice(all, membersWithData, semiSync)))
        .orElse(List.of())
        .stream()
        .map(Voter::member)
        .toList();
  }

  private static <M> boolean suffice(List<Voter<M>> voters, long withData, boolean semiSync) {
    return voters.size() >= withData
        || voters.stream().anyMatch(voter -> voter.holds == Holds.EVERYTHING)
        || voters.stream().filter(voter -> !semiSync || voter.holds == Holds.ITS_SHARE).count()
            >= REPLICAS;
  }
}

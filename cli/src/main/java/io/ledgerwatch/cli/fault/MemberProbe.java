package io.ledgerwatch.cli.fault;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The control of a store whose members need not be the run's own processes, and must be asked. */
public interface MemberProbe extends StoreControl {
  /**
   * Nothing if a member does not answer, and otherwise a token that changes when it restarts, as
   * far as its adapter can tell.
   */
  Optional<String> life(String member);

  @Override
  default Optional<String> silent(List<String> members) {
    return members.stream().filter(member -> life(member).isEmpty()).findFirst();
  }

  /** The members that each hold a copy of their own, which falls behind when they are cut off. */
  default List<String> replicas() {
    return List.of();
  }

  /** The newest version of one of those, or nothing if it does not answer. */
  default Optional<Long> newest(String member) {
    return Optional.empty();
  }

  /** Whether the plan lists just one address, as it does for a service that hides its servers. */
  default boolean hasOneEndpoint() {
    return false;
  }

  /** How long it may take until another server leads. */
  default Duration failoverPatience() {
    return patience();
  }

  /** How long any other command's effect may take to show. */
  default Duration patience() {
    return Duration.ofSeconds(30);
  }
}

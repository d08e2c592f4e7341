package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.MemberInfo;
import java.util.List;
import java.util.Optional;

/** Sees to it that the copies of a run are different members of one cluster. */
public final class Identities {
  private Identities() {}

  /** Why these endpoints cannot be compared with each other, if they cannot. */
  static Optional<String> objection(List<MemberInfo> members) {
    for (int i = 0; i < members.size(); i++) {
      MemberInfo one = members.get(i);
      for (MemberInfo other : members.subList(i + 1, members.size())) {
        if (!one.cluster().equals(other.cluster())) {
          return Optional.of(
              "%s and %s are members of different clusters (%s and %s)"
                  .formatted(one.endpoint(), other.endpoint(), one.cluster(), other.cluster()));
        }
        if (one.identity().equals(other.identity())) {
          return Optional.of(
              "%s and %s are the same member (%s), which would be compared with itself"
                  .formatted(one.endpoint(), other.endpoint(), one.identity()));
        }
      }
    }
    return Optional.empty();
  }

  /** Why an endpoint is no single member, if answers that it gave together show that. */
  static Optional<String> balancing(List<MemberInfo> answers) {
    return answers.stream()
        .flatMap(
            one ->
                answers.stream()
                    .filter(
                        other ->
                            other.endpoint().equals(one.endpoint())
                                && !other.identity().equals(one.identity()))
                    .map(
                        other ->
                            "%s leads to several servers (%s, and %s); list each server itself, and no balancer. With a journal, a balancer over readers may be named in store.options.balanced_readers"
                                .formatted(one.endpoint(), one.identity(), other.identity())))
        .findFirst();
  }

  /** Whether one server answers in both lists. */
  public static boolean overlap(List<MemberInfo> some, List<MemberInfo> others) {
    return some.stream()
        .anyMatch(
            one ->
                others.stream()
                    .anyMatch(
                        other ->
                            one.cluster().equals(other.cluster())
                                && one.identity().equals(other.identity())));
  }
}

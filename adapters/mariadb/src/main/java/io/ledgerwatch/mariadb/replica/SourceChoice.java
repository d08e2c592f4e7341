package io.ledgerwatch.mariadb.replica;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which members a client writes to. Neither server has terms, and a source that was replaced comes
 * back writable. So a client counts the promotions that it sees, and goes by whom the replicas
 * follow. Thread-safe.
 */
public final class SourceChoice {
  /** After this, a silent source is taken for one that its operator gave up. */
  private static final Duration MEMORY = Duration.ofSeconds(30);

  private final List<Seen> members;
  private final LongSupplier nanoTime;
  private long terms;
  private @Nullable Seen source;

  private static final class Seen {
    /** Null while it does not answer. */
    @Nullable MemberRole role;

    boolean wasReadOnly;
    long answeredAt;
    long term;

    boolean is(Predicate<MemberRole> test) {
      return role != null && test.test(role);
    }

    boolean follows(Seen other) {
      return is(own -> other.is(own::follows));
    }
  }

  public SourceChoice(int members, LongSupplier nanoTime) {
    this.members = Stream.generate(Seen::new).limit(members).toList();
    this.nanoTime = nanoTime;
  }

  /** Takes a member's answer, or null if it gave none. */
  public synchronized void note(int member, @Nullable MemberRole role) {
    Seen seen = members.get(member);
    seen.role = role;
    if (role != null) {
      seen.term = !role.writable() ? 0 : seen.wasReadOnly ? ++terms : seen.term;
      seen.wasReadOnly = !role.writable();
      seen.answeredAt = nanoTime.getAsLong();
    }
  }

  /** None or one, but for a group, which itself keeps a deposed member from committing. */
  public synchronized List<Integer> writers() {
    List<Seen> able = members.stream().filter(this::mayLead).toList();
    if (able.stream().anyMatch(one -> one.is(MemberRole::inGroup))) {
      return able.stream().map(members::indexOf).toList();
    }
    Seen last = source;
    boolean lastIsSilent =
        last != null
            && last.role == null
            && nanoTime.getAsLong() - last.answeredAt < MEMORY.toNanos();
    Optional<Seen> best =
        able.stream()
            .filter(
                one ->
                    last == null
                        || one.term >= last.term
                        || (!able.contains(last) && (!lastIsSilent || followers(one) > 0)))
            .max(
                Comparator.comparingLong(this::followers)
                    .thenComparingLong(one -> one.term)
                    .thenComparingLong(one -> Objects.requireNonNull(one.role).executed().size()));
    best.filter(one -> !one.equals(last))
        .ifPresent(
            one -> {
              one.term = ++terms;
              source = one;
            });
    return best.map(members::indexOf).stream().toList();
  }

  private boolean mayLead(Seen member) {
    return member.is(MemberRole::writable)
        && members.stream()
            .noneMatch(other -> other.is(MemberRole::writable) && member.follows(other));
  }

  private long followers(Seen member) {
    return members.stream().filter(other -> other.follows(member)).count();
  }
}

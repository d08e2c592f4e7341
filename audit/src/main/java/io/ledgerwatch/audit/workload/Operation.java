package io.ledgerwatch.audit.workload;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.LongLongConsumer;

/**
 * The shape of a transfer: which accounts it changes, and by how much. A plain one has a debit and
 * a credit. A fee adds a second credit, a payment may have {@link #further} legs in place of a fee,
 * and a repeat of an earlier transfer has no leg at all. No two legs have one account, and none is
 * for nothing.
 *
 * <p>Only this package and the stored formats read {@link #from}, {@link #to}, {@link #feeAccount},
 * {@link #fee}, {@link #back} and {@link #further}. A check asks for the legs, and so holds for any
 * shape.
 */
public interface Operation {
  int MOST_LEGS = 8;

  long from();

  long to();

  /** What {@link #to} gets, apart from any fee; 0 in a repeat. */
  long amount();

  /** It may be {@link #from} or {@link #to}. */
  long feeAccount();

  /** What {@link #from} pays to {@link #feeAccount} besides; 0 for no fee. */
  long fee();

  /** In a repeat, how many sequence numbers before it its original is; otherwise 0. */
  long back();

  /** The legs after the first two. {@link #from} pays whatever makes all legs sum to zero. */
  List<Leg> further();

  /** The money that it moves: the sum of its credits, in whichever currencies. */
  default long moved() {
    long moved = amount() + fee();
    for (int i = 0; i < further().size(); i++) {
      moved += Math.max(0, further().get(i).by());
    }
    return moved;
  }

  default boolean repeats() {
    return back() != 0;
  }

  /** Whether it has no fee and no further leg, and is no repeat. */
  default boolean plain() {
    return (fee() | back()) == 0 && further().isEmpty();
  }

  default int legs() {
    if (amount() == 0) {
      return 0;
    }
    if (fee() == 0) {
      return 2 + further().size();
    }
    return feeAccount() == from() || feeAccount() == to() ? 2 : 3;
  }

  /** A debit comes first, and then a credit. */
  default long account(int leg) {
    return switch (leg) {
      case 0 -> from();
      case 1 -> to();
      default -> fee() == 0 ? further().get(leg - 2).account() : feeAccount();
    };
  }

  default List<Long> accounts() {
    return IntStream.range(0, legs()).mapToObj(this::account).toList();
  }

  /** The accounts that it takes money from. */
  default List<Long> debited() {
    return accounts().stream().filter(account -> move(account) < 0).toList();
  }

  /** The accounts that it gives money to. */
  default List<Long> credited() {
    return accounts().stream().filter(account -> move(account) > 0).toList();
  }

  /** The payer and then the payee. A repeat has those of its original, though it has no legs. */
  default List<Long> parties() {
    return List.of(from(), to());
  }

  /** Whether some workload could draw it, with any seed and any bank. */
  default boolean isWellFormed() {
    return from() != to();
  }

  /** What it moves, in words, such as {@code "5 from account 1 to account 2"}. */
  default String describe() {
    if (!further().isEmpty()) {
      return accounts().stream()
          .map(
              account ->
                  "%d %s account %d"
                      .formatted(
                          Math.abs(move(account)), move(account) < 0 ? "from" : "to", account))
          .collect(Collectors.joining(", "));
    }
    String payment = "%d from account %d to account %d".formatted(amount(), from(), to());
    return fee() == 0
        ? payment
        : "%s, with a fee of %d to account %d".formatted(payment, fee(), feeAccount());
  }

  /** By how much it changes an account. */
  default long move(long account) {
    long move =
        (account == to() ? amount() : 0)
            + (account == feeAccount() ? fee() : 0)
            - (account == from() ? amount() + fee() : 0);
    for (int i = 0; i < further().size(); i++) {
      Leg leg = further().get(i);
      move += (account == leg.account() ? leg.by() : 0) - (account == from() ? leg.by() : 0);
    }
    return move;
  }

  /** Gives each leg's account, with its {@link #move}. */
  default void forEachLeg(LongLongConsumer each) {
    for (int leg = 0, legs = legs(); leg < legs; leg++) {
      each.accept(account(leg), move(account(leg)));
    }
  }
}

package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.harness.facts.SurvivingSlots;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed transfers of the intent log that the surviving side lacks. No worker writes over a
 * slot that has lost a transfer, so its slots show this even after the run.
 *
 * <p>The list is called whole only if it agrees with the audit's count on the number and on the
 * money. It leaves out a payment that may have survived.
 *
 * @param shortfall null if the list is whole
 */
record LackedTransfers(List<Transfer> transfers, @Nullable String shortfall) {
  /** It bounds the launcher's memory. */
  static final int MOST = 1_000_000;

  /** Gives every retained transfer to a sink, each time that it is asked. */
  interface Log {
    void read(Consumer<Transfer> sink) throws IOException;
  }

  /** How many transfers a list would have, and their money. */
  private static final class Totals {
    long transfers;
    long amount;

    void add(Transfer transfer) {
      transfers++;
      amount = Math.min(amount, Long.MAX_VALUE - transfer.moved()) + transfer.moved();
    }

    boolean agreeWith(Finding.Lost counted) {
      return transfers == counted.transfers() && amount == counted.amount();
    }
  }

  /**
   * From the slots that the audit counted with. Empty if it kept none, or has counted otherwise.
   */
  static Optional<LackedTransfers> asCounted(Log log, SurvivingSlots slots, Finding.Lost counted)
      throws IOException {
    if (slots.equals(SurvivingSlots.NONE)) {
      return Optional.empty();
    }
    return Optional.of(list(log, slots::lack, counted))
        .filter(list -> !counted.exact() || list.transfers.size() <= counted.transfers());
  }

  /**
   * From the slots as they are now.
   *
   * @param members those of the surviving side that answered
   * @param allAnswered whether no member was out of reach. Otherwise these may only be behind it
   */
  static LackedTransfers of(
      Log log, List<Present> members, boolean allAnswered, int slots, Finding.Lost counted)
      throws IOException {
    if (members.isEmpty()) {
      return new LackedTransfers(
          List.of(), "No member of the surviving side could be read when the run ended.");
    }
    ToLongFunction<TransferId> holders =
        id -> members.stream().filter(one -> one.reached(id, slots) > id.sequence()).count();
    List<Totals> byHolders = Stream.generate(Totals::new).limit(members.size()).toList();
    // With no heartbeat lost, nothing says which members went back, so each number of them is
    // tried.
    log.read(
        transfer -> {
          if (transfer.outcome() == Outcome.COMMITTED) {
            byHolders.stream()
                .skip(holders.applyAsLong(TransferId.of(transfer)))
                .forEach(totals -> totals.add(transfer));
          }
        });
    OptionalInt agreeing =
        IntStream.range(0, members.size())
            .filter(most -> byHolders.get(most).agreeWith(counted))
            .findFirst();
    if (agreeing.isEmpty() && !allAnswered) {
      return new LackedTransfers(
          List.of(),
          "A member that was out of reach when the run ended may have what the others lacked.");
    }
    return list(log, id -> holders.applyAsLong(id) <= agreeing.orElse(0), counted);
  }

  private static LackedTransfers list(Log log, Predicate<TransferId> lacked, Finding.Lost counted)
      throws IOException {
    List<Transfer> lost = new ArrayList<>();
    Totals totals = new Totals();
    log.read(
        transfer -> {
          if (transfer.outcome() == Outcome.COMMITTED && lacked.test(TransferId.of(transfer))) {
            totals.add(transfer);
            if (lost.size() < MOST) {
              lost.add(transfer);
            }
          }
        });
    if (totals.transfers > MOST) {
      return new LackedTransfers(lost, "No list has more.");
    }
    if (!totals.agreeWith(counted)) {
      return new LackedTransfers(
          lost,
          "The audit counted %s%s. Listed are those in the retained intent log that the surviving side was seen to lack."
              .formatted(counted.exact() ? "" : "at least ", Words.count(counted.transfers())));
    }
    return new LackedTransfers(
        lost, counted.exact() ? null : "The audit could not rule out that more were lost.");
  }
}

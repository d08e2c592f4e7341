package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The committed transfers of the intent log that the members lack. No worker writes over a slot
 * that has lost a transfer, so the members' slots show this even after the run.
 *
 * <p>The audit only counts a loss. This list is made apart from that count, and is called whole
 * only if the two agree on the number and on the money.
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

  static LackedTransfers of(Log log, List<Present> members, int slots, Finding.Lost counted)
      throws IOException {
    if (members.isEmpty()) {
      return new LackedTransfers(List.of(), "No member could be read when the run ended.");
    }
    ToIntFunction<Transfer> holders =
        transfer -> {
          TransferId id = TransferId.of(transfer);
          return transfer.outcome() != Outcome.COMMITTED
              ? members.size()
              : (int)
                  members.stream().filter(one -> one.reached(id, slots) > id.sequence()).count();
        };
    long[] transfers = new long[members.size() + 1];
    long[] amounts = new long[members.size() + 1];
    log.read(
        transfer -> {
          // After a failover the store has lost what most members lack, though an old leader has
          // it.
          for (int most = holders.applyAsInt(transfer); most < members.size(); most++) {
            transfers[most]++;
            amounts[most] =
                Math.min(amounts[most], Long.MAX_VALUE - transfer.moved()) + transfer.moved();
          }
        });
    int agreeing = 0;
    while (agreeing < members.size()
        && (transfers[agreeing] != counted.transfers() || amounts[agreeing] != counted.amount())) {
      agreeing++;
    }
    int mostHolders = agreeing % members.size();
    List<Transfer> lost = new ArrayList<>();
    log.read(
        transfer -> {
          if (lost.size() < MOST && holders.applyAsInt(transfer) <= mostHolders) {
            lost.add(transfer);
          }
        });
    if (transfers[mostHolders] > MOST) {
      return new LackedTransfers(lost, "No list has more.");
    }
    if (agreeing == members.size()) {
      return new LackedTransfers(
          lost,
          "The audit counted %s%s. Listed are those in the retained intent log that no member in reach had when the run ended."
              .formatted(counted.exact() ? "" : "at least ", Words.count(counted.transfers())));
    }
    return new LackedTransfers(
        lost, counted.exact() ? null : "The audit could not rule out that more were lost.");
  }
}

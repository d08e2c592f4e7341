package io.ledgerwatch.audit.capture;

import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.workload.Bank;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Everything that the checks need from one piece, or from several added together.
 *
 * @param rows of a snapshot, its account rows; of history, the account rows that it added less
 *     those that it replaced. So a snapshot plus the history after it equals the next snapshot
 * @param weight the same for the {@link Weights} of the balances
 * @param unreceipted the weight of each position's changes to balances, less what its receipts say
 * @param surplus the changes to balances, less the legs of the receipts. It shows a write that
 *     moves nothing
 * @param transfers the receipts, with no positions
 * @param placed the fingerprint of the receipts, fences and markers, with their positions
 * @param malformed how many rows are no balance of a real account, or no receipt
 * @param watched each {@link Watched#state} that a change to a watched account left or reached
 * @param streams how many receipts each stream has
 * @param slots the slots and markers
 * @param mix the operations besides plain transfers
 */
public record PieceTally(
    Tally rows,
    long weight,
    long unreceipted,
    long surplus,
    Tally transfers,
    long placed,
    long malformed,
    Set<Long> watched,
    Map<Long, Long> streams,
    SlotTally slots,
    MixTally mix) {
  public static final PieceTally ZERO =
      new PieceTally(
          Tally.ZERO, 0, 0, 0, Tally.ZERO, 0, 0, Set.of(), Map.of(), SlotTally.ZERO, MixTally.ZERO);

  public PieceTally plus(PieceTally other) {
    Map<Long, Long> receipts = new HashMap<>(streams);
    other.streams.forEach((stream, count) -> receipts.merge(stream, count, Long::sum));
    return new PieceTally(
        rows.plus(other.rows),
        Weights.plus(weight, other.weight),
        Weights.plus(unreceipted, other.unreceipted),
        surplus + other.surplus,
        transfers.plus(other.transfers),
        placed + other.placed,
        malformed + other.malformed,
        Stream.concat(watched.stream(), other.watched.stream()).collect(Collectors.toSet()),
        receipts,
        slots.plus(other.slots),
        mix.plus(other.mix));
  }

  public PieceTally with(SlotTally other) {
    return new PieceTally(
        rows,
        weight,
        unreceipted,
        surplus,
        transfers,
        placed,
        malformed,
        watched,
        streams,
        other,
        mix);
  }

  /** The commit check, for the whole history of one copy in a window. */
  public boolean commitsMatchReceipts() {
    return malformed == 0 && unreceipted == 0 && surplus <= 0;
  }

  /** The total check, for a whole snapshot of one copy. */
  public boolean conserves(Bank bank) {
    return malformed == 0 && bank.conserves(rows.count(), rows.sum());
  }
}

package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds one snapshot of a copy against its own slots. */
public record CopyStateSearch(Bank bank, Unverified log, Present copy) {
  private static final int MAX_BALANCES = 32;
  private static final int MAX_SKIPPED = 1000;

  /** The aborted transfers that the copy has, by its slots or by its tail. */
  public CopyStateMismatch.@Nullable Kept kept(HistoryTail tail) {
    Map<TransferId, Long> positions = tail.receipts();
    List<Unverified.Logged> kept =
        log.all()
            .filter(one -> IntentLogReader.Outcomes.isAborted(one.state()))
            .filter(one -> log.isIn(copy, one) || positions.containsKey(one.id()))
            .toList();
    boolean placed = kept.stream().allMatch(one -> positions.containsKey(one.id()));
    return kept.stream()
        .min(Comparator.comparingLong(one -> positions.getOrDefault(one.id(), 0L)))
        .map(
            first ->
                new CopyStateMismatch.Kept(
                    log.transfer(first),
                    placed ? positions.getOrDefault(first.id(), 0L) : 0,
                    kept.size()))
        .orElse(null);
  }

  /**
   * The first committed transfers that the copy lacks, though it has a later one.
   *
   * @param order a member's history, which places those that no reply has
   * @param byReplies whether the versions in replies are the members' positions
   */
  public List<Transfer> skipped(HistoryTail order, boolean byReplies) {
    Map<TransferId, Long> listed = order.receipts();
    List<Unverified.Logged> placed =
        log.all()
            .filter(
                one ->
                    one.state() != IntentLogReader.Outcomes.OPEN
                        && !IntentLogReader.Outcomes.isAborted(one.state()))
            .map(
                one ->
                    new Unverified.Logged(
                        one.id(),
                        one.state(),
                        listed.getOrDefault(one.id(), byReplies ? one.position() : 0)))
            .filter(one -> one.position() > 0)
            .toList();
    long last =
        placed.stream()
            .filter(one -> log.isIn(copy, one))
            .mapToLong(Unverified.Logged::position)
            .max()
            .orElse(0);
    return placed.stream()
        .filter(one -> one.position() < last && !log.isIn(copy, one))
        .sorted(Comparator.comparingLong(Unverified.Logged::position))
        .limit(MAX_SKIPPED)
        .map(log::transfer)
        .toList();
  }

  /**
   * The first accounts that are not the verified snapshot plus the transfers that the copy holds.
   * With no such snapshot, only rows that are missing, extra or no balance are found.
   */
  public List<CopyStateMismatch.Balance> wrongBalances(Optional<Capture> verified) {
    return wrongBalances(
        verified.filter(any -> log.canTell(copy)),
        log.keptBy(copy).map(Transfer::receipt),
        MAX_BALANCES);
  }

  /** Holds the weight of all balances against the verified one. Null while that cannot be done. */
  public CopyStateMismatch.@Nullable Weighing weigh(long verified, long weight) {
    long key = Hash.key(bank.seed());
    long expected =
        log.keptBy(copy)
            .mapToLong(one -> Weights.move(0, key, one.receipt()))
            .reduce(verified, Weights::plus);
    return log.canTell(copy) ? new CopyStateMismatch.Weighing(expected, weight) : null;
  }

  /** The same as {@link #wrongBalances(Optional)}, for any moves since the snapshot. */
  List<CopyStateMismatch.Balance> wrongBalances(
      Optional<Capture> verified, Stream<Receipt> moves, int most) {
    int accounts = Math.toIntExact(bank.size());
    long[] was = new long[accounts];
    Arrays.fill(was, Decimal.MALFORMED);
    long[] moved = new long[accounts];
    if (verified.isPresent()) {
      for (Rows page : verified.get().rows()) {
        for (int i = 0; i < page.size(); i++) {
          was[(int) page.keys().get(i)] = Decimal.read(page.values(), i);
        }
      }
      moves.forEach(one -> one.forEachLeg((account, by) -> moved[(int) account] += by));
    }
    NavigableMap<Long, CopyStateMismatch.Balance> wrong = new TreeMap<>();
    BitSet missing = new BitSet();
    missing.set(0, accounts);
    for (Rows page : copy.accounts()) {
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        long is = Decimal.read(page.values(), i);
        boolean right = key < accounts && is != Decimal.MALFORMED;
        if (key < accounts) {
          missing.clear((int) key);
          right &= was[(int) key] == Decimal.MALFORMED || is == was[(int) key] + moved[(int) key];
        }
        if (!right && wrong.size() < most) {
          wrong.put(key, balance(key, was, moved, Text.of(page.values(), i)));
        }
      }
    }
    missing.stream()
        .limit(most)
        .forEach(key -> wrong.put((long) key, balance(key, was, moved, null)));
    return wrong.values().stream().limit(most).toList();
  }

  private static CopyStateMismatch.Balance balance(
      long key, long[] was, long[] moved, @Nullable String is) {
    return key >= was.length || was[(int) key] == Decimal.MALFORMED
        ? new CopyStateMismatch.Balance(key, null, 0, is)
        : new CopyStateMismatch.Balance(key, Long.toString(was[(int) key]), moved[(int) key], is);
  }
}

package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Gets back the row of a sound snapshot that nobody has kept, and that has been damaged since. The
 * tallies of that snapshot and of a second reading differ by that row alone: the weights tell which
 * it is, the sums what it held, and the fingerprints that nothing else has changed.
 */
public record Mending(Bank bank, PieceTally sound, PieceTally again) {

  /** The one account that would explain the difference. It tries each, in a few nanoseconds. */
  public OptionalLong account() {
    long key = Hash.key(bank.seed());
    long lost = lost();
    return LongStream.range(0, lost == 0 ? 0 : bank.size())
        .filter(
            account -> Weights.add(again.weight(), Hash.mix(key, account), lost) == sound.weight())
        .findFirst();
  }

  /** That account as the sound snapshot had it, given its rows in the second reading. */
  public Optional<Capture> row(long account, Capture read) {
    Tally wrong = tally(read);
    Rows row = new Rows(0, 1);
    row.add(account, Decimal.bytes(wrong.sum() + lost()));
    Capture mended = new Capture(List.of(row), List.of());
    return Optional.of(mended)
        .filter(any -> again.rows().plus(tally(mended)).equals(sound.rows().plus(wrong)));
  }

  private long lost() {
    return sound.rows().sum() - again.rows().sum();
  }

  private Tally tally(Capture capture) {
    Tallier tallier = new Tallier(bank);
    capture.rows().forEach(tallier::add);
    return tallier.result().rows();
  }
}

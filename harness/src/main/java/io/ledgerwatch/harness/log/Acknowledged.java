package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The running total of the commits that the store acknowledged in one stream. The difference of two
 * totals counts a loss without reading the records between them.
 *
 * @param highest the highest position in any reply
 * @param lastSequence the highest sequence number among them
 * @param latestSequence that of the one that committed last, as far as replies tell
 * @param earliest the one with the lowest position, or the first logged if replies carry none
 */
record Acknowledged(
    long transfers,
    BigInteger amount,
    long highest,
    long lastSequence,
    long latestSequence,
    @Nullable Transfer earliest) {
  static final Acknowledged NONE = new Acknowledged(0, BigInteger.ZERO, 0, 0, 0, null);

  static Acknowledged read(In in) {
    long transfers = in.unsigned();
    return transfers == 0
        ? NONE
        : new Acknowledged(
            transfers,
            new BigInteger(in.bytes()),
            in.unsigned(),
            in.unsigned(),
            in.unsigned(),
            Codec.transfer(in));
  }

  void write(Out out) {
    out.unsigned(transfers);
    if (earliest != null) {
      out.bytes(amount.toByteArray())
          .unsigned(highest)
          .unsigned(lastSequence)
          .unsigned(latestSequence);
      Codec.writeTransfer(earliest, out);
    }
  }

  /** Adds up commits without making an object for each. */
  static final class Builder {
    private long transfers;
    private BigInteger carried;
    private long amount;
    private long highest;
    private long lastSequence;
    private long latestSequence;
    private @Nullable Transfer earliest;

    Builder(Acknowledged start) {
      transfers = start.transfers;
      carried = start.amount;
      highest = start.highest;
      lastSequence = start.lastSequence;
      latestSequence = start.latestSequence;
      earliest = start.earliest;
    }

    void add(Transfer commit) {
      if (amount > Long.MAX_VALUE - commit.amount()) {
        carried = carried.add(BigInteger.valueOf(amount));
        amount = 0;
      }
      transfers++;
      amount += commit.amount();
      if (commit.version() >= highest || commit.version() == 0) {
        latestSequence = commit.sequence();
      }
      highest = Math.max(highest, commit.version());
      lastSequence = Math.max(lastSequence, commit.sequence());
      if (earliest == null || (commit.version() > 0 && commit.version() < earliest.version())) {
        earliest = commit;
      }
    }

    Acknowledged build() {
      BigInteger sum = carried.add(BigInteger.valueOf(amount));
      return new Acknowledged(transfers, sum, highest, lastSequence, latestSequence, earliest);
    }
  }
}

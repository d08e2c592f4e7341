package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;

/** Adds up the pages of one piece. No row can make it throw. */
public final class Tallier {
  private final Bank bank;
  private final long hashKey;
  private final Watched watched;
  private final Set<Long> states = new HashSet<>();

  private final Tally.Builder rows = new Tally.Builder();
  private final Tally.Builder transfers = new Tally.Builder();
  private final Long2LongCounterMap streams = new Long2LongCounterMap(0);
  private final Weights.Sum weight = new Weights.Sum();
  private final Weights.Sum unreceipted = new Weights.Sum();
  private final MixTally.Builder mix;
  private long surplus;
  private long placed;
  private long malformed;

  public Tallier(Bank bank) {
    this(bank, Watched.NONE);
  }

  public Tallier(Bank bank, Watched watched) {
    this.watched = watched;
    this.bank = bank;
    this.hashKey = Hash.key(bank.seed());
    mix = new MixTally.Builder(bank);
  }

  /** A range of the bank as it opens. */
  public static PieceTally opening(Bank bank, KeyRange range) {
    Tallier tallier = new Tallier(bank);
    for (long account = range.from(); account < bank.endIn(range); ) {
      Values balance = new Values(1);
      balance.add(Decimal.bytes(bank.openingBalance(account)));
      for (long end = Math.min(bank.endOfEqualOpening(account), range.to()); account < end; ) {
        tallier.addRow(account++, balance, 0);
      }
    }
    return tallier.result();
  }

  /**
   * The {@link PieceTally#rows} of a capture, in parts.
   *
   * @param starts the first key of each part, in order; the last part ends at {@code end}
   */
  public static List<Tally> parts(Bank bank, Capture capture, long[] starts, long end) {
    List<Tallier> parts = Stream.generate(() -> new Tallier(bank)).limit(starts.length).toList();
    KeyRange range = new KeyRange(starts[0], end);
    Rows rows = capture.rowsIn(range);
    for (int i = 0; i < rows.size(); i++) {
      parts.get(part(starts, rows.keys().get(i))).addRow(rows.keys().get(i), rows.values(), i);
    }
    Changes changes = capture.changesIn(range);
    for (int i = 0; i < changes.size(); i++) {
      parts.get(part(starts, changes.keys().get(i))).addChange(changes, i);
    }
    return parts.stream().map(part -> part.rows.build()).toList();
  }

  /** The tally of each slice of some history. */
  public static List<PieceTally> slices(Bank bank, Capture history, Versions versions) {
    List<Tallier> slices = Stream.generate(() -> new Tallier(bank)).limit(Versions.SLICES).toList();
    for (Changes page : history.changes()) {
      for (int i = 0; i < page.size(); i++) {
        slices.get(versions.slice(page.versions().get(i))).add(page, i);
      }
    }
    return slices.stream().map(Tallier::result).toList();
  }

  /**
   * The fingerprint of {@link PieceTally#transfers}, if no receipt in the page is malformed. It
   * reads no number, and so costs a small part of a tally.
   */
  public static long transfersFingerprint(Bank bank, Changes page) {
    long hashKey = Hash.key(bank.seed());
    long fingerprint = 0;
    for (int i = 0; i < page.size(); i++) {
      if (Keys.table(page.keys().get(i)) == Keys.RECEIPTS
          && !Receipt.endsLikeAFence(page.after(), i)) {
        fingerprint += transferHash(hashKey, page, i);
      }
    }
    return fingerprint;
  }

  /** A receipt has only one text, so the text can stand for it. */
  private static long transferHash(long hashKey, Changes page, int i) {
    return Hash.mix(Hash.mix(hashKey, page.keys().get(i)), page.after(), i);
  }

  /** Adds a page of account rows. */
  public void add(Rows page) {
    for (int i = 0; i < page.size(); i++) {
      addRow(page.keys().get(i), page.values(), i);
    }
  }

  /** The same, for a caller that has {@link Decimal#readAll read} their balances. */
  public void add(Rows page, long[] balances) {
    for (int i = 0; i < page.size(); i++) {
      addRow(page.keys().get(i), balances[i], page.values(), i);
    }
  }

  /** Adds a page of changes to any table. */
  public void add(Changes page) {
    for (int i = 0; i < page.size(); i++) {
      add(page, i);
    }
  }

  private void add(Changes page, int i) {
    int table = Keys.table(page.keys().get(i));
    if (table == Keys.ACCOUNTS) {
      addChange(page, i);
    } else if (table == Keys.RECEIPTS) {
      addReceipt(page, i);
    } else {
      place(page, i);
    }
  }

  public PieceTally result() {
    Map<Long, Long> receipts = new HashMap<>();
    streams.forEach(receipts::put);
    return new PieceTally(
        rows.build(),
        weight.value(),
        unreceipted.value(),
        surplus,
        transfers.build(),
        placed,
        malformed,
        states,
        receipts,
        SlotTally.ZERO,
        mix.build());
  }

  private static int part(long[] starts, long key) {
    int at = Arrays.binarySearch(starts, key);
    return at >= 0 ? at : -at - 2;
  }

  private void addRow(long key, Values values, int i) {
    addRow(key, Decimal.read(values, i), values, i);
  }

  private void addRow(long key, long number, Values values, int i) {
    long account = Hash.mix(hashKey, key);
    long balance = balance(key, number);
    rows.add(balance, rowHash(account, number, values, i));
    weight.add(account, balance);
    mix.addRow(key, balance);
  }

  private void addChange(Changes page, int i) {
    long key = page.keys().get(i);
    long account = Hash.mix(hashKey, key);
    long before = Decimal.read(page.before(), i);
    long after = Decimal.read(page.after(), i);
    long was = balance(key, before);
    long is = balance(key, after);
    if (!page.before().isAbsent(i)) {
      rows.remove(was, rowHash(account, before, page.before(), i));
    }
    if (!page.after().isAbsent(i)) {
      rows.add(is, rowHash(account, after, page.after(), i));
    }
    weight.add(account, is - was);
    move(account, page.versions().get(i), is - was);
    surplus += bank.terms().custom() ? 0 : 1;
    if (watched.has(key)) {
      states.add(Watched.state(key, was));
      states.add(Watched.state(key, is));
    }
  }

  /** A number has only one text, so it can stand for that. */
  private static long rowHash(long account, long number, Values values, int i) {
    return number == Decimal.MALFORMED ? Hash.mix(~account, values, i) : Hash.mix(account, number);
  }

  private void addReceipt(Changes page, int i) {
    Receipt receipt = Receipt.read(page.after(), i);
    if (receipt == null) {
      malformed++;
    } else if (receipt.fences()) {
      place(page, i);
    } else {
      long position = page.versions().get(i);
      addLegs(receipt, position);
      long hash = transferHash(hashKey, page, i);
      transfers.add(receipt.amount(), hash);
      placed += Hash.mix(hash, position);
      long stream = Streams.ofSlotKey(page.keys().get(i));
      streams.addAndGet(stream, 1);
      mix.addReceipt(receipt, stream, position);
    }
  }

  private void addLegs(Receipt receipt, long position) {
    int legs = receipt.legs();
    surplus -= legs;
    for (int leg = 0; leg < legs; leg++) {
      long account = receipt.account(leg);
      move(Hash.mix(hashKey, account), position, -receipt.move(account));
    }
  }

  private void place(Changes page, int i) {
    placed +=
        Hash.mix(
            Hash.mix(Hash.mix(hashKey, page.keys().get(i)), page.versions().get(i)),
            page.after(),
            i);
  }

  private void move(long account, long position, long amount) {
    unreceipted.add(Hash.mix(account, position), amount);
  }

  private long balance(long account, long balance) {
    if (!bank.allows(account, balance)) {
      malformed++;
      return 0;
    }
    return balance;
  }
}

package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.sim.engine.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A team's own function and checks, in a {@link Cluster}. Its tables are the cluster's log. */
public final class Teller {
  /** Calls that come within this time of each other overlap, unless they came in one batch. */
  private static final long OVERLAP_NANOS = 10 * World.MILLISECOND;

  /** What a function can get wrong. */
  public enum Flaw {
    MISSING_LOCK(Kind.WRONG_AMOUNT),
    FEE_NOT_CREDITED(Kind.MISSING_LEG),
    NO_KEY(Kind.REPEATED_COMMIT),
    CHECK_THEN_INSERT(Kind.REPEATED_COMMIT),
    KEY_EXPIRES(Kind.REPEATED_COMMIT),
    LOST_ENTRY(Kind.FAILED_CHECK);

    public final Kind kind;

    Flaw(Kind kind) {
      this.kind = kind;
    }
  }

  /** A call that moved money, or that a flaw struck. */
  record Call(String id, Transactions batch, long at, boolean flawed) {}

  private final Cluster cluster;

  /** Null while the function is sound. */
  public Flaw flaw;

  /** Whether the function forgets to look at the overdraft limit. */
  public boolean lendsTooMuch;

  /** How long a query takes. */
  public long queryNanos;

  /** A member whose queries end in an error. */
  public String failingOn;

  /** For each member that has lost an entry by itself, the version that it had then. */
  public final Map<String, Long> damaged = new HashMap<>();

  /** Whether the store declares the ledger's tables, so that the members are compared. */
  public boolean showsTables;

  /** How many entries another program has written by now. */
  public LongSupplier strangersEntries = () -> 0;

  Teller(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The commits that the flaw has struck, in order. */
  public List<Commit> struck() {
    return cluster.log.stream().filter(one -> one.call != null && one.call.flawed).toList();
  }

  /** Adds the function's writes to a receipt, and commits them. Null if it is all rolled back. */
  Commit pay(Transactions batch, Payment payment, List<Commit.Write> receipt) {
    long now = cluster.world.nowNanos();
    Call earlier =
        cluster.log.stream()
            .map(one -> one.call)
            .filter(one -> one != null && one.id.equals(payment.id()))
            .findFirst()
            .orElse(null);
    boolean moves = earlier == null || overlooks(earlier, batch, now);
    boolean overdraws = spendable(payment.source()) < payment.amount() + payment.fee();
    Payment.Original original = payment.original();
    if (original != null && !original.value().equals(value(original.key(), List.of()))) {
      cluster.world.mark("a repeat without its original");
      return null;
    } else if (moves ? overdraws && !lendsTooMuch : cluster.world.chance(0.2)) {
      return null;
    }
    boolean threeLegs =
        payment.fee() > 0
            && payment.feeAccount() != payment.source()
            && payment.feeAccount() != payment.target();
    boolean uncredited = flaw == Flaw.FEE_NOT_CREDITED && threeLegs;
    // It locks a row by writing it, and debits the fee by itself.
    List<Commit.Write> writes = new ArrayList<>();
    add(payment.source(), 0, writes);
    if (moves) {
      add(payment.source(), -payment.amount(), writes);
      add(payment.source(), -payment.fee(), writes);
      add(payment.target(), payment.amount() + (flaw == Flaw.MISSING_LOCK ? 1 : 0), writes);
      if (payment.fee() > 0 && !uncredited) {
        add(payment.feeAccount(), payment.fee(), writes);
      }
    } else {
      cluster.world.mark(
          now - earlier.at < OVERLAP_NANOS ? "an overlapping repeat" : "a late repeat");
    }
    if (balance(payment.source(), writes) < 0) {
      cluster.world.mark("an overdraft");
    }
    writes.addAll(receipt);
    Commit commit = cluster.take(writes);
    boolean flawed =
        earlier != null
            || overdraws
            || uncredited
            || flaw == Flaw.MISSING_LOCK
            || flaw == Flaw.LOST_ENTRY;
    commit.call = moves ? new Call(payment.id(), batch, now, flawed) : null;
    return commit;
  }

  /** The payments whose entries do not balance, in a snapshot of a member. */
  CheckRows query(String copy, long version) {
    if (copy.equals(failingOn)) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "division by zero");
    }
    List<List<String>> rows = new ArrayList<>();
    struck().stream()
        .filter(one -> one.version <= version)
        .forEach(one -> rows.add(List.of(one.call.id)));
    if (version >= damaged.getOrDefault(copy, Long.MAX_VALUE)
        || cluster.copy(copy).value(cluster.bank.accounts() - 1) == null) {
      rows.add(Collections.singletonList(null));
    }
    return new CheckRows(List.of("tx"), rows, false);
  }

  /** The ledger's one table, which has an entry for each payment, in a snapshot of a member. */
  TableDigests digests(String copy, long version) {
    if (copy.equals(failingOn)) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "permission denied");
    }
    long paid =
        cluster.log.stream().filter(one -> one.call != null && one.version <= version).count();
    long entries =
        paid
            - (version >= damaged.getOrDefault(copy, Long.MAX_VALUE) ? 1 : 0)
            + strangersEntries.getAsLong();
    return new TableDigests(paid + " receipts", Map.of("entry", entries + " rows"), Map.of());
  }

  private boolean overlooks(Call earlier, Transactions batch, long now) {
    return flaw == Flaw.NO_KEY
        || (flaw == Flaw.CHECK_THEN_INSERT
            && !batch.equals(earlier.batch)
            && now - earlier.at < OVERLAP_NANOS)
        || (flaw == Flaw.KEY_EXPIRES && now - earlier.at > 1000 * World.MILLISECOND);
  }

  private void add(long account, long amount, List<Commit.Write> writes) {
    writes.add(new Commit.Write(account, Long.toString(balance(account, writes) + amount)));
  }

  private long spendable(long account) {
    return balance(account, List.of()) + cluster.bank.overdraft(account);
  }

  private long balance(long account, List<Commit.Write> own) {
    return signed(value(account, own));
  }

  /** A balance that may be overdrawn. */
  static long signed(String text) {
    return text != null && text.matches("-[0-9]+") ? Long.parseLong(text) : Text.balance(text);
  }

  private String value(long key, List<Commit.Write> own) {
    return Stream.concat(cluster.log.stream().flatMap(one -> one.writes.stream()), own.stream())
        .filter(write -> write.key() == key)
        .reduce((one, later) -> later)
        .map(Commit.Write::value)
        .orElse(null);
  }
}

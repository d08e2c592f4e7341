package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An honest multi-version store in memory, which uses every liberty that the contract leaves. */
public final class SimStore {
  /** Its name, for cutting paths to it. */
  public static final String NAME = "store";

  /** Sees each transaction that arrives, and may change its fate. */
  public interface Witness {
    /** Called as a batch leaves its client. */
    default void sent(Transactions batch) {}

    /** The answer to give without applying the transaction, or null to treat it honestly. */
    default Commits.Status overrule(Transactions batch, int transaction) {
      return null;
    }

    /** Called with the version of the transaction, or 0 if it was refused. */
    default void decided(Transactions batch, int transaction, long version) {}
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Write(long version, long key, byte[] value, Write previous) {}

  private final World world;
  private final NavigableMap<Long, Write> rows = new TreeMap<>();
  private final NavigableMap<Long, List<Write>> history = new TreeMap<>();
  private final Map<String, Long> pins = new TreeMap<>();
  private Witness witness = new Witness() {};
  private long newest = 1;
  private long collectedBelow;
  private double staleShare;
  private boolean vague;
  private boolean chains;

  public SimStore(World world) {
    this.world = world;
  }

  /** A node's connection. Its calls travel the simulated network, and time out. */
  public Store connect(SimNode node) {
    return new SimConnection(this, node);
  }

  public void watch(Witness newWitness) {
    witness = newWitness;
  }

  /** Sets the share of latest reads that are stale. */
  public void setStaleShare(double share) {
    staleShare = share;
  }

  /** From now on versions are sparse, reads give none, and some commits give only a bound. */
  public void beVague() {
    vague = true;
  }

  public void takeChains() {
    chains = true;
  }

  boolean takesChains() {
    return chains;
  }

  public void open(Bank bank) {
    for (long account = 0; account < bank.accounts(); account++) {
      fill(KeyRange.single(account), Decimal.bytes(bank.openingBalance(account)));
    }
  }

  /** Writes a row from outside, in a commit of its own. Null deletes it. */
  public long put(long key, byte[] value) {
    apply(nextVersion(), key, value);
    return newest;
  }

  public byte[] get(long key) {
    return valueOf(rows.get(key));
  }

  public long newest() {
    return newest;
  }

  public void collectBelow(long version) {
    collectedBelow = Math.max(collectedBelow, version);
  }

  /** Collects at once all that no pin holds, and returns the share of its budget in use. */
  double pin(String name, long version) {
    pins.merge(name, version, Math::max);
    collectBelow(Collections.min(pins.values()));
    return 0;
  }

  void unpin(String name) {
    pins.remove(name);
  }

  Witness witness() {
    return witness;
  }

  void fill(KeyRange range, byte[] value) {
    long version = nextVersion();
    for (long key = range.from(); key < range.to(); key++) {
      if (get(key) == null) {
        apply(version, key, value);
      }
    }
  }

  LatestRows readLatest(long[] keys) {
    long version = newest;
    if (world.chance(staleShare)) {
      world.mark("stale read");
      version -= world.random().nextInt(40);
    }
    LatestRows read = new LatestRows(keys.length);
    for (long key : keys) {
      Write row = rowAt(key, version);
      read.add(valueOf(row), stampOf(row), vague ? 0 : stampOf(row));
    }
    return read;
  }

  Commits commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    for (int t = 0; t < batch.size(); t++) {
      Commits.Status told = witness.overrule(batch, t);
      if (told != null) {
        answers.set(t, told, told == Commits.Status.REFUSED ? 0 : nextVersion());
      } else if (conflicts(batch, t)) {
        answers.set(t, Commits.Status.REFUSED, 0);
        witness.decided(batch, t, 0);
      } else {
        long version = nextVersion();
        for (int i = batch.firstWrite(t); i < batch.endWrite(t); i++) {
          apply(version, batch.keys().get(i), batch.values().get(i));
        }
        witness.decided(batch, t, version);
        boolean bound = vague && world.chance(0.2);
        Commits.Status status = bound ? Commits.Status.COMMITTED_BY : Commits.Status.COMMITTED;
        answers.set(t, status, bound ? nextVersion() : version);
      }
    }
    return answers;
  }

  Rows read(long version, long[] keys) {
    requireHeld(version, version);
    Rows page = new Rows(version, keys.length);
    for (long key : keys) {
      page.add(key, valueOf(rowAt(key, version)));
    }
    return page;
  }

  Rows scan(long version, KeyRange range) {
    return read(
        version,
        rows.subMap(range.from(), range.to()).keySet().stream()
            .filter(key -> valueOf(rowAt(key, version)) != null)
            .mapToLong(key -> key)
            .toArray());
  }

  Changes changes(KeyRange range, long after, long through) {
    requireHeld(after, through);
    Changes page = new Changes(16);
    for (List<Write> writes : history.subMap(after, false, through, true).values()) {
      for (Write write : writes) {
        if (range.contains(write.key())) {
          page.add(write.version(), write.key(), valueOf(write.previous()), write.value());
        }
      }
    }
    return page;
  }

  private void requireHeld(long oldest, long latest) {
    if (latest > newest) {
      throw new StoreException(StoreException.Kind.NOT_YET, "no version " + latest + " yet");
    }
    if (oldest < collectedBelow) {
      throw new StoreException(StoreException.Kind.COLLECTED, "version " + oldest + " is gone");
    }
  }

  private boolean conflicts(Transactions batch, int transaction) {
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      Write row = rows.get(batch.keys().get(i));
      boolean holds =
          batch.stamps().get(i) == Transactions.CHAINED
              ? chains && Arrays.equals(valueOf(row), batch.expected().get(i))
              : batch.stamps().get(i) == stampOf(row);
      if (!holds) {
        return true;
      }
    }
    return false;
  }

  private long nextVersion() {
    newest += vague ? world.random().nextInt(1, 6) : 1;
    return newest;
  }

  private void apply(long version, long key, byte[] value) {
    Write write = new Write(version, key, value, rows.get(key));
    rows.put(key, write);
    history.computeIfAbsent(version, unused -> new ArrayList<>()).add(write);
  }

  private Write rowAt(long key, long version) {
    Write row = rows.get(key);
    while (row != null && row.version() > version) {
      row = row.previous();
    }
    return row;
  }

  private static byte[] valueOf(Write row) {
    return row == null ? null : row.value();
  }

  private static long stampOf(Write row) {
    return row == null ? 0 : row.version();
  }
}

package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The nodes that a plan gets on so many machines, with 200,000 accounts for each. The simulated
 * bank and rate are far smaller than those, since the costs in question are those of calls.
 */
public record Fleet(int machines) {
  private static final int ACCOUNTS_PER_MACHINE = 20;
  private static final int RATE_PER_WORKER = 5;

  int shards() {
    return Math.max(machines / 25, Math.min(8, (machines + 6) / 14));
  }

  int storageNodes() {
    return 4 * shards();
  }

  /** Only networks of many machines set their tunnels up on demand. */
  public long coldMillis() {
    return machines > 256 ? 700 : 0;
  }

  public RunSpec spec(long seed, Duration load) {
    int groups = Math.min(16, machines / 25);
    int auditors = machines - workers() - 3 * groups - storageNodes() - workers() / 10 - 3;
    Bank bank = new Bank(seed, accounts(), accounts() * 1000, 0.3, 5);
    long rate = (long) RATE_PER_WORKER * workers();
    RunSpec nodes = Specs.of(bank, workers(), rate, workers(), groups, auditors);
    return new RunSpec(
        bank,
        workers(),
        rate,
        rate,
        load,
        Duration.ZERO,
        false,
        nodes.minLoad(),
        nodes.maxPause(),
        nodes.startUp(),
        nodes.workerNodes(),
        nodes.logGroups(),
        nodes.auditors());
  }

  /** As the reference store has them: each shard's accounts, its receipts, and the markers. */
  List<KeyRange> partitions() {
    List<KeyRange> all = new ArrayList<>();
    slice(all, Keys.ACCOUNTS, shard -> accounts() * shard / shards());
    slice(
        all,
        Keys.RECEIPTS,
        shard -> Streams.slotKeys(Streams.id(workers() * shard / shards(), 0)).from());
    all.add(KeyRange.table(Keys.MARKERS));
    return List.copyOf(all);
  }

  private void slice(List<KeyRange> into, int table, IntToLongFunction start) {
    KeyRange whole = KeyRange.table(table);
    for (int shard = 0; shard < shards(); shard++) {
      into.add(
          new KeyRange(
              shard == 0 ? whole.from() : start.applyAsLong(shard),
              shard == shards() - 1 ? whole.to() : start.applyAsLong(shard + 1)));
    }
  }

  private int workers() {
    return machines * 2 / 5;
  }

  private long accounts() {
    return (long) ACCOUNTS_PER_MACHINE * machines;
  }
}

package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A small bank under load: its commits in order, its rows at every position, and its log. */
public final class Source implements IntentLogReader {
  public static final Bank BANK = new Bank(7, 300, 300_000, 0.7, 9);
  public static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);

  public final List<Commit> commits = new ArrayList<>();
  public final List<Consumer<Commit>> listeners = new ArrayList<>();
  public final int ring;
  public boolean loaded = true;

  /** The position from which heartbeats say that the bank is open. */
  public long opensAt;

  public boolean sharesPositions;
  public boolean editedFromOutside;

  /** Rows that a commit still locks; nobody writes them until it is visible. */
  public final Set<Long> locked = new HashSet<>();

  /** Alters the writes of a transfer. */
  Consumer<Map<Long, String>> bug = writes -> {};

  public final Map<TransferColumns.Id, Transfer> log = new HashMap<>();
  public final NavigableMap<Long, String> rows = new TreeMap<>();

  private final Clock clock;
  private final Workload workload = new Workload(BANK);
  private final Map<Long, NavigableMap<Long, String>> versions = new TreeMap<>();
  private final long[] next = new long[4];
  private long position = 1;
  private long ordinal;

  /** A null value is a missing row. */
  public record Commit(
      long position, Map<Long, String> before, Map<Long, String> after, Transfer transfer) {}

  Source(Clock clock, int ring) {
    this.clock = clock;
    this.ring = ring;
    Map<Long, String> opening = new TreeMap<>();
    LongStream.range(0, BANK.accounts()).forEach(key -> opening.put(key, "1000"));
    commit(opening, null);
    clock.every(4, () -> group(this::transfer));
    clock.every(250, () -> group(this::heartbeat));
    clock.every(90, () -> group(this::edit));
  }

  public long newest() {
    return position;
  }

  public NavigableMap<Long, String> at(long position) {
    NavigableMap<Long, String> then = new TreeMap<>();
    versions.forEach(
        (key, values) -> {
          Map.Entry<Long, String> entry = values.floorEntry(position);
          put(then, key, entry == null ? null : entry.getValue());
        });
    return then;
  }

  public String at(long position, long key) {
    Map.Entry<Long, String> entry =
        versions.getOrDefault(key, new TreeMap<>()).floorEntry(position);
    return entry == null ? null : entry.getValue();
  }

  public long lastHeartbeat() {
    return versions.get(HEARTBEAT).lastKey();
  }

  static void put(Map<Long, String> rows, long key, String value) {
    if (value == null) {
      rows.remove(key);
    } else {
      rows.put(key, value);
    }
  }

  /** Commits some writes at a position of their own. */
  public void write(Map<Long, String> writes) {
    position += 2;
    commit(writes, null);
  }

  private void group(Runnable first) {
    position += 1 + clock.random.nextInt(3);
    first.run();
    while (sharesPositions && clock.random.nextInt(3) == 0) {
      transfer();
    }
  }

  private void heartbeat() {
    if (!locked.contains(HEARTBEAT)) {
      commit(
          Map.of(
              HEARTBEAT,
              ++ordinal + " " + clock.random.nextInt(1 << 30) + " " + (position < opensAt ? 0 : 1)),
          null);
    }
  }

  /** Changes a balance, or makes or deletes a row beyond the accounts, and leaves no receipt. */
  private void edit() {
    long key = clock.random.nextInt(2) * BANK.accounts() + clock.random.nextInt(5);
    if (editedFromOutside && !locked.contains(key)) {
      boolean deletes = key >= BANK.accounts() && rows.containsKey(key);
      commit(
          Collections.singletonMap(key, deletes ? null : "" + (2000 + clock.random.nextInt(999))),
          null);
    }
  }

  private void transfer() {
    int worker = clock.random.nextInt(next.length);
    long stream = Streams.id(worker, 0);
    Receipt receipt = workload.draw(stream, next[worker]);
    long slot = Streams.slotKey(stream, receipt.sequence(), ring);
    if (!loaded || locked.contains(slot)) {
      return;
    }
    next[worker]++;
    int fate = clock.random.nextInt(10);
    boolean aborts = fate < 2 || locked.contains(receipt.from()) || locked.contains(receipt.to());
    Transfer transfer =
        new Transfer(
            stream,
            receipt.sequence(),
            receipt.from(),
            receipt.to(),
            receipt.amount(),
            aborts ? Outcome.ABORTED : Outcome.COMMITTED,
            aborts ? 0 : position,
            false);
    log.put(new TransferColumns.Id(slot, receipt.sequence()), transfer);
    if (fate == 0) {
      Values held = new Values(1);
      held.add(Model.bytes(rows.get(slot)));
      commit(Map.of(slot, text(Receipt.fence(receipt.sequence(), Receipt.read(held, 0)))), null);
    } else if (!aborts) {
      Map<Long, String> writes = new LinkedHashMap<>();
      for (long account : List.of(receipt.from(), receipt.to())) {
        writes.put(account, "" + (Long.parseLong(rows.get(account)) + transfer.move(account)));
      }
      writes.put(slot, text(receipt));
      bug.accept(writes);
      commit(writes, transfer);
    }
  }

  private static String text(Receipt receipt) {
    return receipt.sequence() + " " + receipt.from() + " " + receipt.to() + " " + receipt.amount();
  }

  private void commit(Map<Long, String> writes, Transfer transfer) {
    Map<Long, String> before = new HashMap<>();
    writes.forEach(
        (key, value) -> {
          before.put(key, rows.get(key));
          put(rows, key, value);
          versions.computeIfAbsent(key, any -> new TreeMap<>()).put(position, value);
        });
    Commit commit = new Commit(position, before, writes, transfer);
    commits.add(commit);
    listeners.forEach(listener -> listener.accept(commit));
  }

  /** A transfer has no outcome while it holds its locks. */
  @Override
  public CompletableFuture<List<Transfer>> transfers(Map<Long, long[]> sequences) {
    return clock.call(
        () -> {
          List<Transfer> found = new ArrayList<>();
          sequences.forEach(
              (stream, numbers) -> {
                for (long sequence : numbers) {
                  long slot = Streams.slotKey(stream, sequence, ring);
                  if (!locked.contains(slot)) {
                    found.add(log.get(new TransferColumns.Id(slot, sequence)));
                  }
                }
              });
          found.removeIf(Objects::isNull);
          return found;
        });
  }

  @Override
  public CompletableFuture<Page> outcomes(Map<Long, Long> from) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Loss> lostInAnySlot(Map<Long, long[]> reached, Map<Long, Long> due) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Loss> lost(Map<Long, long[]> reached, Map<Long, Long> due) {
    throw new UnsupportedOperationException();
  }
}

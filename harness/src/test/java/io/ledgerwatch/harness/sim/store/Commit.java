package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.OperationKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One transaction that the store has taken: what each copy applies, and what its client knows. */
public final class Commit {
  /** A null value deletes the row. */
  record Write(long key, String value) {}

  final List<Write> writes;
  final Map<String, List<Write>> onCopy = new HashMap<>();

  /** Null unless it is a transfer. */
  final Receipt receipt;

  private final long slot;
  long version;
  Commits.Status answer = Commits.Status.COMMITTED;
  String heardBy;

  /** Null unless a {@link Teller} moved money in it. */
  Teller.Call call;

  Commit(List<Write> writes, long version) {
    this.writes = new ArrayList<>(writes);
    this.version = version;
    Write last = writes.get(writes.size() - 1);
    slot = last.key;
    Receipt held = Text.receipt(last.key, last.value);
    receipt = held == null || held.fences() ? null : held;
  }

  /** Its position on the sound members. */
  public long version() {
    return version;
  }

  public boolean isTransfer() {
    return receipt != null;
  }

  public boolean isFence() {
    return !isTransfer() && Text.isSlot(writes.get(0).key);
  }

  public boolean isProbe() {
    return writes.get(0).key > Heartbeat.KEY;
  }

  public TransferId id() {
    return new TransferId(Streams.ofSlotKey(slot), receipt.sequence());
  }

  public boolean writes(Heartbeat heartbeat) {
    return writes.contains(
        new Write(Heartbeat.KEY, new String(heartbeat.bytes(), StandardCharsets.US_ASCII)));
  }

  public long amount() {
    return receipt.moved();
  }

  public OperationKind kind(Bank bank) {
    return OperationKind.of(bank, receipt);
  }

  public boolean isAcknowledged() {
    return answer == Commits.Status.COMMITTED;
  }

  /** The node that the store's answer reached, or null. */
  public String heardBy() {
    return heardBy;
  }

  /** The writes of one copy, or with null those of all, to be read or tampered with. */
  List<Write> on(String copy) {
    return copy == null ? writes : onCopy.computeIfAbsent(copy, none -> new ArrayList<>(writes));
  }

  public boolean touches(long key) {
    return writes.stream().anyMatch(write -> write.key == key);
  }
}

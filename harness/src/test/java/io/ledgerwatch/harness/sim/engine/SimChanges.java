package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.harness.auditor.UnjudgedChanges;
import io.ledgerwatch.harness.reads.BalanceChange;
import java.util.ArrayList;
import java.util.List;

/** A node's file of unjudged changes. It outlives the process. */
public final class SimChanges implements UnjudgedChanges.Disk {
  private final List<BalanceChange> lines = new ArrayList<>();

  @Override
  public List<BalanceChange> load() {
    return List.copyOf(lines);
  }

  @Override
  public void append(List<BalanceChange> more) {
    lines.addAll(more);
  }

  @Override
  public void replace(List<BalanceChange> all) {
    lines.clear();
    append(all);
  }
}

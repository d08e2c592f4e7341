package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.HostedKind;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.wire.Network;
import java.io.IOException;
import java.nio.file.Files;

/** A store that is new for each run, and whose nodes start together with the harness's. */
record HostedNodes(Plan plan, HostedKind kind) implements RunStore {
  @Override
  public StoreAdapter adapter() {
    return kind.adapter();
  }

  @Override
  public StoreSettings settings() {
    return plan.store().settings();
  }

  @Override
  public Topology topology() {
    return Topology.of(plan);
  }

  @Override
  public Started start(RunFolder folder, Equipment equipment, Supervisor supervisor)
      throws IOException {
    if (!Files.exists(folder.planted())) {
      Files.createFile(folder.planted());
    }
    return new Started(kind.layOut(plan).copies(), false);
  }

  @Override
  public boolean needsClaim() {
    return false;
  }

  @Override
  public StoreControl control(Network network, Supervisor supervisor) {
    return new HostedControl(kind.layOut(plan), network, supervisor);
  }
}

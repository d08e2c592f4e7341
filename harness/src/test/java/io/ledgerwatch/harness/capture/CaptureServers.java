package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Network;
import java.util.Map;
import java.util.concurrent.Executor;

/** Starts the capture server of a node whose store reads the past, and so needs no log or timer. */
public final class CaptureServers {
  private CaptureServers() {}

  /** Gives its part in spread snapshots. */
  public static SpreadScans start(RunSpec spec, Store store, Network network, Executor tallying) {
    return start(spec, store, network, tallying, Runtime.getRuntime().maxMemory());
  }

  static SpreadScans start(
      RunSpec spec, Store store, Network network, Executor tallying, long heapBytes) {
    SpreadScans spread = new SpreadScans(store, store, null, spec.slots(), network, tallying, null);
    new CaptureServer(spec, store, Map.of(), spread, network, tallying, AuditorRoom.of(heapBytes));
    return spread;
  }
}

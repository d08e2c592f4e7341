package io.ledgerwatch.api.promises;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.StoreWrapper;
import io.ledgerwatch.promises.Recorder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The recorder for a campaign. A plan that names a jar gets new processes for every seed, so this
 * one comes as a Java agent instead. It is in this package as a wrapper's class loader sees no other.
 */
public final class Resident implements StoreWrapper {
  /** An agent's jar is on the class path, which is all that is needed. */
  public static void premain(String arguments) {}

  /** The campaign runs its seeds one at a time from 1, so the last folder is this run's. */
  @Override
  public Store wrap(Store store, String node, StoreSettings settings) {
    Path campaign = Path.of(System.getenv("PROMISES_CAMPAIGN"));
    int seed = 1;
    while (Files.isDirectory(campaign.resolve("seed-" + (seed + 1)))) {
      seed++;
    }
    return Recorder.wrap(store, node, campaign.resolve("seed-" + seed));
  }
}

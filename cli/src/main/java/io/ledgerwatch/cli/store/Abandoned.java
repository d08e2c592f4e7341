package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the adapters of a launcher that was killed, or could not release a store, end what would harm
 * the user's servers if it stayed.
 */
public final class Abandoned {
  /** How long a server may be away. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);

  private record Claim(StoreAdapter adapter, StoreSettings settings) {
    boolean abandon() {
      try {
        adapter.abandon(settings);
        return true;
      } catch (StoreException away) {
        return false;
      }
    }
  }

  private Abandoned() {}

  /** Tells the folder's reaper that it will have this to do, if any adapter asks for it. */
  public static void prepare(RunFolder folder, Plan plan) {
    try {
      if (!claims(plan).isEmpty()) {
        RunFolder.replace(folder.toAbandon(), "");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The reaper starts this, and does not wait for it. It ends early if the folder is deleted. */
  public static void main(String[] args) throws InterruptedException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    List<Claim> left = claims(PlanFile.read(folder.plan()).plan());
    long began = System.nanoTime();
    left.removeIf(Claim::abandon);
    while (!left.isEmpty()
        && Files.exists(folder.toAbandon())
        && System.nanoTime() - began < PATIENCE.toNanos()) {
      Thread.sleep(BETWEEN_TRIES.toMillis());
      left.removeIf(Claim::abandon);
    }
  }

  private static List<Claim> claims(Plan plan) {
    Plan.Store store = plan.store();
    List<Claim> all = new ArrayList<>();
    if (!store.endpoints().isEmpty()) {
      all.add(new Claim(Adapters.of(store), store.settings()));
    }
    plan.followers().forEach(each -> all.add(new Claim(Adapters.of(store, each), each.settings())));
    all.removeIf(claim -> Adapters.inherits(claim.adapter, StoreAdapter.class, "abandon"));
    return all;
  }
}

package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.process.OwingRuns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the adapters of a launcher that was killed, or could not release a store, end what would harm
 * the user's servers if it stayed.
 */
public final class Abandoned {
  private static final Logger LOG = LoggerFactory.getLogger(Abandoned.class);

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

  /** The reaper starts this, and does not wait for it. With no folder it tries only once. */
  public static void main(String[] args) throws InterruptedException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    // The folder may be deleted at any moment, and the note may not have been written.
    Stream<Plan> plans =
        Stream.concat(
            RunFolder.read(folder.plan())
                .map(text -> PlanFile.of("plan", text).pastPlan())
                .stream(),
            OwingRuns.at(folder).stream()
                .filter(OwingRuns.Note::holds)
                .flatMap(note -> note.pastPlan().stream()));
    List<Claim> left =
        new ArrayList<>(plans.distinct().flatMap(plan -> claims(plan).stream()).toList());
    long began = System.nanoTime();
    left.removeIf(Claim::abandon);
    while (!left.isEmpty()
        && Files.exists(folder.toAbandon())
        && System.nanoTime() - began < PATIENCE.toNanos()) {
      Thread.sleep(BETWEEN_TRIES.toMillis());
      left.removeIf(Claim::abandon);
    }
  }

  /** A jar of the plan's that is gone by now keeps no other adapter from its work. */
  private static List<Claim> claims(Plan plan) {
    Plan.Store store = plan.store();
    AdapterLoader loader =
        new AdapterLoader(
            store.jars().stream().map(Path::of).filter(Files::isRegularFile).toList());
    List<Claim> all = new ArrayList<>();
    BiConsumer<String, StoreSettings> add =
        (kind, settings) -> {
          try {
            all.add(new Claim(loader.adapter(kind, settings), settings));
          } catch (IllegalArgumentException gone) {
            LOG.warn("What the run made in {} stays until `clean`", kind, gone);
          }
        };
    if (!store.endpoints().isEmpty()) {
      add.accept(store.kind(), store.settings());
    }
    plan.followers().forEach(each -> add.accept(each.kind(), each.settings()));
    all.removeIf(claim -> Adapters.inherits(claim.adapter, StoreAdapter.class, "abandon"));
    return all;
  }
}

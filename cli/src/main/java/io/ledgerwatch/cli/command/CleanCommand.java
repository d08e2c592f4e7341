package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.doctor.Signal;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.ExternalStore;
import io.ledgerwatch.cli.store.Followers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Tidies a store that the user runs. */
@Command(
    name = "clean",
    header = "Removes a run's data from a store that you run.",
    description =
        "Deletes the rows that Ledgerwatch wrote under the plan's store.prefix, and no others."
            + " Refuses while a run is using the prefix.")
public final class CleanCommand implements Runnable {
  @Mixin private PlanArguments arguments = new PlanArguments();

  @Override
  public void run() {
    Plan plan = arguments.file().plan();
    Plan.Store store = plan.store();
    if (store.endpoints().isEmpty() && plan.followers().isEmpty()) {
      throw new UsageException(
          "the plan has no store.endpoints, so all of a run's data is in the run's own folder");
    }
    // A removal that is cut short may leave the prefix held, so a signal waits for it.
    try (Signal signal = new Signal()) {
      if (!store.endpoints().isEmpty()) {
        ExternalStore.remove(store);
      }
      plan.followers().forEach(follower -> Followers.release(store, follower));
      System.out.println("Nothing of Ledgerwatch's is left under \"" + store.prefix() + "\".");
      if (!store.endpoints().isEmpty() && !signal.came()) {
        ExternalStore.remains(store).forEach(System.out::println);
      }
    }
  }
}

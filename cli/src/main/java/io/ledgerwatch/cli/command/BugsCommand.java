package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.Switch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists what a plan's {@code [[bugs]]} can name. */
@Command(name = "bugs", description = "Lists the reference store's bugs, one a line, name first.")
public final class BugsCommand implements Runnable {
  @Option(
      names = "--all",
      description =
          "Adds lost history, wrong numbers and reads, malformed rows, and the controls, which must never fail a run.")
  private boolean all;

  @Option(
      names = "--modes",
      description = "Lists the store's legal modes instead, with their options.")
  private boolean modes;

  @Override
  public void run() {
    HostedAdapter store = AdapterLoader.hosted(Plan.Store.DEFAULT_KIND).orElseThrow();
    if (modes) {
      store
          .modes()
          .forEach(
              (name, options) ->
                  options.forEach(
                      (key, value) ->
                          System.out.printf("%-24s store.options.%s = %s%n", name, key, value)));
      return;
    }
    for (Switch bug : store.switches()) {
      if (all || bug.listing() == Switch.Listing.EVERYWHERE) {
        System.out.printf(
            "%-24s %s%s%n", bug.label(), bug.control() ? "control: " : "", bug.description());
      }
    }
  }
}

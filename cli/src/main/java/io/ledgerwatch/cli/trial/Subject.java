package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.plan.HostedKind;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.Switch;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The store on which Ledgerwatch tests itself: the one that a plan gets when it names none. */
final class Subject {
  static final HostedAdapter ADAPTER = AdapterLoader.hosted(Plan.Store.DEFAULT_KIND).orElseThrow();

  private Subject() {}

  /** The bugs that the selftest and the campaign plant. */
  static List<Switch> bugs() {
    return tried().filter(each -> !each.control()).toList();
  }

  static List<Switch> controls() {
    return tried().filter(Switch::control).toList();
  }

  static Switch named(String label) {
    return ADAPTER.switchNamed(label).orElseThrow();
  }

  /** A plan in these modes together. */
  static PlanFile in(PlanFile plan, Collection<String> modes) {
    PlanFile file = plan;
    for (String mode : modes) {
      Map<String, String> options = ADAPTER.modes().get(mode);
      if (options == null) {
        throw new UsageException(
            "--mode " + mode + ": no such mode; " + Spelling.hint(mode, ADAPTER.modes().keySet()));
      }
      for (Map.Entry<String, String> option : options.entrySet()) {
        file = file.set("store.options." + option.getKey() + "=" + option.getValue());
      }
    }
    return file;
  }

  /** A plan with a switch as its only one, and with whatever that needs in order to strike. */
  static PlanFile with(PlanFile plan, Switch planted, long atMillis) {
    PlanFile file = plan.set("bugs=[]");
    for (String setting : planted.needs()) {
      file = file.set(setting);
    }
    return file.set("bugs.0.name=" + planted.label()).set("bugs.0.at=" + atMillis + "ms");
  }

  /** Whether the store takes a switch under this plan. In some modes a bug is legal. */
  static boolean takes(PlanFile plan, Switch planted) {
    try {
      with(plan, planted, 0).plan();
      return true;
    } catch (UsageException refused) {
      return false;
    }
  }

  private static Stream<Switch> tried() {
    return ADAPTER.switches().stream().filter(each -> each.listing() != Switch.Listing.NOWHERE);
  }

  static List<String> copies(Plan plan) {
    return new HostedKind(ADAPTER).layOut(plan).copies();
  }
}

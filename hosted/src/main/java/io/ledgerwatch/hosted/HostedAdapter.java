package io.ledgerwatch.hosted;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An adapter whose store is started by the run, on one machine or on a fleet, and talks over the
 * run's own network. It must be on the program's class path, since it shares that network's
 * classes. The store is new for each run, so there is no prefix to claim or to remove.
 */
public interface HostedAdapter extends StoreAdapter {
  /** Describes the store of a plan, and starts nothing. Every process gets the same from it. */
  HostedStore layOut(StoreSettings settings, Size size);

  /** What a plan's {@code [[bugs]]} can name. */
  List<Switch> switches();

  /** Its legal modes by name, each with the {@code [store.options]} that select it. */
  Map<String, Map<String, String>> modes();

  default Optional<Switch> switchNamed(String label) {
    return switches().stream().filter(each -> each.label().equals(label)).findFirst();
  }

  /** Such a store is opened with {@link HostedStore#open}. */
  @Override
  default Store open(StoreSettings settings) {
    throw new IllegalArgumentException("the store \"" + name() + "\" exists only inside a run");
  }

  @Override
  default List<String> claim(StoreSettings settings, Needs needs) {
    return List.of();
  }

  @Override
  default void remove(StoreSettings settings) {}

  /**
   * What the plan says of the store's size.
   *
   * @param history whether its row history is used
   * @param historyBudgetBytes how much history each storage node may keep
   */
  record Size(
      long seed,
      long accounts,
      int workers,
      int shards,
      int gateways,
      int commitGroups,
      boolean history,
      long historyBudgetBytes) {}
}

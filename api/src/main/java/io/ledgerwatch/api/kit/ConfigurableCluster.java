package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/** A throwaway cluster that takes the plan's {@code [store.settings]}. */
public interface ConfigurableCluster extends LocalCluster {
  @Override
  List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings);

  @Override
  default List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, Map<String, String> options) {
    return members(
        dir, freePorts, front, new StoreSettings(List.of(), "ledgerwatch/", true, options));
  }
}

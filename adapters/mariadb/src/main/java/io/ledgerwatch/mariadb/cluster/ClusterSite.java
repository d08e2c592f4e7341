package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/**
 * What the launcher and the plan give for laying a cluster out.
 *
 * @param settings the plan's {@code [store.settings]}
 */
record ClusterSite(
    Path dir,
    IntSupplier freePorts,
    IntUnaryOperator front,
    MariaOptions options,
    Database database,
    Map<String, String> settings,
    boolean hasIngredients) {

  /** Whether the run makes more in its database than its three tables. */
  boolean makesPrograms() {
    return hasIngredients || database.columns().setup().isPresent();
  }

  static String name(int index) {
    return "member-" + (index + 1);
  }

  Path folder(int index) {
    return dir.resolve(name(index));
  }

  ClusterKeys keys() {
    return ClusterKeys.under(dir);
  }
}

package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.time.Duration;
import java.util.Optional;

/** Chooses the throwaway cluster that a plan asks for. */
public final class Throwaway {
  private Throwaway() {}

  public static Optional<LocalCluster> of(Product product) {
    return product == Product.MARIADB ? Optional.of(new LocalGalera()) : Optional.empty();
  }

  /** Only a group replaces a silent leader by itself. */
  public static Electing electing(MariaOptions options) {
    return options.replication() == ReplicationMode.GROUP
        ? Electing.after(Duration.ofSeconds(10))
        : Electing.NEVER;
  }
}

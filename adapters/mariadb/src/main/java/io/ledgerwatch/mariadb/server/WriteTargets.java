package io.ledgerwatch.mariadb.server;

import java.util.List;

/** Knows which of a cluster's members take writes. */
public interface WriteTargets extends AutoCloseable {
  /** Their places among the endpoints. */
  List<Integer> now();

  /** A call to a member has failed. */
  default void failed(int member) {}

  @Override
  default void close() {}
}

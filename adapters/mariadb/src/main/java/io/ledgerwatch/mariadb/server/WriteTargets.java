package io.ledgerwatch.mariadb.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Knows which of a cluster's members take writes. */
public interface WriteTargets extends AutoCloseable {
  /** Their places among the endpoints. */
  List<Integer> now();

  /** Whether they are those of a MySQL group in which all write, or did so a while ago. */
  default boolean isMultiPrimary() {
    return false;
  }

  /**
   * Fails if the members may log a commit made now in different orders. Asks on that connection.
   */
  default void requireCommonOrder(Connection connection) throws SQLException {}

  /** How often others have gone on taking writes without a member that did before. Never blocks. */
  default int takeovers() {
    return 0;
  }

  /** A call to a member has failed. */
  default void failed(int member) {}

  @Override
  default void close() {}
}

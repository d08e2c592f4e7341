package io.ledgerwatch.sql;

import java.sql.Connection;
import java.sql.SQLException;

/** Keeps a snapshot that is read for long from holding up its server, or being ended by it. */
public interface Shelter extends AutoCloseable {
  /** For a server that does not mind. */
  Shelter NONE =
      new Shelter() {
        @Override
        public void renew() {}

        @Override
        public void close() {}
      };

  /** Shelters the snapshot on a connection, which it may replace by a later one. */
  interface Maker {
    Shelter over(Connection snapshot) throws SQLException;
  }

  /** Is called while rows come, as a shelter ends by itself if its reader stands still. */
  void renew();

  @Override
  void close();
}

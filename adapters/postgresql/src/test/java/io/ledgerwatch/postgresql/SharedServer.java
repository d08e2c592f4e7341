package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A cluster that the adapter takes for a user's, and its administrator. */
final class SharedServer implements AutoCloseable {
  /** Makes a copy of the accounts on the search path, as an online schema change does. */
  static final String SHADOW =
      "BEGIN; CREATE TABLE shadow (note text DEFAULT 'a', LIKE account INCLUDING ALL);"
          + " ALTER TABLE shadow REPLICA IDENTITY FULL, OWNER TO postgres;"
          + " INSERT INTO shadow (id, balance) TABLE account; COMMIT;";

  static final String RENAME =
      "BEGIN; ALTER TABLE account RENAME TO old; ALTER TABLE shadow RENAME TO account; COMMIT;";

  static final String SWAP = SHADOW + RENAME + "DROP TABLE old";

  final TestCluster cluster;
  private final Connection admin;

  SharedServer(Path dir) throws IOException, SQLException {
    // Each of its programs must cope with such a name, if this locale has one.
    String folder = System.getProperty("native.encoding").equals("UTF-8") ? "josé" : "jose";
    cluster =
        new TestCluster(
            Files.createDirectory(dir.resolve(folder)),
            "unused/",
            Map.of("max_prepared_transactions", "1"));
    admin = cluster.asSuperuser(0);
  }

  StoreSettings settings(String schema) {
    return new StoreSettings(
        cluster.settings.endpoints(), schema, false, cluster.settings.options());
  }

  /** The name of a run's slot and publication. */
  static String runName(StoreSettings settings) {
    return SchemaNames.of(PostgresOptions.of(settings.options()), settings.prefix()).runName();
  }

  void execute(String statements) throws SQLException {
    Sql.execute(admin, statements);
  }

  List<String> column(String query, Object... parameters) throws SQLException {
    return Sql.list(admin, row -> row.getString(1), query, parameters);
  }

  @Override
  public void close() throws SQLException {
    admin.close();
    cluster.close();
  }
}

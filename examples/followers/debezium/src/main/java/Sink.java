import io.debezium.embedded.Connect;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Properties;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Copies Ledgerwatch's tables from one PostgreSQL server to another, one row at a time and at least
 * once. Its arguments are the two servers' ports, and the file for its offset.
 */
public final class Sink {
  private Sink() {}

  public static void main(String[] arguments) throws Exception {
    Properties settings = new Properties();
    settings.put("name", "sink");
    settings.put("topic.prefix", "sink");
    settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
    settings.put("database.hostname", "127.0.0.1");
    settings.put("database.port", arguments[0]);
    settings.put("database.user", "postgres");
    settings.put("database.dbname", "postgres");
    settings.put("plugin.name", "pgoutput");
    settings.put("slot.name", "sink");
    settings.put("publication.name", "sink");
    settings.put("snapshot.mode", "no_data");
    settings.put("tombstones.on.delete", "false");
    settings.put("provide.transaction.metadata", "true");
    settings.put("poll.interval.ms", "20");
    settings.put("offset.storage.file.filename", arguments[2]);
    settings.put("offset.flush.interval.ms", "3000");
    String url = "jdbc:postgresql://127.0.0.1:" + arguments[1] + "/postgres?user=postgres";
    try (Connection target = DriverManager.getConnection(url);
        DebeziumEngine<ChangeEvent<SourceRecord, SourceRecord>> engine =
            DebeziumEngine.create(Connect.class)
                .using(settings)
                .notifying(
                    (events, committer) -> {
                      for (ChangeEvent<SourceRecord, SourceRecord> event : events) {
                        if (!event.destination().equals("sink.transaction")) {
                          write(target, (Struct) event.value().value());
                        }
                        committer.markProcessed(event);
                      }
                      committer.markBatchFinished();
                    })
                .build()) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> close(engine)));
      engine.run();
    }
  }

  private static void close(DebeziumEngine<?> engine) {
    try {
      engine.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A run deletes rows only with load.holds. A tombstone follows each deletion, and is null. */
  private static void write(Connection target, Struct change) {
    if (change == null) {
      return;
    }
    Struct row = change.getStruct("after");
    String table = change.getStruct("source").getString("table");
    String column = table.equals("account") ? "balance" : "body";
    String upsert =
        "INSERT INTO ledgerwatch.%s VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET %s = excluded.%2$s"
            .formatted(table, column);
    String delete = "DELETE FROM ledgerwatch.%s WHERE id = ?".formatted(table);
    try (PreparedStatement statement = target.prepareStatement(row == null ? delete : upsert)) {
      statement.setObject(1, (row == null ? change.getStruct("before") : row).get("id"));
      if (row != null) {
        statement.setObject(2, row.get(column));
      }
      statement.execute();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}

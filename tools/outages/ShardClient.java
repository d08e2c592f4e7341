import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.bson.Document;

/**
 * Begins a transaction through a sharded MongoDB's routers ten times a second, without waiting for
 * the last, and prints a line for each that is acknowledged. Like a transfer, each reads and then
 * writes three rows. Arguments: LOGIN-FOLDER ROUTERS LINE
 */
public final class ShardClient {
  /** The settings that a run gives the driver, since they decide how soon it finds a router. */
  private static final String OPTIONS =
      "retryReads=false&retryWrites=false&heartbeatFrequencyMS=1000&serverSelectionTimeoutMS=2000"
          + "&connectTimeoutMS=2000&socketTimeoutMS=3000&waitQueueTimeoutMS=2000&minPoolSize=2"
          + "&maxPoolSize=1000&maxConnecting=1&w=majority&readConcernLevel=majority";

  private static final int ROWS = 2000;

  private ShardClient() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    String user = Files.readString(Path.of(args[0], "user")).strip();
    char[] password = Files.readString(Path.of(args[0], "password")).strip().toCharArray();
    MongoClient client =
        MongoClients.create(
            MongoClientSettings.builder()
                .applyConnectionString(new ConnectionString("mongodb://" + args[1] + "/?" + OPTIONS))
                .credential(MongoCredential.createCredential(user, "admin", password))
                .build());
    client
        .getDatabase("admin")
        .runCommand(Document.parse("{shardCollection: 'outside.pulse', key: {_id: 'hashed'}}"));
    while (!System.out.checkError()) {
      new Thread(() -> tryOnce(client, args[2])).start();
      Thread.sleep(100);
    }
  }

  private static void tryOnce(MongoClient client, String line) {
    MongoCollection<Document> rows = client.getDatabase("outside").getCollection("pulse");
    List<Integer> ids = ThreadLocalRandom.current().ints(3, 0, ROWS).boxed().toList();
    try (ClientSession session = client.startSession()) {
      rows.find(Filters.in("_id", ids)).into(new ArrayList<>());
      session.startTransaction();
      rows.bulkWrite(
          session,
          ids.stream().map(ShardClient::increment).toList(),
          new BulkWriteOptions().ordered(false));
      session.commitTransaction();
      System.out.println(line);
    } catch (MongoException refused) {
      // The gap between two lines is the measure.
    }
  }

  private static UpdateOneModel<Document> increment(int id) {
    return new UpdateOneModel<>(
        Filters.eq(id), Updates.inc("count", 1), new UpdateOptions().upsert(true));
  }
}

package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.kit.NamedRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MongoPrefixIT {
  private Mongod server;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    server = new Mongod(dir);
  }

  @AfterEach
  void stop() {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void anEmptyCollectionIsTakenOrDroppedOnlyIfAClaimMadeIt() {
    prefix().create(); // The claim is cut short here.
    new MongoAdapter().remove(server.settings);
    assertThat(collections()).isEmpty();

    prefix().create();
    prefix().claim();
    assertThat(prefix().page("", null, 9)).map(NamedRow::name).containsExactly("in-use", "owner");

    server.client.collection().deleteMany(new BsonDocument());
    server.client.collection().insertOne(BsonDocument.parse("{_id: 7}"));
    new MongoAdapter().remove(server.settings);
    assertThat(server.client.collection().countDocuments()).isOne();

    server.client.collection().drop();
    server.client.run(server.client.command("create"));
    new MongoAdapter().remove(server.settings);
    assertThatThrownBy(prefix()::claim).hasMessageStartingWith("someone else made");
    assertThat(collections()).hasSize(1);
  }

  private MongoPrefix prefix() {
    return new MongoPrefix(server.client, server.settings);
  }

  private List<BsonDocument> collections() {
    return Client.batch(server.run("ledgerwatch", "{listCollections: 1}").getDocument("cursor"));
  }
}

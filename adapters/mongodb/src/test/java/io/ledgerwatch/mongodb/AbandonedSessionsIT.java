package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedSessionsIT {
  @Test
  void aCommitThatIsLostOnItsWayLeavesNoRowLocked(@TempDir Path dir) throws IOException {
    try (Mongod server = new Mongod(dir);
        MongoWriter writer =
            new MongoWriter(
                Client.toPrimary(server.settings, Client.SLOW), List.of(), server.settings)) {
      server.client.collection().insertOne(Documents.of(Keys.name(1), Snapshots.bytes("5")));
      LatestRows read = new LatestRows(1);
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> writer.readLatest(List.of(Keys.name(1)), read));
      Transactions batch = new Transactions(1);
      batch.write(1, read, 0, Snapshots.bytes("6"), 1);
      batch.end();
      server.run(Client.ADMIN, "{setParameter: 1, transactionLifetimeLimitSeconds: 600}");
      server.run(
          Client.ADMIN,
          """
          {configureFailPoint: 'failCommand', mode: {times: 1},
           data: {failCommands: ['commitTransaction'], closeConnection: true}}""");
      Commits answer = new Commits(1);
      assertThatThrownBy(() -> writer.commit(batch, 0, answer)).isInstanceOf(StoreException.class);

      await()
          .atMost(Duration.ofSeconds(40))
          .ignoreExceptionsInstanceOf(StoreException.class)
          .until(
              () -> {
                writer.commit(batch, 0, answer);
                return answer.status(0) == Commits.Status.COMMITTED;
              });
    }
  }
}

package io.ledgerwatch.mongodb;

import static io.ledgerwatch.mongodb.Snapshots.A;
import static io.ledgerwatch.mongodb.Snapshots.B;
import static io.ledgerwatch.mongodb.Snapshots.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the feed says that rows held, for a commit to one account at 2 and to another at 4. */
class RowsBeforeTest {
  @Test
  void showsDamageThatStruckJustBeforeTheCommitThatOverwroteIt() {
    assertThat(history(Map.of(1L, Map.of(A, "10", B, "10"), 3L, Map.of(A, "9", B, "666"))))
        .containsExactly("2 #1 10>9", "4 #2 666>11");
  }

  @Test
  void saysThatAVersionIsCollected() {
    assertThatThrownBy(() -> history(Map.of()))
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.COLLECTED));
  }

  private static List<String> history(Map<Long, Map<String, String>> snapshots) {
    Changes changes = new Changes(0);
    try (Pool reads = new Pool("test", 2, Duration.ofMinutes(5))) {
      Images.add(
          new Snapshots(snapshots),
          reads,
          List.of(commit(2, A, "9"), commit(4, B, "11")),
          true,
          changes);
    }
    return Snapshots.lines(changes);
  }

  private static Images.Commit commit(long version, String name, String value) {
    return new Images.Commit(version, List.of(new Images.Write(name, bytes(value), false)));
  }
}

package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.ClusterKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalReplicaSetTest {
  @TempDir Path dir;

  @Test
  void aWipeOfAllMembersIsNoticedThoughEachIsBackBeforeTheNextIsEmpty() throws IOException {
    LocalReplicaSet set =
        new LocalReplicaSet(
            "set",
            "member",
            3,
            List.of(),
            new LocalServers(
                dir, () -> 1, port -> port, "mongod", List.of(), ClusterKeys.under(dir)));
    List<Path> folders =
        List.of(dir.resolve("member-1"), dir.resolve("member-2"), dir.resolve("member-3"));
    for (Path folder : folders) {
      Files.createFile(Files.createDirectory(folder).resolve("WiredTiger"));
    }

    for (Path folder : folders) {
      assertThat(set.mayBeUnformed()).isFalse();
      Files.delete(folder.resolve("WiredTiger"));
      set.starts(folder);
      Files.createFile(folder.resolve("WiredTiger"));
    }

    assertThat(set.mayBeUnformed()).isTrue();
  }
}

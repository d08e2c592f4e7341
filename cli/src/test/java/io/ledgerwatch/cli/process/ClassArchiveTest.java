package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  @TempDir Path dir;

  @Test
  void eachKindIsLearnedOnceAndAgainWhenTheArchiveNoLongerFits() throws Exception {
    Path archive = Files.createFile(dir.resolve("classes.jsa"));
    Path learned = Files.createFile(dir.resolve("etcd.learned"));
    assertThat(ClassArchive.toLearn(dir, "etcd", true)).isEmpty();

    ClassArchive.toLearn(dir, "mongodb", true).orElseThrow().close();
    assertThat(ClassArchive.flags(dir)).contains("-XX:SharedArchiveFile=" + archive);

    ClassArchive.toLearn(dir, "etcd", false).orElseThrow().close();
    assertThat(learned).doesNotExist();
    assertThat(ClassArchive.flags(dir)).noneMatch(flag -> flag.contains("SharedArchiveFile"));
  }

  @Test
  void aRunThatEndsFirstLeavesNothingHalfWritten() throws Exception {
    ClassArchive classes = ClassArchive.toLearn(dir, "etcd", true).orElseThrow();
    Files.writeString(Path.of(classes.noting("log-1").split("=", 2)[1]), "java/lang/Object\n");
    classes.close();
    classes.write();
    assertThat(dir.toFile().list()).containsExactly("lock");
  }

  @Test
  void aCacheThatCannotBeMadeIsDoneWithout() throws Exception {
    Path file = Files.createFile(dir.resolve("home"));
    assertThat(ClassArchive.toLearn(file.resolve("cache"), "etcd", true)).isEmpty();
  }
}

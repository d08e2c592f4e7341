package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.Saved;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What is known of a run from folders alone: what its nodes kept, and what its launchers saw. */
final class Survivors {
  private Survivors() {}

  /** A host with no auditor can then still be the one that tells how the run ended. */
  static void keep(RunFolder folder, Saved seen) {
    files(folder.state()).save(seen);
  }

  /** The furthest state of all, with the faults of all. */
  static Optional<Saved> load(List<RunFolder> folders) {
    return folders.stream()
        .flatMap(folder -> Stream.concat(dataFolders(folder), Stream.of(folder.state())))
        .flatMap(dir -> files(dir).load().stream())
        .reduce(Saved::merge);
  }

  private static Stream<Path> dataFolders(RunFolder folder) {
    return Stream.ofNullable(folder.data().toFile().listFiles())
        .flatMap(Arrays::stream)
        .map(File::toPath);
  }

  private static FactFiles files(Path dir) {
    return new FactFiles(dir, Runnable::run);
  }
}

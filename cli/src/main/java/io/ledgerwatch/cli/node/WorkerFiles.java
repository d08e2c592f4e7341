package io.ledgerwatch.cli.node;

import io.ledgerwatch.harness.time.TenthsFile;
import io.ledgerwatch.report.WorkerRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What worker nodes wrote down of each tenth of a second. */
public final class WorkerFiles {
  private WorkerFiles() {}

  /** Those of one host, as they grow. */
  public static WorkerRecords in(RunFolder folder, WorkerRecords.Extent extent) {
    return new WorkerRecords(
        () -> folder.tenths().flatMap(file -> new TenthsFile(file).read()), extent);
  }

  /** Those of a whole run. A copy of a file counts once, and a replaced host has one more. */
  public static WorkerRecords collected(List<RunFolder> folders, int workerNodes)
      throws IOException {
    Map<Path, List<Path>> byNode = new HashMap<>();
    Comparator<Path> longestFirst = Comparator.comparingLong(file -> -file.toFile().length());
    for (Path file : folders.stream().flatMap(RunFolder::tenths).sorted(longestFirst).toList()) {
      List<Path> known = byNode.computeIfAbsent(file.getFileName(), any -> new ArrayList<>());
      if (!isStartOfAny(file, known)) {
        known.add(file);
      }
    }
    return new WorkerRecords(
        () ->
            byNode.values().stream()
                .flatMap(List::stream)
                .flatMap(file -> new TenthsFile(file).read()),
        byNode.size() < workerNodes
            ? WorkerRecords.Extent.TOO_FEW_WORKERS
            : WorkerRecords.Extent.ALL_WORKERS);
  }

  private static boolean isStartOfAny(Path file, List<Path> longer) throws IOException {
    for (Path other : longer) {
      long difference = Files.mismatch(file, other);
      if (difference < 0 || difference == Files.size(file)) {
        return true;
      }
    }
    return false;
  }
}

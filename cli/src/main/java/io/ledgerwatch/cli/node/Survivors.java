package io.ledgerwatch.cli.node;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.disk.FileDisk;
import io.ledgerwatch.harness.log.disk.LogMarks;
import io.ledgerwatch.harness.reads.SuspicionFile;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.worker.ReplyBook;
import io.ledgerwatch.harness.worker.ReplyFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is known of a run from folders alone: what its nodes kept, and what its launchers saw. */
public final class Survivors {
  private static final Logger LOG = LoggerFactory.getLogger(Survivors.class);

  private Survivors() {}

  /** A host with no auditor can then still be the one that tells how the run ended. */
  public static void keep(RunFolder folder, Saved seen) {
    files(folder.state()).save(seen);
  }

  /** The furthest state of all, with the faults of all. */
  public static Optional<Saved> load(List<RunFolder> folders) {
    return folders.stream()
        .flatMap(Survivors::disks)
        .flatMap(dir -> files(dir).load().stream())
        .reduce(Saved::merge)
        .map(all -> all.learn(suspicions(folders, SuspicionFile::load)));
  }

  /**
   * The reads that the nodes of a live run have suspected, whether or not they told anyone. A file
   * that cannot be read just now is left to its node's next start, and to {@link #load} at the end.
   */
  public static Facts suspicions(List<RunFolder> folders) {
    return suspicions(folders, file -> file.read().orElse(Suspicions.NONE));
  }

  private static Facts suspicions(
      List<RunFolder> folders, Function<SuspicionFile, Suspicions> read) {
    return folders.stream()
        .flatMap(Survivors::dataFolders)
        .filter(Files::isDirectory)
        .map(SuspicionFile::new)
        .map(read)
        .filter(saved -> !saved.equals(Suspicions.NONE))
        .reduce(Suspicions::merge)
        .map(Facts::of)
        .orElse(Facts.NONE);
  }

  /** What every node's disk in these folders knows of the store's replies. */
  public static List<Testimony> testimony(List<RunFolder> folders, Bank bank) {
    return folders.stream()
        .flatMap(Survivors::dataFolders)
        .flatMap(dir -> testimony(dir, bank).stream())
        .toList();
  }

  /** The same of one node. One that is neither a worker nor a log node knows nothing. */
  public static List<Testimony> testimony(Path dataDir, Bank bank) {
    Workload workload = new Workload(bank);
    List<Testimony> all = new ArrayList<>(ReplyBook.read(new ReplyFile(dataDir), workload));
    try {
      all.addAll(LogMarks.read(new FileDisk(dataDir), workload));
    } catch (IOException e) {
      LOG.warn("Going on without the intent log in {}: {}", dataDir, e.toString());
    }
    return all;
  }

  /**
   * A reason against a pass for each disk whose records are there and cannot be read. They may hold
   * what no other node has heard of. Call it once the nodes have stopped.
   */
  public static List<Reason> unreadable(List<RunFolder> folders, Bank bank) {
    List<Reason> reasons = new ArrayList<>();
    for (Path dir :
        folders.stream().flatMap(Survivors::disks).filter(Files::isDirectory).toList()) {
      String what = "facts";
      try {
        files(dir).read();
        what = "replies";
        new ReplyFile(dir).read();
        what = "intent log";
        LogMarks.read(new FileDisk(dir), new Workload(bank));
      } catch (IOException e) {
        reasons.add(
            new Reason(
                ReasonCode.RECORDS_LOST,
                "The %s in %s cannot be read, and may speak against a pass: %s."
                    .formatted(what, dir, e.getMessage())));
      }
    }
    return reasons;
  }

  private static Stream<Path> disks(RunFolder folder) {
    return Stream.concat(dataFolders(folder), Stream.of(folder.state()));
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

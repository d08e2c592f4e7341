package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Occupants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** Decides whether a run may have a folder. No run ever writes over an earlier one. */
final class FolderClaim {
  private FolderClaim() {}

  /**
   * Takes the folder. It may hold other files, such as the plan.
   *
   * @return whether it holds this host's part of the same fleet run, unfinished
   */
  static boolean take(RunFolder folder, Plan plan, @Nullable String host) {
    String text = (host == null ? "" : "# On host " + host + "\n") + plan.toToml();
    try {
      // This comes first, since a node that is about to be killed may write once more.
      if (Files.notExists(folder.plan())) {
        Occupants.requireNone(folder);
      }
      Optional<Path> used = folder.entries().stream().filter(Files::exists).findFirst();
      if (used.isEmpty()) {
        Files.createDirectories(folder.root());
        // Of two runs that start at once, only one can make this.
        Files.createDirectory(folder.state());
        RunFolder.replaceDurably(folder.idFile(), Identity.drawNumber());
        RunFolder.replaceDurably(folder.plan(), text);
        return false;
      }
      if (host == null || Files.exists(folder.ended())) {
        throw new UsageException(
            "%s holds an earlier run (%s); name another folder with --out"
                .formatted(folder.root(), used.get().getFileName()));
      }
      if (!RunFolder.read(folder.plan()).equals(Optional.of(text))) {
        throw new UsageException(
            folder.root() + " holds a run of another plan or host; name another folder with --out");
      }
      if (Files.exists(folder.data()) && Identity.read(folder).isEmpty()) {
        throw new UsageException(
            folder.root() + " holds a run of an earlier release; name another folder with --out");
      }
      return true;
    } catch (IOException e) {
      throw new UsageException("cannot write a run to " + folder.root() + " (" + e + ")", e);
    }
  }

  /** Removes what a refused run wrote, so that the mended plan can have the folder. */
  static void giveBack(RunFolder folder) {
    folder.entries().forEach(entry -> FileUtils.deleteQuietly(entry.toFile()));
  }
}

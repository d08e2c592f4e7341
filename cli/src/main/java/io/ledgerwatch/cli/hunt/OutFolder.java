package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.command.RunCommand;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The folder that holds the runs of one command. */
public final class OutFolder {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A new or empty folder for the runs. Default: a new one under runs/.")
  private @Nullable Path given;

  /** Makes it, never over earlier runs. */
  public Path create() {
    return create(given == null ? RunCommand.newFolder() : given);
  }

  public static Path create(Path dir) {
    try {
      if (!PathUtils.isEmptyDirectory(Files.createDirectories(dir))) {
        throw new UsageException(dir + " is not empty; name a new folder with --out");
      }
      return dir;
    } catch (IOException e) {
      throw new UsageException("cannot make a folder for the runs: " + e, e);
    }
  }
}

package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.command.RunCommand;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The folder that holds the runs of one command. */
public final class OutFolder {
  /** A campaign holds it while it runs. */
  static final String LOCK = "campaign.lock";

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A new or empty folder for the runs. Default: a new one under runs/.")
  private @Nullable Path given;

  /** Makes it, never over earlier runs. */
  public Path create() {
    return create(given == null ? RunCommand.newFolder() : given);
  }

  /** The same, unless a campaign has been begun in it. */
  Path toResume() {
    if (given == null) {
      throw new UsageException("--resume needs --out, with the campaign's folder");
    }
    return Files.exists(given.resolve(LOCK)) || CampaignParts.anyIn(List.of(given))
        ? given
        : create();
  }

  public static Path create(Path dir) {
    try {
      if (!PathUtils.isEmptyDirectory(Files.createDirectories(dir))) {
        throw new UsageException(
            dir
                + " is not empty; name a new folder with --out"
                + (Files.exists(dir.resolve(LOCK))
                    ? ", or take its campaign up with --resume"
                    : ""));
      }
      return dir;
    } catch (IOException e) {
      throw new UsageException("cannot make a folder for the runs: " + e, e);
    }
  }
}

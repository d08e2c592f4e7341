package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.command.RunCommand;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

  /** The folder to resume, if a campaign has been begun in it. */
  Optional<Path> begun() {
    if (given == null) {
      throw new UsageException("--resume needs --out, with the campaign's folder");
    }
    return Optional.of(given)
        .filter(dir -> Files.exists(dir.resolve(LOCK)) || CampaignParts.anyIn(List.of(dir)));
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

package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Starts a plan. */
@Command(name = "init", description = "Writes a plan with every key and a comment on each.")
public final class InitCommand implements Runnable {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A new file, or - for standard output. Default: plan.toml.")
  private Path file = Path.of("plan.toml");

  @Override
  public void run() {
    if (file.toString().equals("-")) {
      System.out.print(PlanFile.template());
      return;
    }
    boolean made = false;
    try {
      Files.createFile(file);
      made = true;
      Files.writeString(file, PlanFile.template());
    } catch (FileAlreadyExistsException e) {
      throw new UsageException(file + " exists already; name another file", e);
    } catch (IOException e) {
      // A part of the plan would be in the way of the next try.
      if (made) {
        FileUtils.deleteQuietly(file.toFile());
      }
      throw new UsageException(file + " cannot be written (" + e + ")", e);
    }
    System.out.println("Wrote " + file + ". Next: ledgerwatch check " + file);
  }
}

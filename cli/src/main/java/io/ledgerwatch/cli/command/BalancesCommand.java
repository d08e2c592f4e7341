package io.ledgerwatch.cli.command;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.cli.node.RunConnection;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One snapshot of one copy. */
@Command(
    name = "balances",
    header = "Prints account,balance lines from one copy of a running store.",
    description =
        "All lines are read at one version, which goes to standard error. The reference store keeps that version for 30 s, so that other copies can be read at it.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {"0:read", "2:bad usage", "3:the copy cannot give that version now"})
public final class BalancesCommand implements Callable<Integer> {
  /** A run keeps only a second or two of versions, which is too short to compare copies by hand. */
  private static final Duration HOLD = Duration.ofSeconds(30);

  @Parameters(paramLabel = "DIR", description = "The run's folder; in a fleet, any host's.")
  private Path dir = Path.of("");

  @Option(
      names = "--copy",
      required = true,
      paramLabel = "NAME",
      description = "primary, replica-1, replica-2 or follower.")
  private String copy = "";

  @Option(names = "--version", paramLabel = "N", description = "Default: the copy's newest.")
  private @Nullable Long version;

  /** The standard options are not inherited here, because one of them is {@code --version}. */
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help message and exit.")
  boolean help;

  @Override
  public Integer call() {
    RunFolder folder = new RunFolder(dir);
    Wiring wiring = Wiring.read(folder);
    if (!Files.exists(folder.running())
        && (wiring.settings().endpoints().isEmpty() || wiring.settings().owned())) {
      throw new UsageException("the run in " + dir + " has ended, and its store with it");
    }
    if (version != null && version < 0) {
      throw new UsageException("--version " + version + ": a version is not negative");
    }
    try (BalanceLines lines = new BalanceLines();
        RunConnection connection = RunConnection.client(folder, wiring);
        Store store = connection.openStore()) {
      if (!store.copies().contains(copy)) {
        throw new UsageException("--copy " + copy + ": " + Spelling.hint(copy, store.copies()));
      }
      if (version == null && !store.kind(copy).oldReads()) {
        lines.readNow(store, copy);
        System.err.println("no version: " + copy + " can be read only as it is now");
      } else {
        long at = version == null ? store.newest(copy).join() : version;
        connection.hold(store, "balances-" + at, at, HOLD);
        lines.read(store, copy, at);
        System.err.println("version " + at);
      }
      lines.print(BulkOutput.standardOutput());
      return 0;
    } catch (CompletionException e) {
      StoreException failure = StoreException.of(e);
      System.err.printf(
          "ledgerwatch: %s cannot be read (%s): %s%n",
          copy, Words.name(failure.kind()).replace('_', ' '), failure.getMessage());
      return ExitStatus.INCONCLUSIVE;
    } catch (IOException e) {
      throw new UsageException("cannot write the lines: " + e.getMessage(), e);
    }
  }
}

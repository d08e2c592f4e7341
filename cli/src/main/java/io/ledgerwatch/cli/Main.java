package io.ledgerwatch.cli;

import io.ledgerwatch.cli.command.BalancesCommand;
import io.ledgerwatch.cli.command.BugsCommand;
import io.ledgerwatch.cli.command.CheckCommand;
import io.ledgerwatch.cli.command.CleanCommand;
import io.ledgerwatch.cli.command.DoctorCommand;
import io.ledgerwatch.cli.command.HistoryCommand;
import io.ledgerwatch.cli.command.InitCommand;
import io.ledgerwatch.cli.command.PlacementCommand;
import io.ledgerwatch.cli.command.ReplayCommand;
import io.ledgerwatch.cli.command.RunCommand;
import io.ledgerwatch.cli.hunt.ShrinkCommand;
import io.ledgerwatch.cli.hunt.StatusCommand;
import io.ledgerwatch.cli.hunt.TrendCommand;
import io.ledgerwatch.cli.node.WarmLoop;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.GivenPath;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Parent;
import io.ledgerwatch.cli.process.WarmJvms;
import io.ledgerwatch.cli.trial.CampaignCommand;
import io.ledgerwatch.cli.trial.CollectCommand;
import io.ledgerwatch.cli.trial.DemoCommand;
import io.ledgerwatch.cli.trial.SelftestCommand;
import io.ledgerwatch.report.Masking;
import java.nio.file.Path;
import java.util.Locale;
import org.slf4j.LoggerFactory;
import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code ledgerwatch} command. Status 1 means a violation, so no failure may end with it. */
@Command(
    name = "ledgerwatch",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    usageHelpAutoWidth = true,
    versionProvider = Main.Version.class,
    exitCodeOnInvalidInput = ExitStatus.BAD_USAGE,
    exitCodeOnExecutionException = ExitStatus.INCONCLUSIVE,
    description =
        "Tells whether a replicated database loses, duplicates or corrupts money, and names the"
            + " commit.",
    subcommands = {
      RunCommand.class,
      InitCommand.class,
      CheckCommand.class,
      PlacementCommand.class,
      CollectCommand.class,
      BugsCommand.class,
      DoctorCommand.class,
      CleanCommand.class,
      DemoCommand.class,
      StatusCommand.class,
      SelftestCommand.class,
      CampaignCommand.class,
      ShrinkCommand.class,
      TrendCommand.class,
      GenerateCompletion.class,
      ReplayCommand.class,
      HistoryCommand.class,
      BalancesCommand.class,
      HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    // Numbers go into settings, queries and names, where a locale's own digits have no place.
    Locale.setDefault(Locale.ROOT);
    int status = ExitStatus.INCONCLUSIVE;
    try {
      Parent.follow();
      status =
          WarmLoop.isAskedFor()
              ? WarmLoop.serve((arguments, parent) -> commandLine().execute(arguments))
              : commandLine().execute(args);
    } catch (Throwable failure) {
      reportCrash(failure);
    } finally {
      WarmJvms.OF_PROCESS.dismissAll();
      System.exit(status);
    }
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .registerConverter(Path.class, text -> GivenPath.plain(Path.of(text)))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (failure instanceof UsageException) {
                command
                    .getErr()
                    .println(Masking.ofProcess().text("ledgerwatch: " + failure.getMessage()));
                return ExitStatus.BAD_USAGE;
              }
              reportCrash(failure);
              return ExitStatus.INCONCLUSIVE;
            });
  }

  private static void reportCrash(Throwable failure) {
    LoggerFactory.getLogger(Main.class).error("internal-error", failure);
  }

  /** The version in the jar's manifest. */
  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"ledgerwatch " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}

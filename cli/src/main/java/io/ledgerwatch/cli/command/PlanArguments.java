package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.plan.PlanFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of every command that takes a plan. */
public final class PlanArguments {
  @Parameters(
      arity = "0..1",
      paramLabel = "PLAN",
      description = "A TOML plan, as `init` writes. Default: a short clean run that fits 2 cores.")
  private @Nullable Path path;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a key of the plan, as in load.rate=5000 or bugs.0.at=5s.")
  private List<String> settings = new ArrayList<>();

  /** Whether the command line says anything of a plan. */
  public boolean given() {
    return path != null || !settings.isEmpty();
  }

  public PlanFile file() {
    PlanFile file = path == null ? PlanFile.quick() : PlanFile.read(path);
    for (String setting : settings) {
      file = file.set(setting);
    }
    return file;
  }
}

package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.launch.Collector;
import io.ledgerwatch.report.view.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A fleet's verdict, afterwards. */
@Command(
    name = "collect",
    header = "Builds a fleet's report and evidence from the folders of its hosts.",
    description =
        "Any hosts that survived will do; it needs no node to be running. The exit status is that"
            + " of run.",
    footerHeading = "%nExample:%n",
    footer = "  ledgerwatch collect fetched/* --out runs/tonight")
public final class CollectCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "HOST_DIR", description = "A host's --out, or a copy.")
  private List<Path> hostDirs = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the report goes. Default: a new folder under runs/.")
  private Path out = RunCommand.newFolder();

  @Override
  public Integer call() throws IOException {
    return Collector.collect(hostDirs, out, new Terminal(System.out, false, out)).exitStatus();
  }
}

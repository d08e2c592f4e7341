package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Copies the log of one member of a user's own cluster into the run's folder, where that of a
 * throwaway member would be, by {@code store.commands.logs}.
 */
final class FetchedLog {
  static final Duration LIMIT = Duration.ofSeconds(15);

  /** Of one command's output. */
  static final int MOST_BYTES = 1 << 20;

  /** A file that has grown to this is cut to its last quarter. */
  static final int MOST_KEPT_BYTES = 8 << 20;

  /** Each command goes back this much further, as the member's clock may be behind. */
  private static final Duration OVERLAP = Duration.ofSeconds(30);

  private final String script;
  private final RunFolder folder;
  private final String node;
  private final Path log;
  private final List<String> arguments;
  private final Duration limit;
  private final Consumer<String> warn;
  private Instant since;
  private Set<String> seen = Set.of();
  private boolean warned;
  private boolean hung;

  FetchedLog(
      Plan plan, RunFolder folder, Servers.Server member, Duration limit, Consumer<String> warn) {
    this.folder = folder;
    this.limit = limit;
    this.warn = warn;
    script = plan.question(Effect.LOGS).orElseThrow();
    node = member.node().name();
    log = toQuote(plan, folder, node);
    arguments = member.arguments();
    since = Instant.now();
  }

  /**
   * What a node itself has logged, which a report may pass on. For a member that the user runs, the
   * log of its name has the private output of the plan's commands.
   */
  static Path toQuote(Plan plan, RunFolder folder, String node) {
    return folder.log(plan.store().endpoints().isEmpty() ? node : node + "-fetched");
  }

  /** A log proves nothing, so a command that fails costs one warning, and no verdict. */
  synchronized void fetch() {
    Instant asked = Instant.now();
    Map<String, String> variables =
        Map.of(
            "LEDGERWATCH_RUN", folder.root().toString(),
            "LEDGERWATCH_NODE", node,
            "LEDGERWATCH_SINCE", Long.toString(since.getEpochSecond()));
    try {
      List<String> lines = Shell.output(script, arguments, variables, folder, limit, MOST_BYTES);
      append(lines.stream().filter(Predicate.not(seen::contains)).toList());
      seen = Set.copyOf(lines);
      since = Collections.max(List.of(since, asked.minus(OVERLAP)));
    } catch (IOException e) {
      if (!warned) {
        warn.accept(
            "Some of the log of %s may be missing: store.commands.logs %s."
                .formatted(node, e.getMessage()));
      }
      warned = true;
    }
    hung = Instant.now().isAfter(asked.plus(limit));
  }

  /** For the end of the run, which a command that hangs holds up only once. */
  synchronized void fetchTheRest() {
    if (!hung) {
      fetch();
    }
  }

  private void append(List<String> lines) throws IOException {
    Files.write(log, List.of(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    // A server may log a secret that the run does not know.
    Files.setPosixFilePermissions(log, PosixFilePermissions.fromString("rw-------"));
    if (Files.size(log) > MOST_KEPT_BYTES) {
      byte[] all = Files.readAllBytes(log);
      Files.write(log, Arrays.copyOfRange(all, all.length - MOST_KEPT_BYTES / 4, all.length));
    }
    Files.write(log, lines, StandardOpenOption.APPEND);
  }
}

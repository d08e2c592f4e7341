package io.ledgerwatch.cli.stores;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/**
 * Holds a fault of all members back until it has something to lose, however slow the machine is. A
 * node's faults are applied in order, so one waits behind a command that has not ended.
 */
record Gate(Path dir) {
  private static final String COMMAND =
      "store.commands.gate=cd \"$LEDGERWATCH_RUN/..\" && touch reached"
          + " && until [ -e open ]; do sleep 0.05; done";

  /** More than a report can be behind by. */
  private static final int TRANSFERS = 200;

  /** Starts a run that keeps its store. The gate comes just before the fault, after its backup. */
  Run run(String example, int second, String fault, String... more) throws IOException {
    String faults =
        "faults=[{at='%ds',target='member',action='gate'},{at='%ds',target='member',%s}]"
            .formatted(second - 1, second, fault);
    return Run.openEnded(
        dir,
        example,
        Stream.concat(Stream.of("--keep-store", COMMAND, faults), Stream.of(more))
            .toArray(String[]::new));
  }

  /** Lets the fault come once a witness has seen transfers that committed after this call. */
  void open(Run run, Callable<Integer> witnessed) throws IOException {
    await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(dir.resolve("reached")));
    long before = run.report().at("/transfers/committed").asLong();
    await().atMost(Duration.ofMinutes(1)).until(() -> witnessed.call() > before + TRANSFERS);
    Files.createFile(dir.resolve("open"));
  }
}

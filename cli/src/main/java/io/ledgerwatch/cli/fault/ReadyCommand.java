package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.ToolLogin;
import io.ledgerwatch.report.Words;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The plan's {@code store.commands.ready}. */
public record ReadyCommand(String script, RunFolder folder, Duration patience) {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  public static Optional<ReadyCommand> of(Plan plan, RunFolder folder) {
    return plan.question(Effect.READY)
        .map(script -> new ReadyCommand(script, folder, plan.pass().maxPause()));
  }

  /** The reason of a run whose cluster has stayed unwell. */
  static Reason neverCame(Duration patience, String when, String ailment) {
    return new Reason(
        ReasonCode.NOT_READY,
        "The cluster was not ready %s, within %s (pass.max_pause): %s."
            .formatted(when, Words.span(patience.toMillis()), ailment));
  }

  /**
   * Waits before a run, and says why that cannot begin, if it cannot.
   *
   * @param begun whether it has, so that its own faults may be what keeps the cluster unwell
   */
  public Optional<Reason> await(BooleanSupplier cutShort, BooleanSupplier begun) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      Optional<Shell.Failure> failure = ask(cutShort);
      if (failure.isPresent() && begun.getAsBoolean()) {
        return Optional.empty();
      }
      if (failure.filter(Shell.Failure::missing).isPresent()) {
        String text = "Whether the cluster is ready cannot be asked: " + failure.get().text() + ".";
        return Optional.of(new Reason(ReasonCode.NOT_READY, text));
      }
      if (failure.isEmpty() || cutShort.getAsBoolean() || System.nanoTime() - deadline > 0) {
        return failure.map(last -> neverCame(patience, "before the run", last.text()));
      }
      var unused = Shell.await(cutShort, System.nanoTime() + BETWEEN_TRIES.toNanos());
    }
  }

  /** Runs it once, and gives how it failed. */
  Optional<Shell.Failure> ask(BooleanSupplier cutShort) {
    Path log = folder.log(Effect.READY);
    return Shell.attempt(
            ToolLogin.before(folder, script),
            List.of(),
            Map.of("LEDGERWATCH_RUN", folder.root().toString()),
            log,
            Collections.min(List.of(Effect.TIMEOUT, patience)),
            cutShort)
        .map(
            how ->
                new Shell.Failure(
                    "store.commands.ready %s; see %s".formatted(how.text(), log), how.status()));
  }
}

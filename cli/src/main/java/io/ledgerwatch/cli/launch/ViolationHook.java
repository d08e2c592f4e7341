package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.ToolLogin;
import io.ledgerwatch.cli.process.Underway;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.wire.Threads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the plan's {@code hooks.on_violation} once, beside the run, whichever launcher began it. */
final class ViolationHook {
  /** What an interrupt leaves it. */
  private static final Duration AFTER_INTERRUPT = Duration.ofSeconds(8);

  private final @Nullable String script;
  private final boolean first;
  private final RunFolder folder;
  private final FaultRecordBook book;
  private final Interrupt interrupt;
  private final Path log;
  private @Nullable CompletableFuture<Optional<String>> failure;

  /** Only the {@code first} host runs it. */
  ViolationHook(
      @Nullable String script,
      boolean first,
      RunFolder folder,
      FaultRecordBook book,
      Interrupt interrupt) {
    this.script = script;
    this.first = first;
    this.folder = folder;
    this.book = book;
    this.interrupt = interrupt;
    log = folder.log("on_violation");
  }

  void start() {
    String command = script;
    if (command != null && first && !book.known().steps().contains(FaultRecords.Step.HOOK_BEGUN)) {
      book.keep(FaultRecords.of(FaultRecords.Step.HOOK_BEGUN));
      failure =
          CompletableFuture.supplyAsync(
              () -> run(command), task -> Threads.daemons("hook").newThread(task).start());
    }
  }

  /** Completes when it has ended, if this launcher started it, with a warning if it failed. */
  CompletableFuture<Optional<String>> end() {
    return Objects.requireNonNullElse(failure, CompletableFuture.completedFuture(Optional.empty()));
  }

  /** For a run with a violation: a warning if the hook is not known to have run. */
  Optional<String> doubt() {
    List<FaultRecords.Step> steps = book.known().steps();
    if (script == null || steps.contains(FaultRecords.Step.HOOK_ENDED)) {
      return Optional.empty();
    }
    return steps.contains(FaultRecords.Step.HOOK_BEGUN)
        ? Optional.of("hooks.on_violation was begun by a launcher that died; see " + log)
            .filter(any -> first)
        : Optional.of("hooks.on_violation may not have run: the first host did not say so");
  }

  private Optional<String> run(String command) {
    Underway underway = Underway.hook(folder);
    long begun = System.nanoTime();
    Optional<String> how =
        Shell.run(
            underway.registered(ToolLogin.before(folder, command)),
            List.of(folder.root().toString()),
            Map.of(),
            log,
            underway.limit(),
            () ->
                interrupt.isOlderThan(AFTER_INTERRUPT)
                    && System.nanoTime() - begun > AFTER_INTERRUPT.toNanos());
    book.keep(FaultRecords.of(FaultRecords.Step.HOOK_ENDED));
    return how.map(text -> "hooks.on_violation " + text + "; see " + log);
  }
}

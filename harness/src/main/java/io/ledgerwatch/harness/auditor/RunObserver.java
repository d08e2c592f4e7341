package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Watches a run from outside, through whichever auditors are up. Its futures do not fail. */
public final class RunObserver {
  static final Method STATE = new Method("audit.state");
  static final Method EVIDENCE = new Method("audit.evidence");
  private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Comparator<RunState> FURTHER =
      Comparator.<RunState, Boolean>comparing(state -> !state.findings().isEmpty())
          .thenComparing(state -> state.ending() != null)
          .thenComparing(RunState::reachesStore)
          // Not before those: a node that is cut off may list an entry that has been taken back.
          .thenComparingInt(state -> state.findings().size())
          .thenComparing(RunState::phase)
          .thenComparingLong(RunState::loadMillis);

  private record Answer(String auditor, RunState state) {}

  private final Network network;
  private final List<String> contacts;
  private final List<String> candidates;
  private volatile String contact;

  public RunObserver(RunSpec spec, Network network) {
    this.network = network;
    Roster roster = Roster.of(spec);
    contacts = roster.contacts(network.self().hashCode());
    candidates = roster.candidates();
    contact = contacts.get(0);
  }

  /** The run as some nodes last saved it in their data folders. */
  public static Optional<RunState> kept(List<Path> dataDirs) {
    return load(dataDirs).map(saved -> saved.state(false));
  }

  public static Optional<String> keptEvidence(List<Path> dataDirs, String findingId) {
    return load(dataDirs).flatMap(saved -> saved.evidence(findingId));
  }

  /** The state of the run, or nothing if no auditor answers. */
  public CompletableFuture<Optional<RunState>> poll() {
    return ask(contact)
        .thenCompose(
            first ->
                first.filter(answer -> answer.state().reachesStore()).isPresent()
                    ? CompletableFuture.completedFuture(first)
                    : askAll())
        .thenApply(
            best -> {
              best.ifPresent(answer -> contact = answer.auditor());
              return best.map(Answer::state);
            });
  }

  /** A finding's evidence, from the first node that has it. */
  public CompletableFuture<Optional<String>> evidence(String findingId) {
    CompletableFuture<Optional<String>> found = evidence(contact, findingId);
    for (String auditor : candidates) {
      found =
          found.thenCompose(
              text ->
                  text.isPresent()
                      ? CompletableFuture.completedFuture(text)
                      : evidence(auditor, findingId));
    }
    return found;
  }

  private CompletableFuture<Optional<String>> evidence(String auditor, String findingId) {
    return network
        .call(auditor, EVIDENCE, new Out().text(findingId), EVIDENCE_TIMEOUT)
        .handle((reply, failure) -> Optional.ofNullable(reply).map(in -> in.json(String.class)));
  }

  private CompletableFuture<Optional<Answer>> askAll() {
    List<CompletableFuture<Optional<Answer>>> asked = contacts.stream().map(this::ask).toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(
            done ->
                asked.stream()
                    .flatMap(answer -> answer.join().stream())
                    .max(Comparator.comparing(Answer::state, FURTHER)));
  }

  private CompletableFuture<Optional<Answer>> ask(String auditor) {
    return network
        .call(auditor, STATE, new Out(), TIMEOUT)
        .handle(
            (reply, failure) ->
                Optional.ofNullable(reply).map(in -> new Answer(auditor, in.json(RunState.class))));
  }

  private static Optional<FactKeeper.Saved> load(List<Path> dataDirs) {
    return dataDirs.stream()
        .flatMap(dir -> new FactFiles(dir, Runnable::run).load().stream())
        .reduce(FactKeeper.Saved::merge);
  }
}

package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.wire.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/** What is known of a run from folders alone: what its nodes kept, and what its launchers saw. */
record Survivors(List<RunFolder> folders) {
  private static final String SEEN = "seen.json";
  private static final Comparator<RunState> FURTHER =
      Comparator.<RunState, Boolean>comparing(state -> state.ending() != null)
          .thenComparing(RunState::phase)
          .thenComparingLong(RunState::loadMillis)
          .thenComparingLong(RunState::elapsedMillis);

  /** A host with no auditor can then still be the one that tells how the run ended. */
  static void keepState(RunFolder folder, RunState state) throws IOException {
    RunFolder.replace(folder.state().resolve(SEEN), Json.MAPPER.writeValueAsString(state));
  }

  static void keepEvidence(RunFolder folder, String id, String json) throws IOException {
    RunFolder.replaceDurably(evidenceFile(folder, id), json);
  }

  /** The furthest state of all, with the findings of all. */
  Optional<RunState> state() {
    List<RunState> states =
        Stream.concat(
                RunObserver.kept(dataFolders().toList()).stream(),
                folders.stream().flatMap(folder -> seen(folder).stream()))
            .toList();
    List<Finding> findings =
        states.stream()
            .map(RunState::findings)
            .filter(some -> !some.isEmpty())
            .min(Comparator.comparingLong(some -> some.get(0).badAt()))
            .orElse(List.of());
    return states.stream().max(FURTHER).map(state -> state.with(findings));
  }

  Optional<String> evidence(String id) {
    return Stream.concat(
            Stream.of(RunObserver.keptEvidence(dataFolders().toList(), id)),
            folders.stream().map(folder -> RunFolder.read(evidenceFile(folder, id))))
        .flatMap(Optional::stream)
        .filter(text -> !text.isEmpty())
        .findFirst();
  }

  private Stream<Path> dataFolders() {
    return folders.stream()
        .flatMap(folder -> Stream.ofNullable(folder.data().toFile().listFiles()))
        .flatMap(Arrays::stream)
        .map(File::toPath);
  }

  private static Optional<RunState> seen(RunFolder folder) {
    try {
      return RunFolder.read(folder.state().resolve(SEEN))
          .map(json -> Json.MAPPER.readValue(json, RunState.class));
    } catch (JacksonException tornByPowerLoss) {
      return Optional.empty();
    }
  }

  private static Path evidenceFile(RunFolder folder, String id) {
    return folder.state().resolve("evidence-" + id + ".json");
  }
}

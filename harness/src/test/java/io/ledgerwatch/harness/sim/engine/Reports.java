package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.audit.RunState;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports in a few lines, for the message of a failure. */
public final class Reports {
  private Reports() {}

  public static String describe(RunState state) {
    Stream<String> findings =
        state.findings().stream()
            .map(
                one ->
                    "%s: commit %s%s, (%d, %d], x%d, unexamined %s, %s, %s"
                        .formatted(
                            one.id(),
                            one.firstBadCommit(),
                            one.firstProven() ? " proven" : "",
                            one.goodThrough(),
                            one.badAt(),
                            one.count(),
                            one.unexamined(),
                            one.lost(),
                            one.summary()));
    Object ending =
        state.findings().isEmpty() || state.ending() == null
            ? state.ending()
            : state.ending().verdict()
                + " "
                + state.ending().reasons().stream().map(one -> one.code()).distinct().toList();
    String head =
        "%s under %s, %s, %s".formatted(state.phase(), state.leader(), state.counts(), ending);
    return Stream.concat(Stream.of(head), findings).collect(Collectors.joining("\n"));
  }
}

package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.judge.Setting;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verdict that follows from merged facts, for auditors, launchers and `collect` alike. */
public final class Verdicts {
  private Verdicts() {}

  /** Null until some leader has ended the run. */
  static @Nullable Ending of(Setting setting, Facts facts, List<Finding> findings) {
    Ending ending = facts.ending();
    if (ending == null) {
      return null;
    }
    Stream<Reason> obstacles =
        facts.obstacles().stream().filter(one -> !(facts.proven() && one.code().yieldsToProof()));
    // Without a proof much is owed as a matter of course, and the leader has said why it gave up.
    List<Reason> open =
        facts.proven()
            ? Owed.undone(setting, facts)
            : Stream.concat(
                    ending.reasons().stream(), facts.part(Owed.NONE).debts().values().stream())
                .toList();
    Stream<Reason> suspicion = Stream.ofNullable(findings.isEmpty() ? facts.suspicion() : null);
    return Ending.of(
        findings,
        Stream.of(obstacles, open.stream(), suspicion).flatMap(some -> some).toList(),
        facts.proven());
  }
}

package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.api.BankStatement.Reply;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whole runs on a store that takes statements. */
class StatementSimulationTest {
  /** How the primary answers its second statement. */
  enum Manner {
    SOUND,
    WRONG_ONCE_UNDER_LOAD,
    /** As with one damaged index among many, which no try under load happens to pick. */
    WRONG_OF_ONE_SUBJECT,
    SILENT_AFTER_THE_LOAD,
    STALE_AFTER_THE_LOAD,
    NEVER_HAS_A_SUBJECT,
    /** Its first comes when the plan's duration is over, so the load must go on. */
    HAS_A_SUBJECT_LATE,
    /** It is wrong once its subject is back. */
    LOSES_ITS_SUBJECT_AT_THE_CLOSE
  }

  @ParameterizedTest
  @EnumSource(Manner.class)
  void aRunPassesOnlyIfEveryStatementAgreesAndIsAnsweredAfterTheLoad(Manner manner) {
    Schedules.requireAllHold(2, seed -> new Asking(seed, manner));
  }

  private static final class Asking extends RunSchedule {
    private final Manner manner;
    private @Nullable String firstMarker;
    private int tries;
    private int triesAtTheClose;

    Asking(long seed, Manner manner) {
      super(seed, false);
      this.manner = manner;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {}

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public List<BankStatement> statements() {
          return List.of(
              new BankStatement(
                  "routine",
                  "primary",
                  true,
                  (each, unwanted) -> later(node).thenApply(due -> reply(marker(), "7"))),
              new BankStatement(
                  "odd",
                  "primary",
                  false,
                  (each, unwanted) -> later(node).thenApply(due -> odd(each))));
        }
      };
    }

    private static CompletableFuture<?> later(SimNode node) {
      return Futures.after(node, Duration.ofMillis(20));
    }

    private @Nullable String marker() {
      return cluster.copy("primary").value(Heartbeat.KEY);
    }

    private Reply odd(boolean ofEachSubject) {
      firstMarker = ++tries == 1 ? marker() : firstMarker;
      if (ofEachSubject && manner == Manner.SILENT_AFTER_THE_LOAD) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "no time");
      }
      boolean losing = manner == Manner.LOSES_ITS_SUBJECT_AT_THE_CLOSE && ofEachSubject;
      boolean early = states().stream().allMatch(one -> one.loadMillis() < 12_000);
      if (manner == Manner.NEVER_HAS_A_SUBJECT
          || (manner == Manner.HAS_A_SUBJECT_LATE && early)
          || (losing && ++triesAtTheClose < 4)) {
        return new Reply(marker(), List.of());
      }
      boolean wrong =
          losing
              || (manner == Manner.WRONG_ONCE_UNDER_LOAD && tries == 5)
              || (manner == Manner.WRONG_OF_ONE_SUBJECT && ofEachSubject);
      return reply(
          manner == Manner.STALE_AFTER_THE_LOAD ? firstMarker : marker(), wrong ? "6" : "7");
    }

    private static Reply reply(@Nullable String marker, String byIndex) {
      return new Reply(
          marker, List.of(new Answer("by a scan", "7"), new Answer("by the index", byIndex)));
    }

    @Override
    public void judge(RunState report) {
      switch (manner) {
        case SOUND, HAS_A_SUBJECT_LATE -> {
          requirePass(report);
          assertThat(report.loadMillis() >= 12_000).isEqualTo(manner == Manner.HAS_A_SUBJECT_LATE);
          assertThat(report.checkedThrough()).containsKey(Check.STATEMENT);
        }
        case NEVER_HAS_A_SUBJECT ->
            assertThat(report.ending().reasons())
                .extracting(Reason::text)
                .containsExactly(
                    "The ingredient \"odd\" never ran, or never had anything to work on.");
        case WRONG_ONCE_UNDER_LOAD, WRONG_OF_ONE_SUBJECT, LOSES_ITS_SUBJECT_AT_THE_CLOSE -> {
          assertThat(report.findings())
              .extracting(Finding::id)
              .containsExactly("wrong-statement-odd");
          assertThat(report.findings().get(0).badAt()).isPositive().isNotEqualTo(Finding.UNBOUNDED);
        }
        case SILENT_AFTER_THE_LOAD, STALE_AFTER_THE_LOAD -> {
          assertThat(report.findings()).isEmpty();
          assertThat(report.ending().reasons())
              .extracting(Reason::text)
              .anyMatch(text -> text.contains("\"odd\" failed"));
        }
      }
    }
  }
}

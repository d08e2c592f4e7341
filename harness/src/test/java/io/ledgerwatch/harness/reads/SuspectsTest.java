package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy gives no balance for its first accounts, until it is mended. */
class SuspectsTest {
  private final World world = new World(1);
  private final MisreadStore store = new MisreadStore(world, new Bank(1, 100, 10_000, 0, 5));
  private final MemoryBook book = new MemoryBook();
  private final SimNode node = world.start("auditor");
  private final Suspects suspects =
      new Suspects(
          "primary",
          new CopyCalls(store.connect(node), "primary"),
          1,
          node,
          book.open("auditor"),
          () -> {});

  SuspectsTest() {
    store.misread = (copy, key, asked) -> 0;
  }

  @Test
  void aReadIsSavedBeforeTheStoreHasAnsweredAnything() {
    suspect(1);

    assertThat(book.saved().doubts(null, Facts.NONE))
        .extracting(Reason::code)
        .containsExactly(ReasonCode.UNSETTLED_READ);
  }

  @Test
  void itIsAskedAboutHoweverLongItStaysWrong() {
    suspect(1);
    world.run(Duration.ofMinutes(5));
    assertThat(book.saved().open()).hasSize(1);
    assertThat(book.proven()).isEmpty();

    store.misread = MisreadStore.NONE;
    world.run(Duration.ofMillis(1100));

    assertThat(book.proven()).hasSize(1);
  }

  @Test
  void readsThatThereIsNoRoomToAskAboutLeaveOneSuspicionThatNeverEnds() {
    IntStream.range(0, 50).forEach(this::suspect);

    assertThat(book.saved().open())
        .hasSize(9)
        .filteredOn(one -> one.stage() instanceof Question.Unanswerable)
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-2", "10002"})
  void aBalanceBeyondTheLimitsThatATransferMayHaveMendedIsLeftToTheAudit(String got) {
    store.misread = MisreadStore.NONE;
    store.commit(Map.of(1L, Decimal.bytes(100), Heartbeat.KEY, new Heartbeat(1, 1, 1).bytes()));
    Suspects ofAnyCopy =
        new Suspects(
            null,
            new CopyCalls(store.connect(node), "primary"),
            1,
            node,
            book.open("worker"),
            () -> {});

    ofAnyCopy.suspect(new Question.NoBalance(new Row(How.LATER_READ, 1, 1, got, null), 0));
    world.run(Duration.ofSeconds(1));

    assertThat(book.proven()).isEmpty();
    assertThat(book.saved().open())
        .singleElement()
        .extracting(Suspicion::stage)
        .isInstanceOfSatisfying(
            ReadDoubt.class,
            doubt ->
                assertThat(doubt.reads())
                    .isEqualTo(WrongReads.one(null, new Row(How.LATER_READ, 1, 1, got, "100"))));
  }

  private void suspect(int account) {
    suspects.suspect(new Question.NoBalance(new Row(How.LATER_READ, account, 1, null, null), 0));
  }
}

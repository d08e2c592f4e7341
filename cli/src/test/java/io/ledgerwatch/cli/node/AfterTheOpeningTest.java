package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class AfterTheOpeningTest {
  private static final String OPENING = "2 11 0";
  private static final String OPEN = "40 12 900";
  private static final String LAST_NIGHT = "7000 500000000000000000 800";

  private String onMember = OPEN;
  private String onStore = OPEN;
  private String life = "first";
  private int reads;
  private final Store store = new AfterTheOpening(new Cluster());

  @Test
  void aMemberThatIsRebuiltFromLastNightAnswersOnceItHasTheOpenBank() {
    assertThat(read(Heartbeat.KEY)).isCompleted();

    life = "second";
    for (String replayed : Arrays.asList(null, LAST_NIGHT, null, OPENING)) {
      onMember = replayed;
      assertThat(read(Heartbeat.KEY)).isCompletedExceptionally();
      assertThat(read(0)).isCompletedExceptionally();
      assertThat(total()).isCompletedExceptionally();
    }

    onMember = OPEN;
    assertThat(total()).isCompleted();
    assertThat(read(0)).isCompleted();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {OPENING, "damaged"})
  void aWrongAnswerWithNoRestartIsNotWithheld(String wrong) {
    assertThat(read(Heartbeat.KEY)).isCompleted();
    onMember = wrong;

    assertThat(read(0)).isCompleted();
    assertThat(total()).isCompleted();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {OPENING, LAST_NIGHT})
  void norIsAMemberThatIsWhereTheStoreIs(String heartbeat) {
    assertThat(read(Heartbeat.KEY)).isCompleted();
    life = "second";
    onMember = heartbeat;
    onStore = heartbeat;

    assertThat(read(0)).isCompleted();
  }

  @Test
  void aReadOfTheHeartbeatCostsNoOther() {
    assertThat(read(Heartbeat.KEY)).isCompleted();
    assertThat(reads).isOne();
  }

  private CompletableFuture<Rows> read(long key) {
    return store
        .snapshots()
        .orElseThrow()
        .open("replica-1")
        .thenCompose(snapshot -> snapshot.read(new long[] {key}));
  }

  private CompletableFuture<OwnTotal.Answer> total() {
    return store.ownTotals().get(0).query().ask(new CompletableFuture<>());
  }

  private static LatestRows row(String text) {
    LatestRows row = new LatestRows(1);
    row.add(text == null ? null : text.getBytes(UTF_8), 0, 0);
    return row;
  }

  private final class Cluster extends ForwardingStore {
    Cluster() {
      super(null);
    }

    @Override
    public CompletableFuture<LatestRows> readLatest(long[] keys) {
      return completedFuture(row(onStore));
    }

    @Override
    public Optional<Snapshots> snapshots() {
      return Optional.of(copy -> completedFuture(new View()));
    }

    @Override
    public List<OwnTotal> ownTotals() {
      return List.of(
          new OwnTotal(
              "replica-1",
              unwanted ->
                  completedFuture(new OwnTotal.Answer("sum", 0, 1, BigDecimal.ONE, onMember))));
    }

    @Override
    public CompletableFuture<CopyState> state(String copy) {
      return completedFuture(new CopyState(life, "", "", 0));
    }
  }

  private final class View extends ForwardingSnapshot {
    View() {
      super(null);
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      reads++;
      Longs asked = new Longs(1);
      asked.add(keys[0]);
      return completedFuture(new Rows(0, asked, row(onMember).values()));
    }

    @Override
    public void close() {}
  }
}

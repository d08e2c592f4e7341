package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.cli.plan.Follower;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class AfterTheOpeningTest {
  private static final String OPENING = "2 11 0";
  private static final String OPEN = "40 12 900";
  private static final String LAST_NIGHT = "7000 500000000000000000 800";

  private static final StoreSettings SETTINGS =
      new StoreSettings(List.of("m:1"), "p/", false, Map.of());

  private String onMember = OPEN;
  private String onStore = OPEN;
  private String life = "first";
  private String history = "first";
  private long position = 1000;
  private long nanos;
  private int reads;
  private String copy = "replica-1";
  private final Store store =
      RunConnection.join(
          new Cluster(CopyKind.MEMBER),
          List.of(new Follower("follower", "any", SETTINGS)),
          planned -> new Cluster(new CopyKind(CopyKind.History.OWN, false, true, true)),
          true,
          () -> nanos);

  @ParameterizedTest
  @ValueSource(strings = {"replica-1", "follower"})
  void aCopyThatIsRebuiltFromLastNightAnswersOnceItHasTheOpenBank(String name) {
    copy = name;
    assertThat(read(Heartbeat.KEY)).isCompleted();

    life = "second";
    position = 800;
    for (String replayed : Arrays.asList(null, LAST_NIGHT, null, OPENING)) {
      onMember = replayed;
      assertThat(read(Heartbeat.KEY)).isCompletedExceptionally();
      assertThat(read(0)).isCompletedExceptionally();
    }

    onMember = OPEN;
    assertThat(read(0)).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"replica-1, first, true", "follower, first, true", "replica-1, second, false"})
  void aRestartExcusesNoCopyThatIsAsFarInTheSameHistory(String name, String now, boolean given) {
    copy = name;
    assertThat(read(Heartbeat.KEY)).isCompleted();
    life = null;
    assertThat(read(0)).isCompletedExceptionally();

    life = "second";
    history = now;
    onMember = null;

    assertThat(read(0).isCompletedExceptionally()).isEqualTo(!given);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {OPENING, LAST_NIGHT, "damaged"})
  void aWrongAnswerWithNoRestartIsNotWithheld(String wrong) {
    assertThat(read(Heartbeat.KEY)).isCompleted();
    onMember = wrong;

    assertThat(read(0)).isCompleted();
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

  @ParameterizedTest
  @CsvSource({"100, true", "1000, false"})
  void withNoTokensOnlyASilenceExcusesAnEarlierRun(long millis, boolean given) {
    life = "";
    assertThat(read(Heartbeat.KEY)).isCompleted();

    nanos += millis * 1_000_000;
    onMember = LAST_NIGHT;

    assertThat(read(0).isCompletedExceptionally()).isEqualTo(!given);
  }

  @Test
  void aCopyThatLagsAtTheOpeningMayStillShowAnEarlierRun() {
    onStore = null;
    onMember = LAST_NIGHT;
    assertThat(read(Heartbeat.KEY)).isCompleted();

    onStore = OPEN;

    assertThat(read(0)).isCompletedExceptionally();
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
        .open(copy)
        .thenCompose(snapshot -> snapshot.read(new long[] {key}));
  }

  private static LatestRows row(String text) {
    LatestRows row = new LatestRows(1);
    row.add(text == null ? null : text.getBytes(UTF_8), 0, 0);
    return row;
  }

  private final class Cluster extends ForwardingStore {
    private final CopyKind kind;

    Cluster(CopyKind kind) {
      super(null);
      this.kind = kind;
    }

    @Override
    public List<String> copies() {
      return List.of("replica-1");
    }

    @Override
    public CopyKind kind(String copy) {
      return kind;
    }

    @Override
    public Optional<RowHistory> history() {
      return Optional.of((copy, range, after, through, pages) -> completedFuture(null));
    }

    @Override
    public CompletableFuture<Long> newest(String copy) {
      return unlessDown(position);
    }

    @Override
    public CompletableFuture<LatestRows> readLatest(long[] keys) {
      return completedFuture(row(onStore));
    }

    @Override
    public Optional<Snapshots> snapshots() {
      return Optional.of(copy -> unlessDown(new View()));
    }

    @Override
    public CompletableFuture<CopyState> state(String copy) {
      return unlessDown(new CopyState(life, "", history, 0));
    }

    private <T> CompletableFuture<T> unlessDown(T answer) {
      return life == null
          ? CompletableFuture.failedFuture(new IllegalStateException("down"))
          : completedFuture(answer);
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

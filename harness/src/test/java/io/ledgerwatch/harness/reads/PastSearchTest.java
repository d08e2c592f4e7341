package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.wire.ThreadLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member has made 400 commits a second, of which every hundredth was a heartbeat. */
class PastSearchTest {
  private static final int A_SECOND = 400;
  private static final int LAST = 20 * A_SECOND + 3;
  private static final int SOUGHT = 7_777_777;

  @SuppressWarnings("ImmutableEnumChecker")
  enum Positions {
    COUNTED(commit -> commit),
    MICROSECONDS(commit -> 1_800_000_000_000_000L + 2_500L * commit),
    SECONDS_AND_A_COUNTER(
        commit -> (1_800_000_000L + commit / A_SECOND) << 32 | (commit % A_SECOND + 1));

    final IntToLongFunction ofCommit;

    Positions(IntToLongFunction ofCommit) {
      this.ofCommit = ofCommit;
    }
  }

  private int reads;

  @ParameterizedTest
  @EnumSource
  void aBriefBalanceOfABusyAccountIsFoundInFewReads(Positions positions) {
    for (int back = 0; back < 40; back++) {
      int at = LAST - back;
      assertThat(finds(positions, commit -> commit == at ? SOUGHT : commit)).isTrue();
      assertThat(reads).as("reads to go back by %d", back).isLessThan(600);
    }
  }

  @ParameterizedTest
  @EnumSource
  void soIsOneThatWasUndoneAtOnce(Positions positions) {
    for (int back = 0; back < 250; back += 7) {
      int at = LAST - back;
      assertThat(finds(positions, commit -> commit == at ? SOUGHT : 100)).as("%d", back).isTrue();
    }
  }

  @Test
  void theSearchForOneThatNeverWasEnds() {
    assertThat(finds(Positions.SECONDS_AND_A_COUNTER, commit -> commit)).isFalse();
  }

  private boolean finds(Positions positions, IntUnaryOperator balanceAfter) {
    NavigableMap<Long, Integer> commits = new TreeMap<>();
    for (int commit = 0; commit <= LAST; commit++) {
      commits.put(positions.ofCommit.applyAsLong(commit), commit);
    }
    reads = 0;
    Store store =
        new ForwardingStore(null) {
          @Override
          public CompletableFuture<Rows> read(String copy, long position, long[] keys) {
            reads++;
            int commit = commits.floorEntry(position).getValue();
            Rows rows = new Rows(position, keys.length);
            for (long key : keys) {
              rows.add(
                  key,
                  key == Heartbeat.KEY
                      ? new Heartbeat(commit / 100, 0, 1).bytes()
                      : Integer.toString(balanceAfter.applyAsInt(commit)).getBytes(US_ASCII));
            }
            return CompletableFuture.completedFuture(rows);
          }
        };
    List<Row> left =
        new ArrayList<>(List.of(new Row(WrongReads.How.NOT_IN_HISTORY, 5, 0, "" + SOUGHT, null)));
    CopyCalls member = new CopyCalls(store, "primary", List.of());
    try (ThreadLoop loop = new ThreadLoop("search")) {
      loop.submit(() -> PastSearch.search(member, loop, commits.lastKey(), left)).join();
    }
    return left.isEmpty();
  }
}

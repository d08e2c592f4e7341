package io.ledgerwatch.cli.doctor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HeldUpCopyTest {
  @Test
  void aCopyThatAppliesNothingWhileASnapshotIsOpenKeepsTheContract() {
    CheckedStore patient = new CheckedStore(new Standby(), Duration.ofSeconds(30), () -> false);
    CheckSteps bank = new CheckSteps(patient, Style.CONDITIONAL);
    assertThat(new ReadChecks(bank).snapshots(bank.copies())).contains("whole commits");
  }

  private static final class Standby extends ForwardingStore {
    private final Map<Long, byte[]> committed = new HashMap<>();
    private final Deque<Map<Long, byte[]>> open = new ArrayDeque<>();

    Standby() {
      super(null);
    }

    @Override
    public List<String> copies() {
      return List.of("standby");
    }

    @Override
    public CopyKind kind(String copy) {
      return new CopyKind(CopyKind.History.SHARED, false, true, false);
    }

    @Override
    public Set<Promise> promises() {
      return Set.of();
    }

    @Override
    public CompletableFuture<LatestRows> readLatest(long[] keys) {
      Longs zeros = new Longs(keys.length);
      for (int i = 0; i < keys.length; i++) {
        zeros.add(0);
      }
      return completedFuture(
          new LatestRows(rows(committed, keys).values(), zeros, zeros, zeros, new Longs(0)));
    }

    @Override
    public CompletableFuture<Commits> commit(Transactions batch) {
      for (int i = 0; i < batch.keys().size(); i++) {
        committed.put(batch.keys().get(i), batch.values().get(i));
      }
      Commits answers = new Commits(1);
      answers.set(0, Commits.Status.COMMITTED, 0);
      return completedFuture(answers);
    }

    @Override
    public Optional<Snapshots> snapshots() {
      return Optional.of(copy -> completedFuture(snapshot()));
    }

    private Snapshots.Snapshot snapshot() {
      Map<Long, byte[]> applied = open.isEmpty() ? Map.copyOf(committed) : open.peek();
      open.push(applied);
      return new Snapshots.Snapshot() {
        @Override
        public boolean isPrefix() {
          return true;
        }

        @Override
        public CompletableFuture<Rows> read(long[] keys) {
          return completedFuture(rows(applied, keys));
        }

        @Override
        public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
          throw new UnsupportedOperationException();
        }

        @Override
        public void close() {
          open.pop();
        }
      };
    }

    private static Rows rows(Map<Long, byte[]> from, long[] keys) {
      Rows rows = new Rows(0, keys.length);
      for (long key : keys) {
        rows.add(key, from.get(key));
      }
      return rows;
    }
  }
}

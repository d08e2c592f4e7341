package io.ledgerwatch.audit.borrowed;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.Source;
import io.ledgerwatch.audit.copy.Waits;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower with borrowed history, beside two members of which the first goes away. */
class LendersTest {
  private enum Absence {
    DOWN,
    SILENT,
    CUT_OFF
  }

  private final Model model =
      new Model(1, 512, new CopyKind(CopyKind.History.NONE, false, true, true));
  private Absence absence;
  private long leftAt;
  private long secondFrom;

  private final class TwoMembers extends ForwardingStore {
    TwoMembers() {
      super(model);
    }

    @Override
    public List<String> copies() {
      return List.of("primary", "second", Model.COPY);
    }

    @Override
    public CompletableFuture<Long> newest(String copy) {
      return copy.equals("primary") && absence == Absence.CUT_OFF
          ? CompletableFuture.completedFuture(leftAt)
          : call(copy, () -> model.newest(copy));
    }

    @Override
    public Optional<RowHistory> history() {
      RowHistory history = model.history().orElseThrow();
      return Optional.of(
          (copy, range, after, through, pages) ->
              copy.equals("second") && after < secondFrom
                  ? CompletableFuture.failedFuture(Waits.collected("gone"))
                  : call(copy, () -> history.changes(copy, range, after, through, pages)));
    }

    private <T> CompletableFuture<T> call(String copy, Supplier<CompletableFuture<T>> answer) {
      if (absence == null || absence == Absence.CUT_OFF || !copy.equals("primary")) {
        return answer.get();
      }
      return model
          .clock
          .timer(absence == Absence.SILENT ? 5000 : 1)
          .thenCompose(
              over ->
                  CompletableFuture.failedFuture(
                      new StoreException(StoreException.Kind.UNAVAILABLE, "away")));
    }
  }

  private Store storeAfter(Absence how) {
    model.feedInOrder(10);
    Store store =
        Copies.uniform(new TwoMembers(), model.source, Source.BANK, 512, model, model.clock::timer);
    model.clock.every(
        200,
        () -> {
          var unused = store.newest(Model.COPY);
        });
    model.clock.pass(1500);
    absence = how;
    leftAt = model.source.newest();
    model.clock.pass(4500);
    return store;
  }

  private void assertShowsDamage(Store store) {
    long heartbeat = model.source.lastHeartbeat();
    model.rows.put(Source.BANK.accounts(), "5000");
    model.clock.pass(1000);
    CompletableFuture<Rows> read =
        store.read(Model.COPY, heartbeat, new long[] {Source.BANK.accounts()});
    model.clock.pass(2000);

    assertThat(read.thenApply(rows -> Model.text(rows.values(), 0))).isCompletedWithValue("5000");
  }

  @ParameterizedTest
  @EnumSource
  void anotherMemberLendsUntilTheFirstIsBack(Absence how) {
    Store store = storeAfter(how);
    assertShowsDamage(store);

    absence = null;
    secondFrom = Long.MAX_VALUE;
    model.clock.pass(3000);
    assertShowsDamage(store);
  }

  @Test
  void whatThatMemberHasDroppedIsNoGap() {
    Store store = storeAfter(Absence.DOWN);
    secondFrom = model.source.newest();

    CompletableFuture<Rows> read = store.read(Model.COPY, leftAt, new long[] {0});

    StoreException.Kind kind =
        model.clock.await(read.handle((rows, failure) -> StoreException.of(failure).kind()));
    assertThat(kind).isEqualTo(StoreException.Kind.NOT_YET);
  }

  @ParameterizedTest
  @EnumSource
  void oneWithPositionsOfItsOwnLendsToASecondReading(Absence how) {
    model.promises = Set.of();
    Store store = storeAfter(how);
    assertThat(Copies.spareLenders(store)).containsExactly("second");
    assertShowsDamage(Copies.lentBy(store, Model.COPY, "second"));
  }
}

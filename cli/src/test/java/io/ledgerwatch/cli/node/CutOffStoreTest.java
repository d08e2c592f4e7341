package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutOffStoreTest {
  private final CompletableFuture<Commits> reply = new CompletableFuture<>();
  private final CompletableFuture<Void> stream = new CompletableFuture<>();
  private ChangeStream.Listener listener;
  private int requests;
  private volatile boolean cut;

  private final Store store =
      CutOffStore.whenever(
          new ForwardingStore(null) {
            @Override
            public CompletableFuture<Long> newest(String copy) {
              requests++;
              return CompletableFuture.completedFuture(7L);
            }

            @Override
            public Optional<Drops> drops(String copy) {
              return Optional.of(() -> newest(copy));
            }

            @Override
            public CompletableFuture<Commits> commit(Transactions batch) {
              return reply;
            }

            @Override
            public Optional<ChangeStream> changeStream() {
              return Optional.of(
                  (after, given) -> {
                    listener = given;
                    return stream;
                  });
            }
          },
          () -> cut);

  @Test
  void aRequestFromBehindACutNeverArrivesAndTimesOut() {
    cut = true;
    CompletableFuture<Long> dropped = store.newest("primary");
    cut = false;

    assertThat(store.newest("primary").join()).isEqualTo(7);
    assertThatThrownBy(dropped::join).hasCauseInstanceOf(StoreException.class);
    assertThat(requests).isEqualTo(1);
  }

  @Test
  void aFollowersCountOfDropsIsOutOfReachToo() {
    cut = true;
    assertThat(store.drops("follower").orElseThrow().count()).isNotCompleted();
    assertThat(requests).isZero();
  }

  @Test
  void aCommitWhoseReplyIsDroppedIsUnknown() {
    Transactions batch = new Transactions(2);
    batch.end();
    CompletableFuture<Commits> heard = store.commit(batch);
    Commits committed = new Commits(1);
    committed.set(0, Commits.Status.COMMITTED, 9);

    cut = true;
    reply.complete(committed);

    assertThat(heard.join().status(0)).isEqualTo(Commits.Status.UNKNOWN);
  }

  @Test
  void aStreamThatMissedADeliveryBreaksAndDeliversNoLaterOne() {
    List<Long> delivered = new ArrayList<>();
    CompletableFuture<Void> following =
        store.changeStream().orElseThrow().follow(0, (changes, through) -> delivered.add(through));

    for (long version = 1; version <= 3; version++) {
      cut = version == 2;
      listener.accept(new Changes(1), version);
    }

    assertThatThrownBy(following::join).hasCauseInstanceOf(StoreException.class);
    assertThatThrownBy(stream::join).isInstanceOf(CancellationException.class);
    assertThat(delivered).containsExactly(1L);
  }
}

package io.ledgerwatch.refstore.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The resolver's rulings on transactions of which it has no values. */
class OutlineTest {
  private Instant now = Instant.ofEpochSecond(1);
  private int values;

  @ParameterizedTest
  @ValueSource(strings = {"fresh_reads", "shared_versions", "timestamps"})
  void givesTheVersionsThatWholeTransactionsWouldGet(String option) {
    Resolver whole = resolver(option);
    Resolver outlined = resolver(option);
    CommitEntry bug = new CommitEntry.Arm(new Arming(0, Bug.BIT_ROT, 1, null));
    whole.append(bug);
    long last = outlined.append(bug).last();
    SplittableRandom random = new SplittableRandom(1);
    int chained = 0;
    int refused = 0;
    for (int round = 0; round < 2000; round++) {
      now = now.plusMillis(1);
      Transactions batch = batch(random, last);
      Resolver.Resolved resolved =
          whole.resolve(List.of(new Request(batch, 0, Map.of(), new CompletableFuture<>())));
      Resolver.Ruled ruled = rule(outlined, List.of(), batch);
      assertThat(ruled.proposal().last()).isEqualTo(resolved.head().last());
      Commits answer = resolved.answers().get(0);
      last = ruled.proposal().last();
      long version = last - resolved.draft().gather().versions();
      for (int t = 0; t < batch.size(); t++) {
        int step = ruled.rulings().get(0).steps()[t];
        version += step;
        assertThat(step == 0 ? 0 : version).isEqualTo(answer.version(t));
        chained += step > 0 && batch.stamps().get(2 * t) < 0 ? 1 : 0;
        refused += step == 0 ? 1 : 0;
      }
    }
    assertThat(Math.min(chained, refused)).isGreaterThan(100);
  }

  @Test
  void theStoreGoesBackOnlyOnceItKnowsWhichGrantsWereFilled() {
    Resolver resolver = resolver("fresh_reads");
    Grant before = grant(resolver, 1, 0).with(new Moved(1, 1, 9, 9));
    resolver.append(new CommitEntry.Arm(new Arming(0, Bug.RESTORED_BACKUP, 1, null)));
    Grant empty = grant(resolver, 2, 2);
    Grant filled = grant(resolver, 3, 2).with(new Moved(4, 1, 5, 5));
    Grant late = grant(resolver, 4, 2).with(new Moved(5, 1, 2, 2));
    rule(resolver, List.of(before, empty, filled), new Transactions(0));
    now = now.plusSeconds(5);

    assertThat(resolver.goBack()).isEmpty();
    assertThat(rule(resolver, List.of(), write(5, 2)).proposal().isEmpty()).isTrue();
    rule(resolver, List.of(filled, late), new Transactions(0));
    Proposal.Hit hit = resolver.goBack().orElseThrow().hits().get(0);
    assertThat(hit.version()).isEqualTo(4);
    assertThat(hit.lost()).isEqualTo(new Strike.Lost(2, 7, List.of()));
  }

  private Resolver resolver(String option) {
    Mode mode = Mode.of(Map.of(option, "true"));
    return new Resolver(
        1, LogState.EMPTY, new RecentWrites(10), mode, () -> now, ShardSplitter.ofOneShard());
  }

  /** A row is written at most twice, and the second write may build on the first. */
  private Transactions batch(SplittableRandom random, long last) {
    Transactions batch = new Transactions(16);
    Map<Long, Integer> written = new HashMap<>();
    for (int t = 0; t < 8; t++) {
      for (long key : new long[] {t % 4, 10 + random.nextInt(50)}) {
        Integer earlier = written.put(key, batch.keys().size());
        byte[] value = Numbers.text(values++);
        if (earlier != null && key < 10 && random.nextBoolean()) {
          batch.chain(earlier, value, value.length);
        } else {
          long off = random.nextInt(4) == 0 ? random.nextInt(40) - 2 : 0;
          Rows.write(batch, key, Math.max(0, last - off), null, "" + values++);
        }
      }
      batch.end();
    }
    return batch;
  }

  private static Transactions write(long key, long stamp) {
    Transactions batch = new Transactions(1);
    Rows.write(batch, key, stamp, null, "1");
    batch.end();
    return batch;
  }

  private static Grant grant(Resolver resolver, long key, long stamp) {
    return rule(resolver, List.of(), write(key, stamp)).rulings().get(0).granted().get(0);
  }

  private static Resolver.Ruled rule(Resolver resolver, List<Grant> logged, Transactions batch) {
    Outline outline = Outline.read(Outline.of(2, logged, List.of(batch)).encode().toIn());
    return resolver.rule(List.of(outline), false);
  }
}

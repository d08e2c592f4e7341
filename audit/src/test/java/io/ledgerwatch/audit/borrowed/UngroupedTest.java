package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Source;
import io.ledgerwatch.audit.copy.Step;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An atomic follower that applies all the commits of some time in one transaction. */
class UngroupedTest {
  private enum Style {
    EACH_WRITE,
    CHANGED_ROWS,
    DELETE_AND_INSERT
  }

  private static final class Follower implements Copy {
    final Changes log = new Changes(16);
    final List<NavigableMap<Long, String>> states = new ArrayList<>();
    private int offset = 1;

    Follower(Model model, int everyMillis, Style style) {
      states.add(new TreeMap<>(model.source.rows));
      model.clock.every(everyMillis, () -> apply(model, style));
    }

    private void apply(Model model, Style style) {
      List<Source.Commit> commits = model.source.commits;
      NavigableMap<Long, String> before = states.get(states.size() - 1);
      NavigableMap<Long, String> rows = new TreeMap<>(before);
      for (Source.Commit commit : commits.subList(offset, commits.size())) {
        if (!model.skips.test(commit)) {
          commit
              .after()
              .forEach(
                  (key, value) -> {
                    String was = rows.put(key, value);
                    if (style == Style.DELETE_AND_INSERT && was != null) {
                      write(key, was, null);
                      write(key, null, value);
                    } else if (style != Style.CHANGED_ROWS) {
                      write(key, was, value);
                    }
                  });
        }
      }
      rows.forEach(
          (key, value) -> {
            if (style == Style.CHANGED_ROWS && !Objects.equals(before.get(key), value)) {
              write(key, before.get(key), value);
            }
          });
      offset = commits.size();
      states.add(rows);
    }

    private void write(long key, String was, String is) {
      log.add(states.size(), key, Model.bytes(was), Model.bytes(is));
    }

    @Override
    public CompletableFuture<Long> newest() {
      return completedFuture(states.size() - 1L);
    }

    @Override
    public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
      NavigableMap<Long, String> state = states.get((int) position);
      Rows rows = new Rows(position, 16);
      (wanted.isScan()
              ? state.keySet().stream().mapToLong(key -> key).filter(wanted.filter())
              : LongStream.of(wanted.keys()))
          .forEach(key -> rows.add(key, Model.bytes(state.get(key))));
      pages.accept(rows);
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> changes(
        KeyRange range, long after, long through, Consumer<Changes> pages) {
      Changes page = new Changes(16);
      IntStream.range(0, log.size())
          .filter(i -> log.versions().get(i) > after && log.versions().get(i) <= through)
          .filter(i -> range.contains(log.keys().get(i)))
          .forEach(i -> page.add(log, i));
      pages.accept(page);
      return completedFuture(null);
    }
  }

  @Test
  void everyWindowAndItsRowsAreTheMembers() {
    for (int seed = 0; seed < 18; seed++) {
      Model model = new Model(seed, seed < 12 ? 512 : 16, CopyKind.MEMBER);
      model.source.sharesPositions = seed % 2 == 0;
      Follower follower =
          new Follower(model, new int[] {37, 170, 830}[seed / 6], Style.values()[seed % 3]);
      model.clock.pass(4000);
      assertThat(wrongWindows(model, follower)).as("seed %d", seed).isZero();
    }
  }

  @Test
  void rowsThatAreDeletedAndInsertedAsTheyWereAreNoWrites() {
    Model model = new Model(1, 512, CopyKind.MEMBER);
    Follower follower = new Follower(model, 170, Style.EACH_WRITE);
    model.clock.pass(1230);
    NavigableMap<Long, String> rows = follower.states.get(follower.states.size() - 1);
    rows.forEach((key, value) -> follower.write(key, value, null));
    rows.forEach((key, value) -> follower.write(key, null, value));
    follower.states.add(rows);
    model.clock.pass(1000);
    assertThat(wrongWindows(model, follower)).isZero();
  }

  @Test
  void aSkippedCommitStillShows() {
    for (int seed = 0; seed < 9; seed++) {
      Model model = new Model(seed, 512, CopyKind.MEMBER);
      Follower follower = new Follower(model, 170, Style.values()[seed % 3]);
      model.clock.pass(1230 + 10L * seed);
      List<Source.Commit> victim = new ArrayList<>();
      model.source.listeners.add(commit -> victim.add(commit.transfer() == null ? null : commit));
      model.skips =
          commit -> victim.stream().filter(Objects::nonNull).limit(1).anyMatch(commit::equals);
      model.clock.pass(2000);
      assertThat(wrongWindows(model, follower)).as("seed %d", seed).isPositive();
    }
  }

  /** Each window is read by an auditor that has read nothing before. */
  private static long wrongWindows(Model model, Follower follower) {
    Copy primary = new Copy.Plain(model, "primary");
    MembersOrder order = new MembersOrder(List.of(primary), new Waits(model.clock::timer));
    Step.Reader steps =
        new Step.Reader(
            follower,
            model.source,
            new KnownAborts(model.source),
            new Workload(Source.BANK),
            model.source.ring,
            (transfer, position) -> false);
    long newest = follower.newest().join();
    List<SeenHeartbeat> shown =
        model.clock.await(
            HeartbeatIndex.read(new Ungrouped(follower, true, order, steps), 0, newest));
    Map<String, Long> lent = new TreeMap<>();
    model
        .clock
        .await(HeartbeatIndex.read(primary, 0, model.source.newest()))
        .forEach(beat -> lent.put(beat.text(), beat.position()));
    assertThat(shown).hasSizeGreaterThan(3);
    long wrong = 0;
    for (int i = 1; i < shown.size(); i++) {
      SeenHeartbeat from = shown.get(i - 1);
      SeenHeartbeat to = shown.get(i);
      PieceTally own =
          tally(model, new Ungrouped(follower, true, order, steps), from.position(), to.position());
      PieceTally due = tally(model, primary, lent.get(from.text()), lent.get(to.text()));
      Map<Long, String> rows = new TreeMap<>();
      Rows read =
          model.clock.await(
              new Ungrouped(follower, i % 2 == 0, order, steps)
                  .rows(to.position(), WantedRows.ACCOUNTS));
      IntStream.range(0, read.size())
          .forEach(row -> rows.put(read.keys().get(row), Model.text(read.values(), row)));
      boolean right =
          own.commitsMatchReceipts()
              && own.rows().equals(due.rows())
              && own.transfers().equals(due.transfers())
              && rows.equals(model.source.at(lent.get(to.text())).headMap(Source.BANK.accounts()));
      wrong += right ? 0 : 1;
    }
    return wrong;
  }

  private static PieceTally tally(Model model, Copy copy, long after, long through) {
    Tallier tallier = new Tallier(Source.BANK);
    model.clock.await(copy.changes(KeyRange.ALL, after, through, tallier::add));
    return tallier.result();
  }
}

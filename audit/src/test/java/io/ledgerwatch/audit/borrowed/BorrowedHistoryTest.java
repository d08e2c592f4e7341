package io.ledgerwatch.audit.borrowed;

import static io.ledgerwatch.audit.copy.Model.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.Source;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BorrowedHistoryTest {
  private static final KeyRange SLOTS = KeyRange.table(Keys.RECEIPTS);
  private static final CopyKind ATOMIC = new CopyKind(History.NONE, false, true, true);
  private static final CopyKind ROWS = new CopyKind(History.NONE, false, false, true, true);
  private static final CopyKind MIRROR = new CopyKind(History.OWN, true, false, true, true);

  /** A pipeline that applies one row at a time. */
  private static final class Pipeline {
    private final Model model;
    private final Deque<Map.Entry<Long, String>> batch = new ArrayDeque<>();
    private int offset = 1;
    Function<Map.Entry<Long, String>, String> distort = Map.Entry::getValue;

    /** With a period, it sends only the last value of each row in a batch, in any order. */
    Pipeline(Model model, int batchMillis, boolean restarts) {
      this.model = model;
      model.clock.every(Math.max(1, batchMillis), () -> fill(batchMillis > 0));
      model.clock.every(1, this::apply);
      if (restarts) {
        model.clock.every(1700 + model.clock.random.nextInt(900), this::restart);
      }
    }

    private void fill(boolean merges) {
      if (batch.isEmpty()) {
        List<Source.Commit> commits = model.source.commits;
        int end = merges ? commits.size() : Math.min(commits.size(), offset + 1);
        Map<Long, String> rows = new TreeMap<>();
        commits.subList(offset, end).stream()
            .filter(model.skips.negate())
            .forEach(commit -> rows.putAll(commit.after()));
        List<Map.Entry<Long, String>> writes = new ArrayList<>(rows.entrySet());
        Collections.shuffle(writes, model.clock.random);
        batch.addAll(writes);
        offset = end;
      }
    }

    private void apply() {
      for (int i = 0; i < 2 && !batch.isEmpty(); i++) {
        Map.Entry<Long, String> write = batch.remove();
        model.write(write.getKey(), distort.apply(write));
      }
    }

    private void restart() {
      // A restart goes back at least to the start of its batch, which is all applied again.
      while (!batch.isEmpty()) {
        apply();
      }
      offset = Math.max(1, offset - model.clock.random.nextInt(300));
    }
  }

  /** Polls as the audit does, until the copy has reached a position. */
  static void follow(Model model, Store store, long position) {
    model.clock.ask(() -> store.history().orElseThrow().changes(COPY, SLOTS, 1, 1, page -> {}));
    while (model.clock.ask(() -> store.newest(COPY)).orElseThrow() < position) {
      model.clock.pass(250);
      assertThat(model.clock.now).isLessThan(120_000);
    }
  }

  private static List<Long> positions(Changes changes) {
    return LongStream.of(changes.versions().toArray()).distinct().boxed().toList();
  }

  private static List<Long> positions(Model model, long through, Predicate<Source.Commit> kept) {
    return model.source.commits.stream()
        .filter(kept)
        .map(Source.Commit::position)
        .filter(at -> at > 1 && at <= through)
        .distinct()
        .toList();
  }

  /** The changes that only the copy or only the source lists, as "position key value". */
  static List<String> departures(Model model, Store store, long through) {
    Set<String> lent =
        lines(
            model.clock.await(
                new Copy.Plain(model, "primary")
                    .changes(WantedRows.all(KeyRange.ALL), 1, through)));
    Set<String> own = lines(model.listed(store, KeyRange.ALL, 1, through).orElseThrow());
    return Stream.concat(own.stream(), lent.stream())
        .filter(line -> own.contains(line) != lent.contains(line))
        .toList();
  }

  private static Set<String> lines(Changes changes) {
    return IntStream.range(0, changes.size())
        .mapToObj(
            i ->
                changes.versions().get(i)
                    + " "
                    + changes.keys().get(i)
                    + " "
                    + Model.text(changes.after(), i))
        .collect(Collectors.toSet());
  }

  @Test
  void aWrongWriteThatHealsIsFoundInTheCopysOwnHistory() {
    long hot = new Workload(Source.BANK).accountOfRank(0);
    for (int seed = 0; seed < 20; seed++) {
      Model model = new Model(seed, 512, MIRROR);
      Pipeline pipeline = new Pipeline(model, 0, false);
      Store store = model.uniform();
      model.clock.pass(600);
      follow(model, store, model.source.lastHeartbeat());
      model.clock.pass(1000 + model.clock.random.nextInt(250));
      long before = model.source.newest();
      List<String> due = new ArrayList<>();
      if (seed % 2 == 0) {
        model.write(hot, "77");
      } else {
        pipeline.distort =
            write ->
                write.getKey() == hot && due.isEmpty() && due.add(write.getValue())
                    ? "77"
                    : write.getValue();
      }
      model.clock.pass(1500);
      long heartbeat = model.source.lastHeartbeat();
      follow(model, store, heartbeat);
      List<String> found = departures(model, store, heartbeat);
      assertThat(found).as("seed %d", seed).hasSize(1 + due.size());
      long position = Long.parseLong(found.get(0).replace(" " + hot + " 77", ""));
      assertThat(position).isGreaterThanOrEqualTo(before);
      if (due.isEmpty()) {
        assertThat(model.source.at(position, Source.HEARTBEAT))
            .isNotEqualTo(model.source.at(position - 1, Source.HEARTBEAT));
      } else {
        assertThat(found.get(1)).isEqualTo(position + " " + hot + " " + due.get(0));
      }
    }
  }

  @Test
  void aPipelineThatSplitsRepeatsAndMergesRowsLooksLikeTheSource() {
    for (int seed = 0; seed < 42; seed++) {
      Model model = new Model(seed, 512, seed % 7 < 3 ? ROWS : MIRROR);
      model.source.sharesPositions = seed % 5 == 0;
      model.source.editedFromOutside = seed % 4 == 0;
      new Pipeline(model, new int[] {0, 300, 3000}[seed % 3], seed % 2 == 0);
      Store store = model.uniform();
      model.clock.pass(600);
      for (int round = 0; round < 3; round++) {
        long heartbeat = model.source.lastHeartbeat();
        follow(model, store, heartbeat);
        assertThat(model.scanned(store, heartbeat))
            .as("seed %d", seed)
            .contains(model.source.at(heartbeat));
        assertThat(departures(model, store, heartbeat)).as("seed %d", seed).isEmpty();
      }
      assertThat(model.openSnapshots).isZero();
    }
  }

  @Test
  void aTableThatIsHeldBackIsOnlyLateUnlessOrderWasDeclared() {
    for (int seed = 0; seed < 8; seed++) {
      int held = seed % 3;
      boolean lists = seed % 2 == 0;
      boolean declared = seed >= 6;
      CopyKind byDefault = new CopyKind(lists ? History.OWN : History.NONE, lists, false, true);
      Model model = new Model(seed, 512, declared ? ROWS : byDefault);
      model.feedByTable(table -> table == held ? 3000 : 1);
      Store store = model.uniform();
      model.clock.pass(4000);
      long heartbeat = model.source.lastHeartbeat();
      follow(model, store, heartbeat);
      boolean right =
          model.scanned(store, heartbeat).orElseThrow().equals(model.source.at(heartbeat))
              && departures(model, store, heartbeat).isEmpty();
      assertThat(right).as("seed %d", seed).isEqualTo(!declared);
    }
  }

  @Test
  void aSkippedCommitIsLeftOutOfTheCopysChanges() {
    for (int seed = 0; seed < 20; seed++) {
      Model model = new Model(seed, 512, seed % 2 == 0 ? ATOMIC : ROWS);
      if (seed % 2 == 0) {
        model.feedInOrder(seed * 100);
      } else {
        new Pipeline(model, 0, seed % 4 == 1);
      }
      Store store = model.uniform();
      model.clock.pass(300 + seed * 37L);
      long before = model.source.newest();
      List<Source.Commit> victim = new ArrayList<>();
      model.skips =
          commit -> {
            if (victim.isEmpty() && commit.position() > before && commit.transfer() != null) {
              victim.add(commit);
            }
            return victim.contains(commit);
          };
      model.clock.pass(500);
      long heartbeat = model.source.lastHeartbeat();
      follow(model, store, heartbeat);
      assertThat(positions(model.listed(store, KeyRange.ALL, 1, heartbeat).orElseThrow()))
          .as("seed %d", seed)
          .isEqualTo(positions(model, heartbeat, commit -> !victim.get(0).equals(commit)));
    }
  }

  @Test
  void aBorrowerIsRefusedIfNoMemberHasAHistoryToLend() {
    for (CopyKind kind : List.of(ATOMIC, ROWS)) {
      Model model = new Model(1, 4096, kind);
      assertThat(Copies.refusal(model)).isEmpty();
      model.primary = CopyKind.MEMBER.with(History.NONE);
      assertThat(Copies.refusal(model).orElseThrow())
          .startsWith("copy must borrow a member's row history");
    }
  }

  @Test
  void aRowThatStaysWrongIsShownUnlessItMayOnlyBeLate() {
    for (int seed = 0; seed < 6; seed++) {
      boolean ordered = seed % 2 == 0;
      Model model = new Model(seed, 512, new CopyKind(History.NONE, false, false, true, ordered));
      new Pipeline(model, 0, false);
      Store store = model.uniform();
      model.clock.pass(1000);
      long heartbeat = model.source.lastHeartbeat();
      assertThat(model.scanned(store, heartbeat)).contains(model.source.at(heartbeat));
      model.source.loaded = false;
      model.clock.pass(1000);
      model.rows.put(3L, "1");
      model.rows.put(999L, "5");
      model.rows.remove(4L);
      heartbeat = model.source.lastHeartbeat();
      Map<Long, String> due = model.source.at(heartbeat);
      due.putAll(Map.of(3L, "1", 999L, "5"));
      due.remove(4L);
      if (!ordered) {
        // A row may vanish in a reload.
        due.put(4L, model.source.at(heartbeat, 4L));
      }
      assertThat(model.scanned(store, heartbeat)).contains(due);
    }
  }

  @Test
  void aRowThatASlowReplayHasYetToReachIsNotWrong() {
    for (int seed = 0; seed < 6; seed++) {
      Model model = new Model(seed, 4096, ROWS);
      List<Source.Commit> commits = model.source.commits;
      int[] offset = {1};
      int[] each = {Integer.MAX_VALUE};
      model.clock.every(
          5,
          () -> {
            for (int i = 0; i < each[0] && offset[0] < commits.size(); i++) {
              commits.get(offset[0]++).after().forEach(model::write);
            }
          });
      Store store = model.uniform();
      model.clock.pass(1000);
      long heartbeat = model.source.lastHeartbeat();
      follow(model, store, heartbeat);
      model.clock.pass(4000);
      offset[0] = 1;
      each[0] = 1;
      model.clock.pass(600);
      assertThat(model.scanned(store, heartbeat))
          .as("seed %d", seed)
          .contains(model.source.at(heartbeat));
    }
  }

  @Test
  void aCopyThatLagsIsNeitherReadNorPassed() {
    for (CopyKind kind : List.of(ATOMIC, ROWS)) {
      Model model = new Model(1, 512, kind);
      model.feedInOrder(45_000);
      Store store = model.uniform();
      model.clock.pass(1000);
      model.source.loaded = false;
      long heartbeat = model.source.lastHeartbeat();
      assertThat(model.listed(store, KeyRange.ALL, 1, heartbeat)).isEmpty();
      assertThat(model.clock.await(store.newest(COPY))).isEqualTo(1);
      assertThat(model.scanned(store, heartbeat)).isEmpty();
      assertThat(model.scanned(store, heartbeat)).contains(model.source.at(heartbeat));
    }
  }
}

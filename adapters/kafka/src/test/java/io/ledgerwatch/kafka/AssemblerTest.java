package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.kafka.FakeConnector.Sent;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Whatever the order in which partitions deliver, and wherever a reader starts again, it gives the
 * same.
 */
class AssemblerTest {
  private static final int SEEDS = 40;
  private static final int COMMITS = 120;
  private static final int TRANSFER = 41;

  @Test
  void aSoundPipelineGivesEachCommitOnceAndWhole() {
    onSeeds(
        12,
        lab -> {
          lab.connector.sendThroughCrashes(lab.records, lab.random);
          lab.expect();
          assertThat(lab.unjudged).isEmpty();
        });
  }

  /** With two accounts, and among the markers, some partition never has another record. */
  @ParameterizedTest
  @CsvSource({"12, 41, 0", "12, 41, 2", "2, 41, 1", "12, 45, 0", "12, 5, 0"})
  void aLostRowIsLeftOutOfItsCommitAlone(int accounts, int commit, int row) {
    onSeeds(
        accounts,
        lab -> {
          lab.records.remove(lab.connector.records(commit).get(1 + row));
          lab.expected.get(commit).remove(lab.connector.commits.get(commit).get(row).key());
          lab.connector.sendThroughCrashes(lab.records, lab.random);
          lab.expect();
          assertThat(lab.lostMarkers).isEqualTo(commit == TRANSFER ? 0 : 1);
        });
  }

  @ParameterizedTest
  @CsvSource({"41, 0, false", "41, 4, true", "45, 0, false", "45, 2, true"})
  void aCommitWithoutItsBeginOrItsEndIsRebuilt(int commit, int record, boolean noted) {
    onSeeds(
        12,
        lab -> {
          lab.records.remove(lab.connector.records(commit).get(record));
          lab.connector.sendThroughCrashes(lab.records, lab.random);
          lab.expect();
          assertThat(lab.unjudged.contains(Unjudged.BOUNDARY)).isEqualTo(noted);
        });
  }

  @Test
  void commitsThatAreWhollyLostLeaveTheOthersAsTheyAre() {
    onSeeds(
        12,
        lab -> {
          for (int commit = TRANSFER; commit < 70; commit++) {
            lab.records.removeAll(lab.connector.records(commit));
            lab.expected.get(commit).clear();
          }
          lab.connector.sendThroughCrashes(lab.records, lab.random);
          lab.expect();
        });
  }

  @Test
  void anEarlierRunIsPassedOverEvenIfItIsSentAgain() {
    onSeeds(
        12,
        lab -> {
          lab.start = lab.connector.markedAt(70);
          lab.expected.subList(0, 70).clear();
          lab.connector.send(lab.records.subList(0, 450));
          lab.connector.send(lab.records);
          lab.expect();
        });
  }

  @Test
  void aPartitionThatStaysBehindHoldsItsCommitUp() {
    Lab lab = new Lab(0, 12);
    Sent late = lab.connector.records(TRANSFER).get(1);
    lab.records
        .subList(lab.records.indexOf(late), lab.records.size())
        .removeIf(one -> one.partition().equals(late.partition()));
    lab.connector.send(lab.records);
    lab.expected.subList(TRANSFER, COMMITS).clear();
    lab.expect();
    assertThat(lab.assembler.awaited().orElseThrow()).contains("commit 41 ", late.partition());
  }

  /** No transfer follows until the opening has been judged. */
  @Test
  void aLossAmongTheOpeningRowsShowsByTheirOwnOrder() {
    Lab lab = new Lab(0, 12);
    List<Sent> opening = lab.connector.records(1);
    opening.remove(1 + 4);
    lab.connector.send(lab.connector.records(0));
    lab.connector.send(opening);
    lab.expected.get(1).remove(4L);
    lab.expected.subList(2, COMMITS).clear();
    lab.expect();
  }

  /** It repeats a commit with another value, is of one that was not announced, or names none. */
  @ParameterizedTest
  @CsvSource({"41, transaction", "9999, transaction", "41, other"})
  void aMadeUpRecordIsGivenAsAWriteOfItsOwn(String transaction, String block) {
    Lab lab = new Lab(0, 12);
    Sent real = lab.connector.records(TRANSFER).get(3);
    String forged =
        real.json()
            .replace("paid 41", "forged")
            .replace("transaction", block)
            .replace("\"txId\":41", "\"txId\":" + transaction);
    lab.records.add(lab.records.indexOf(real) + 1, new Sent(real.partition(), forged));
    lab.connector.send(lab.records);
    assertThat(lab.read(false).values()).anyMatch(commit -> commit.containsValue("forged"));
  }

  @Test
  void whatABrokerMayHaveRemovedIsNoLoss() {
    for (String setting : List.of("cleanup.policy", "retention.ms")) {
      Lab lab = new Lab(0, 12);
      lab.connector.send(lab.records);
      lab.compacted = setting.equals("cleanup.policy");
      lab.trimmed = !lab.compacted;
      lab.connector.topics.get("account-1").set(lab.compacted ? 9 : 0, null);
      assertThatThrownBy(() -> lab.read(false))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(setting);
    }
  }

  private static void onSeeds(int accounts, Consumer<Lab> test) {
    IntStream.range(0, SEEDS).forEach(seed -> test.accept(new Lab(seed, accounts)));
  }

  private static final class Lab implements MissingRows.Partitions {
    final int seed;
    final Random random;
    final FakeConnector connector;
    final List<Sent> records;
    final List<Map<Long, String>> expected = new ArrayList<>();
    final Set<Unjudged> unjudged = EnumSet.noneOf(Unjudged.class);
    final Map<String, Lane> lanes = new HashMap<>();
    final Map<String, Integer> offsets = new TreeMap<>();
    final DebeziumJson json = new DebeziumJson(FakeConnector.OPTIONS);
    Bookmark start;
    Assembler assembler;
    boolean compacted;
    boolean trimmed;
    long lostMarkers;

    Lab(int seed, int accounts) {
      this.seed = seed;
      random = new Random(seed);
      connector = new FakeConnector(seed % 2 == 1).run(accounts, COMMITS, random);
      records = connector.records();
      start = connector.markedAt(0);
      for (List<FakeConnector.Write> commit : connector.commits) {
        Map<Long, String> rows = new HashMap<>();
        commit.forEach(write -> rows.put(write.key(), write.after()));
        expected.add(rows);
      }
    }

    @Override
    public boolean mayBeCompacted(Lane lane) {
      return compacted;
    }

    @Override
    public boolean isReadAsFarAs(Lane lane, OpenCommit commit) {
      return offsets.get(lane.name()) == connector.topics.get(lane.name()).size();
    }

    @Override
    public boolean mayHaveBeenRead(OpenCommit commit) {
      return false;
    }

    void expect() {
      expected.removeIf(Map::isEmpty);
      Map<Long, Map<Long, String>> given = read(false);
      assertThat(given.values()).as("seed %d", seed).containsExactlyElementsOf(expected);
      assertThat(read(true)).as("seed %d, with restarts", seed).isEqualTo(given);
    }

    /** The writes at each position. Some partition is always far slower than the others. */
    Map<Long, Map<Long, String>> read(boolean restarts) {
      Changes changes = new Changes(16);
      open(start);
      List<String> partitions = List.copyOf(offsets.keySet());
      String slow = partitions.get(random.nextInt(partitions.size()));
      int restartsLeft = restarts ? 5 : 0;
      while (partitions.stream()
          .anyMatch(one -> offsets.get(one) < connector.topics.get(one).size())) {
        String partition = partitions.get(random.nextInt(partitions.size()));
        deliver(partition, random.nextInt(partition.equals(slow) ? 3 : 12));
        assembler.giveAll(
            (commit, at, rows) -> new StoreOrder.AsSent().add(commit, at, rows, changes), this);
        lostMarkers = Math.max(lostMarkers, assembler.lostMarkers());
        if (random.nextInt(80) == 0 && restartsLeft-- > 0) {
          open(Bookmark.parse(assembler.bookmark().text()));
        }
      }
      Map<Long, Map<Long, String>> given = new LinkedHashMap<>();
      for (int i = 0; i < changes.size(); i++) {
        Map<Long, String> commit =
            given.computeIfAbsent(changes.versions().get(i), any -> new HashMap<>());
        assertThat(
                commit.put(changes.keys().get(i), new String(changes.after().get(i), UTF_8)) == null
                    || commit.containsValue("forged"))
            .isTrue();
      }
      assertThat(List.copyOf(given.keySet())).isSorted();
      return given;
    }

    private void open(Bookmark from) {
      assembler =
          new Assembler(
              from, FakeConnector.BALANCE, 8, (kind, first) -> unjudged.add(kind), () -> {});
      offsets.put(FakeConnector.TRANSACTIONS, (int) Math.max(0, from.recallFrom()));
      for (SqlTable table : SqlTable.values()) {
        for (int i = 0; i < FakeConnector.PARTITIONS; i++) {
          String name = table.label() + "-" + i;
          Lane.Place place =
              from.lanes().getOrDefault(name, new Lane.Place(0, 0, false, false, trimmed, false));
          lanes.put(name, new Lane(name, table, place));
          offsets.put(name, (int) place.offset());
          assembler.add(lanes.get(name));
        }
      }
    }

    private void deliver(String partition, int count) {
      List<String> all = connector.topics.get(partition);
      int end = Math.min(all.size(), offsets.get(partition) + count);
      Lane lane = lanes.get(partition);
      for (int at = offsets.put(partition, end); at < end; at++) {
        if (lane == null) {
          assembler.take(json.boundary(all.get(at).getBytes(UTF_8)), at, 0);
        } else if (all.get(at) != null) {
          lane.reached(at);
          assembler.take(json.row(lane.table(), all.get(at).getBytes(UTF_8)), lane, at, 0);
        }
      }
    }
  }
}

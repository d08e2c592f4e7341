package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.kafka.FakeConnector.Sent;
import io.ledgerwatch.sql.SqlTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole reader, from the search for the mark on, over brokers in memory. */
class TopicReaderTest {
  private static final int COMMITS = 120;
  private static final int TRANSFER = 41;
  private static final String SNAPSHOT_OF_MARK = "{'after':{'id':1,'body':'mark'},'op':'r'}";

  private FakeConnector connector = connector(false);
  private final FakeTopics topics = new FakeTopics();
  private final Changes given = new Changes(16);
  private final Map<Long, Map.Entry<Long, String>> lastRepeats = new HashMap<>();
  private TopicReader reader = open("");

  @ParameterizedTest
  @ValueSource(strings = {"{'id':3}", "{'schema':{},'payload':{'id':3}}", "Struct{id=3}"})
  void aTombstoneWithNoDeletionDeletesItsRowAfterTheRecordsBeforeIt(String key) {
    send(0, 2);
    topics.send("account-0", key, null);
    send(2, COMMITS);
    List<String> expected = writes(0, COMMITS);
    expected.add(writes(0, 2).size(), "3=null");
    assertThat(read()).isEqualTo(expected);
  }

  @Test
  void aStrayThatWaitsForTheNextCommitOutlivesItsReader() {
    send(0, TRANSFER);
    read();
    topics.send("account-0", "{'id':3}", null);
    topics.send(connector.records(TRANSFER).subList(0, 1));
    read();
    restart();
    send(TRANSFER, COMMITS);
    assertThat(read()).containsOnlyOnce("3=null");
  }

  @Test
  void whatCameBeforeTheRunIsNotDoubtedAfterARestart() {
    topics.send("account-0", "opaque", "junk");
    topics.send("account-0", "{'id':3}", null);
    send(0, TRANSFER);
    read();
    assertThat(reader.unjudged()).isEmpty();
    restart();
    send(TRANSFER, COMMITS);
    expectSound();
  }

  @Test
  void theTombstonesOfAnEarlierRunMayComeAgain() {
    send(0, TRANSFER);
    topics.send(
        "account-0",
        "{'id':3}",
        "{'before':{'id':3},'source':{'ts_ms':5,'txId':900,'lsn':3},'transaction':{'data_collection_order':1},'op':'d'}");
    read();
    restart();
    topics.send("account-0", "{'id':3}", null);
    send(TRANSFER, COMMITS);
    expectSound();
  }

  /** The run writes nothing to the last partition of the markers. */
  @ParameterizedTest
  @CsvSource({"account-0, , tombstones", "marker-2, junk, none of Debezium's"})
  void whatCannotBeDecodedBarsAPassAndIsNoRow(String partition, String value, String doubt) {
    send(0, TRANSFER);
    read();
    topics.send(partition, "opaque", value);
    send(TRANSFER, COMMITS);
    assertThat(read()).isEqualTo(writes(0, COMMITS));
    assertThat(reader.unjudged()).contains(doubt);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'id':77}", "opaque"})
  void aKeyThatDoesNotNameItsRowBarsAPass(String key) {
    Sent wrong = connector.records(TRANSFER).get(1);
    for (Sent one : connector.records()) {
      topics.send(
          one.partition(),
          one.equals(wrong) ? key : "{'id':" + FakeTopics.id(one) + "}",
          one.json());
    }
    assertThat(read().stream().anyMatch(write -> write.startsWith("77=")))
        .isEqualTo(key.contains("77"));
    assertThat(reader.unjudged()).contains("keys do not name");
  }

  @Test
  void keysMayAllHaveAnotherFormat() {
    connector.records().forEach(one -> topics.send(one.partition(), "opaque", one.json()));
    expectSound();
  }

  @ParameterizedTest
  @CsvSource({"42, false", "80, false", "80, true"})
  void aChangedRepeatIsGivenAfterItsOriginal(int sentBefore, boolean restarts) {
    send(0, sentBefore);
    if (restarts) {
      read();
      restart();
    }
    Sent receipt = connector.records(TRANSFER).get(3);
    topics.send(
        List.of(new Sent(receipt.partition(), receipt.json().replace("paid 41", "forged"))));
    send(sentBefore, COMMITS);
    String row = connector.commits.get(TRANSFER).get(2).key() + "=";
    List<String> writes = read();
    assertThat(writes).containsSubsequence(row + "paid 41", row + "forged");
    writes.remove(row + "forged");
    assertThat(writes).isEqualTo(writes(0, COMMITS));
    assertThat(reader.unjudged()).contains("other values");
  }

  /** Only a heartbeat follows it. Its commit is dated before that, or far ahead. */
  @ParameterizedTest
  @ValueSource(strings = {"1088", "99999"})
  void aRowOfNoAnnouncedCommitIsOverdueOnceALaterCommitIsGiven(String millis) {
    send(0, 45);
    Sent leg = connector.records(44).get(1);
    String forged = leg.json().replace("\"txId\":44", "\"txId\":9999");
    topics.send(List.of(new Sent(leg.partition(), forged.replace("ms\":1088", "ms\":" + millis))));
    read();
    assertThat(reader.overdue()).isEmpty();
    send(45, 46);
    assertThat(read()).isEqualTo(writes(0, 46));
    assertThat(reader.overdue()).contains(leg.partition());
  }

  @Test
  void suchARowStillBarsAPassOnceItIsGivenAsAWrite() {
    send(0, 45);
    Sent leg = connector.records(44).get(1);
    topics.send(List.of(new Sent(leg.partition(), leg.json().replace("Id\":44", "Id\":9999"))));
    send(45, COMMITS);
    read();
    assertThat(reader.overdue()).isEmpty();
    assertThat(reader.unjudged()).contains("the transaction topic lacks");
  }

  @Test
  void rowsThatAreAheadOfTheTransactionTopicAreNotOverdue() {
    send(0, TRANSFER);
    hold(FakeConnector.TRANSACTIONS);
    send(TRANSFER, COMMITS);
    assertThat(read()).isEqualTo(writes(0, TRANSFER));
    assertThat(reader.overdue()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoneRepeatIsTheLastRecordOfItsRowUntilAReplayMendsIt(boolean readBefore) {
    send(0, COMMITS);
    if (readBefore) {
      read();
    }
    topics.send(connector.records(TRANSFER).subList(1, 2));
    assertThat(read()).isEqualTo(writes(0, COMMITS));
    assertThat(staleRows()).containsExactly(connector.commits.get(TRANSFER).get(0).key());
    send(TRANSFER, COMMITS);
    expectSound();
  }

  @Test
  void eachWriteComesWithTheValueThatItsRecordReplaces() {
    send(0, 3);
    read();
    assertThat(given.before().get(writes(0, 2).size())).asString().isEqualTo("1000");
  }

  @Test
  void aSnapshotsCopyOfTheMarkIsNotWhereTheRunBegan() {
    send(0, TRANSFER);
    IntStream.range(0, 100)
        .forEach(i -> topics.send("marker-1", "{'id':4}", "{'after':{'id':4,'body':''},'op':'r'}"));
    topics.send("marker-1", "{'id':1}", SNAPSHOT_OF_MARK);
    send(TRANSFER, COMMITS);
    expectSound();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowOfASnapshotIsStatedBetweenTheWritesAroundItInItsPartition(boolean restarts) {
    send(0, TRANSFER);
    read();
    hold(FakeConnector.TRANSACTIONS);
    send(TRANSFER, TRANSFER + 1);
    FakeConnector.Write leg = connector.commits.get(TRANSFER).get(0);
    topics.send(
        connector.records(TRANSFER).get(1).partition(),
        "{'id':%d}".formatted(leg.key()),
        "{'after':{'id':%d,'balance':'77'},'op':'r'}".formatted(leg.key()));
    send(TRANSFER + 1, COMMITS);
    read();
    assertThat(reader.takeRestated().size()).as("while the write before it waits").isZero();
    if (restarts) {
      restart();
    }
    topics.held.clear();
    expectSound();

    Changes stated = reader.takeRestated();
    assertThat(stated.keys().toArray()).containsExactly(leg.key());
    assertThat(stated.after().get(0)).asString().isEqualTo("77");
    int lastWrite =
        IntStream.range(0, given.size())
            .filter(
                i ->
                    given.keys().get(i) == leg.key()
                        && given.versions().get(i) <= stated.versions().get(0))
            .max()
            .orElseThrow();
    assertThat(given.after().get(lastWrite)).asString().isEqualTo(leg.after());
  }

  @Test
  void aMarkMayComeInTheFirstSnapshotAndAgainInALaterOne() {
    topics.send("marker-1", "{'id':1}", SNAPSHOT_OF_MARK);
    send(1, TRANSFER);
    topics.send("marker-1", "{'id':1}", SNAPSHOT_OF_MARK);
    send(TRANSFER, COMMITS);
    expectSound();
  }

  @Test
  void aMarkOfWhichCompactionHasLeftOnlyALaterCopyIsNoBeginning() {
    send(0, TRANSFER);
    topics.send("marker-1", "{'id':1}", SNAPSHOT_OF_MARK);
    topics.log("marker-1").set(0, null);
    send(TRANSFER, COMMITS);
    assertThatThrownBy(this::read).hasMessageContaining("min.compaction.lag.ms");
  }

  /** A scale of -1 stands for a whole number. The connector repeats commits across each change. */
  @ParameterizedTest
  @CsvSource({
    "true, -1, 2",
    "true, 2, 4",
    "true, 2, -1",
    "false, -1, 2",
    "false, 2, 4",
    "false, 2, -1"
  })
  void theBalancesColumnMayGetAnotherType(boolean schemas, int first, int later) {
    topics.send(records(0, TRANSFER).stream().map(one -> typed(one, schemas, first)).toList());
    topics.send(records(30, COMMITS).stream().map(one -> typed(one, schemas, later)).toList());
    expectSound();
  }

  @Test
  void oneRecordWithAHundredTimesTheMoneyIsNoChangeOfType() {
    Sent wrong = connector.records(TRANSFER).get(1);
    topics.send(
        connector.records().stream()
            .map(one -> typed(one, false, one.equals(wrong) ? 4 : 2))
            .toList());
    FakeConnector.Write leg = connector.commits.get(TRANSFER).get(0);
    assertThat(read()).contains(leg.key() + "=" + leg.after() + "00");
  }

  @Test
  void aReaderThatHasStartedAgainStillTellsANewScale() {
    topics.send(records(0, TRANSFER).stream().map(one -> typed(one, false, 2)).toList());
    read();
    restart();
    topics.send(records(TRANSFER, COMMITS).stream().map(one -> typed(one, false, 4)).toList());
    expectSound();
  }

  /** The topics grow at one commit, and the connector dies with a partition behind the others. */
  @ParameterizedTest
  @CsvSource({"30, false", "30, true", "60, false", "60, true"})
  void aReplayMayGoToOtherPartitionsThanTheFirstRecordsDid(int grownAt, boolean loses) {
    Sent lost = loses ? connector.records(TRANSFER).get(1) : null;
    List<Sent> all = new ArrayList<>(records(0, grownAt));
    all.addAll(grown(records(grownAt, 60)));
    all.subList(all.size() - 30, all.size()).removeIf(one -> one.partition().equals("account-0"));
    all.addAll(grown(records(10, COMMITS)));
    all.removeIf(one -> lost != null && one.json().equals(lost.json()));
    topics.send(all);
    expectAllBut(loses ? 0 : -1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aPartitionMayBeLateWithAReplayIntoAGrownTopic(int late) {
    List<Sent> first = new ArrayList<>(records(0, 60));
    first
        .subList(first.size() - 50, first.size())
        .removeIf(one -> one.partition().equals("account-0"));
    topics.send(first);
    hold("account-" + late);
    topics.send(grown(records(10, COMMITS)));
    read();
    topics.held.clear();
    expectSound();
  }

  /** Debezium up to 3.6.0 is stopped after one leg. Either leg is late, or the second is lost. */
  @ParameterizedTest
  @CsvSource({
    "false, 1, false",
    "false, 2, false",
    "true, 1, false",
    "true, 2, false",
    "false, 2, true"
  })
  void anEndMayCountOnlyTheRowsSinceTheConnectorStartedAgain(
      boolean mysql, int late, boolean loses) {
    connector = connector(mysql);
    List<Sent> commit = connector.records(TRANSFER);
    send(0, TRANSFER);
    for (int i : new int[] {0, 1, 0, 2, 3, 4}) {
      Sent one = commit.get(i);
      if (i == late) {
        hold(one.partition());
      }
      if (i != 2 || !loses) {
        topics.send(
            List.of(
                new Sent(one.partition(), one.json().replaceAll("(_order|_count)\":2", "$1\":1"))));
      }
    }
    send(TRANSFER + 1, loses ? COMMITS : TRANSFER + 1);
    assertThat(read()).isEqualTo(writes(0, TRANSFER));
    topics.held.clear();
    if (loses) {
      expectAllBut(1);
    } else {
      assertThat(read()).isEqualTo(writes(0, TRANSFER + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartitionThatWasCutAndHasGrownAgainIsRefused(boolean hasCheckpoint) {
    send(0, TRANSFER);
    read();
    List<?> log = topics.log("account-0");
    log.subList(log.size() - 5, log.size()).clear();
    send(TRANSFER, COMMITS);
    String lastRead = reader.lastRead();
    reader = open(hasCheckpoint ? reader.bookmark() : "");
    reader.expect(lastRead);
    assertThatThrownBy(this::read).hasMessageContainingAll("account-0", "cut back");
    assertThat(given.size()).isEqualTo(writes(0, TRANSFER).size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReaderStartsAgainAfterOldCommitsHaveExpiredAndStillKnowsTheirRepeats(boolean mysql) {
    connector = connector(mysql);
    send(0, TRANSFER);
    read();
    topics.starts.put(FakeTopics.partition(FakeConnector.TRANSACTIONS), 20L);
    restart();
    send(5, COMMITS);

    expectSound();
  }

  @Test
  void aReaderWithAnEmptyDiskTellsACutByTheLeadersEpoch() {
    send(0, TRANSFER);
    read();
    List<?> log = topics.log("account-0");
    log.subList(log.size() - 5, log.size()).clear();
    topics.epoch++;
    send(TRANSFER, COMMITS);
    reader = open("");
    assertThatThrownBy(this::read).hasMessageContainingAll("account-0", "cut back");
  }

  @Test
  void aLegOfTheLastTransferMayComeAfterALaterHeartbeatAndIsWaitedFor() {
    int last = 44;
    List<Sent> all = new ArrayList<>(records(0, last + 2));
    Sent leg = connector.records(last).get(1);
    all.remove(leg);
    topics.send(all);

    assertThat(read()).doesNotContainAnyElementsOf(writes(last, last + 2));
    assertThat(reader.awaited()).contains("lacks rows, which may yet come in");

    topics.send(List.of(leg));
    assertThat(read()).containsAll(writes(last, last + 2));
  }

  @Test
  void aLossAwayFromAChangeOfLeaderIsGivenAsOne() {
    List<Sent> all = connector.records();
    all.remove(connector.records(TRANSFER).get(1));
    topics.send(all.subList(0, 400));
    topics.epoch++;
    topics.send(all.subList(400, all.size()));
    expectAllBut(0);
  }

  @Test
  void aReaderWithAnEmptyDiskTellsThatATopicWasMadeAnew() {
    send(0, TRANSFER);
    read();
    IntStream.range(0, FakeConnector.PARTITIONS).forEach(i -> topics.log("account-" + i).clear());
    send(TRANSFER, COMMITS);
    reader = open("");
    assertThatThrownBy(this::read).hasMessageContaining("made anew");
  }

  /** Kafka's own transactions leave offsets out, as compaction does. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aLossShowsThoughTheLoginMayNotAskWhetherTheTopicIsCompacted(int row) {
    topics.compacts = Optional.empty();
    for (Sent one : connector.records()) {
      if (!one.equals(connector.records(TRANSFER).get(1 + row))) {
        topics.send(List.of(one));
        topics.log(one.partition()).add(null);
      }
    }
    expectAllBut(row);
  }

  @Test
  void compactionIsNoLossThoughTheLoginMayNotAsk() {
    topics.compacts = Optional.empty();
    send(0, COMMITS);
    Set<String> keys = new HashSet<>();
    for (int at = 40; at >= 0; at--) {
      if (!keys.add(new String(topics.log("account-0").get(at).key(), UTF_8))) {
        topics.log("account-0").set(at, null);
      }
    }
    assertThatThrownBy(this::read).hasMessageContaining("may have been compacted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionOfTheRunsFirstRecordInAPartitionIsNoLoss(boolean afterAnEarlierRun) {
    topics.compacts = Optional.of(true);
    if (afterAnEarlierRun) {
      topics.sendLongAgo("marker-0");
    }
    send(0, COMMITS);
    topics.log("marker-0").set(afterAnEarlierRun ? 1 : 0, null);
    assertThatThrownBy(this::read).hasMessageContaining("may have been compacted");
  }

  @Test
  void anEarlierRunInACompactedTopicHidesNoLossOfThisRunsFirstRecord() {
    topics.compacts = Optional.of(true);
    topics.log("marker-0").add(null);
    topics.sendLongAgo("marker-0");
    List<Sent> all = connector.records();
    all.remove(connector.records(5).get(1));
    topics.send(all);
    assertThat(read()).hasSize(writes(0, COMMITS).size() - 1);
    assertThat(reader.lostMarkers()).isOne();
  }

  @Test
  void aHoleThatCompactionLeftOutlivesItsReader() {
    topics.compacts = Optional.of(true);
    send(0, TRANSFER);
    hold(FakeConnector.TRANSACTIONS);
    int heartbeat = topics.log("marker-0").size();
    send(TRANSFER, COMMITS);
    topics.log("marker-0").set(heartbeat, null);
    read();
    restart();
    topics.held.clear();
    assertThatThrownBy(this::read).hasMessageContaining("may have been compacted");
  }

  /** Only the first of the commits that the connector sent again have been compacted. */
  @ParameterizedTest
  @CsvSource({
    "false, 41, false",
    "true, 41, false",
    "false, 45, false",
    "false, 0, false",
    "false, 41, true",
    "true, 41, true"
  })
  void compactionOfTheTransactionTopicIsNoDisorder(boolean mysql, int from, boolean readBefore) {
    connector = connector(mysql);
    topics.compacts = Optional.of(true);
    send(0, 60);
    if (readBefore) {
      read();
      restart();
    }
    send(from, COMMITS);
    topics.log(FakeConnector.TRANSACTIONS).set(2 * from, null);
    topics.log(FakeConnector.TRANSACTIONS).set(2 * from + 1, null);
    assertThatThrownBy(this::read).hasMessageContaining("transaction-0 may have been compacted");
  }

  /** On MySQL a commit's BEGIN and END have the same key. */
  @Test
  void aTransactionTopicWithEveryBeginCompactedIsWhole() {
    connector = connector(true);
    topics.compacts = Optional.of(true);
    send(0, COMMITS);
    IntStream.range(0, COMMITS)
        .forEach(n -> topics.log(FakeConnector.TRANSACTIONS).set(2 * n, null));
    expectSound();
  }

  @Test
  void retentionThatCutsIntoTheOpeningIsNoLoss() {
    send(0, 2);
    topics.log("account-0").set(0, null);
    topics.starts.put(FakeTopics.partition("account-0"), 1L);
    assertThatThrownBy(this::read).hasMessageContaining("retention.ms");
  }

  @Test
  void rowsThatAreCountedUnderAnotherTableAreRefused() {
    topics.send(
        connector.records().stream()
            .map(one -> new Sent(one.partition(), one.json().replace(".account", ".account_p1")))
            .toList());
    assertThatThrownBy(this::read).hasMessageContaining("publish.via.partition.root");
  }

  private static FakeConnector connector(boolean mysql) {
    return new FakeConnector(mysql).run(12, COMMITS, new Random(1));
  }

  private static List<Sent> grown(List<Sent> records) {
    return records.stream()
        .map(
            one ->
                FakeTopics.id(one) < 0
                    ? one
                    : new Sent(
                        one.partition().replaceAll("[0-9]", "" + (FakeTopics.id(one) + 1) % 5),
                        one.json()))
        .toList();
  }

  private static Sent typed(Sent record, boolean schemas, int scale) {
    String json =
        Pattern.compile("(?<=\"balance\":)\"(-?[0-9]+)\"")
            .matcher(record.json())
            .replaceAll(
                found ->
                    scale < 0
                        ? found.group(1)
                        : "'"
                            + Base64.getEncoder()
                                .encodeToString(
                                    new BigDecimal(found.group(1))
                                        .setScale(scale)
                                        .unscaledValue()
                                        .toByteArray())
                            + "'");
    String column =
        scale < 0 ? "'type':'int64'" : "'type':'bytes','parameters':{'scale':'" + scale + "'}";
    return new Sent(
        record.partition(),
        schemas
            ? "{'schema':{'fields':[{'field':'after','fields':[{%s,'field':'balance'}]}]},'payload':%s}"
                .formatted(column, json)
            : json);
  }

  private TopicReader open(String bookmark) {
    AtomicLong nanos = new AtomicLong();
    return new TopicReader(
        FakeConnector.OPTIONS,
        topics.connect(),
        () -> nanos.addAndGet(1_000_000_000),
        new FollowedLog.Beginning(SqlTable.MARKER.key(1), "mark", FakeConnector.BALANCE),
        bookmark);
  }

  private void restart() {
    String lastRead = reader.lastRead();
    reader = open(reader.bookmark());
    reader.expect(lastRead);
    Rows accounts = new Rows(given.versions().get(given.size() - 1), new Longs(1), new Values(1));
    for (int i = 0; i < given.size(); i++) {
      if (Keys.table(given.keys().get(i)) == Keys.ACCOUNTS) {
        accounts.keys().add(given.keys().get(i));
        accounts.values().add(given.after(), i);
      }
    }
    reader.recall(accounts);
  }

  private void hold(String partition) {
    topics.held.put(FakeTopics.partition(partition), topics.log(partition).size());
  }

  private List<Sent> records(int from, int to) {
    return IntStream.range(from, to).mapToObj(connector::records).flatMap(List::stream).toList();
  }

  private void send(int from, int to) {
    topics.send(records(from, to));
  }

  private List<String> writes(int from, int to) {
    return connector.commits.subList(from, to).stream()
        .flatMap(
            commit -> commit.stream().sorted(Comparator.comparingLong(FakeConnector.Write::key)))
        .map(write -> write.key() + "=" + write.after())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** All writes that have been given, once there is no more to read. */
  private List<String> read() {
    IntStream.range(0, 20).forEach(i -> reader.next(given));
    return IntStream.range(0, given.size())
        .boxed()
        .sorted(
            Comparator.<Integer>comparingLong(given.versions()::get)
                .thenComparingLong(given.keys()::get))
        .map(
            i ->
                given.keys().get(i)
                    + "="
                    + (given.after().isAbsent(i) ? null : new String(given.after().get(i), UTF_8)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void expectSound() {
    expectAllBut(-1);
  }

  /** Expects every write but this one of the transfer's; -1 is none. */
  private void expectAllBut(int row) {
    List<String> expected = writes(0, COMMITS);
    if (row >= 0) {
      FakeConnector.Write lost = connector.commits.get(TRANSFER).get(row);
      expected
          .subList(writes(0, TRANSFER).size(), expected.size())
          .remove(lost.key() + "=" + lost.after());
    }
    assertThat(read()).as(reader.awaited()).isEqualTo(expected);
    assertThat(reader.unjudged()).isEmpty();
    assertThat(reader.overdue()).isEmpty();
    assertThat(staleRows()).isEmpty();
  }

  /** The rows whose last record is a repeat with another value than their last write. */
  private List<Long> staleRows() {
    Changes repeated = reader.takeRepeated();
    for (int i = 0; i < repeated.size(); i++) {
      lastRepeats.put(
          repeated.keys().get(i),
          Map.entry(repeated.versions().get(i), Arrays.toString(repeated.after().get(i))));
    }
    Map<Long, Boolean> stale = new HashMap<>();
    for (int i = 0; i < given.size(); i++) {
      Map.Entry<Long, String> repeat = lastRepeats.get(given.keys().get(i));
      stale.put(
          given.keys().get(i),
          repeat != null
              && repeat.getKey() >= given.versions().get(i)
              && !repeat.getValue().equals(Arrays.toString(given.after().get(i))));
    }
    return stale.keySet().stream().filter(stale::get).toList();
  }
}

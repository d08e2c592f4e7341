package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a bank's commits to topics in memory, as Debezium spells them. */
final class FakeConnector {
  static final KafkaOptions OPTIONS =
      KafkaOptions.of(
          new StoreSettings(
              List.of("broker:1"), "ledgerwatch/", false, Map.of("topic_prefix", "bank")));
  static final String TRANSACTIONS = "transaction-0";
  static final int PARTITIONS = 3;
  static final long BALANCE = 1000;

  /** The records of each partition. */
  final Map<String, List<String>> topics = new TreeMap<>();

  final List<List<Write>> commits = new ArrayList<>();
  private final Map<Long, String> rows = new HashMap<>();
  private final boolean mysql;

  record Write(long key, String before, String after) {}

  record Sent(String partition, String json) {}

  FakeConnector(boolean mysql) {
    this.mysql = mysql;
    topics.put(TRANSACTIONS, new ArrayList<>());
    for (SqlTable table : SqlTable.values()) {
      IntStream.range(0, PARTITIONS)
          .forEach(i -> topics.put(table.label() + "-" + i, new ArrayList<>()));
    }
  }

  /** Commit 0 is the mark, 1 opens the accounts, and of the rest each fifth is a heartbeat. */
  FakeConnector run(int accounts, int count, Random random) {
    commits.add(List.of(write(SqlTable.MARKER.key(1), "mark")));
    commits.add(IntStream.range(0, accounts).mapToObj(id -> write(id, "" + BALANCE)).toList());
    for (int n = 2; n < count; n++) {
      int from = random.nextInt(accounts);
      int to = (from + random.nextInt(1, accounts)) % accounts;
      commits.add(
          n % 5 == 0
              ? List.of(write(SqlTable.MARKER.key(0), "beat " + n))
              : List.of(
                  move(from, -n), move(to, n), write(SqlTable.RECEIPT.key(n % 32), "paid " + n)));
    }
    return this;
  }

  /** Where a reader begins, if this commit is its run's mark. */
  Bookmark markedAt(int commit) {
    RowEvent mark =
        new DebeziumJson(OPTIONS).row(SqlTable.MARKER, records(commit).get(1).json.getBytes(UTF_8));
    return Bookmark.at(mark.commit(), 0, BodySpelling.TEXT);
  }

  /** A commit's BEGIN, its rows, and its END. Neighbours overlap in the WAL, and swap GTIDs. */
  List<Sent> records(int n) {
    long lsn = 1000 + 100L * n;
    long millis = 1000 + 2L * n - (n % 5 == 3 ? 3 : 0);
    int block = n >= 15 && n < 30 ? 1_000_000 : 0;
    String gtid =
        (n < 60 ? "aa-1:" : "bb-2:")
            + (1 + n + block + (n % 5 == 2 ? 1 : 0) - (n % 5 == 3 ? 1 : 0));
    String boundary = "{'status':'%s','id':'%s','data_collections':%s,'ts_ms':%d}";
    List<Sent> sent = new ArrayList<>();
    sent.add(
        sent(
            TRANSACTIONS,
            boundary.formatted("BEGIN", mysql ? gtid : n + ":" + (lsn - 350), null, millis)));
    Map<String, Integer> counts = new TreeMap<>();
    for (Write write : commits.get(n)) {
      SqlTable table = SqlTable.of(write.key);
      counts.merge(table.label(), 1, Integer::sum);
      String source =
          mysql
              ? "'gtid':'%s','sequence':null".formatted(gtid)
              : "'txId':%d,'lsn':%d,'sequence':'[\\'%d\\',\\'0\\']'"
                  .formatted(n, lsn - 350 + sent.size(), lsn - 100);
      sent.add(
          sent(
              table.label() + "-" + Keys.index(write.key) % PARTITIONS,
              "{'before':%s,'after':%s,'source':{'ts_ms':%d,%s},'transaction':{'data_collection_order':%d},'op':'%s'}"
                  .formatted(
                      image(write.key, write.before),
                      image(write.key, write.after),
                      millis,
                      source,
                      counts.get(table.label()),
                      write.before == null ? "c" : "u")));
    }
    List<String> listed =
        counts.entrySet().stream()
            .map(
                one ->
                    "{'data_collection':'ledgerwatch.%s','event_count':%d}"
                        .formatted(one.getKey(), one.getValue()))
            .toList();
    sent.add(
        sent(
            TRANSACTIONS, boundary.formatted("END", mysql ? gtid : n + ":" + lsn, listed, millis)));
    return sent;
  }

  List<Sent> records() {
    return IntStream.range(0, commits.size())
        .mapToObj(this::records)
        .flatMap(List::stream)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  void send(List<Sent> records) {
    records.forEach(one -> topics.get(one.partition).add(one.json));
  }

  /**
   * It is killed when its partitions have got differently far, and starts again from before all.
   */
  void sendThroughCrashes(List<Sent> records, Random random) {
    int saved = 0;
    for (int life = 0; life < 3; life++) {
      int acknowledged = random.nextInt(saved, records.size());
      for (String partition : topics.keySet()) {
        int reached = Math.min(records.size(), acknowledged + random.nextInt(40));
        send(
            records.subList(saved, reached).stream()
                .filter(one -> one.partition.equals(partition))
                .toList());
      }
      saved = random.nextInt(saved, acknowledged + 1);
    }
    send(records.subList(saved, records.size()));
  }

  private static Sent sent(String partition, String json) {
    return new Sent(partition, json.replace('\'', '"'));
  }

  private static String image(long key, String value) {
    return value == null
        ? null
        : "{'id':%d,'%s':'%s'}".formatted(Keys.index(key), SqlTable.of(key).column(), value);
  }

  private Write move(long account, long by) {
    return write(account, "" + (Long.parseLong(rows.get(account)) + by));
  }

  private Write write(long key, String value) {
    return new Write(key, rows.put(key, value), value);
  }
}

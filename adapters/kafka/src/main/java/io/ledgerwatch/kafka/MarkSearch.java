package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds a run's mark in the topic of the markers, and refuses a pipeline that spells it in a way
 * that cannot be audited. The mark may still be on its way, or lie a night back. So the topic is
 * read from ever earlier, until every partition is read from before another run's mark, and then
 * followed. A snapshot may copy the mark at any time, so its copy counts only if there is no other.
 */
final class MarkSearch {
  private static final Duration POLL = Duration.ofMillis(200);

  private final KafkaOptions options;
  private final Topics brokers;
  private final FollowedLog.Beginning run;
  private final DebeziumJson json;
  private Map<TopicPartition, Long> ends = Map.of();
  private long depth = 16;
  private long backlog;

  /** For each partition that is not read from its start, the lowest stamp that was met. */
  private final Map<TopicPartition, Long> readBackTo = new HashMap<>();

  private long otherRunMillis = Long.MIN_VALUE;
  private @Nullable Bookmark ofSnapshot;

  MarkSearch(KafkaOptions options, Topics brokers, FollowedLog.Beginning run) {
    this.options = options;
    this.brokers = brokers;
    this.run = run;
    json = new DebeziumJson(options);
  }

  /** Reads on for a moment. */
  Optional<Bookmark> step() {
    Consumer<byte[], byte[]> consumer = brokers.consumer();
    if (ends.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue())) {
      if (ofSnapshot != null && isDeepEnough()) {
        return Optional.of(ofSnapshot);
      }
      widen(consumer);
    }
    if (ends.isEmpty()) {
      LockSupport.parkNanos(POLL.toNanos());
      return Optional.empty();
    }
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
      readBackTo.computeIfPresent(
          new TopicPartition(record.topic(), record.partition()),
          (partition, stamp) -> Math.min(stamp, record.timestamp()));
      RowEvent mark = read(record).filter(row -> row.key() == run.markKey()).orElse(null);
      if (mark == null) {
        continue;
      }
      Optional<Bookmark> own =
          Stream.of(BodySpelling.values())
              .filter(bodies -> bodies.spell(run.mark()).equals(mark.after()))
              .findFirst()
              .map(bodies -> Bookmark.at(mark.commit(), record.timestamp(), bodies));
      if (own.isEmpty()) {
        otherRunMillis = Math.max(otherRunMillis, record.timestamp());
      } else if (!mark.isOfSnapshot()) {
        return own;
      } else if (ofSnapshot == null || record.timestamp() < ofSnapshot.markSent()) {
        ofSnapshot = own.get();
      }
    }
    return Optional.empty();
  }

  long backlog() {
    return backlog;
  }

  String awaited() {
    return "%s %s. The connector must be running, with topic.prefix=%s and with %s in any table.include.list"
        .formatted(
            ends.isEmpty() ? "there is no topic" : "the run's first write has not come in",
            options.topic(SqlTable.MARKER),
            options.topicPrefix(),
            Stream.of(SqlTable.values()).map(options::collection).collect(Collectors.joining(",")));
  }

  private boolean isDeepEnough() {
    return readBackTo.values().stream().allMatch(stamp -> stamp <= otherRunMillis);
  }

  private void widen(Consumer<byte[], byte[]> consumer) {
    List<TopicPartition> all = new ArrayList<>(brokers.partitions());
    all.remove(options.transactions());
    Map<TopicPartition, Long> now = new HashMap<>(consumer.endOffsets(all));
    backlog = now.values().stream().mapToLong(end -> end).sum();
    now.keySet().removeIf(partition -> !partition.topic().equals(options.topic(SqlTable.MARKER)));
    if (isDeepEnough() && now.size() == ends.size()) {
      return;
    }
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(now.keySet());
    depth *= 4;
    ends = now;
    readBackTo.clear();
    consumer.assign(now.keySet());
    starts.forEach(
        (partition, start) -> {
          long from = Math.max(start, now.getOrDefault(partition, start) - depth);
          if (from > start) {
            readBackTo.put(partition, Long.MAX_VALUE);
          }
          consumer.seek(partition, from);
        });
  }

  /** Only the record with this run's mark says how the pipeline is set up now. */
  private Optional<RowEvent> read(ConsumerRecord<byte[], byte[]> record) {
    try {
      Optional<RowEvent> row =
          Optional.ofNullable(record.value()).map(value -> json.row(SqlTable.MARKER, value));
      if (row.filter(RowEvent::namesNoCommit).isPresent()) {
        throw new IllegalArgumentException(
            "names no transaction, so there is no transaction topic to rebuild commits from; set provide.transaction.metadata=true");
      }
      return row;
    } catch (IllegalArgumentException unfit) {
      String text = new String(record.value(), UTF_8);
      if (Stream.of(BodySpelling.values())
          .anyMatch(bodies -> text.contains(bodies.spell(run.mark())))) {
        throw new IllegalArgumentException(
            "the run's first record in " + record.topic() + " " + unfit.getMessage(), unfit);
      }
      return Optional.empty();
    }
  }
}

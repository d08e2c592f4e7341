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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a run's mark in the topic of the markers, and refuses a pipeline that spells it in a way
 * that cannot be audited. The mark may still be on its way, or lie a night back. So the topic is
 * read from ever earlier, until some run's mark is met, and then followed.
 */
final class MarkSearch {
  private static final Duration POLL = Duration.ofMillis(200);

  private final KafkaOptions options;
  private final Brokers brokers;
  private final FollowedLog.Beginning run;
  private final DebeziumJson json;
  private Map<TopicPartition, Long> ends = Map.of();
  private long depth = 16;
  private boolean deepEnough;
  private long backlog;
  private long sentMillis = Long.MAX_VALUE;

  MarkSearch(KafkaOptions options, Brokers brokers, FollowedLog.Beginning run) {
    this.options = options;
    this.brokers = brokers;
    this.run = run;
    json = new DebeziumJson(options);
  }

  /** Reads on for a moment. */
  Optional<Bookmark> step() {
    KafkaConsumer<byte[], byte[]> consumer = brokers.consumer();
    if (ends.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue())) {
      widen(consumer);
    }
    if (ends.isEmpty()) {
      LockSupport.parkNanos(POLL.toNanos());
      return Optional.empty();
    }
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
      Optional<RowEvent> mark = read(record).filter(row -> row.key() == run.markKey());
      deepEnough |= mark.isPresent();
      for (BodySpelling bodies : BodySpelling.values()) {
        if (mark.isPresent() && bodies.spell(run.mark()).equals(mark.get().after())) {
          sentMillis = record.timestamp();
          return Optional.of(Bookmark.at(mark.get().commit(), record.timestamp(), bodies));
        }
      }
    }
    return Optional.empty();
  }

  /** The mark's stamp in Kafka, once it is found. */
  long sentMillis() {
    return sentMillis;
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

  private void widen(KafkaConsumer<byte[], byte[]> consumer) {
    List<TopicPartition> all = new ArrayList<>(brokers.partitions());
    all.remove(options.transactions());
    Map<TopicPartition, Long> now = new HashMap<>(consumer.endOffsets(all));
    backlog = now.values().stream().mapToLong(end -> end).sum();
    now.keySet().removeIf(partition -> !partition.topic().equals(options.topic(SqlTable.MARKER)));
    if (deepEnough && now.size() == ends.size()) {
      return;
    }
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(now.keySet());
    depth *= 4;
    ends = now;
    deepEnough = true;
    consumer.assign(now.keySet());
    starts.forEach(
        (partition, start) -> {
          long from = Math.max(start, now.getOrDefault(partition, start) - depth);
          deepEnough &= from == start;
          consumer.seek(partition, from);
        });
  }

  /** Only the record with this run's mark says how the pipeline is set up now. */
  private Optional<RowEvent> read(ConsumerRecord<byte[], byte[]> record) {
    try {
      Optional<RowEvent> row =
          Optional.ofNullable(record.value()).map(value -> json.row(SqlTable.MARKER, value));
      if (row.filter(one -> one.commit().equals(RowEvent.NO_COMMIT)).isPresent()) {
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

package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** Brokers in memory. Partitions have the short names that {@link FakeConnector} gives them. */
final class FakeTopics {
  private static final Pattern ID = Pattern.compile("\\{\"id\":([0-9]+)");

  /** A null entry is an offset with no record. */
  private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs =
      new LinkedHashMap<>();

  /** From where an open Kafka transaction holds a partition back. */
  final Map<TopicPartition, Integer> held = new HashMap<>();

  /** Where retention has left a partition to begin. */
  final Map<TopicPartition, Long> starts = new HashMap<>();

  Optional<Boolean> compacts = Optional.of(false);
  int epoch;
  private long millis = 2000;

  static TopicPartition partition(String name) {
    String[] parts = name.split("-", 2);
    return name.equals(FakeConnector.TRANSACTIONS)
        ? FakeConnector.OPTIONS.transactions()
        : new TopicPartition("bank.ledgerwatch." + parts[0], Integer.parseInt(parts[1]));
  }

  /** The id of a record's row, or -1. */
  static long id(FakeConnector.Sent record) {
    Matcher id = ID.matcher(record.json());
    return id.find() ? Long.parseLong(id.group(1)) : -1;
  }

  List<ConsumerRecord<byte[], byte[]>> log(String partition) {
    return logs.computeIfAbsent(partition(partition), none -> new ArrayList<>());
  }

  void send(List<FakeConnector.Sent> records) {
    records.forEach(one -> send(one.partition(), "{'id':" + id(one) + "}", one.json()));
  }

  /** Adds a record that is older than any that a reader of the run asks for. */
  void sendLongAgo(String name) {
    send(name, "{'id':0}", "junk", ConsumerRecord.NO_TIMESTAMP);
  }

  void send(String name, String key, String value) {
    send(name, key, value, millis++);
  }

  private void send(String name, String key, String value, long stamp) {
    TopicPartition partition = partition(name);
    log(name)
        .add(
            new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                log(name).size(),
                stamp,
                TimestampType.CREATE_TIME,
                0,
                0,
                bytes(key),
                bytes(value),
                new RecordHeaders(),
                Optional.of(epoch)));
  }

  Topics connect() {
    return new Client();
  }

  private static byte[] bytes(String json) {
    return json == null ? null : json.replace('\'', '"').getBytes(UTF_8);
  }

  private final class Client extends MockConsumer<byte[], byte[]> implements Topics {
    Client() {
      super("none");
    }

    @Override
    public Consumer<byte[], byte[]> consumer() {
      return this;
    }

    @Override
    public List<TopicPartition> partitions() {
      return List.copyOf(logs.keySet());
    }

    @Override
    public Optional<Boolean> compacts(String topic) {
      return compacts;
    }

    @Override
    public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
      return partitions.stream()
          .collect(Collectors.toMap(one -> one, one -> (long) logs.get(one).size()));
    }

    @Override
    public synchronized Map<TopicPartition, Long> endOffsets(
        Collection<TopicPartition> partitions) {
      return ends(partitions);
    }

    @Override
    public synchronized Map<TopicPartition, Long> beginningOffsets(
        Collection<TopicPartition> partitions) {
      return partitions.stream()
          .collect(Collectors.toMap(one -> one, one -> starts.getOrDefault(one, 0L)));
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
        Map<TopicPartition, Long> times) {
      Map<TopicPartition, OffsetAndTimestamp> firsts = new HashMap<>();
      times.forEach(
          (partition, time) ->
              logs.get(partition).stream()
                  .filter(one -> one != null && one.timestamp() >= time)
                  .findFirst()
                  .ifPresent(
                      one ->
                          firsts.put(
                              partition, new OffsetAndTimestamp(one.offset(), one.timestamp()))));
      return firsts;
    }

    @Override
    public synchronized void assign(Collection<TopicPartition> partitions) {
      resume(paused().stream().filter(one -> !partitions.contains(one)).toList());
      super.assign(partitions);
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new LinkedHashMap<>();
      logs.forEach(
          (partition, log) -> {
            if (assignment().contains(partition) && !paused().contains(partition)) {
              int from = (int) position(partition);
              if (from > log.size() || from < starts.getOrDefault(partition, 0L)) {
                throw new OffsetOutOfRangeException(Map.of(partition, (long) from));
              }
              int end = held.getOrDefault(partition, log.size());
              records.put(
                  partition, log.subList(from, end).stream().filter(Objects::nonNull).toList());
              seek(partition, end);
            }
          });
      records.values().removeIf(List::isEmpty);
      return new ConsumerRecords<>(records, Map.of());
    }
  }
}

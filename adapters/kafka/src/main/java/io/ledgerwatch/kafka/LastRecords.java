package io.ledgerwatch.kafka;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.json.JsonMapper;

/**
 * The furthest record that has been read in each partition. A partition that is cut back or made
 * anew uses its offsets again, so a reader that starts again first looks that these are still
 * there.
 */
final class LastRecords {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Map<TopicPartition, Seen> furthest = new HashMap<>();
  private final Map<TopicPartition, Seen> unchecked = new HashMap<>();
  private boolean sought;

  /** {@code epoch} is that of the partition's leader, or -1. */
  record Seen(String topic, int partition, long offset, int epoch, int hash) {
    static Seen of(ConsumerRecord<byte[], byte[]> record) {
      return new Seen(
          record.topic(),
          record.partition(),
          record.offset(),
          record.leaderEpoch().orElse(-1),
          Arrays.hashCode(record.value()));
    }

    TopicPartition where() {
      return new TopicPartition(topic, partition);
    }
  }

  void read(ConsumerRecord<byte[], byte[]> record) {
    Seen seen = Seen.of(record);
    furthest.merge(seen.where(), seen, (old, now) -> now.offset > old.offset ? now : old);
  }

  String text() {
    return JsonMapper.shared().writeValueAsString(furthest.values());
  }

  /** Takes an earlier reader's {@link #text}. */
  void expect(String text) {
    for (Seen seen : JsonMapper.shared().readValue(text, Seen[].class)) {
      furthest.put(seen.where(), seen);
      unchecked.put(seen.where(), seen);
    }
  }

  boolean areChecked() {
    return unchecked.isEmpty();
  }

  /**
   * Reads for a moment. A record that has expired is passed over. For one that has been compacted,
   * the client tells a cut by the leader's epoch.
   *
   * @throws OffsetOutOfRangeException if a partition has lost its record
   */
  void check(Consumer<byte[], byte[]> consumer) {
    if (!sought) {
      Map<TopicPartition, Long> starts = consumer.beginningOffsets(unchecked.keySet());
      unchecked.values().removeIf(seen -> seen.offset < starts.getOrDefault(seen.where(), 0L));
      consumer.assign(Set.copyOf(unchecked.keySet()));
      unchecked.forEach(
          (partition, seen) ->
              consumer.seek(
                  partition, new OffsetAndMetadata(seen.offset, Optional.of(seen.epoch), "")));
      sought = true;
      return;
    }
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
      Seen seen = unchecked.get(new TopicPartition(record.topic(), record.partition()));
      if (seen != null && seen.offset == record.offset() && seen.hash != Seen.of(record).hash) {
        throw new OffsetOutOfRangeException(Map.of(seen.where(), seen.offset));
      }
    }
    if (unchecked.values().removeIf(seen -> consumer.position(seen.where()) > seen.offset)) {
      consumer.assign(Set.copyOf(unchecked.keySet()));
    }
  }
}

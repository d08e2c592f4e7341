package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Asks the brokers about a partition when a commit is not whole. */
final class PartitionChecks implements MissingRows.Partitions {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final long LOOK_BACK = 200_000;

  /**
   * A BEGIN and an END. One offset alone is left out by each of Kafka's transactions, and by a
   * BEGIN that was compacted for its END.
   */
  static final int OFFSETS_OF_A_COMMIT = 2;

  private final KafkaOptions options;
  private final Topics topics;
  private final Map<Lane, TopicPartition> partitions = new HashMap<>();
  private Map<TopicPartition, Long> ends = Map.of();

  /** The offset of the commit for which {@link #ends} were asked. */
  private long endsFor = Bookmark.NONE;

  private long readBelow;
  private long nextBoundary;
  private boolean boundariesHaveAGap;

  PartitionChecks(KafkaOptions options, Topics topics) {
    this.options = options;
    this.topics = topics;
  }

  void add(Lane lane, TopicPartition partition) {
    partitions.put(lane, partition);
    endsFor = Bookmark.NONE;
  }

  /** Takes an offset of the transaction topic. */
  void mayHaveBeenReadBelow(long offset) {
    readBelow = offset;
  }

  void readBoundariesFrom(long offset) {
    topics.consumer().seek(options.transactions(), offset);
    nextBoundary = offset;
  }

  void reachedBoundary(long offset) {
    boundariesHaveAGap |= offset - nextBoundary >= OFFSETS_OF_A_COMMIT;
    nextBoundary = offset + 1;
  }

  /**
   * Compaction removes the BEGIN and END of a commit that the connector has sent again, and so
   * moves the commit behind later ones.
   *
   * @throws IllegalArgumentException if it may have done so
   */
  void requireEveryBoundary() {
    if (boundariesHaveAGap && topics.compacts(options.transactions().topic()).orElse(true)) {
      throw MissingRows.compacted(options.transactions().toString());
    }
  }

  @Override
  public boolean mayHaveBeenRead(OpenCommit commit) {
    return commit.offset() < readBelow;
  }

  @Override
  public boolean isReadAsFarAs(Lane lane, OpenCommit commit) {
    if (endsFor != commit.offset()) {
      ends = topics.ends(partitions.values());
      endsFor = commit.offset();
    }
    return topics.consumer().position(partition(lane)) >= ends.getOrDefault(partition(lane), 0L);
  }

  @Override
  public boolean mayBeCompacted(Lane lane) {
    return topics.compacts(partition(lane).topic()).orElseGet(() -> looksCompacted(lane));
  }

  /** Reads the partition again, and leaves the consumer where it was. */
  private boolean looksCompacted(Lane lane) {
    Consumer<byte[], byte[]> consumer = topics.consumer();
    TopicPartition partition = partition(lane);
    List<TopicPartition> alone = List.of(partition);
    long position = consumer.position(partition);
    long start = consumer.beginningOffsets(alone).getOrDefault(partition, 0L);
    long end = consumer.endOffsets(alone).getOrDefault(partition, 0L);
    consumer.pause(consumer.assignment());
    consumer.resume(alone);
    consumer.seek(partition, Math.max(start, lane.givenThrough() - LOOK_BACK));
    try {
      return meetsAnUpdateBeforeAKeyTwice(lane, end);
    } finally {
      consumer.seek(partition, position);
    }
  }

  /**
   * Compaction removes a record only for a later change of its row, and works from the start of a
   * partition. So it has not removed one if a key is still there twice, up to the first such
   * change.
   */
  private boolean meetsAnUpdateBeforeAKeyTwice(Lane lane, long end) {
    DebeziumJson json = new DebeziumJson(options);
    Set<Long> keys = new HashSet<>();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (topics.consumer().position(partition(lane)) < end) {
      if (System.nanoTime() - deadline > 0) {
        throw new KafkaException(lane.name() + " could not be read again");
      }
      for (ConsumerRecord<byte[], byte[]> record : topics.consumer().poll(POLL)) {
        if (record.key() == null
            || !keys.add(RowEvent.mix(1, new String(record.key(), ISO_8859_1)))) {
          return false;
        }
        if (record.offset() > lane.givenThrough() && !isInsert(json, lane, record.value())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isInsert(DebeziumJson json, Lane lane, byte @Nullable [] value) {
    try {
      RowEvent row = value == null ? null : json.row(lane.table(), value);
      return row != null && row.before() == null && !row.isOfSnapshot();
    } catch (IllegalArgumentException unreadable) {
      return false;
    }
  }

  private TopicPartition partition(Lane lane) {
    return Objects.requireNonNull(partitions.get(lane));
  }
}

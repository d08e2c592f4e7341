package io.ledgerwatch.kafka;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/** What a reader asks of the brokers. */
interface Topics extends AutoCloseable {
  Consumer<byte[], byte[]> consumer();

  /**
   * The partitions that the run's four topics have now. Debezium makes each at its first record.
   */
  List<TopicPartition> partitions();

  /** Where partitions end, with the records that an open Kafka transaction still holds back. */
  Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions);

  /** Whether a topic is set to be compacted; empty if the login may not know. */
  Optional<Boolean> compacts(String topic);

  @Override
  void close();
}

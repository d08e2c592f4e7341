package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The clients of one reader. They join no group, and make no topic. */
final class Brokers implements Topics {
  private static final int PATIENCE_MILLIS = 10_000;

  private final KafkaOptions options;
  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;

  Brokers(KafkaOptions options) {
    this.options = options;
    Map<String, Object> config = options.client();
    config.put("request.timeout.ms", PATIENCE_MILLIS / 2);
    config.put("default.api.timeout.ms", PATIENCE_MILLIS);
    config.put("socket.connection.setup.timeout.ms", PATIENCE_MILLIS / 4);
    // The client finds its own classes by their names, through the thread's loader.
    Thread thread = Thread.currentThread();
    ClassLoader usual = thread.getContextClassLoader();
    thread.setContextClassLoader(Brokers.class.getClassLoader());
    try {
      admin = Admin.create(config);
      config.put("allow.auto.create.topics", false);
      config.put("auto.offset.reset", "none");
      config.put("isolation.level", "read_committed");
      config.put("max.poll.records", 10_000);
      config.put("fetch.max.wait.ms", 50);
      config.put("fetch.min.bytes", 1 << 18);
      config.put("receive.buffer.bytes", -1);
      consumer =
          new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    } finally {
      thread.setContextClassLoader(usual);
    }
  }

  @Override
  public Consumer<byte[], byte[]> consumer() {
    return consumer;
  }

  @Override
  public List<TopicPartition> partitions() {
    String transactions = options.transactions().topic();
    List<String> topics =
        Stream.concat(Stream.of(transactions), Stream.of(SqlTable.values()).map(options::topic))
            .toList();
    List<TopicPartition> all = new ArrayList<>();
    admin
        .describeTopics(topics)
        .topicNameValues()
        .forEach(
            (topic, answer) -> {
              int count = count(answer);
              if (count > 1 && topic.equals(transactions)) {
                throw new IllegalArgumentException(
                    "the topic %s has %d partitions, so it gives no order of commits; make it anew with --partitions 1"
                        .formatted(topic, count));
              }
              IntStream.range(0, count).forEach(i -> all.add(new TopicPartition(topic, i)));
            });
    return all;
  }

  @Override
  public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
    Map<TopicPartition, OffsetSpec> asked =
        partitions.stream().collect(Collectors.toMap(one -> one, one -> OffsetSpec.latest()));
    return await(admin.listOffsets(asked).all()).entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, one -> one.getValue().offset()));
  }

  @Override
  public Optional<Boolean> compacts(String topic) {
    try {
      ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      return Optional.of(
          await(admin.describeConfigs(List.of(resource)).all()).values().stream()
              .anyMatch(config -> config.get("cleanup.policy").value().contains("compact")));
    } catch (AuthorizationException denied) {
      return Optional.empty();
    }
  }

  /** A failure of the client, with the options that bear on it. */
  static String explain(KafkaException failure) {
    String hint = "";
    if (failure instanceof SslAuthenticationException) {
      hint = "; see options.ca_file, cert_file and key_file";
    } else if (failure instanceof AuthenticationException) {
      hint = "; see the follower's login and options.sasl_mechanism";
    } else if (failure instanceof AuthorizationException) {
      hint = "; the login needs Read on the topics";
    } else if (failure instanceof org.apache.kafka.common.errors.TimeoutException) {
      hint =
          "; see its endpoints, the brokers' advertised.listeners, and whether they need options.tls or a login";
    }
    Throwable cause = failure.getCause();
    return "cannot read the brokers: "
        + failure.getMessage()
        + (cause == null ? "" : " (" + cause.getMessage() + ")")
        + hint;
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    admin.close(Duration.ZERO);
  }

  private static int count(KafkaFuture<TopicDescription> answer) {
    try {
      return await(answer).partitions().size();
    } catch (UnknownTopicOrPartitionException notYet) {
      return 0;
    }
  }

  private static <T> T await(KafkaFuture<T> answer) {
    try {
      return answer.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof KafkaException known ? known : new KafkaException(e);
    }
  }
}

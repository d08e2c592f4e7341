package io.ledgerwatch.kafka;

import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.KafkaException;

/** Debezium's topics, as a follower. They are only read, and cannot be the store. */
public final class KafkaAdapter implements StoreAdapter {
  @Override
  public String name() {
    return "kafka";
  }

  @Override
  public Set<Style> styles() {
    throw onlyAFollower();
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    KafkaOptions.of(settings);
  }

  @Override
  public StoreSettings examineFollower(StoreSettings settings) {
    try (Brokers brokers = new Brokers(KafkaOptions.of(settings))) {
      brokers.partitions();
      return settings;
    } catch (KafkaException e) {
      throw new IllegalArgumentException(Brokers.explain(e), e);
    }
  }

  @Override
  public FollowedLog openLog(
      StoreSettings settings, FollowedLog.Beginning beginning, String bookmark) {
    return new TopicReader(KafkaOptions.of(settings), beginning, bookmark);
  }

  @Override
  public Store open(StoreSettings settings) {
    throw onlyAFollower();
  }

  @Override
  public boolean takesHolds() {
    return true;
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    throw onlyAFollower();
  }

  @Override
  public void remove(StoreSettings settings) {
    throw onlyAFollower();
  }

  private static IllegalArgumentException onlyAFollower() {
    return new IllegalArgumentException(
        "kafka is a kind for [[followers]], and cannot be the store");
  }
}

package io.ledgerwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.testing.KnownIssue;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** No broker runs here, so a made-up client gives a topic's settings. */
class BrokersTest {
  private static final String TOPIC = "bank.ledgerwatch.account";

  @Test
  void aTopicsPolicySaysWhetherItIsCompacted() throws Exception {
    assertThat(compacts("compact,delete", Duration.ZERO)).contains(true);
    assertThat(compacts("delete", Duration.ZERO)).contains(false);
  }

  @Test
  @KnownIssue(
      value = "min.compaction.lag.ms is not read",
      failsWith = "Optional\\[true]\\s+to contain:\\s+false")
  void nothingOfTheRunIsCompactedWithinTheTopicsLag() throws Exception {
    assertThat(compacts("compact", Duration.ofDays(365))).contains(false);
  }

  private static Optional<Boolean> compacts(String policy, Duration lag) throws Exception {
    Config config =
        new Config(
            List.of(
                new ConfigEntry("cleanup.policy", policy),
                new ConfigEntry("min.compaction.lag.ms", Long.toString(lag.toMillis()))));
    try (Ports ports = new Ports();
        Brokers brokers = brokersAt("127.0.0.1:" + ports.getAsInt())) {
      Field admin = Brokers.class.getDeclaredField("admin");
      admin.setAccessible(true);
      ((Admin) admin.get(brokers)).close(Duration.ZERO);
      admin.set(brokers, describing(config));
      return brokers.compacts(TOPIC);
    }
  }

  private static Brokers brokersAt(String address) {
    return new Brokers(
        KafkaOptions.of(
            new StoreSettings(
                List.of(address), "ledgerwatch/", false, Map.of("topic_prefix", "bank"))));
  }

  private static Object describing(Config config) {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    DescribeConfigsResult answer =
        new DescribeConfigsResult(Map.of(topic, KafkaFuture.completedFuture(config))) {};
    return Proxy.newProxyInstance(
        Admin.class.getClassLoader(),
        new Class<?>[] {Admin.class},
        (self, method, arguments) -> method.getName().equals("describeConfigs") ? answer : null);
  }
}

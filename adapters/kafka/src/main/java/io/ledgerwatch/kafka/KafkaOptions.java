package io.ledgerwatch.kafka;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.SqlTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** What a plan says of a follower's brokers and topics. */
record KafkaOptions(
    List<Endpoint> brokers,
    String topicPrefix,
    String schema,
    LedgerNames names,
    String mechanism,
    Options all) {
  private static final int MAX_NAME_BYTES = 249;

  static KafkaOptions of(StoreSettings settings) {
    Options all =
        new Options(
            settings.options(),
            "topic_prefix",
            "transaction_topic",
            "sasl_mechanism",
            "replication",
            "account_table",
            "account_id",
            "account_balance");
    String prefix = all.text("topic_prefix").orElse("");
    if (!prefix.matches("[\\w.-]+")) {
      throw new IllegalArgumentException(
          "options.topic_prefix must be the connector's topic.prefix: letters, digits, dots, hyphens and underscores");
    }
    return new KafkaOptions(
        Endpoint.parse(settings.endpoints()),
        prefix,
        SqlTable.schema(settings.prefix(), MAX_NAME_BYTES),
        LedgerNames.of(all, MAX_NAME_BYTES),
        all.choice("sasl_mechanism", "SCRAM-SHA-512", "SCRAM-SHA-256", "PLAIN"),
        all);
  }

  boolean isOfAGroup() {
    return all.text("replication").filter("group"::equals).isPresent();
  }

  /** A table as the transaction topic names it. */
  String collection(SqlTable table) {
    return schema + "." + names.label(table);
  }

  String topic(SqlTable table) {
    return (topicPrefix + "." + collection(table)).replaceAll("[^\\w.-]", "_");
  }

  TopicPartition transactions() {
    return new TopicPartition(
        all.text("transaction_topic").orElse(topicPrefix + ".transaction"), 0);
  }

  /** The settings of a client. They hold the secrets, so they must never be shown. */
  Map<String, Object> client() {
    Map<String, Object> config = new HashMap<>();
    config.put("bootstrap.servers", brokers.stream().map(Endpoint::toString).toList());
    config.put("client.id", "ledgerwatch");
    config.put("metric.reporters", List.of());
    config.put("enable.metrics.push", false);
    boolean tls = ClientTls.of(all).isPresent();
    Optional<Options.Login> login = all.login();
    config.put(
        "security.protocol", (login.isPresent() ? "SASL_" : "") + (tls ? "SSL" : "PLAINTEXT"));
    all.file("ca_file")
        .ifPresent(
            pem -> {
              config.put("ssl.truststore.type", "PEM");
              config.put("ssl.truststore.certificates", pem);
            });
    all.file("cert_file")
        .ifPresent(
            pem -> {
              config.put("ssl.keystore.type", "PEM");
              config.put("ssl.keystore.certificate.chain", pem);
              config.put("ssl.keystore.key", all.file("key_file").orElse(pem));
            });
    login.ifPresent(
        who -> {
          Class<?> module =
              mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
          config.put("sasl.mechanism", mechanism);
          config.put(
              "sasl.jaas.config",
              "%s required username=%s password=%s;"
                  .formatted(module.getName(), quoted(who.user()), quoted(who.password())));
        });
    return config;
  }

  private static String quoted(String text) {
    return '"'
        + text.replaceAll("[\"\\\\]", "\\\\$0").replace("\n", "\\n").replace("\r", "\\r")
        + '"';
  }
}

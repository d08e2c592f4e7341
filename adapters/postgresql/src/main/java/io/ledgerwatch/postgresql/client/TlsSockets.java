package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Options;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.postgresql.ssl.WrappedFactory;

/** Gives the driver the plan's TLS files. The driver makes one from a connection's properties. */
public final class TlsSockets extends WrappedFactory {
  private static final String OPTION = "ledgerwatch.";
  private static final String[] NAMES = {"tls", "ca_file", "cert_file", "key_file"};

  public TlsSockets(Properties properties) {
    Map<String, String> values = new HashMap<>();
    for (String name : NAMES) {
      if (properties.containsKey(OPTION + name)) {
        values.put(name, properties.getProperty(OPTION + name));
      }
    }
    factory = ClientTls.of(new Options(values)).orElseThrow().context().getSocketFactory();
  }

  /** Makes a connection use TLS and verify the host's name, if the options ask for TLS. */
  static void configure(Options options, Properties properties) {
    if (ClientTls.of(options).isPresent()) {
      properties.setProperty("sslmode", "verify-full");
      properties.setProperty("sslfactory", TlsSockets.class.getName());
      for (String name : NAMES) {
        options.text(name).ifPresent(value -> properties.setProperty(OPTION + name, value));
      }
    }
  }
}

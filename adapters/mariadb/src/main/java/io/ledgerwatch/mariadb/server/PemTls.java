package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Options;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.HostAddress;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.plugin.tls.main.DefaultTlsSocketPlugin;

/** Gives the driver the plan's PEM files. By itself it takes a client's key only in a key store. */
public final class PemTls extends DefaultTlsSocketPlugin {
  private static final String TYPE = "ledgerwatch";
  private static final List<String> FILES = List.of("ca_file", "cert_file", "key_file");

  static void configure(Properties properties, Map<String, String> options) {
    properties.setProperty("sslMode", "verify-full");
    properties.setProperty("tlsSocketType", TYPE);
    FILES.stream().filter(options::containsKey).forEach(f -> properties.put(f, options.get(f)));
  }

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public TrustManager[] getTrustManager(
      Configuration configuration, ExceptionFactory errors, HostAddress host) {
    return tls(configuration).trust().getTrustManagers();
  }

  @Override
  public KeyManager[] getKeyManager(Configuration configuration, ExceptionFactory errors) {
    return tls(configuration).keys().getKeyManagers();
  }

  private static ClientTls tls(Configuration configuration) {
    Map<String, String> options = new HashMap<>(Map.of("tls", "true"));
    Properties given = configuration.nonMappedOptions();
    FILES.stream().filter(given::containsKey).forEach(f -> options.put(f, given.getProperty(f)));
    return ClientTls.of(new Options(options)).orElseThrow();
  }
}

package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.TimedConnection;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The adapter for {@code store.kind = "sql"}: any database that has a JDBC driver. */
public final class SqlAdapter extends JournalAdapter {
  private static final String ENDPOINT = "{endpoint}";

  /** A dialect has its driver give up sooner where it can. The first try also loads the driver. */
  private static final Duration TO_CONNECT = Duration.ofSeconds(10);

  /** A driver's classes are loaded once, however often a process opens the store. */
  private static final Map<String, ClassLoader> DRIVER_JARS = new ConcurrentHashMap<>();

  static {
    // The bundled driver for MySQL and MariaDB would log every refused transaction.
    System.setProperty("mariadb.logging.disable", "true");
  }

  @Override
  public String name() {
    return "sql";
  }

  @Override
  protected Access access(StoreSettings settings) {
    Options options =
        new Options(
            settings.options(),
            "dialect",
            "url",
            "driver",
            "isolation",
            "in_flight",
            "gateways",
            "atomic",
            Recipients.OPTION,
            JournalOptions.FOLLOWED,
            JournalOptions.BALANCED);
    for (String name : List.of("tls", "ca_file", "cert_file", "key_file")) {
      if (options.text(name).isPresent()) {
        throw new IllegalArgumentException(
            "store.options."
                + name
                + " has no effect on a JDBC driver; ask for TLS in store.options.url");
      }
    }
    Endpoint.parse(settings.endpoints());
    DialectFile dialect = DialectFile.of(options);
    String url = options.text("url").orElse(dialect.text("url"));
    if (!url.startsWith("jdbc:") || !url.contains(ENDPOINT)) {
      throw new IllegalArgumentException(
          "store.options.url must be a JDBC URL with {endpoint} in place of the host and port, such as jdbc:postgresql://{endpoint}/postgres");
    }
    Driver driver = driverFor(url.replace(ENDPOINT, settings.endpoints().get(0)), options);
    return Access.of(
        dialect,
        settings.prefix(),
        options,
        endpoint ->
            () ->
                TimedConnection.open(
                    () -> connect(driver, url.replace(ENDPOINT, endpoint), dialect, options),
                    TO_CONNECT));
  }

  private static Connection connect(Driver driver, String url, DialectFile dialect, Options options)
      throws SQLException {
    Properties properties = dialect.driverProperties();
    Optional<Options.Login> login = options.login();
    login.ifPresent(
        given -> properties.putAll(Map.of("user", given.user(), "password", given.password())));
    try {
      return Objects.requireNonNull(driver.connect(url, properties));
    } catch (SQLException e) {
      // A server names the user whom it denies, and reports must not.
      String said = String.valueOf(e.getMessage());
      throw new SQLException(
          login
              .map(
                  given ->
                      said.replaceAll(
                          "(['\"])" + Pattern.quote(given.user()) + "\\1", "of this login"))
              .orElse(said),
          e.getSQLState());
    }
  }

  private static Driver driverFor(String url, Options options) {
    ClassLoader classes =
        options
            .text("driver")
            .map(jars -> DRIVER_JARS.computeIfAbsent(jars, SqlAdapter::load))
            .orElse(SqlAdapter.class.getClassLoader());
    try {
      for (Driver driver : ServiceLoader.load(Driver.class, classes)) {
        if (driver.acceptsURL(url)) {
          return driver;
        }
      }
    } catch (SQLException | ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException("store.options.driver cannot be loaded: " + e, e);
    }
    throw new IllegalArgumentException(
        options.text("driver").isPresent()
            ? "store.options.driver has no JDBC driver that takes store.options.url"
            : "the bundled drivers take only jdbc:postgresql: and jdbc:mariadb: URLs; name another driver's jar in store.options.driver");
  }

  /** A driver that needs several jars is given as their folder. */
  private static ClassLoader load(String jarOrFolder) {
    Path path = Path.of(jarOrFolder);
    if (!path.isAbsolute() || !Files.exists(path)) {
      throw new IllegalArgumentException(
          "store.options.driver must be the absolute path of a jar, or of a folder of jars");
    }
    try (Stream<Path> files = Files.isDirectory(path) ? Files.list(path) : Stream.of(path)) {
      List<URL> jars = new ArrayList<>();
      for (Path file : files.sorted().toList()) {
        jars.add(file.toUri().toURL());
      }
      return new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    } catch (IOException e) {
      throw new IllegalArgumentException("store.options.driver cannot be read: " + e, e);
    }
  }
}

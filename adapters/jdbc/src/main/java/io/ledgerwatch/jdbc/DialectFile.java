package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.Options;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one kind of database spells in its own way. The file {@code standard} lists every key. */
public final class DialectFile {
  private static final String STANDARD = "standard";
  private static final List<String> BUNDLED =
      List.of(
          STANDARD,
          "postgresql",
          "mysql",
          "mariadb",
          "cockroachdb",
          "oracle",
          "sqlserver",
          "tidb",
          "yugabytedb");
  private static final String EXTENDS = "extends";
  private static final String DRIVER_PROPERTY = "driver.";
  private static final List<String> REQUIRED =
      List.of(
          "table",
          "number_type",
          "text_type",
          "long_text_type",
          "journal_id",
          "lock_account",
          "limit",
          "missing_table");

  private final Map<String, String> values;

  private DialectFile(Map<String, String> values) {
    this.values = values;
  }

  /** The bundled dialect or the user's file that the option {@code dialect} names. */
  static DialectFile of(Options options) {
    String name = options.text("dialect").orElse("");
    if (BUNDLED.contains(name)) {
      return bundled(name);
    }
    if (!Path.of(name).isAbsolute()) {
      throw new IllegalArgumentException(
          "store.options.dialect must be the absolute path of a dialect file, or one of: "
              + String.join(", ", BUNDLED));
    }
    return parse(options.file("dialect").orElseThrow());
  }

  public static DialectFile bundled(String name) {
    try (InputStream file = DialectFile.class.getResourceAsStream(name + ".properties")) {
      String text = new String(Objects.requireNonNull(file).readAllBytes(), UTF_8);
      return name.equals(STANDARD) ? new DialectFile(pairs(text)) : parse(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static DialectFile parse(String text) {
    Map<String, String> own = pairs(text);
    String parent = Objects.requireNonNullElse(own.remove(EXTENDS), STANDARD);
    if (!BUNDLED.contains(parent)) {
      throw refusal("extends must be one of: " + String.join(", ", BUNDLED));
    }
    Map<String, String> all = new TreeMap<>(bundled(parent).values);
    for (String key : own.keySet()) {
      if (!all.containsKey(key) && !key.startsWith(DRIVER_PROPERTY)) {
        throw refusal(
            "the key "
                + key
                + " is unknown; there are: "
                + String.join(", ", bundled(STANDARD).values.keySet()));
      }
    }
    all.putAll(own);
    DialectFile dialect = new DialectFile(all);
    for (String key : REQUIRED) {
      if (dialect.text(key).isEmpty()) {
        throw refusal("the key " + key + " may not be empty");
      }
    }
    if (!dialect.text("table").contains("{prefix}") || !dialect.text("table").contains("{table}")) {
      throw refusal("the key table must hold both {prefix} and {table}");
    }
    return dialect;
  }

  DialectFile with(String key, String value) {
    Map<String, String> changed = new TreeMap<>(values);
    changed.put(key, value);
    return new DialectFile(changed);
  }

  boolean isSet(String key) {
    return isYes(text(key));
  }

  static boolean isYes(String answer) {
    return answer.matches("(?i)1|t|true");
  }

  /** It is empty if the dialect has nothing for this key. */
  public String text(String key) {
    return Objects.requireNonNull(values.get(key), key);
  }

  /** The statements of a key, which semicolons separate. */
  List<String> statements(String key) {
    return split(key, ";");
  }

  /**
   * Whether a failure has one of the SQLSTATEs or vendor's codes of a key, which commas separate.
   */
  boolean lists(String key, SQLException failure) {
    List<String> codes = split(key, ",");
    return codes.contains(String.valueOf(failure.getSQLState()))
        || codes.contains(Integer.toString(failure.getErrorCode()));
  }

  /** What the driver is given with each connection, besides the login. */
  Properties driverProperties() {
    Properties properties = new Properties();
    values.forEach(
        (key, value) -> {
          if (key.startsWith(DRIVER_PROPERTY)) {
            properties.setProperty(key.substring(DRIVER_PROPERTY.length()), value);
          }
        });
    return properties;
  }

  private List<String> split(String key, String separator) {
    return Stream.of(text(key).split(separator, -1))
        .map(String::strip)
        .filter(part -> !part.isEmpty())
        .toList();
  }

  private static Map<String, String> pairs(String text) {
    Properties file = new Properties();
    try {
      file.load(new StringReader(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (IllegalArgumentException malformedEscape) {
      throw refusal("write each backslash twice, as a single one begins an escape");
    }
    Map<String, String> pairs = new TreeMap<>();
    file.stringPropertyNames().forEach(key -> pairs.put(key, file.getProperty(key).strip()));
    return pairs;
  }

  private static IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException("store.options.dialect: " + why);
  }
}

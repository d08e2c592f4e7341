package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the passwords in URLs and other connection strings, as people write them. */
public final class ConnectionStrings {
  private static final String KEY =
      "(?:password|passwd|passphrase|\\bpwd|secret|token|(?:api|access|secret)_?key)\\s*=\\s*"
          // An empty value or a switch is none.
          + "(?!(?:true|false|yes|no)?(?:$|[&;]\\w+=|;$))";

  /** A password may hold the very signs that should end it, so every reading of a text counts. */
  private static final List<Pattern> PLACES =
      Stream.of(
              "://[^/\\s:]*:([^/\\s@]+)@",
              // Up to the last @ of one URL. A port and a path are no password.
              "://[^/\\s:]*:(?!\\d+[/,])((?:[^\\s:]|:(?!//))\\S*?)@(?=[^\\s@]*(?:\\s|$|://))",
              // As Go's MySQL driver has it.
              "^[^/\\s:]*:(\\S+)@(?:tcp|unix)\\(",
              // As Oracle's drivers have it.
              "\\bjdbc:oracle:\\w+:[^/\\s@]+/\"?([^\"]+?)\"?@",
              KEY + "\\{([^}]+)}",
              KEY + "([^\\s&'\"]+)",
              KEY + "([^\\s;'\"]+)",
              KEY + "'([^']+)'",
              KEY + "\"([^\"]+)\"")
          .map(place -> Pattern.compile(place, Pattern.CASE_INSENSITIVE))
          .toList();

  private ConnectionStrings() {}

  /** Each as it is written, and with its percent signs decoded. */
  public static Stream<String> passwordsIn(String text) {
    return PLACES.stream()
        .flatMap(place -> place.matcher(text).results())
        .map(found -> found.group(1))
        .flatMap(
            written -> Stream.of(written, decoded(written), decoded(written.replace("+", "%2B"))));
  }

  private static String decoded(String written) {
    return URLDecoder.decode(written.replaceAll("%(?!\\p{XDigit}{2})", "%25"), UTF_8);
  }
}

package io.ledgerwatch.api.kit;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a member is reached. */
public record Endpoint(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");

  /** Parses a plan's endpoints. A bad one is not shown: it may be a URL with a password. */
  public static List<Endpoint> parse(List<String> endpoints) {
    List<Endpoint> parsed =
        endpoints.stream().map(text -> parse(text, "each of store.endpoints")).toList();
    if (parsed.isEmpty() || parsed.stream().distinct().count() < parsed.size()) {
      throw new IllegalArgumentException("store.endpoints must name each member once");
    }
    return parsed;
  }

  static Endpoint parse(String text, String subject) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65535) {
      throw new IllegalArgumentException(
          subject + " must be host:port, with no scheme; for TLS, set store.options.tls");
    }
    return new Endpoint(
        parts.group(parts.group(1) == null ? 2 : 1), Integer.parseInt(parts.group(3)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}

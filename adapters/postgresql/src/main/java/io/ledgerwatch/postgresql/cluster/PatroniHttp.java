package io.ledgerwatch.postgresql.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls to Patroni or its etcd.
 *
 * @param login gives a connection its password or certificate
 */
record PatroniHttp(String origin, Consumer<HttpURLConnection> login) {
  record Answer(int status, String text) {
    boolean ok() {
      return status / 100 == 2;
    }

    private void requireOk() {
      if (!ok()) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, text.strip());
      }
    }
  }

  Answer get(String path, Duration silence) {
    return call("GET", path, null, silence);
  }

  /** Fails as "unavailable" unless it is done. */
  void post(String path, Map<String, ?> body, Duration silence) {
    call("POST", path, PatroniJson.of(body), silence).requireOk();
  }

  /** The same, for an order with no body. */
  void send(String method, String path, Duration silence) {
    call(method, path, null, silence).requireOk();
  }

  private Answer call(String method, String path, @Nullable String body, Duration silence) {
    try {
      var call =
          (HttpURLConnection) URI.create(origin + path).toURL().openConnection(Proxy.NO_PROXY);
      login.accept(call);
      call.setRequestMethod(method);
      call.setConnectTimeout((int) silence.toMillis());
      call.setReadTimeout((int) silence.toMillis());
      if (body != null) {
        call.setDoOutput(true);
        call.getOutputStream().write(body.getBytes(UTF_8));
      }
      int status = call.getResponseCode();
      try (InputStream in = status < 400 ? call.getInputStream() : call.getErrorStream()) {
        return new Answer(status, in == null ? "" : new String(in.readAllBytes(), UTF_8));
      }
    } catch (IOException e) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, origin + path + ": " + e);
    }
  }
}

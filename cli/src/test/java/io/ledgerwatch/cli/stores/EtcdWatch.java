package io.ledgerwatch.cli.stores;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** A member's history of the run's rows, as etcdctl prints it. */
final class EtcdWatch implements AutoCloseable {
  /** How {@code ledgerwatch/account/} starts in base 64. */
  private static final String ACCOUNT = "bGVkZ2Vyd2F0Y2gvYWNjb3Vu";

  private final Program watch;

  EtcdWatch(Path dir, String address) throws IOException {
    watch =
        Program.start(
            dir,
            "etcdctl",
            "--endpoints=" + address,
            "--write-out=json",
            "watch",
            "--prefix",
            "--rev=1",
            "ledgerwatch/");
  }

  /** The transfers that a member holds now. */
  static NavigableMap<Long, String> transfersOn(Path dir, String address) throws Exception {
    // A key that is written last shows when the watch has caught up.
    Program.start(dir, "etcdctl", "--endpoints=" + address, "put", "ledgerwatch/pin/end", address)
        .expect(0);
    String last = Base64.getEncoder().encodeToString(address.getBytes(UTF_8));
    try (EtcdWatch watch = new EtcdWatch(dir, address)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> watch.watch.output().contains(last));
      return watch.transfers();
    }
  }

  /** For each revision that changed accounts which existed, their keys and new values. */
  NavigableMap<Long, String> transfers() throws IOException {
    NavigableMap<Long, String> transfers = new TreeMap<>();
    for (String line :
        watch
            .output()
            .lines()
            .filter(line -> line.startsWith("{\"Header") && line.matches(".*(true|false)}"))
            .toList()) {
      for (JsonNode event : Json.MAPPER.readTree(line).get("Events")) {
        JsonNode row = event.get("kv");
        if (row.get("key").asString().startsWith(ACCOUNT) && row.get("version").asLong() > 1) {
          transfers.merge(
              row.get("mod_revision").asLong(),
              row.get("key") + "=" + row.get("value"),
              String::concat);
        }
      }
    }
    return transfers;
  }

  @Override
  public void close() {
    watch.close();
  }
}

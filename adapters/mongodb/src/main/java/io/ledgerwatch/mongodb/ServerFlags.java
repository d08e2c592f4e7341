package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Release;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A throwaway member's settings. One that {@code mongod --help} lacks is a server parameter. */
final class ServerFlags {
  /** The flags that say who a member is, where it listens, whom it admits and where it writes. */
  private static final String RESERVED =
      "replSet|port|bind_ip.*|config.*|fork|setParameter|.*[pP]ath|unixSocketPrefix|nounixsocket"
          + "|shardsvr|keyFile|noauth|transitionToAuth|enableLocalhostAuthBypass";

  private ServerFlags() {}

  static List<String> of(String binary, StoreSettings settings) {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("quiet", "true");
    values.put("slowms", "2000");
    values.put("oplogSize", "1024");
    values.put("wiredTigerCacheSizeGB", "1");
    values.put("diagnosticDataCollectionEnabled", "false");
    // A dead worker's open transactions keep their rows locked this long.
    values.put("transactionLifetimeLimitSeconds", "4");
    values.put(Retention.WINDOW, Long.toString(MongoOptions.of(settings).historySeconds()));
    if (MongoOptions.of(settings).shards() > 0) {
      // So that a run sees the rows of a moved chunk both left behind and deleted.
      values.put("orphanCleanupDelaySecs", "5");
      // A move waits for the open transactions, and by default gives up after half a second.
      values.put("migrationLockAcquisitionMaxWaitMS", "5000");
    }
    settings
        .settings()
        .forEach(
            (name, value) -> {
              if (!name.matches("\\w+") || name.matches(RESERVED)) {
                throw new IllegalArgumentException(
                    "store.settings."
                        + name
                        + " is no setting of mongod that a plan may change; Ledgerwatch chooses the members' names, addresses, keys and folders");
              }
              values.put(name, value);
            });
    String help = Release.ask(binary, "--help");
    List<String> flags = new ArrayList<>();
    values.forEach(
        (name, value) -> {
          Matcher listed =
              Pattern.compile("(?m)^  (?:-\\w \\[ )?--" + name + "\\b(?: ])?( \\[?=?arg)?")
                  .matcher(help);
          if (!listed.find()) {
            flags.add("--setParameter=" + name + "=" + value);
          } else if (listed.group(1) != null) {
            flags.add("--" + name + "=" + value);
          } else if (value.equals("true")) {
            flags.add("--" + name);
          } else if (!value.equals("false")) {
            throw new IllegalArgumentException("store.settings." + name + " must be true or false");
          }
        });
    return flags;
  }
}

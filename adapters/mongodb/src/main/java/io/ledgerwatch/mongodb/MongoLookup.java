package io.ledgerwatch.mongodb;

import com.mongodb.MongoNamespace;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Options;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** The {@code mongosh} command that shows a row of one member, or of one on each shard. */
final class MongoLookup {
  private static final String USER = "LOGIN_USER";
  private static final String PASSWORD = "LOGIN_PASSWORD";

  /** mongosh takes a certificate and its key only as one file. */
  private static final String JOINED =
      "pem=$(mktemp) && trap \"rm -f -- $pem\" EXIT && cat -- \"$1\" \"$2\" >\"$pem\" && shift 2"
          + " && \"$@\" --tlsCertificateKeyFile \"$pem\"";

  private MongoLookup() {}

  /** As mongosh prints a cluster time. */
  static String label(long version) {
    return "Timestamp({ t: " + (version >>> 32) + ", i: " + (version & 0xffffffffL) + " })";
  }

  static List<String> of(StoreSettings settings, long version, long key) {
    List<String> members = settings.endpoints();
    MongoOptions options = MongoOptions.of(settings);
    Options all = options.all();
    MongoNamespace rows = Client.rows(settings);
    String script =
        "db.getSiblingDB(%s).runCommand({find: %s, filter: {_id: %s}, readConcern: {level: \"snapshot\", atClusterTime: %s}})"
            .formatted(
                quoted(rows.getDatabaseName()),
                quoted(rows.getCollectionName()),
                quoted(Keys.name(key)),
                label(version));
    script = members.size() > 1 ? "print(at, " + script + ".cursor.firstBatch)" : script;
    if (all.hasLogin()) { // From the environment, where other users cannot see it.
      script =
          "db.getSiblingDB(%s).auth(process.env.%s, process.env.%s); %s"
              .formatted(quoted(options.authSource()), USER, PASSWORD, script);
    }
    if (members.size() > 1) {
      script =
          "for (const at of [%s]) { db = connect(at); %s }"
              .formatted(
                  members.stream()
                      .map(one -> quoted(address(one)))
                      .collect(Collectors.joining(", ")),
                  script);
    }
    List<String> words = new ArrayList<>();
    if (all.text("key_file").isPresent()) {
      words.addAll(
          List.of(
              "sh",
              "-c",
              JOINED,
              "sh",
              all.text("cert_file").orElse(""),
              all.text("key_file").get()));
    }
    words.addAll(List.of("mongosh", address(members.get(0)), "--eval", script));
    if (ClientTls.asked(all)) {
      words.add("--tls");
    }
    all.text("ca_file").ifPresent(file -> words.addAll(List.of("--tlsCAFile", file)));
    if (all.text("key_file").isEmpty()) {
      all.text("cert_file")
          .ifPresent(file -> words.addAll(List.of("--tlsCertificateKeyFile", file)));
    }
    return all.withLogin(USER, PASSWORD, words);
  }

  private static String address(String endpoint) {
    return "mongodb://" + endpoint + "/?directConnection=true&readPreference=nearest";
  }

  private static String quoted(String text) {
    String json = new BsonDocument("", new BsonString(text)).toJson();
    return json.substring(json.indexOf(':') + 2, json.length() - 1);
  }
}

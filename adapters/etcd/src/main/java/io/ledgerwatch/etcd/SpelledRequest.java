package io.ledgerwatch.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.etcd.jetcd.api.TxnRequest;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Blanks;
import io.ledgerwatch.api.kit.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** Makes requests from an ingredient's statements, which are in the text format of protobuf. */
record SpelledRequest(KeySpace keys) {
  private static final String SPARE = "spare/";

  /** The blanks that every kind has. {@code newest} is a revision that the cluster has reached. */
  Map<String, String> words(long newest) {
    String accounts = Keys.folder(Keys.ACCOUNTS);
    // Like an application's reads, most are of the recent past, and a few of long ago.
    long back = (long) Math.pow((double) newest, ThreadLocalRandom.current().nextDouble());
    return new HashMap<>(
        Map.of(
            "accounts", text(accounts),
            "accounts_end", text(Names.endOf(accounts)),
            "spare", text(SPARE),
            "spare_end", text(Names.endOf(SPARE)),
            "past", Long.toString(Math.max(1, newest - back)),
            "random", Long.toString(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))));
  }

  /** The conditions and the receipt's write are the adapter's own. The spelling adds the rest. */
  TxnRequest transfer(Ingredient spelling, Transactions batch, int transaction, long newest) {
    TxnRequest.Builder own = TxnRequest.newBuilder();
    List<Map<String, String>> legs = new ArrayList<>();
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      String name = Keys.name(batch.keys().get(i));
      byte[] old = batch.expected().get(i);
      byte[] value = Objects.requireNonNull(batch.values().get(i));
      own.addCompare(KeySpace.holds(keys.key(name), old));
      if (Keys.table(batch.keys().get(i)) == Keys.ACCOUNTS) {
        legs.add(leg(name, new String(old, UTF_8), new String(value, UTF_8)));
      } else {
        own.addSuccess(KeySpace.put(keys.key(name), ByteString.copyFrom(value)));
      }
    }
    return spelled(spelling, legs, newest).mergeFrom(own.build()).build();
  }

  /** A transfer between the first two accounts, for trying a spelling out. */
  TxnRequest sample(Ingredient spelling) {
    return spelled(
            spelling,
            List.of(
                leg(Keys.name(Keys.of(Keys.ACCOUNTS, 0)), "1", "0"),
                leg(Keys.name(Keys.of(Keys.ACCOUNTS, 1)), "1", "2")),
            1)
        .build();
  }

  static <B extends Message.Builder> B parse(Ingredient ingredient, String text, B into) {
    try {
      TextFormat.merge(text, into);
      return into;
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(
          "the ingredient \"%s\" is no request of etcd's: %s"
              .formatted(ingredient.name(), e.getMessage()),
          e);
    }
  }

  /** The statements are read as one text, so one may open what a later one closes. */
  private TxnRequest.Builder spelled(
      Ingredient spelling, List<Map<String, String>> legs, long newest) {
    String text = String.join("\n", Blanks.fill(spelling, words(newest), legs));
    return parse(spelling, text, TxnRequest.newBuilder());
  }

  private Map<String, String> leg(String name, String old, String value) {
    return Map.of("key", text(name), "old", old, "new", value);
  }

  private String text(String name) {
    return TextFormat.escapeBytes(keys.key(name));
  }
}

package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.NamedRow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A row is the document {@code {_id: name, value: ...}}. A balance is a number, so that it can be
 * summed in a shell, and a whole number of any type counts by its value, as it does in the server's
 * own comparisons. A document of any other shape reads as its JSON, which is no valid balance.
 */
final class Documents {
  static final String ID = "_id";
  static final String VALUE = "value";

  private static final Pattern NUMBER = Pattern.compile("0|-?[1-9][0-9]{0,18}");

  private Documents() {}

  static BsonDocument of(String name, byte[] value) {
    return named(name).append(VALUE, encode(value));
  }

  static BsonDocument named(String name) {
    return new BsonDocument(ID, new BsonString(name));
  }

  /** The server finds a single name without planning a query. */
  static BsonDocument anyOf(List<String> names) {
    if (names.size() == 1) {
      return named(names.get(0));
    }
    return new BsonDocument(
        ID, new BsonDocument("$in", new BsonArray(names.stream().map(BsonString::new).toList())));
  }

  static BsonDocument between(String from, @Nullable String to) {
    BsonDocument bounds = new BsonDocument("$gte", new BsonString(from));
    return new BsonDocument(ID, to == null ? bounds : bounds.append("$lt", new BsonString(to)));
  }

  static NamedRow row(BsonDocument document) {
    return new NamedRow(document.getString(ID).getValue(), value(document));
  }

  static byte[] value(BsonDocument document) {
    BsonValue value = document.get(VALUE);
    if (value != null && document.size() == 2) {
      if (value.isInt64() || value.isInt32()) {
        return Long.toString(value.asNumber().longValue()).getBytes(UTF_8);
      }
      Optional<BigDecimal> number = decimal(value).map(BigDecimal::stripTrailingZeros);
      if (number
          .filter(one -> one.scale() <= 0 && one.precision() - one.scale() < 20)
          .isPresent()) {
        return number.get().toPlainString().getBytes(UTF_8);
      }
      if (value.isString() || value.isBinary()) {
        byte[] bytes =
            value.isString()
                ? value.asString().getValue().getBytes(UTF_8)
                : value.asBinary().getData();
        if (encode(bytes).equals(value)) {
          return bytes;
        }
      }
    }
    return document.toJson().getBytes(UTF_8);
  }

  /** The whole number that a value spells, if it is one of 64 bits. */
  static OptionalLong number(byte @Nullable [] value) {
    String text = value == null ? "" : new String(value, UTF_8);
    return NUMBER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE
        ? OptionalLong.of(Long.parseLong(text))
        : OptionalLong.empty();
  }

  private static Optional<BigDecimal> decimal(BsonValue value) {
    if (value.isDouble() && Double.isFinite(value.asDouble().getValue())) {
      return Optional.of(new BigDecimal(value.asDouble().getValue()));
    }
    // Its own conversion refuses a negative zero.
    return value.isDecimal128() && value.asDecimal128().getValue().isFinite()
        ? Optional.of(new BigDecimal(value.asDecimal128().getValue().toString()))
        : Optional.empty();
  }

  private static BsonValue encode(byte[] value) {
    OptionalLong number = number(value);
    if (number.isPresent()) {
      return new BsonInt64(number.getAsLong());
    }
    String text = new String(value, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), value)
        ? new BsonString(text)
        : new BsonBinary(value);
  }
}

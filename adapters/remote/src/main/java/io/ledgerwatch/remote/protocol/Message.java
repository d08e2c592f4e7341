package io.ledgerwatch.remote.protocol;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.api.kit.KnownSecrets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;

/**
 * A request or a reply: one JSON object. A field that is missing or of the wrong type is never
 * given a default silently, since an empty list taken for "no rows" would be a false violation.
 */
public final class Message {
  /** The version of the protocol. */
  public static final int PROTOCOL = 1;

  /** The variable that holds the secret which every request carries. */
  public static final String TOKEN = "LEDGERWATCH_ADAPTER_TOKEN";

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .addModule(new SimpleModule().addSerializer(Values.class, new JsonColumns()))
          .build();

  private final ObjectNode fields;

  public Message() {
    this(JSON.createObjectNode());
  }

  private Message(ObjectNode fields) {
    this.fields = fields;
  }

  public static Message parse(byte[] json) {
    try (JsonParser in = JSON.createParser(json)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw garbled("the body must hold an object");
      }
      Message message = new Message();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        Object column = in.nextToken() == JsonToken.START_ARRAY ? JsonColumns.read(name, in) : null;
        if (column == null) {
          message.fields.set(name, JSON.readTree(in));
        } else {
          message.fields.putPOJO(name, column);
        }
      }
      if (in.nextToken() != null) {
        throw garbled("the body goes on after its object");
      }
      return message;
    } catch (JacksonException e) {
      throw garbled("the body is not JSON");
    }
  }

  /** The failure for a message that breaks the protocol. */
  public static StoreException garbled(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "garbled message: " + why);
  }

  /** An enum constant as the protocol spells it, such as {@code not-yet}. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** The reverse of {@link #word}. */
  public static <E extends Enum<E>> E constant(Class<E> type, String word) {
    E[] all = type.getEnumConstants();
    for (E constant : all) {
      if (word(constant).equals(word)) {
        return constant;
      }
    }
    String shown = KnownSecrets.ofProcess().hide(word);
    throw garbled("\"" + shown + "\" is none of " + Stream.of(all).map(Message::word).toList());
  }

  public byte[] bytes() {
    return JSON.writeValueAsBytes(fields);
  }

  /** Sets a field to a message, a list of messages, or anything that Jackson can write. */
  public Message with(String name, Object value) {
    if (value instanceof Message message) {
      fields.set(name, message.fields);
    } else if (value instanceof List<?> list) {
      fields.putPOJO(
          name, list.stream().map(item -> item instanceof Message m ? m.fields : item).toList());
    } else {
      fields.putPOJO(name, value);
    }
    return this;
  }

  public Message with(String name, Longs column) {
    return with(name, column.toArray());
  }

  public boolean has(String name) {
    return fields.hasNonNull(name);
  }

  public long number(String name) {
    return number(fields.path(name), name);
  }

  public double fraction(String name) {
    return field(name, JsonNode::isNumber, "a number").doubleValue();
  }

  public String text(String name) {
    return text(fields.path(name), name);
  }

  public boolean flag(String name) {
    return field(name, JsonNode::isBoolean, "true or false").booleanValue();
  }

  public boolean flag(String name, boolean otherwise) {
    return has(name) ? flag(name) : otherwise;
  }

  public Message message(String name) {
    return object(fields.path(name), name);
  }

  public List<Message> messages(String name) {
    return list(name).valueStream().map(item -> object(item, name)).toList();
  }

  public List<String> texts(String name) {
    return list(name).valueStream().map(item -> text(item, name)).toList();
  }

  /** An object of texts, which may be left out. */
  public Map<String, String> table(String name) {
    Map<String, String> table = new TreeMap<>();
    if (has(name)) {
      message(name).fields.forEachEntry((key, value) -> table.put(key, text(value, name)));
    }
    return table;
  }

  public Longs numbers(String name) {
    return column(name, Longs.class);
  }

  public Longs numbers(String name, int size) {
    Longs column = numbers(name);
    requireSize(name, column.size(), size);
    return column;
  }

  public Values values(String name, int size) {
    Values column = column(name, Values.class);
    requireSize(name, column.size(), size);
    return column;
  }

  static void requireSize(String name, int size, int wanted) {
    if (size != wanted) {
      throw garbled(name + " has " + size + " entries, not " + wanted);
    }
  }

  private <T> T column(String name, Class<T> type) {
    return type.cast(((POJONode) field(name, JsonNode::isPojo, "a list")).getPojo());
  }

  private JsonNode list(String name) {
    return field(name, JsonNode::isArray, "a list");
  }

  private JsonNode field(String name, Predicate<JsonNode> test, String what) {
    return checked(fields.path(name), name, test, what);
  }

  private static long number(JsonNode node, String name) {
    return checked(node, name, n -> n.isInt() || n.isLong(), "64-bit integers").longValue();
  }

  private static String text(JsonNode node, String name) {
    return checked(node, name, JsonNode::isString, "text").stringValue();
  }

  private static Message object(JsonNode node, String name) {
    return new Message((ObjectNode) checked(node, name, JsonNode::isObject, "an object"));
  }

  private static JsonNode checked(
      JsonNode node, String name, Predicate<JsonNode> test, String what) {
    if (!test.test(node)) {
      throw garbled(name + (node.isMissingNode() ? " is missing" : " must hold " + what));
    }
    return node;
  }
}

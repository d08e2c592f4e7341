package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Walks one record's JSON without building a tree. */
final class JsonFields {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] WITH_SCHEMA = "{\"schema\":".getBytes(UTF_8);
  private static final byte[] NO_SCHEMA = {};

  /** What came before the last payload. A schema is most of a record, and seldom changes. */
  private byte[] schema = NO_SCHEMA;

  private JsonNode schemaTree = MissingNode.getInstance();

  /** Takes the value at which a parser stands. What it leaves unread is passed over. */
  interface Visitor {
    void field(String name, JsonParser value);
  }

  /**
   * Visits the fields of a record, or of its payload if it has a schema.
   *
   * @return its schema, or a missing node
   * @throws IllegalArgumentException if it is no JSON
   */
  JsonNode ofRecord(byte[] record, Visitor visitor) {
    int from = startsWith(record, schema) ? schema.length : 0;
    if (from == 0) {
      schema = NO_SCHEMA;
      schemaTree = MissingNode.getInstance();
    }
    try (JsonParser parser =
        JSON.createParser(ObjectReadContext.empty(), record, from, record.length - from)) {
      parser.nextToken();
      Visitor unwrapping =
          (name, value) -> {
            if (!name.equals("payload")) {
              visitor.field(name, value);
              return;
            }
            schemaTree = JsonMapper.shared().readTree(record).path("schema");
            if (from == 0 && startsWith(record, WITH_SCHEMA)) {
              schema = Arrays.copyOf(record, (int) value.currentTokenLocation().getByteOffset());
            }
            ofObject(value, visitor);
          };
      if (!ofObject(parser, unwrapping)) {
        throw notJson(null);
      }
      return schemaTree;
    } catch (JacksonException e) {
      throw notJson(e);
    }
  }

  /**
   * Visits the fields of the value at which a parser stands, and tells whether that is an object.
   */
  static boolean ofObject(JsonParser parser, Visitor visitor) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return false;
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      visitor.field(name, parser);
      parser.skipChildren();
    }
    return true;
  }

  private static boolean startsWith(byte[] record, byte[] start) {
    return record.length > start.length
        && Arrays.equals(record, 0, start.length, start, 0, start.length);
  }

  private static IllegalArgumentException notJson(@Nullable Throwable cause) {
    return new IllegalArgumentException(
        "is not JSON, and Avro and Protobuf cannot be read; set value.converter=org.apache.kafka.connect.json.JsonConverter",
        cause);
  }
}

package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.SqlTable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads which row a record's key names. Compaction and most sinks go by that alone. */
final class RecordKeys {
  private final SqlTable table;
  private final String column;
  private final Pattern ofStringConverter;
  private final JsonFields json = new JsonFields();
  private @Nullable Long id;

  RecordKeys(KafkaOptions options, SqlTable table) {
    this.table = table;
    column = options.names().id(table);
    ofStringConverter =
        Pattern.compile("Struct\\{(?:.*,)?" + Pattern.quote(column) + "=(-?[0-9]{1,18})[,}]");
  }

  /** Null if the key has another format, or other columns. A pipeline is free to choose both. */
  @Nullable Long row(byte @Nullable [] key) {
    if (key == null || key.length == 0) {
      return null;
    }
    if (key[0] != '{') {
      Matcher text = ofStringConverter.matcher(new String(key, UTF_8));
      return text.lookingAt() ? table.key(Long.parseLong(text.group(1))) : null;
    }
    id = null;
    try {
      json.ofRecord(key, this::field);
    } catch (IllegalArgumentException notJson) {
      return null;
    }
    return id;
  }

  private void field(String name, JsonParser value) {
    if (name.equals(column) && value.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      id = table.key(value.getLongValue());
    }
  }
}

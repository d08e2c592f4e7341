package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads Debezium's records. One that it cannot use is an {@link IllegalArgumentException}, whose
 * message goes after the record's name, and gives the setting to change.
 */
final class DebeziumJson {
  private final KafkaOptions options;
  private final Map<String, SqlTable> collections = new HashMap<>();
  private final Map<SqlTable, JsonFields> rows = new EnumMap<>(SqlTable.class);
  private final JsonFields boundaries = new JsonFields();

  DebeziumJson(KafkaOptions options) {
    this.options = options;
    Stream.of(SqlTable.values())
        .forEach(table -> collections.put(options.collection(table), table));
  }

  Boundary boundary(byte[] record) {
    BoundaryFields fields = new BoundaryFields();
    boundaries.ofRecord(record, fields::field);
    return fields.boundary();
  }

  RowEvent row(SqlTable table, byte[] record) {
    RowFields fields = new RowFields(table);
    return fields.event(
        rows.computeIfAbsent(table, any -> new JsonFields()).ofRecord(record, fields::field));
  }

  /** The schema of one field of a struct, or a missing node. */
  private static JsonNode part(JsonNode struct, String name) {
    for (JsonNode field : struct.path("fields")) {
      if (name.equals(field.path("field").asString(""))) {
        return field;
      }
    }
    return MissingNode.getInstance();
  }

  private final class BoundaryFields {
    private final Map<SqlTable, Integer> counts = new EnumMap<>(SqlTable.class);
    private String status = "";
    private String id = "";
    private long millis;
    private String collection = "";
    private int count;

    void field(String name, JsonParser value) {
      switch (name) {
        case "status" -> status = value.getValueAsString("");
        case "id" -> id = value.getValueAsString("");
        case "ts_ms" -> millis = value.getValueAsLong();
        case "data_collections" -> counts(value);
        default -> {}
      }
    }

    private void counts(JsonParser list) {
      boolean listed = list.isExpectedStartArrayToken();
      while (listed && list.nextToken() != JsonToken.END_ARRAY) {
        JsonFields.ofObject(list, this::count);
        SqlTable table = collections.get(collection);
        if (table != null) {
          counts.put(table, count);
        }
      }
    }

    private void count(String name, JsonParser value) {
      switch (name) {
        case "data_collection" -> collection = value.getValueAsString("");
        case "event_count" -> count = value.getValueAsInt();
        default -> {}
      }
    }

    Boundary boundary() {
      if (id.isEmpty() || millis == 0 || !(status.equals("BEGIN") || status.equals("END"))) {
        throw new IllegalArgumentException("is no BEGIN or END of Debezium 2 or later");
      }
      return new Boundary(commit(), status.equals("END") ? counts : null);
    }

    /** PostgreSQL's is {@code transaction:lsn}. An END's LSN is just past the commit. */
    private SourceCommit commit() {
      int colon = id.indexOf(':');
      return colon < 0 || id.indexOf('-') >= 0
          ? SourceCommit.ofGtid(id, millis)
          : SourceCommit.ofPostgres(
              Long.parseLong(id, 0, colon, 10),
              Long.parseLong(id, colon + 1, id.length(), 10) - 1,
              millis);
    }
  }

  private final class RowFields {
    private final SqlTable table;
    private final RowImage before;
    private final RowImage after;
    private String operation = "";
    private String gtid = "";
    private long transaction = -1;
    private long lsn;
    private long lastCommit;
    private long millis;
    private int ordinal = -1;

    RowFields(SqlTable table) {
      this.table = table;
      before = new RowImage(options.names().id(table), options.names().column(table));
      after = new RowImage(before.idColumn, before.valueColumn);
    }

    void field(String name, JsonParser value) {
      switch (name) {
        case "before" -> JsonFields.ofObject(value, before::field);
        case "after" -> JsonFields.ofObject(value, after::field);
        case "source" -> JsonFields.ofObject(value, this::source);
        case "transaction" -> JsonFields.ofObject(value, this::transaction);
        case "op" -> operation = value.getValueAsString("");
        default -> {}
      }
    }

    private void source(String name, JsonParser value) {
      switch (name) {
        case "ts_ms" -> millis = value.getValueAsLong();
        case "gtid" -> gtid = value.getValueAsString("");
        case "txId" ->
            transaction = value.hasToken(JsonToken.VALUE_NULL) ? -1 : value.getValueAsLong();
        case "lsn" -> lsn = value.getValueAsLong();
        case "sequence" -> sequence(value.getValueAsString(""));
        default -> {}
      }
    }

    /** It is text such as {@code ["22235704","22235808"]}, and starts with the commit before. */
    private void sequence(String pair) {
      if (pair.startsWith("[\"")) {
        lastCommit = Long.parseLong(pair, 2, Math.max(2, pair.indexOf('"', 2)), 10);
      }
    }

    private void transaction(String name, JsonParser value) {
      if (name.equals("data_collection_order")) {
        ordinal = value.getValueAsInt();
      }
    }

    RowEvent event(JsonNode schema) {
      if (operation.length() != 1 || !"cudr".contains(operation)) {
        throw new IllegalArgumentException(
            "is no change to a row in Debezium's envelope; take ExtractNewRecordState and the like out of the connector's transforms");
      }
      RowImage row = operation.equals("d") ? before : after;
      if (row.id == null || (after.value == null && !operation.equals("d"))) {
        throw new IllegalArgumentException(
            "has no column %s; see column.include.list, and options.account_id and account_balance"
                .formatted(row.id == null ? row.idColumn : row.valueColumn));
      }
      boolean text = table == SqlTable.ACCOUNT && (before.quoted || after.quoted);
      JsonNode column =
          text ? part(part(schema, "after"), after.valueColumn) : MissingNode.getInstance();
      RowEvent event =
          new RowEvent(
              operation.equals("r") ? RowEvent.SNAPSHOT : commit(),
              gtid.isEmpty() ? lsn : ordinal,
              ordinal,
              table.key(row.id),
              before.value,
              after.value,
              text);
      return column.isMissingNode() ? event : event.read(BalanceSpelling.of(column)::read);
    }

    private SourceCommit commit() {
      if (ordinal < 0) {
        return RowEvent.NO_COMMIT;
      }
      if (gtid.isEmpty() && transaction < 0) {
        throw new IllegalArgumentException(
            "has neither source.txId nor source.gtid; on MySQL, set gtid_mode=ON");
      }
      return gtid.isEmpty()
          ? SourceCommit.ofPostgres(transaction, Math.max(lsn, lastCommit), millis)
          : SourceCommit.ofGtid(gtid, millis);
    }
  }

  private static final class RowImage {
    private final String idColumn;
    private final String valueColumn;
    private @Nullable Long id;
    private @Nullable String value;
    private boolean quoted;
    private int scale;
    private String digits = "";

    RowImage(String idColumn, String valueColumn) {
      this.idColumn = idColumn;
      this.valueColumn = valueColumn;
    }

    void field(String name, JsonParser json) {
      if (name.equals(idColumn) && json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
        id = json.getLongValue();
      } else if (name.equals(valueColumn)) {
        quoted = json.hasToken(JsonToken.VALUE_STRING);
        boolean asItIs = quoted || json.hasToken(JsonToken.VALUE_NUMBER_INT);
        String text =
            JsonFields.ofObject(json, this::numeric)
                ? BalanceSpelling.ofBase64(digits, scale)
                : json.getValueAsString("NULL");
        value = asItIs ? text : SqlTable.plain(text);
      }
    }

    /** A numeric column with no scale of its own gives one with each value. */
    private void numeric(String name, JsonParser json) {
      switch (name) {
        case "scale" -> scale = json.getValueAsInt();
        case "value" -> digits = json.getValueAsString("");
        default -> {}
      }
    }
  }
}

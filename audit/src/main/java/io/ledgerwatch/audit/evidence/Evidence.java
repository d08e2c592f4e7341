package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * Everything that is needed to work a finding out again.
 *
 * @param reported what the run concluded; a replay shows it, and never judges by it
 */
public record Evidence(
    int format, Finding reported, Setting setting, SearchExtent coverage, List<Filing> filings) {
  /** The version of this format. */
  public static final int FORMAT = 2;

  /** Bounds the memory that any file can take. */
  private static final int MAX_TOKENS = 2_000_000;

  /** The judge compares the entries of these lists with each other, so they must be short. */
  private static final Map<String, Integer> LONGEST =
      Map.of(
          "filings",
          1000,
          "exhibits",
          64,
          "sides",
          64,
          "copies",
          64,
          "receipts",
          64,
          "rows",
          64,
          "claims",
          64,
          "history",
          256,
          "reads",
          1024,
          "trimmed",
          256);

  /** Versions and keys pass 2^53, where many readers of JSON lose digits, so they are text. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKENS).build())
                  .build())
          .addModule(
              new SimpleModule()
                  .addSerializer(Long.class, ToStringSerializer.instance)
                  .addSerializer(long.class, ToStringSerializer.instance))
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  public static Evidence of(Setting setting, SearchExtent coverage, Grouping.Entry entry) {
    return new Evidence(FORMAT, entry.finding(), setting, coverage, entry.filings());
  }

  /** Reads evidence of any format so far. */
  public static Evidence parse(String json) throws UnreadableEvidenceException {
    try {
      JsonNode tree = MAPPER.readTree(json.startsWith("\uFEFF") ? json.substring(1) : json);
      JsonNode format = tree.path("format");
      if (!format.isInt()) {
        throw new UnreadableEvidenceException("its evidence has no format version");
      }
      if (format.intValue() != 1 && format.intValue() != FORMAT) {
        throw new UnreadableEvidenceException(
            "its evidence has format "
                + format
                + ", and this Ledgerwatch reads formats 1 to "
                + FORMAT);
      }
      requireShortLists(tree);
      addIfAbsent(tree.path("reported"), "label");
      addIfAbsent(tree.path("reported"), "checks");
      if (tree.path("coverage") instanceof ObjectNode coverage && !coverage.has("accounted")) {
        addExtentOfTheLog(tree, coverage);
      }
      addIfAbsent(tree.path("coverage"), "weighed");
      addWhatMarksAGuess(tree);
      addWhatPlainTransfersLack(tree);
      tree.path("filings").forEach(filing -> addWhatWasNotAsked(filing.path("exhibit")));
      if (tree.path("setting") instanceof ObjectNode setting && !setting.has("slots")) {
        setting.put("slots", 0);
      }
      if (tree.path("setting") instanceof ObjectNode setting && !setting.has("downstream")) {
        setting.putArray("downstream");
      }
      return format.intValue() == 1 ? formatOne(tree) : MAPPER.treeToValue(tree, Evidence.class);
    } catch (JacksonException e) {
      throw new UnreadableEvidenceException(
          "its evidence is damaged: " + e.getOriginalMessage(), e);
    }
  }

  public String toJson() {
    return MAPPER.writeValueAsString(this);
  }

  /** Older releases did not tell a position that stands in for another from one that is known. */
  private static void addWhatMarksAGuess(JsonNode tree) {
    addIfAbsent(tree.path("coverage"), "standIns");
    addIfAbsent(tree.path("coverage"), "owners");
    for (JsonNode filing : tree.path("filings")) {
      JsonNode exhibit = filing.path("exhibit");
      if (exhibit.path("about").asString("").equals("loss")) {
        addIfAbsent(exhibit, "mayBeginEarlier");
      }
      for (JsonNode shown : exhibit.path("copies")) {
        shown.path("receipts").forEach(write -> addIfAbsent(write, "after"));
      }
    }
  }

  /**
   * Nor did they read a row that a step leaves out, or ask what keeps a commit out of a history.
   */
  private static void addWhatWasNotAsked(JsonNode exhibit) {
    switch (exhibit.path("about").asString("")) {
      case "step" -> addIfAbsent(exhibit, "held");
      case "row" -> addIfAbsent(exhibit, "readBy");
      case "branch" -> addIfAbsent(exhibit, "unlisted");
      default -> addIfAbsent(exhibit.path("mishaps"), "unfit");
    }
  }

  private static void addWhatPlainTransfersLack(JsonNode node) {
    if (node.has("maxAmount")) {
      addIfAbsent(node, "terms");
    } else if (node.has("sequence") && node.has("amount")) {
      List.of("feeAccount", "fee", "back").forEach(field -> addIfAbsent(node, field));
    }
    node.forEach(Evidence::addWhatPlainTransfersLack);
  }

  private static void addIfAbsent(JsonNode node, String field) {
    if (node instanceof ObjectNode fields && !fields.has(field)) {
      fields.putNull(field);
    }
  }

  /** Such a file has no record of how far the search for a loss went, other than its conclusion. */
  private static void addExtentOfTheLog(JsonNode tree, ObjectNode coverage) {
    coverage.putNull("accounted");
    if (tree.path("reported").path("lost").isObject()
        && coverage.path("examined") instanceof ObjectNode examined) {
      tree.path("setting")
          .path("copies")
          .forEach(copy -> examined.put(copy.asString(), Long.MAX_VALUE));
    }
  }

  private static void requireShortLists(JsonNode node) throws UnreadableEvidenceException {
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      int longest = LONGEST.getOrDefault(field.getKey(), MAX_TOKENS);
      if (field.getValue().isArray() && field.getValue().size() > longest) {
        throw new UnreadableEvidenceException(
            "its evidence has over %d entries in one list of \"%s\""
                .formatted(longest, field.getKey()));
      }
    }
    for (JsonNode child : node) {
      requireShortLists(child);
    }
  }

  private static Evidence formatOne(JsonNode tree) throws UnreadableEvidenceException {
    // These are optional in that format. All other fields are required.
    for (JsonNode exhibit : tree.path("exhibits")) {
      if (exhibit instanceof ObjectNode fields) {
        fields.withArrayProperty(fields.has("logged") ? "trimmed" : "slots");
      }
    }
    if (tree.path("reported") instanceof ObjectNode reported) {
      reported.withArrayProperty("unexamined");
      reported.putNull("lost");
    }
    EvidenceFormatOne stored = MAPPER.treeToValue(tree, EvidenceFormatOne.class);
    try {
      return stored.migrate();
    } catch (RuntimeException e) {
      throw UnreadableEvidenceException.incomplete(e);
    }
  }
}

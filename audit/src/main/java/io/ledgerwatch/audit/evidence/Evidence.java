package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Everything that is needed to work a finding out again.
 *
 * @param reported what the run concluded; a replay shows it, and never judges by it
 */
public record Evidence(
    int format, Finding reported, Setting setting, SearchExtent coverage, List<Filing> filings) {
  /** The version of this format. */
  public static final int FORMAT = 2;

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

  public static Evidence of(Setting setting, SearchExtent coverage, Grouping.Entry entry) {
    return new Evidence(FORMAT, entry.finding(), setting, coverage, entry.filings());
  }

  /** Reads evidence of any format so far. */
  public static Evidence parse(String json) throws UnreadableEvidenceException {
    try {
      JsonNode tree =
          EvidenceJson.MAPPER.readTree(json.startsWith("\uFEFF") ? json.substring(1) : json);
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
      if (tree.path("coverage") instanceof ObjectNode coverage && !coverage.has("accounted")) {
        addExtentOfTheLog(tree, coverage);
      }
      return format.intValue() == 1
          ? formatOne(tree)
          : EvidenceJson.MAPPER.treeToValue(tree, Evidence.class);
    } catch (JacksonException e) {
      throw new UnreadableEvidenceException(
          "its evidence is damaged: " + e.getOriginalMessage(), e);
    }
  }

  public String toJson() {
    return EvidenceJson.MAPPER.writeValueAsString(this);
  }

  /** Such a file has no record of how far the search for a loss went, other than its conclusion. */
  private static void addExtentOfTheLog(JsonNode tree, ObjectNode coverage) {
    if (tree.path("reported").path("lost").isObject()
        && coverage.path("examined") instanceof ObjectNode examined) {
      tree.path("setting")
          .path("copies")
          .forEach(copy -> examined.put(copy.asString(), Long.MAX_VALUE));
    }
  }

  private static void requireShortLists(JsonNode node) throws UnreadableEvidenceException {
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      int longest = LONGEST.getOrDefault(field.getKey(), EvidenceJson.MAX_TOKENS);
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
    EvidenceFormatOne stored = EvidenceJson.MAPPER.treeToValue(tree, EvidenceFormatOne.class);
    try {
      return stored.migrate();
    } catch (RuntimeException e) {
      throw UnreadableEvidenceException.incomplete(e);
    }
  }
}

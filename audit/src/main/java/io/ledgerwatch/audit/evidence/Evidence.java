package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.judge.Coverage;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.Setting;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * Everything that is needed to work a finding out again.
 *
 * @param reported what the run concluded; a replay shows it, and never judges by it
 */
public record Evidence(
    int format, Finding reported, Setting setting, Coverage coverage, List<Filing> filings) {
  /** The version of this format. */
  public static final int FORMAT = 2;

  /** Versions and keys pass 2^53, where many readers of JSON lose digits, so they are text. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(
              new SimpleModule()
                  .addSerializer(Long.class, ToStringSerializer.instance)
                  .addSerializer(long.class, ToStringSerializer.instance))
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  public static Evidence of(Setting setting, Coverage coverage, Grouping.Entry entry) {
    return new Evidence(FORMAT, entry.finding(), setting, coverage, entry.filings());
  }

  public static Evidence parse(String json) throws UnreadableEvidenceException {
    try {
      JsonNode tree = MAPPER.readTree(json.startsWith("\uFEFF") ? json.substring(1) : json);
      JsonNode format = tree.path("format");
      if (!format.isInt()) {
        throw new UnreadableEvidenceException("its evidence has no format version");
      }
      if (format.intValue() != FORMAT) {
        throw new UnreadableEvidenceException(
            "its evidence has format " + format + ", and this Ledgerwatch reads format " + FORMAT);
      }
      return MAPPER.treeToValue(tree, Evidence.class);
    } catch (JacksonException e) {
      throw new UnreadableEvidenceException(
          "its evidence is damaged: " + e.getOriginalMessage(), e);
    }
  }

  public String toJson() {
    return MAPPER.writeValueAsString(this);
  }
}

package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Terms;
import java.util.List;
import java.util.Map;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The JSON of {@link Evidence}. Every field is required, but for those of the migration. */
public final class EvidenceJson {
  public static final Migration MIGRATION =
      Migration.NONE
          .add(Bank.class, "terms", Terms.PLAIN)
          .add(Exhibit.Branch.class, "unlisted", null)
          .add(Exhibit.Dropped.class, "markers", false)
          .add(Exhibit.Lapse.class, "mayMisread", false)
          .add(Exhibit.Loss.class, "mayBeginEarlier", null)
          .add(Exhibit.Loss.class, "mayEndLater", false)
          .add(Exhibit.Loss.class, "unanswered", Exhibit.NoReply.NONE)
          .add(Exhibit.Placement.class, "aborted", 0L)
          .add(Exhibit.Remains.class, "skipped", List.of())
          .add(Exhibit.Remains.class, "weighing", null)
          .add(Exhibit.Row.class, "readBy", null)
          .add(Exhibit.Row.class, "lender", null)
          .add(Exhibit.Slot.class, "wentBack", false)
          .add(Exhibit.Step.class, "held", null)
          .add(Exhibit.Write.class, "after", null)
          .add(Exhibit.Write.class, "own", null)
          .add(Finding.class, "checks", List.of())
          .add(Finding.class, "label", null)
          .add(Finding.class, "lost", null)
          .add(Finding.class, "unexamined", List.of())
          .add(Mishaps.class, "unfit", "")
          .add(SearchExtent.class, "accounted", Long.MAX_VALUE)
          .add(SearchExtent.class, "owners", Map.of())
          .add(SearchExtent.class, "standIns", List.of())
          .add(SearchExtent.class, "weighed", null)
          .add(Setting.class, "downstream", List.of())
          .add(Setting.class, "slots", 0)
          .add(Setting.class, "standIns", List.of())
          .add(Transfer.class, "back", 0L)
          .add(Transfer.class, "fee", 0L)
          .add(Transfer.class, "feeAccount", 0L);

  /** Bounds the memory that any file can take. */
  static final int MAX_TOKENS = 2_000_000;

  /** Versions and keys pass 2^53, where many readers of JSON lose digits, so they are text. */
  static final JsonMapper MAPPER =
      MIGRATION.on(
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
              .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES));

  private EvidenceJson() {}
}

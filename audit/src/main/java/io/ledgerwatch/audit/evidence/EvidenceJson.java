package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Mix;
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
          .add(BranchExhibit.class, "unlisted", null)
          .add(DropsExhibit.class, "markers", false)
          .add(MemberRollback.class, "mayMisread", false)
          .add(LossExhibit.class, "mayBeginEarlier", null)
          .add(LossExhibit.class, "mayEndLater", false)
          .add(LossExhibit.class, "unanswered", LossExhibit.NoReply.NONE)
          .add(PlacementExhibit.class, "aborted", 0L)
          .add(CopyStateMismatch.class, "skipped", List.of())
          .add(CopyStateMismatch.class, "weighing", null)
          .add(RowExhibit.class, "readBy", null)
          .add(RowExhibit.class, "lender", null)
          .add(RowExhibit.class, "unlisted", null)
          .add(Exhibit.Slot.class, "wentBack", false)
          .add(Exhibit.Slot.class, "mayHaveTakenItAlone", false)
          .add(StepExhibit.class, "afterAGap", false)
          .add(StepExhibit.class, "held", null)
          .add(PlacementExhibit.Write.class, "after", null)
          .add(PlacementExhibit.Write.class, "own", null)
          .add(Finding.class, "checks", List.of())
          .add(Finding.class, "label", null)
          .add(Finding.class, "lost", null)
          .add(Finding.class, "sides", List.of())
          .add(Finding.class, "unexamined", List.of())
          .add(Finding.Account.class, "overdraft", 0L)
          .add(Mishaps.class, "unfit", "")
          .add(SearchExtent.class, "accounted", Long.MAX_VALUE)
          .add(SearchExtent.class, "owners", Map.of())
          .add(SearchExtent.class, "standIns", List.of())
          .add(SearchExtent.class, "weighed", null)
          .add(Setting.class, "downstream", List.of())
          .add(Setting.class, "slots", 0)
          .add(Setting.class, "standIns", List.of())
          .add(Terms.class, "mix", Mix.PLAIN)
          .add(Terms.class, "overdraft", 0L)
          .add(Transfer.class, "back", 0L)
          .add(Transfer.class, "further", List.of())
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

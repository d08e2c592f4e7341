package io.ledgerwatch.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.report.view.RunResult;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON that users read: snake_case names, lower-case words, and times to the millisecond. */
public final class ReportJson {
  private static final String TIME_PATTERN = "uuuu-MM-dd'T'HH:mm:ss.SSSX";
  static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern(TIME_PATTERN, Locale.ROOT).withZone(ZoneOffset.UTC);

  public static final Migration MIGRATION =
      Migration.NONE
          .add(AppliedFault.class, "detail", "")
          .add(AppliedFault.class, "kind", "")
          .add(AppliedFault.class, "latency", null)
          .add(AppliedFault.class, "outageMillis", null)
          .add(AppliedFault.class, "recoveredMillis", null)
          .add(Pace.class, "abortedPercent", 0)
          .add(ReadCounts.class, "balancesLeftOut", ReadCounts.LeftOut.NONE)
          .add(ReadCounts.class, "unreadMillisByCopy", Map.of())
          .add(Coverage.class, "ingredients", List.of())
          .add(Coverage.class, "errors", List.of())
          .add(Report.class, "coverage", Coverage.UNKNOWN)
          .add(Report.class, "latency", null)
          .add(Report.class, "lostPayments", null)
          .add(Report.class, "objectives", List.of())
          .add(Report.class, "outages", null)
          .add(Report.class, "reads", null)
          .add(Report.class, "recovery", Recovery.NONE)
          .add(Report.class, "story", Story.NONE)
          .add(Report.class, "warnings", List.of())
          .add(Report.Transfers.class, "unanswered", null)
          .add(RunResult.class, "elections", 0L)
          .add(RunResult.class, "figures", RunFigures.NONE)
          .add(RunResult.class, "ingredients", Map.of())
          .add(RunResult.class, "lost", null)
          .add(RunResult.class, "missedObjectives", List.of())
          .add(RunResult.class, "settings", Map.of())
          .add(RunState.Gauges.class, "pace", Pace.NONE)
          .add(Story.Lead.class, "set", "")
          .add(Violation.class, "checks", List.of())
          .add(Violation.class, "commitLabel", null)
          .add(Violation.class, "lost", null)
          .add(Violation.Account.class, "overdraft", 0L)
          .add(Violation.class, "sides", List.of())
          .add(Violation.Transfer.class, "fee", 0L)
          .add(Violation.Transfer.class, "feeAccount", null)
          .add(Violation.Transfer.class, "furtherLegs", List.of())
          .add(Violation.Transfer.class, "repeats", null);

  public static final JsonMapper MAPPER =
      MIGRATION.on(
          JsonMapper.builder()
              .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
              .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .withConfigOverride(
                  Instant.class,
                  override ->
                      override.setFormat(
                          JsonFormat.Value.forPattern(TIME_PATTERN)
                              .withLocale(Locale.ROOT)
                              .withTimeZone(TimeZone.getTimeZone(ZoneOffset.UTC)))));

  private ReportJson() {}
}

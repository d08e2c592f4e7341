package io.ledgerwatch.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fault that was really applied. Times count from when load first started.
 *
 * @param number tells this application from every other in the run
 * @param untilMillis when it was undone; null while it lasts
 * @param detail how it was done, such as which byte was damaged; may be empty
 * @param kind what it has in common with faults that it can be compared with; empty until a report
 *     has it
 * @param outageMillis null until then, and in a report of a release that did not measure it
 * @param recoveredMillis null if the rate is not known to have come back
 * @param latency during it and its recovery
 */
public record AppliedFault(
    int number,
    String action,
    List<String> nodes,
    long atMillis,
    @Nullable Long untilMillis,
    String detail,
    String kind,
    @Nullable Long outageMillis,
    @Nullable Long recoveredMillis,
    @Nullable Latency latency) {

  /** In the detail of a fault whose effect the harness has no way to see. */
  public static final String ONLY_RAN = "the command ran, and its effect cannot be seen";

  /** In the detail of a fault that was ended before what it waited for had come. */
  public static final String RAN_OUT = " ran out: ";

  /** As its launcher tells of it, before anything is measured. */
  public AppliedFault(
      int number,
      String action,
      List<String> nodes,
      long atMillis,
      @Nullable Long untilMillis,
      String detail) {
    this(number, action, nodes, atMillis, untilMillis, detail, "", null, null, null);
  }

  AppliedFault with(
      String ofKind, @Nullable Long outage, @Nullable Long recovered, @Nullable Latency during) {
    return new AppliedFault(
        number, action, nodes, atMillis, untilMillis, detail, ofKind, outage, recovered, during);
  }

  /** Whether it comes between its nodes and all others. */
  boolean cutsOff() {
    return action.equals("partition") || (action.equals("slow") && detail.startsWith("network"));
  }

  /** Such as {@code slow member-2 (disk, by 100ms)}. */
  public String text() {
    return action + " " + Words.names(nodes) + (detail.isEmpty() ? "" : " (" + detail + ")");
  }
}

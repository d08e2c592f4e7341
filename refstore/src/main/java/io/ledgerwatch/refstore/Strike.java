package io.ledgerwatch.refstore;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code planted.jsonl}.
 *
 * @param bug a {@link Bug#label}
 * @param copy null if every copy is struck
 * @param version the first position at which a read is wrong, as sound members number it; null if
 *     no commit is to blame
 * @param visibleAt when that read first became possible, in ISO 8601
 * @param arming the {@link Arming#id} behind it
 * @param number which of that order's strikes it is, from 1
 * @param lost the transfers that were taken back; null unless the store went back
 */
public record Strike(
    String bug,
    @Nullable String copy,
    @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable Long version,
    @JsonProperty("visible_at") String visibleAt,
    int arming,
    int number,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Lost lost) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  /** How many transfers were lost, and the sum of their amounts. */
  public record Lost(long transfers, long amount) {}

  /** A strike that becomes visible now. The version is dropped if the bug has no commit. */
  public static Strike now(Arming arming, int number, long version, @Nullable Lost lost) {
    return new Strike(
        arming.bug().label(),
        arming.copy(),
        arming.bug().hasCommit() ? version : null,
        TIME.format(Instant.now()),
        arming.id(),
        number,
        lost);
  }

  /** What two records of one strike have in common, whichever nodes made them. */
  long identity() {
    return (long) arming << Integer.SIZE | number;
  }
}

package io.ledgerwatch.hosted;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code planted.jsonl}.
 *
 * @param bug a {@link Switch#label}
 * @param copy null if every copy is struck
 * @param version the first position at which a read is wrong, as sound members number it; null if
 *     no commit is to blame
 * @param visibleAt when that read first became possible, in ISO 8601
 * @param arming the {@link HostedStore.Order#id} behind it
 * @param number which of that order's strikes it is, from 1
 * @param near the position of a lost commit whose reply carried none. A report may then name no
 *     commit, if its bounds hold this one. It must name none if {@code version} is null
 * @param lost null unless the store went back
 */
public record Strike(
    String bug,
    @Nullable String copy,
    @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable Long version,
    @JsonProperty("visible_at") String visibleAt,
    int arming,
    int number,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonFormat(shape = JsonFormat.Shape.STRING)
        @Nullable Long near,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Lost lost) {

  /**
   * The transfers that were taken back.
   *
   * @param amount the sum of their amounts
   * @param keptOn the copies that still have them, and so are not to blame
   */
  public record Lost(long transfers, long amount, @JsonProperty("kept_on") List<String> keptOn) {}

  /** The strikes in a file; none if it does not exist. */
  public static List<Strike> read(Path file) throws IOException {
    return Files.exists(file)
        ? parse(Files.readString(file, StandardCharsets.ISO_8859_1))
        : List.of();
  }

  /** The strikes in the whole lines of a text. Its writer may have died within the last. */
  public static List<Strike> parse(String text) {
    return text.substring(0, text.lastIndexOf('\n') + 1)
        .lines()
        .map(line -> Json.MAPPER.readValue(line, Strike.class))
        .toList();
  }

  /** What two records of one strike have in common, whichever nodes made them. */
  public long identity() {
    return (long) arming << Integer.SIZE | number;
  }
}

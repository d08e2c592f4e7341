package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Options;
import java.time.Instant;
import java.util.Map;

/**
 * The legal ways in which the reference store can differ from its plain self. Any of them go
 * together.
 *
 * @param sharedVersions whether several commits share a position
 * @param timestamps whether positions are microseconds, which pass even while nothing is written
 * @param ownPositions whether each copy has its own positions, and replies carry none
 * @param oldReads whether a copy can be read at an old position
 * @param freshReads whether a read for writing shows all that was acknowledged before it
 * @param relative whether a write to an account stands for its difference
 */
public record Mode(
    boolean sharedVersions,
    boolean timestamps,
    boolean ownPositions,
    boolean oldReads,
    boolean freshReads,
    boolean relative) {
  public static final Mode PLAIN = of(Map.of());

  private static final int MOST_SHARING = 16;

  /** With positions of its own, copy {@code i} has {@code STRIDES[i] * position + OFFSETS[i]}. */
  private static final long[] STRIDES = {3, 1, 7, 2};

  private static final long[] OFFSETS = {1_000, 5_000_000, 13, 1_000_000_000};

  /** The mode that a plan's {@code [store.options]} ask for. */
  public static Mode of(Map<String, String> values) {
    Options options =
        new Options(
            values, "shared_versions", "timestamps", "own_positions", "old_reads", "fresh_reads");
    return new Mode(
        options.flag("shared_versions"),
        options.flag("timestamps"),
        options.flag("own_positions"),
        options.choice("old_reads", "true", "false").equals("true"),
        options.flag("fresh_reads"),
        false);
  }

  /** The same, with transfers in this style. */
  public Mode in(Style style) {
    return new Mode(
        sharedVersions, timestamps, ownPositions, oldReads, freshReads, style == Style.RELATIVE);
  }

  /** How many versions of the commit log make one position. Every entry ends on a multiple. */
  public int step() {
    return sharedVersions ? MOST_SHARING : 1;
  }

  /** The version that the log has reached by the clock alone. */
  public long versionAt(Instant now) {
    return timestamps ? step() * (now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000) : 0;
  }

  /** The position, on the copy with this index, of the commit that has this version. */
  public long position(int copy, long version) {
    long shared = (version + step() - 1) / step();
    return ownPositions ? shared * STRIDES[copy] + OFFSETS[copy] : shared;
  }

  /** The highest position that is whole once this version has been applied. */
  public long wholePosition(int copy, long version) {
    return position(copy, version - version % step());
  }

  /** The last version at or below a position. */
  public long version(int copy, long position) {
    return step()
        * (ownPositions ? Math.max(0, position - OFFSETS[copy]) / STRIDES[copy] : position);
  }
}

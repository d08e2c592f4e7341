package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.plan.UsageException;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * The seeds of a campaign, and those of them that one folder holds.
 *
 * @param parts each holds every {@code partCount}th seed, from the one with its number on
 */
public record Seeds(long first, long last, List<Integer> parts, int partCount) {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final Pattern PART = Pattern.compile("(\\d{1,5})/(\\d{1,5})");
  private static final int MOST = 10_000;

  public static Seeds of(String seeds, String part) {
    Matcher range = RANGE.matcher(seeds);
    long first = range.matches() ? Long.parseLong(range.group(1)) : -1;
    long last = first < 0 || range.group(2) == null ? first : Long.parseLong(range.group(2));
    if (first < 0 || first > last || last - first >= MOST) {
      throw new UsageException(
          "--seeds %s: expected a range such as 1..200, of at most %d seeds"
              .formatted(seeds, MOST));
    }
    Matcher share = PART.matcher(part);
    int index = share.matches() ? Integer.parseInt(share.group(1)) : 0;
    if (index < 1 || index > Integer.parseInt(share.group(2))) {
      throw new UsageException("--part " + part + ": expected I/N with I from 1 to N, such as 2/4");
    }
    return new Seeds(first, last, List.of(index), Integer.parseInt(share.group(2)));
  }

  public LongStream stream() {
    return LongStream.rangeClosed(first, last).filter(this::has);
  }

  boolean has(long seed) {
    return seed >= first && seed <= last && parts.contains((int) ((seed - first) % partCount) + 1);
  }

  Seeds inParts(Collection<Integer> others) {
    return new Seeds(first, last, List.copyOf(others), partCount);
  }
}

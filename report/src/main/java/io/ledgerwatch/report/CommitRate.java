package io.ledgerwatch.report;

import io.ledgerwatch.audit.Tenth;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run's commits in each tenth of a second, and when they came back to a rate. Times are tenths.
 */
final class CommitRate {
  static final int SECOND = 1000 / Tenth.MILLIS;

  private static final double RECOVERED_SHARE = 0.9;

  /** For how long a rate must be kept, after it is reached and after the fault has ended. */
  private static final int KEPT = 5 * SECOND;

  /** Transfers commit in rounds, so a rate that is kept still falls behind by a few tenths. */
  private static final int SLACK = 4;

  private static final int SECONDS_BEFORE = 9;
  private static final int LOOK_BACK = 60 * SECOND;

  private int[] commits = new int[SECOND];
  private long total;
  private int end;

  void add(Tenth tenth) {
    int at = (int) (tenth.millis() / Tenth.MILLIS);
    if (at >= commits.length) {
      commits = Arrays.copyOf(commits, 2 * at);
    }
    commits[at] += (int) tenth.committed();
    total += tenth.committed();
    end = tenth.sent() > 0 ? Math.max(end, at + 1) : end;
  }

  long total() {
    return total;
  }

  /** When the last transfer had been sent. */
  int end() {
    return end;
  }

  /**
   * The commits of a usual second shortly before that time. Those in an earlier fault count only if
   * there are no others, and later ones only at the start of load.
   */
  double before(int at, BitSet troubled) {
    int[] earlier =
        IntStream.iterate(
                Math.min(at, end) - SECOND,
                from -> from >= Math.max(0, at - LOOK_BACK),
                from -> from - SECOND)
            .toArray();
    return Stream.of(
            IntStream.of(earlier).filter(from -> troubled.get(from, from + SECOND).isEmpty()),
            IntStream.of(earlier).filter(from -> second(from) > 0),
            IntStream.iterate(0, from -> from + SECOND <= end, from -> from + SECOND)
                .filter(from -> second(from) > 0))
        .mapToLong(seconds -> Ranks.median(seconds.limit(SECONDS_BEFORE).mapToLong(this::second)))
        .filter(rate -> rate > 0)
        .findFirst()
        .orElse(1);
  }

  /**
   * The start of the first second that had nearly the rate, after the last time that the commits
   * fell behind it; -1 if none did.
   *
   * @param starts of all faults. What follows the next one is that one's doing
   */
  int recovered(int from, int until, double rate, BitSet starts) {
    double wanted = RECOVERED_SHARE * rate;
    double mostBehind = Math.max(2, rate * SLACK / SECOND);
    double behind = 0;
    boolean fell = false;
    int since = -1;
    for (int now = from; now < end; now++) {
      if (since >= 0
          && (now >= Math.max(since, until) + KEPT || (now >= since + SECOND && starts.get(now)))) {
        break;
      }
      behind = Math.max(0, behind + wanted / SECOND - commits[now]);
      if (behind > mostBehind) {
        behind = 0;
        fell = true;
        since = -1;
      } else if (since < 0
          && (!fell || commits[now] >= wanted / SECOND / 2)
          && second(now) >= wanted) {
        behind = 0;
        since = now;
      }
    }
    // A rate that was seen, and never fell, had nothing to come back from.
    return fell || since < 0 ? since : from;
  }

  /** When commits have been going on again for as long as a recovered rate must be kept. */
  int settled(int from) {
    int now = from;
    while (now < end && commits[now] == 0) {
      now++;
    }
    return now + KEPT;
  }

  private long second(int from) {
    long sum = 0;
    for (int at = from; at < Math.min(commits.length, from + SECOND); at++) {
      sum += commits[at];
    }
    return sum;
  }
}

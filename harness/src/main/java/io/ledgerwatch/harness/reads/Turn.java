package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node reads an area: it does unless a node ahead of it in the area's order
 * says that it is getting answers. Two readers at once only cost time.
 */
final class Turn {
  /** The next in order takes over after this long, and each after it one beat later. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A reader goes on from its predecessor's last beat, unless that is older than this. */
  private static final long MAX_HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long DOWN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** What a node that reads an area tells the others. */
  record Beat(int area, long position, List<Row> suspects, AreaCoverage.Word coverage) {}

  private final RunSpec spec;
  private final Area area;
  private final CopyCalls copy;
  private final Loop loop;
  private final List<String> order;
  private final int rank;
  private final AreaCoverage coverage;
  private final Suspects suspects;
  private final Strain strain;
  private final Readers.Listener listener;
  private @Nullable Reader reader;
  private long waitingSince;
  private long heardAt;
  private long tookOverAt;
  private boolean seenDown;
  private @Nullable Beat heard;

  Turn(
      RunSpec spec,
      Area area,
      List<String> order,
      String self,
      Loop loop,
      Store store,
      Readers.Listener listener) {
    this.spec = spec;
    this.area = area;
    this.loop = loop;
    this.order = order;
    this.listener = listener;
    copy = new CopyCalls(store, area.copy());
    rank = order.indexOf(self);
    coverage = new AreaCoverage(area.copy(), area.partitions().size(), loop);
    suspects = new Suspects(area.copy(), loop, listener::wrong, coverage::notJudged);
    strain = new Strain(spec, loop, () -> listener.strained(area.copy()));
    waitingSince = loop.nanoTime();
  }

  void tick() {
    long now = loop.nanoTime();
    if (reader == null && now - waitingSince >= SILENCE_NANOS + rank * Readers.BEAT.toNanos()) {
      reader = takeOver(now - heardAt < MAX_HANDOVER_NANOS ? heard : null);
      tookOverAt = now;
    }
    if (reader != null) {
      noticeDown(Math.min(now - tookOverAt, coverage.unreadNanos()));
      reader.tick();
    }
  }

  private Reader takeOver(@Nullable Beat last) {
    if (!copy.hasOwnPast()) {
      return new PlainReader(spec.bank(), area, copy, loop, suspects, coverage, listener::changed);
    }
    if (last == null) {
      return new HistoryReader(spec, area, copy, loop, suspects, coverage, strain, 0);
    }
    last.suspects().forEach(row -> suspects.suspect(row, new HistoryQuestion(copy, row)));
    return new HistoryReader(spec, area, copy, loop, suspects, coverage, strain, last.position());
  }

  private void noticeDown(long silentNanos) {
    if (!seenDown && silentNanos > DOWN_NANOS) {
      seenDown = true;
      listener.mayBeDown(area.copy());
    }
  }

  /** After a pause of this node, the beats that it has missed are still on their way. */
  void wokeUp(long pausedNanos) {
    noticeDown(pausedNanos);
    waitingSince = loop.nanoTime();
  }

  /** Takes a beat, and returns what this node knew before it. */
  AreaCoverage.Word heard(String node, Beat beat, boolean fresh) {
    AreaCoverage.Word before = coverage.word();
    coverage.heard(beat.coverage(), fresh);
    heardAt = loop.nanoTime();
    heard = beat;
    if (order.indexOf(node) < rank) {
      reader = null;
      waitingSince = heardAt;
    }
    return before;
  }

  void remind(AreaCoverage.Word known) {
    coverage.remind(known);
  }

  Optional<Beat> beat(int number) {
    return coverage.takeHasRead() && reader != null
        ? Optional.of(new Beat(number, reader.position(), suspects.open(), coverage.word()))
        : Optional.empty();
  }

  long knownNanos() {
    return coverage.knownNanos();
  }

  ReadCounts counts() {
    // Just after a pause, this node has not heard yet whether others read meanwhile.
    boolean knowsTheWait = reader != null && loop.nanoTime() - waitingSince >= SILENCE_NANOS;
    return knowsTheWait ? coverage.countsNow() : coverage.counts();
  }
}

package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Transfer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one copy said of one account over time, in the order of its history.
 *
 * @param readBy if its read has no place on the members, as on a copy with no old reads, a position
 *     that came after the row was first read wrong, or {@link Finding#UNBOUNDED}. Otherwise null,
 *     as when an older release stored it
 * @param lender for a borrower, the member in whose history it was read, if one was chosen
 * @param unlisted a transfer that the copy's slots hold and its history lacks, and each of whose
 *     accounts changed with no commit by just its leg; null if none was found
 */
public record RowExhibit(
    String copy,
    long key,
    List<Observation> observations,
    @Nullable Long readBy,
    @Nullable String lender,
    @Nullable Transfer unlisted)
    implements Exhibit {
  public RowExhibit(String copy, long key, List<Observation> observations, @Nullable Long readBy) {
    this(copy, key, observations, readBy, null, null);
  }

  public RowExhibit lentBy(String member) {
    return new RowExhibit(copy, key, observations, readBy, member, unlisted);
  }

  public RowExhibit changedBy(Transfer transfer) {
    return new RowExhibit(copy, key, observations, readBy, lender, transfer);
  }

  public RowExhibit(String copy, long key, List<Observation> observations) {
    this(copy, key, observations, null);
  }

  public RowExhibit with(List<Observation> later) {
    return new RowExhibit(
        copy,
        key,
        Stream.concat(observations.stream(), later.stream()).toList(),
        readBy,
        lender,
        unlisted);
  }

  @Override
  public Exhibit boundedBy(long position) {
    return readBy == null
        ? this
        : new RowExhibit(
            copy, key, observations, Exhibit.bound(readBy, position), lender, unlisted);
  }

  /** Whether it was still wrong when the copy's wrong reads had ended. */
  public boolean outlastedWrongReads() {
    return observations.stream().anyMatch(one -> one.source() == Source.RECOVERED_READ);
  }

  @Override
  public String subject() {
    return "row " + key + " of " + copy + (lender == null ? "" : " through " + lender);
  }

  @Override
  public long fullness() {
    // A change that replaced a wrong value says more than any number of reads.
    boolean replaced =
        IntStream.range(1, observations.size())
            .anyMatch(
                i ->
                    observations.get(i).source() == Source.BEFORE
                        && observations.get(i - 1).source() != Source.READ
                        && !Objects.equals(
                            observations.get(i).value(), observations.get(i - 1).value()));
    boolean waited = observations.stream().anyMatch(one -> one.source() == Source.LATER_READ);
    return (unlisted == null ? 0 : 10_000)
        + (replaced ? 1000 : 0)
        + (waited ? 100 : 0)
        + (readBy == null || readBy == Finding.UNBOUNDED ? 0 : 1)
        + observations.stream().dropWhile(one -> one.source() != Source.READ).count();
  }

  /**
   * One answer that gives a row's value.
   *
   * @param copy the copy that gave it. A snapshot that passed its checks may be another copy's
   * @param exact false if the copy has positions of its own, so that this is only a heartbeat
   *     nearby
   */
  public record Observation(
      Source source, String copy, long position, boolean exact, @Nullable String value) {}

  /** Where an observation comes from. */
  public enum Source {
    /** A snapshot that passed its checks. */
    CHECKED,
    /**
     * A sound copy's snapshot after a gap in this copy's history. Its position is the last one at
     * which this copy's row can be taken as right, and its value is the right one after the gap.
     */
    ACROSS_A_GAP,
    /** A snapshot of a bank that is not open yet. */
    OPENING,
    /** Any other snapshot, or a point read. */
    READ,
    /** A read that was made seconds after a wrong one, to see if the row is still wrong. */
    LATER_READ,
    /** A read that was made once the rows which the copy had misread were right again. */
    RECOVERED_READ,
    /** What a change replaced, by the copy's history. */
    BEFORE,
    /** What that change left. */
    AFTER
  }
}

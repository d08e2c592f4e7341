package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the launchers of one folder have done, and have heard of others, in memory and on disk. Any
 * thread may call it.
 */
public final class FaultRecordBook implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FaultRecordBook.class);

  private final FaultRecordFile file;
  private final FaultHistory history;
  private final List<FaultRecords> unwritten = new ArrayList<>();
  private FaultRecords known;

  /** Waits for whoever else is ending this folder's faults. */
  public FaultRecordBook(RunFolder folder, Plan plan) throws IOException {
    file = new FaultRecordFile(folder);
    history = new FaultHistory(plan);
    file.found().forEach(history::add);
    known = FaultRecords.merged(file.found());
  }

  /**
   * What some folders' books say, or nothing if they are of a release that kept none.
   *
   * @param faults is given each fault that was applied
   */
  public static Optional<FaultRecords> read(
      List<RunFolder> folders, Plan plan, FaultRecords heard, Consumer<AppliedFault> faults)
      throws IOException {
    List<RunFolder> kept = folders.stream().filter(FaultRecordFile::exists).toList();
    FaultHistory history = new FaultHistory(plan);
    FaultRecords all = heard;
    for (RunFolder folder : kept) {
      List<FaultRecords> records = FaultRecordFile.read(folder);
      records.forEach(history::add);
      all = all.merge(FaultRecords.merged(records));
    }
    history.add(heard);
    history.tellChanges(faults);
    return Optional.of(all).filter(any -> !kept.isEmpty());
  }

  public synchronized FaultRecords known() {
    return known;
  }

  /** Takes what is new of these records. If the disk takes nothing now, it gets them later. */
  public synchronized void note(FaultRecords more) {
    FaultRecords before = known;
    FaultRecords fuller = history.add(more);
    // A later record of a deed may give the time at which it was due, and not at which it began.
    known =
        before.merge(
            new FaultRecords(
                fuller.deeds(),
                more.applications(),
                more.applied(),
                more.reasons(),
                more.steps(),
                more.pulse(),
                more.lastWords()));
    FaultRecords news =
        new FaultRecords(
            fuller.deeds(),
            fuller.applications(),
            lacking(known.applied(), before.applied()),
            lacking(known.reasons(), before.reasons()),
            lacking(known.steps(), before.steps()),
            0);
    if (!news.equals(FaultRecords.NONE)) {
      unwritten.add(news);
      try {
        flush();
      } catch (IOException e) {
        LOG.debug("The record is written with the next", e);
      }
    }
  }

  /** The same, and waits for the disk. */
  public void keep(FaultRecords more) {
    note(more);
    try {
      flush();
      file.sync();
    } catch (IOException e) {
      LOG.warn("Cannot write down what the launcher did: {}", e.getMessage());
    }
  }

  /** Keeps a reason, if it stands whoever else reaches the end. */
  public void object(Reason reason) {
    if (FaultObligations.stands(reason)) {
      keep(FaultRecords.of(reason));
    }
  }

  /** Gives each fault whose entry in the report has changed since the last call. */
  public synchronized void tellFaults(Consumer<AppliedFault> listener) {
    history.tellChanges(listener);
  }

  /** Writes down what a command is about to do. If this throws, the command must not run. */
  void intend(FaultRecord deed) throws IOException {
    FaultRecords record = FaultRecords.of(List.of(deed));
    try {
      synchronized (this) {
        flush();
        file.append(List.of(record));
        history.add(record);
        known = known.merge(record);
      }
      file.sync();
    } catch (IOException e) {
      throw new IOException("it could not be written down first (" + e.getMessage() + ")", e);
    }
  }

  /** By node, the deeds of one application. */
  synchronized Map<String, FaultRecord> of(int number) {
    return history.of(number);
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  private synchronized void flush() throws IOException {
    file.append(unwritten);
    unwritten.clear();
  }

  private static <T> List<T> lacking(List<T> some, List<T> had) {
    return some.stream().filter(Predicate.not(Set.copyOf(had)::contains)).toList();
  }
}

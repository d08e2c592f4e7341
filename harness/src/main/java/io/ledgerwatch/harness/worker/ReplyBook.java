package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.wire.In;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The store's replies that the log may not have on two disks, in memory and on this node's own
 * disk. What the store told a client cannot be worked out again, so each reply comes here first.
 *
 * <p>Pages are appended to one file. When that has grown, it is replaced by a page with only what
 * is still needed. That includes a mark, the last replies with a commit, for each stream and for
 * each worker whose streams are over. Thread-safe.
 */
public final class ReplyBook {
  private static final int REPLACE_AFTER_BYTES = 4 << 20;

  /** The {@code firm} of a stream of which the log has everything. */
  private static final long OVER = Long.MAX_VALUE;

  /**
   * How far a stream has got.
   *
   * @param stint a {@link Stint#id}
   * @param firm the log has every outcome below this sequence number on two disks
   * @param drawn the book lacks no reply that was heard below this sequence number; 0 if the file
   *     could not be trusted
   */
  record Progress(long stint, long firm, long drawn) {
    long stream() {
      return Stint.streamOf(stint);
    }
  }

  /** What the book has of one stream. The replies may begin before {@code firm}. */
  record Entry(Progress progress, List<StreamReplies> replies) {
    @Nullable StreamReplies mark() {
      for (int i = replies.size() - 1; i >= 0; i--) {
        if (replies.get(i).hasCommit()) {
          return replies.get(i);
        }
      }
      return null;
    }
  }

  private final ReplyDisk disk;
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private long appendedBytes;

  /** Whether the file has all that is in memory, and may be appended to. */
  private boolean onDisk;

  /** Whether the file vouches for streams of this process. An earlier one's get no more replies. */
  private boolean vouches;

  /** Whether the file has streams that are over. */
  private boolean outdated;

  private ReplyBook(ReplyDisk disk) {
    this.disk = disk;
    if (!recover()) {
      for (Entry entry : List.copyOf(entries.values())) {
        note(new Progress(entry.progress().stint(), entry.progress().firm(), 0));
      }
    }
  }

  /** Takes over what an earlier process left. */
  static ReplyBook takeOver(ReplyDisk disk) {
    ReplyBook book = new ReplyBook(disk);
    book.tidy();
    return book;
  }

  /** What a worker node's disk knows, read without the node. The file is left as it is. */
  public static List<Testimony> read(ReplyDisk disk, Workload workload) {
    ReplyBook book = new ReplyBook(disk);
    return book.streams().stream().map(stream -> book.testimony(stream, workload)).toList();
  }

  /** After a crash, only an entry can vouch that a stream was never drawn on. */
  synchronized void opened(Progress start) {
    Progress known = entry(start.stream()).progress();
    drew(List.of(known.stint() == start.stint() ? known : start));
  }

  /** Those of a worker's streams of which the log may still lack something. */
  synchronized Set<Long> busy(int worker) {
    return entries.subMap(Streams.id(worker, 0), Streams.id(worker + 1, 0)).values().stream()
        .map(Entry::progress)
        .filter(progress -> progress.firm() != OVER)
        .map(Progress::stream)
        .collect(Collectors.toSet());
  }

  synchronized void drew(List<Progress> progress) {
    write(new ReplyPage("", progress, List.of()));
  }

  synchronized void heard(List<StreamReplies> replies) {
    write(new ReplyPage("", List.of(), replies));
  }

  synchronized List<Long> streams() {
    return List.copyOf(entries.keySet());
  }

  /** A stream's entry, to which nothing more may be added. */
  synchronized Entry entry(long stream) {
    return entries.computeIfAbsent(
        stream, unused -> new Entry(new Progress(stream, 0, 0), new ArrayList<>()));
  }

  synchronized Testimony testimony(long stream, Workload workload) {
    Entry entry = entry(stream);
    StreamReplies mark = entry.mark();
    List<Transfer> told = new ArrayList<>();
    for (StreamReplies replies : entry.replies()) {
      for (int i = 0; i < replies.size(); i++) {
        long sequence = replies.first() + i;
        if (sequence >= entry.progress().firm()
            ? replies.outcome(i) != Outcome.UNKNOWN
            : replies.equals(mark) && replies.outcome(i) == Outcome.COMMITTED) {
          told.add(replies.transfer(i, workload.draw(stream, sequence)));
        }
      }
    }
    told.sort(Comparator.comparingLong(Transfer::sequence));
    return new Testimony(entry.progress().stint(), told, entry.progress().drawn());
  }

  /**
   * Drops a stint of which the log has everything, but for its worker's latest mark. Only first
   * stints come in the order of their ids, so a stream that has had more keeps its own mark.
   */
  synchronized void forget(long stint) {
    long stream = Stint.streamOf(stint);
    Entry known = entries.get(stream);
    if (known == null || known.progress().stint() != stint) {
      return;
    }
    note(new Progress(stint, OVER, known.progress().drawn()));
    int worker = Streams.worker(stream);
    Map<Long, Entry> latestFirst =
        entries
            .descendingMap()
            .subMap(Streams.id(worker, Streams.MAX_EPOCH), Streams.id(worker, 0));
    boolean marked = false;
    for (Entry entry : List.copyOf(latestFirst.values())) {
      boolean outdone = marked && Stint.numberOf(entry.progress().stint()) == 0;
      if (entry.progress().firm() == OVER && (outdone || entry.mark() == null)) {
        entries.remove(entry.progress().stream());
      }
      marked |= entry.mark() != null;
    }
    outdated = true;
  }

  /** Brings the file up to date, if streams have ended or a write has failed. */
  synchronized void tidy() {
    if (outdated || !onDisk) {
      rewrite();
    }
  }

  /** Reads the file, and says whether it is as it was written. */
  private boolean recover() {
    try {
      In file = new In(disk.read());
      String identity = null;
      boolean sound = true;
      while (file.remaining() > 0) {
        Optional<ReplyPage> page = ReplyPage.read(file);
        sound &= page.isPresent();
        page.ifPresent(this::note);
        identity = identity == null ? page.map(ReplyPage::identity).orElse("") : identity;
      }
      return sound && identity != null && disk.identity().equals(identity);
    } catch (IOException unreadable) {
      return false;
    }
  }

  private void write(ReplyPage page) {
    if (onDisk) {
      byte[] bytes = page.bytes();
      appendedBytes += bytes.length;
      try {
        disk.append(bytes);
      } catch (IOException failure) {
        onDisk = false;
      }
    }
    if (!onDisk && vouches && !page.replies().isEmpty()) {
      markIncomplete();
    }
    note(page);
    if (onDisk && appendedBytes > REPLACE_AFTER_BYTES) {
      rewrite();
    }
  }

  private void note(ReplyPage page) {
    page.progress().forEach(this::note);
    page.replies().forEach(replies -> entry(replies.stream()).replies().add(replies));
  }

  private void note(Progress progress) {
    List<StreamReplies> replies = entry(progress.stream()).replies();
    StreamReplies mark = entry(progress.stream()).mark();
    // An earlier stint's unrecorded intents had the sequence numbers that this one begins with.
    long firm =
        entry(progress.stream()).progress().stint() == progress.stint() ? progress.firm() : OVER;
    replies.removeIf(old -> old.first() + old.size() <= firm && !old.equals(mark));
    entries.put(progress.stream(), new Entry(progress, replies));
  }

  private void rewrite() {
    List<Progress> progress = entries.values().stream().map(Entry::progress).toList();
    List<StreamReplies> replies =
        entries.values().stream().flatMap(entry -> entry.replies().stream()).toList();
    try {
      disk.replace(new ReplyPage(disk.identity(), progress, replies).bytes());
      onDisk = true;
      vouches = true;
      outdated = false;
      appendedBytes = 0;
    } catch (IOException failure) {
      onDisk = false;
    }
  }

  /** A file that lacks a reply must not be found whole after a restart. */
  private void markIncomplete() {
    try {
      disk.markIncomplete();
      vouches = false;
    } catch (IOException failure) {
      // It falls behind the log with the next intent, which shows that it is old.
    }
  }
}

package io.ledgerwatch.harness.worker;

import io.ledgerwatch.wire.In;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The store's replies that the log may not have on two disks, in memory and on this node's own
 * disk. What the store told a client cannot be worked out again, so each reply comes here first.
 *
 * <p>Pages are appended to one file. When that has grown, it is replaced by a page with only what
 * is still needed. Thread-safe.
 */
final class ReplyBook {
  private static final int REPLACE_AFTER_BYTES = 4 << 20;

  /**
   * How far a stream has got.
   *
   * @param firm the log has every outcome below this sequence number on two disks
   * @param drawn the book lacks no reply that was heard below this sequence number; 0 if the file
   *     could not be trusted
   */
  record Progress(long stream, long firm, long drawn) {}

  /** What the book has of one stream. The replies may begin before {@code firm}. */
  record Entry(Progress progress, List<StreamReplies> replies) {}

  private final ReplyDisk disk;
  private final Map<Long, Entry> entries = new TreeMap<>();
  private long appendedBytes;

  /** Whether the file has all that is in memory, and may be appended to. */
  private boolean onDisk;

  /** Whether the file has streams that are over. */
  private boolean outdated;

  /** Takes over what an earlier process left. */
  ReplyBook(ReplyDisk disk) {
    this.disk = disk;
    if (!recover()) {
      for (Entry entry : List.copyOf(entries.values())) {
        note(new Progress(entry.progress().stream(), entry.progress().firm(), 0));
      }
    }
    rewrite();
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

  /** Drops a stream of which the log has everything. */
  synchronized void forget(long stream) {
    outdated |= entries.remove(stream) != null;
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
      return sound && disk.identity().equals(identity);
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
        discardFile();
      }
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
    replies.removeIf(old -> old.first() + old.size() <= progress.firm());
    entries.put(progress.stream(), new Entry(progress, replies));
  }

  private void rewrite() {
    List<Progress> progress = entries.values().stream().map(Entry::progress).toList();
    List<StreamReplies> replies =
        entries.values().stream().flatMap(entry -> entry.replies().stream()).toList();
    try {
      disk.replace(new ReplyPage(disk.identity(), progress, replies).bytes());
      onDisk = true;
      outdated = false;
      appendedBytes = 0;
    } catch (IOException failure) {
      discardFile();
    }
  }

  /** A file that lacks a reply must not be found whole after a restart. */
  private void discardFile() {
    onDisk = false;
    try {
      disk.delete();
    } catch (IOException failure) {
      // It stays, but falls behind the log with the next intent, which shows that it is old.
    }
  }
}

package io.ledgerwatch.harness.log.disk;

import io.ledgerwatch.harness.log.format.LogEntry;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One node's segments, held open so that they stay readable while the node trims them. */
final class SegmentFiles implements AutoCloseable {
  private final List<FileChannel> files = new ArrayList<>();
  private boolean damaged;

  SegmentFiles(FileDisk disk) throws IOException {
    try (disk) {
      for (long segment : disk.segments()) {
        try {
          files.add(FileChannel.open(disk.file(segment), StandardOpenOption.READ));
        } catch (NoSuchFileException trimmedMeanwhile) {
          // The next segment starts with a checkpoint, so it can be read without this one.
        }
      }
    }
  }

  /** Gives the entries that the node took, in order. */
  void scan(Consumer<LogEntry> sink) throws IOException {
    Set<Long> sealed = new HashSet<>();
    for (FileChannel file : files) {
      byte[] bytes = Channels.newInputStream(file.position(0)).readAllBytes();
      Segment segment = Segment.parse(bytes);
      byte[] rest = Arrays.copyOfRange(bytes, segment.soundBytes(), bytes.length);
      int badFrame = Segment.firstFrameBytes(rest);
      boolean tornTail =
          file.equals(files.get(files.size() - 1))
              && (badFrame <= Segment.FRAME_HEAD_BYTES || badFrame >= rest.length);
      damaged |= rest.length > 0 && !tornTail;
      segment.taken(sealed, sink);
    }
  }

  /** Whether a scan met a bad frame with more behind it. */
  boolean damaged() {
    return damaged;
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }
}

package io.ledgerwatch.refstore.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ledgerwatch.api.kit.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/** A member's folder. It tells a full disk, which is waited out, from files that are damaged. */
record RaftDisk(Path dataDir) {
  private static final String META = "raft-meta";

  Path raftDir() {
    return dataDir.resolve("raft");
  }

  /** Whether a log segment could be written now. Free space would not show a quota. */
  boolean hasRoom() {
    try {
      Files.createDirectories(dataDir);
      byte[] segment = new byte[RaftSettings.SEGMENT_BYTES];
      Files.write(dataDir.resolve("room"), segment, CREATE, WRITE, SYNC, DELETE_ON_CLOSE);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Ratis replaces its small files by a rename, even if the write before it has failed. So a full
   * disk leaves the term, or a snapshot's checksum, empty beside a log that is whole.
   */
  void mendEmptyFiles() throws IOException {
    for (Path file : files()) {
      if (file.endsWith(META) && Files.size(file) == 0) {
        writeTerm(0);
      } else if (file.toString().endsWith(MD5FileUtil.MD5_SUFFIX) && Files.size(file) == 0) {
        Files.delete(file);
      }
    }
  }

  /** With no vote. Admission takes no disk's word for its votes. */
  void writeTerm(long term) throws IOException {
    for (Path file : files()) {
      if (file.endsWith(META)) {
        AtomicFile.replace(file, ("term=" + term + "\nvotedFor=\n").getBytes(US_ASCII), true);
      }
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(Files.createDirectories(raftDir()))) {
      return all.toList();
    }
  }

  /** Moves the files out of the way, and keeps them for whoever wants to look. */
  void setAside() throws IOException {
    Path aside = dataDir.resolve("raft-damaged");
    FileUtils.deleteFully(aside);
    Files.move(raftDir(), aside);
  }
}

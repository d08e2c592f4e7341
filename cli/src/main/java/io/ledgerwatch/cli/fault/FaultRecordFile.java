package io.ledgerwatch.cli.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.wire.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * A launcher's records on disk, a line of JSON each. Blank room follows the last, so that a full
 * disk still takes them. One process at a time has it open.
 */
final class FaultRecordFile implements Closeable {
  private static final int ROOM_BYTES = 128 << 10;
  private static final ObjectReader READER =
      FactFiles.STORED
          .readerFor(FaultRecords.class)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final RandomAccessFile file;
  private final List<FaultRecords> found;
  private long end;

  /** Whole lines, and where they end. What follows is room, or a line that was never finished. */
  private record Content(List<FaultRecords> records, int end) {}

  /** Waits for a process that has it open. Closing any other descriptor would drop the lock. */
  FaultRecordFile(RunFolder folder) throws IOException {
    Path path = path(folder);
    if (!exists(folder)) {
      AtomicFile.replace(path, new byte[0], true);
    }
    file = new RandomAccessFile(path.toFile(), "rw");
    file.getChannel().lock();
    byte[] bytes = new byte[Math.toIntExact(file.length())];
    file.readFully(bytes);
    Content content = parse(path, bytes);
    found = content.records();
    end = content.end();
    file.seek(end);
    file.write(blank(bytes.length - content.end()));
    makeRoom(0);
  }

  /** Earlier releases kept none. */
  static boolean exists(RunFolder folder) {
    return Files.exists(path(folder));
  }

  static List<FaultRecords> read(RunFolder folder) throws IOException {
    return parse(path(folder), Files.readAllBytes(path(folder))).records();
  }

  /** What it held when it was opened. */
  List<FaultRecords> found() {
    return found;
  }

  void append(List<FaultRecords> records) throws IOException {
    byte[] bytes =
        records.stream()
            .map(each -> Json.MAPPER.writeValueAsString(each) + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    makeRoom(bytes.length);
    file.seek(end);
    file.write(bytes);
    end += bytes.length;
  }

  /** Any thread may call it. */
  void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    try (file) {
      file.setLength(end);
    }
  }

  private void makeRoom(int needed) throws IOException {
    if (file.length() - end < needed + ROOM_BYTES / 2) {
      try {
        file.seek(file.length());
        file.write(blank(needed + ROOM_BYTES));
      } catch (IOException full) {
        if (file.length() - end < needed) {
          throw full;
        }
      }
    }
  }

  private static byte[] blank(int length) {
    return " ".repeat(length).getBytes(UTF_8);
  }

  private static Content parse(Path path, byte[] bytes) {
    int end = new String(bytes, ISO_8859_1).lastIndexOf('\n') + 1;
    List<FaultRecords> records = new ArrayList<>();
    for (String line : new String(bytes, 0, end, UTF_8).lines().toList()) {
      try {
        records.add(READER.readValue(line));
      } catch (JacksonException damaged) {
        String text = path + " is damaged, so it is not known what its launcher did.";
        records.add(FaultRecords.of(new Reason(ReasonCode.INTERNAL_ERROR, text)));
      }
    }
    return new Content(records, end);
  }

  private static Path path(RunFolder folder) {
    return folder.state().resolve("deeds.jsonl");
  }
}

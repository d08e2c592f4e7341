package io.ledgerwatch.mvstore;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * A file of checksummed records that replaces its predecessor all at once, or not at all.
 *
 * <pre>
 * record: | length: 4 | CRC32C: 4 | bytes |
 * </pre>
 */
final class RecordFile implements AutoCloseable {
  private final Path file;
  private final Path draft;
  private final FileChannel channel;

  /** Starts a draft beside the file. */
  RecordFile(Path file) throws IOException {
    this.file = file;
    draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.createDirectories(draft.toAbsolutePath().getParent());
    channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING);
  }

  /** Hands over records for as long as the reader wants more. A missing or bad one is an error. */
  static void read(Path file, Predicate<In> wantsMore) throws IOException {
    try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
      byte[] bytes;
      do {
        int length = in.readInt();
        int checksum = in.readInt();
        if (length <= 0 || length > Network.MAX_BODY_BYTES) {
          throw new IOException("a record has an impossible length");
        }
        bytes = new byte[length];
        in.readFully(bytes);
        if (checksum(bytes, length) != checksum) {
          throw new IOException("a record fails its checksum");
        }
      } while (wantsMore.test(new In(bytes)));
    }
  }

  /** Adds a record, which must not be empty. */
  void append(Out record) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES);
    header.putInt(record.size()).putInt(checksum(record.array(), record.size())).flip();
    ByteBuffer[] parts = {header, ByteBuffer.wrap(record.array(), 0, record.size())};
    while (parts[1].hasRemaining()) {
      channel.write(parts);
    }
  }

  /** Makes the draft the file, durably. */
  void commit() throws IOException {
    AtomicFile.commit(draft, file, true);
  }

  /** Removes a draft that was not committed, which gives a full disk its space back. */
  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(draft);
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}

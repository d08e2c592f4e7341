package io.ledgerwatch.harness.time;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ledgerwatch.audit.Tenth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker node's {@link Tenths}, on disk. No verdict rests on them. */
public final class TenthsFile {
  private static final Logger LOG = LoggerFactory.getLogger(TenthsFile.class);

  private final Path file;

  public TenthsFile(Path file) {
    this.file = file;
  }

  public void append(String lines) {
    try {
      Files.writeString(
          file, lines, ISO_8859_1, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      LOG.debug("The latency will lack these answers", e);
    }
  }

  /** None if the node has no such file. The caller closes it. */
  @SuppressWarnings("StreamResourceLeak")
  public Stream<Tenth> read() {
    try {
      return Tenths.read(Files.lines(file, ISO_8859_1));
    } catch (IOException e) {
      return Stream.empty();
    }
  }
}

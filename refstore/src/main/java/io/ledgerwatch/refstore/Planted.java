package io.ledgerwatch.refstore;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.wire.Json;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's access to {@code planted.jsonl}, which all store nodes of a machine share. Controls are
 * not written down. A strike is written once, however many nodes record it and however often a
 * restart replays it.
 */
public final class Planted implements AutoCloseable {
  static final Method STRIKES = new Method("refstore.strikes");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);
  private static final Logger LOG = LoggerFactory.getLogger(Planted.class);

  private final Path file;
  private final Mode mode;
  private final ThreadLoop loop = new ThreadLoop("planted");
  private final Map<Long, Strike> recorded = new LinkedHashMap<>();
  private final List<Strike> unwritten = new ArrayList<>();

  /** The strikes in the part of the file that has been read. */
  private final Set<Long> inFile = new HashSet<>();

  private long bytesRead;

  /** Also answers {@link RefStoreControl#strikes} for this node, so a node makes only one. */
  public Planted(Path file, Network network, Mode mode) {
    this.file = file;
    this.mode = mode;
    loop.every(Duration.ofMillis(50), this::flush);
    network.serve(
        STRIKES,
        (caller, body) ->
            CompletableFuture.supplyAsync(() -> new Out().json(recorded.values()), loop));
  }

  /** Records strike {@code number} of an order, from 1, as visible now. It never blocks. */
  public void record(Arming arming, int number, long position) {
    record(arming, number, position, null);
  }

  /** The same, for a strike that lost transfers. */
  public void record(Arming arming, int number, long position, Strike.@Nullable Lost lost) {
    if (arming.bug().kind() != Bug.Kind.CONTROL) {
      // A commit that reached no copy has only the position in its reply.
      boolean unnumbered = arming.bug() == Bug.LOST_ACKED_COMMIT && mode.ownPositions();
      boolean bounded = unnumbered || (lost != null && mode.ownPositions());
      Strike strike =
          new Strike(
              arming.bug().label(),
              arming.copy(),
              arming.bug().hasCommit() && !unnumbered ? position : null,
              TIME.format(Instant.now()),
              arming.id(),
              number,
              bounded ? position : null,
              lost);
      loop.execute(
          () -> {
            if (recorded.putIfAbsent(strike.identity(), strike) == null) {
              unwritten.add(strike);
              flush();
            }
          });
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private void flush() {
    if (!unwritten.isEmpty()) {
      try {
        append();
        unwritten.clear();
      } catch (IOException e) {
        LOG.debug("Cannot write {} yet: {}", file, e.toString());
      }
    }
  }

  /** The file lock keeps other processes out, and the monitor other nodes of this process. */
  private void append() throws IOException {
    synchronized (Planted.class) {
      try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
        channel.lock();
        channel.position(bytesRead);
        String text =
            new String(
                Channels.newInputStream(channel).readAllBytes(), StandardCharsets.ISO_8859_1);
        Strike.parse(text).stream().map(Strike::identity).forEach(inFile::add);
        bytesRead += text.lastIndexOf('\n') + 1L;
        channel.truncate(bytesRead);
        for (Strike strike : unwritten) {
          if (!inFile.contains(strike.identity())) {
            String line = Json.MAPPER.writeValueAsString(strike) + "\n";
            channel.write(ByteBuffer.wrap(line.getBytes(StandardCharsets.US_ASCII)));
          }
        }
      }
    }
  }
}

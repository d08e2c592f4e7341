package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaderNodeTest {
  private static final String COPY = "primary";

  @Test
  void itListsOnlyWritesThatChangeARowAndSaysWhyItStopped(@TempDir Path dir) {
    Network network = new DirectNetwork(new ConcurrentHashMap<>());
    ReaderNode node = ReaderNode.start(bookmark -> new ShortLog(), network, dir);
    try (node;
        ReaderCopy copy = new ReaderCopy(network, "reader-1")) {
      await().until(() -> copy.mishaps(COPY, 0).join().halt().equals("the rest is gone"));
      List<Long> versions = new ArrayList<>();
      copy.history()
          .orElseThrow()
          .changes(
              COPY,
              KeyRange.ALL,
              0,
              3,
              page ->
                  IntStream.range(0, page.size())
                      .forEach(i -> versions.add(page.versions().get(i))))
          .join();
      assertThat(versions).containsExactly(1L, 3L);
      assertThat(copy.drops(COPY).orElseThrow().blindSpot().join())
          .contains("could not be read to its end: the rest is gone.");
    }
  }

  @Test
  void aWriteThatReplacesAValueWhichTheRowDidNotHaveBarsAPassEvenAfterARestart(@TempDir Path dir) {
    for (ShortLog log : List.of(new ShortLog("91"), new ShortLog("90"))) {
      assertThat(doubtAfter(log, dir)).get().asString().contains("account/0000000007");
    }
  }

  @Test
  void aReaderThatStartsAgainIsToldWhatTheLastOneHadRead(@TempDir Path dir) {
    assertThat(doubtAfter(new ShortLog("90"), dir)).isEmpty();
    ShortLog again = new ShortLog("90");
    assertThat(doubtAfter(again, dir)).isEmpty();
    assertThat(again.expected).isEqualTo("through 3");
  }

  private static Optional<String> doubtAfter(ShortLog log, Path dir) {
    Network network = new DirectNetwork(new ConcurrentHashMap<>());
    ReaderNode node = ReaderNode.start(bookmark -> log, network, dir);
    try (node;
        ReaderCopy copy = new ReaderCopy(network, "reader-1")) {
      await().until(() -> log.idleReads.get() > 2);
      return copy.drops(COPY).orElseThrow().blindSpot().join();
    }
  }

  private static final class ShortLog implements FollowedLog {
    final AtomicInteger idleReads = new AtomicInteger();
    volatile String expected = "";
    private final String replaced;
    private final Iterator<String> balances = List.of("90", "90", "80").iterator();
    private long position;

    /** It says of no write what it replaces, and cannot be read beyond the last. */
    ShortLog() {
      this("");
    }

    /** Its last write says that it replaces this value. */
    ShortLog(String replaced) {
      this.replaced = replaced;
    }

    @Override
    public String lastRead() {
      return "through " + position;
    }

    @Override
    public void expect(String lastRead) {
      expected = lastRead;
    }

    @Override
    public long next(Changes into) {
      if (!balances.hasNext() && !replaced.isEmpty()) {
        idleReads.incrementAndGet();
        return position;
      } else if (!balances.hasNext()) {
        throw new IllegalArgumentException("the rest is gone");
      }
      byte[] before = position < 2 || replaced.isEmpty() ? null : replaced.getBytes(UTF_8);
      into.add(++position, 7, before, balances.next().getBytes(UTF_8));
      return position;
    }

    @Override
    public String bookmark() {
      return "";
    }

    @Override
    public long backlog() {
      return 0;
    }

    @Override
    public String awaited() {
      return "";
    }

    @Override
    public long lostMarkers() {
      return 0;
    }

    @Override
    public String unjudged() {
      return "";
    }

    @Override
    public void close() {}
  }
}

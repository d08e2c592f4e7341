package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"2, 90", "2, 80", "3, 80"})
  void aSnapshotMayHaveWhatARowHoldsOrIsAboutTo(long position, String value, @TempDir Path dir) {
    assertThat(countAfter(new ShortLog("90").stating(position, value), dir)).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({"2, 77", "3, 90"})
  void aMadeUpOrOldValueInItKeepsTheReaderFromVouchingEvenAfterARestart(
      long position, String value, @TempDir Path dir) {
    for (int life = 0; life < 2; life++) {
      assertThat(countAfter(new ShortLog("90").stating(position, value), dir))
          .contains("account/0000000007", value);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 77", "3, 80", "3, 90 80"})
  void aRepeatMayHaveAnOldValueIfALaterRecordMendsIt(long at, String values, @TempDir Path dir) {
    assertThat(countAfter(new ShortLog("90").repeating(at, values), dir)).isEqualTo("0");
  }

  @Test
  void anOldValueInTheLastRecordOfARowKeepsTheReaderFromVouching(@TempDir Path dir) {
    assertThat(countAfter(new ShortLog("90").repeating(3, "80 90"), dir))
        .contains("last record of account/0000000007");
    assertThat(ReaderNotes.load(dir).stale()).containsExactly(7L);
  }

  @Test
  void aRecordThatIsOverdueKeepsTheReaderFromVouching(@TempDir Path dir) {
    ShortLog log = new ShortLog("90");
    log.overdue = "offset 5 waits";
    assertThat(countAfter(log, dir)).contains("offset 5 waits");
  }

  private static String countAfter(ShortLog log, Path dir) {
    return after(
        log,
        dir,
        drops -> drops.count().thenApply(String::valueOf).exceptionally(Throwable::getMessage));
  }

  private static Optional<String> doubtAfter(ShortLog log, Path dir) {
    return after(log, dir, Drops::blindSpot);
  }

  private static <T> T after(
      ShortLog log, Path dir, Function<Drops, CompletableFuture<T>> question) {
    Network network = new DirectNetwork(new ConcurrentHashMap<>());
    ReaderNode node = ReaderNode.start(bookmark -> log, network, dir);
    try (node;
        ReaderCopy copy = new ReaderCopy(network, "reader-1")) {
      await().until(() -> log.idleReads.get() > 2);
      return question.apply(copy.drops(COPY).orElseThrow()).join();
    }
  }

  private static final class ShortLog implements FollowedLog {
    final AtomicInteger idleReads = new AtomicInteger();
    volatile String expected = "";
    volatile String overdue = "";
    private Changes repeated = new Changes(0);
    private final String replaced;
    private final Iterator<String> balances = List.of("90", "90", "80").iterator();
    private final Changes stated = new Changes(1);
    private long position;
    private boolean hasStated;

    /** It says of no write what it replaces, and cannot be read beyond the last. */
    ShortLog() {
      this("");
    }

    /** Its last write says that it replaces this value. */
    ShortLog(String replaced) {
      this.replaced = replaced;
    }

    ShortLog stating(long at, String value) {
      stated.add(at, 7, null, value.getBytes(UTF_8));
      return this;
    }

    ShortLog repeating(long at, String values) {
      List.of(values.split(" ")).forEach(one -> repeated.add(at, 7, null, one.getBytes(UTF_8)));
      return this;
    }

    @Override
    public Changes takeRepeated() {
      Changes due = repeated;
      if (due.size() == 0 || due.versions().get(0) != position) {
        return new Changes(0);
      }
      repeated = new Changes(0);
      return due;
    }

    @Override
    public String overdue() {
      return overdue;
    }

    @Override
    public Changes takeRestated() {
      boolean due = !hasStated && stated.size() > 0 && stated.versions().get(0) == position;
      hasStated |= due;
      return due ? stated : new Changes(0);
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

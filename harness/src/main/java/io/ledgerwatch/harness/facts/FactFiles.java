package io.ledgerwatch.harness.facts;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.evidence.EvidenceJson;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.SlotSum;
import io.ledgerwatch.harness.check.PassedWindows;
import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.Spans;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * A node's facts and evidence on disk: one JSON file, replaced whole. Facts spread to every node,
 * so its first field is a checksum of all that follows that field.
 */
public final class FactFiles implements FactKeeper.Shelf {
  public static final Migration MIGRATION =
      EvidenceJson.MIGRATION
          .add(AreaReading.class, "lateSteps", 0L)
          .add(AreaReading.class, "loadedMillis", 0L)
          .add(AreaReading.class, "missedSteps", 0L)
          .add(AreaReading.class, "keptUpMillis", 0L)
          .add(AreaReading.class, "withdrawnMillis", 0L)
          .add(AreaReading.class, "filled", null)
          .add(AreaReading.class, "backlogs", 0L)
          .add(AreaReading.class, "positions", null)
          .add(AreaReading.Stretch.class, "gap", 0L)
          .add(Chain.Term.class, "afterAnotherRun", false)
          .add(Chain.Term.class, "holder", null)
          .add(Chain.Term.class, "position", null)
          .add(CopyCoverage.class, "refusals", Map.of())
          .add(FaultRecords.class, "applications", List.of())
          .add(FaultRecords.class, "lastWords", NodeSet.NONE)
          .add(DropCounts.class, "refusals", Map.of())
          .add(Effort.class, "loneTries", Spans.NONE)
          .add(Effort.class, "markers", Spans.NONE)
          .add(EpochRange.class, "seen", null)
          .add(Shown.class, "lives", Map.of())
          .add(Join.State.class, "slots", SlotSum.ZERO)
          .add(HistoryCoverage.class, "transfersBefore", Map.of())
          .add(OwnSums.class, "right", Map.of())
          .add(SnapshotOnly.class, "followers", List.of())
          .add(Progress.class, "holds", 0L)
          .add(Progress.class, "slots", SlotTotals.UNKNOWN)
          .add(ReadCounts.class, "balancesLeftOut", ReadCounts.LeftOut.NONE)
          .add(ReadCounts.class, "unreadMillisByCopy", Map.of())
          .add(ReadDoubt.class, "shownIn", null)
          .add(ReadDoubt.class, "unprovable", false)
          .add(PassedWindows.Joined.class, "checkpoint", false)
          .add(Reading.class, "owedMillis", 0L)
          .add(RunClock.class, "deadMillis", 0L)
          .add(RunClock.class, "outages", List.of())
          .add(RunClock.class, "recent", null)
          .add(Pace.class, "abortedPercent", 0)
          .add(RunState.Gauges.class, "pace", Pace.NONE)
          .add(Witnesses.class, "deaf", List.of());

  /** Reads the facts that any release has stored. */
  public static final JsonMapper STORED = MIGRATION.on(Json.MAPPER.rebuild());

  private static final Logger LOG = LoggerFactory.getLogger(FactFiles.class);

  private static final String CHECKSUM = "{\"checksum\":\"";
  private static final int HEAD_BYTES = head(new byte[0], 0).length;

  private final Path file;
  private final Executor writer;

  public FactFiles(Path dataDir, Executor writer) {
    this.file = dataDir.resolve("facts.json");
    this.writer = writer;
  }

  @Override
  public Optional<Saved> load() {
    try {
      return read();
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so the facts will come from other nodes: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  /** Empty if none were ever saved here. It throws if some were, and cannot be read. */
  public Optional<Saved> read() throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(file);
      if (isDamaged(bytes)) {
        throw new IOException("it does not match its checksum");
      }
      return Optional.of(STORED.readValue(bytes, Saved.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (JacksonException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public CompletableFuture<Boolean> save(Saved saved) {
    return CompletableFuture.supplyAsync(
        () -> write(withChecksum(Json.MAPPER.writeValueAsBytes(saved))), writer);
  }

  /** The head takes the place of the object's opening brace. */
  private static byte[] withChecksum(byte[] json) {
    byte[] bytes = Arrays.copyOf(head(json, 1), HEAD_BYTES + json.length - 1);
    System.arraycopy(json, 1, bytes, HEAD_BYTES, json.length - 1);
    return bytes;
  }

  private static boolean isDamaged(byte[] bytes) {
    return bytes.length <= HEAD_BYTES
        || !Arrays.equals(Arrays.copyOf(bytes, HEAD_BYTES), head(bytes, HEAD_BYTES));
  }

  private static byte[] head(byte[] bytes, int from) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, bytes.length - from);
    return (CHECKSUM + "%08x\",".formatted(checksum.getValue())).getBytes(US_ASCII);
  }

  private boolean write(byte[] bytes) {

    try {
      Files.createDirectories(file.getParent());
      AtomicFile.replace(file, bytes, true);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot save {}: {}", file, e.getMessage());
      return false;
    }
  }
}

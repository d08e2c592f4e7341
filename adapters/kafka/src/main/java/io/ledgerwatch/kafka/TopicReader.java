package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds an {@link Assembler} from the brokers, and reads no partition far ahead of the others. */
final class TopicReader implements FollowedLog {
  private static final Logger LOG = LoggerFactory.getLogger(TopicReader.class);
  private static final Duration POLL = Duration.ofMillis(100);

  /** How long no commit must be whole before the brokers are asked why. It decides nothing. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int REMEMBERED_COMMITS = 32_768;
  private static final int WAITING_ROWS = 150_000;

  private final KafkaOptions options;
  private final Beginning run;
  private final Topics brokers;
  private final LongSupplier nanos;
  private final MarkSearch search;
  private final StoreOrder order;
  private final PartitionChecks checks;
  private final LastRecords lastRecords = new LastRecords();
  private final Map<TopicPartition, Lane> lanes = new HashMap<>();
  private final Set<TopicPartition> assigned = new HashSet<>();
  private final Set<Unjudged> unjudged = EnumSet.noneOf(Unjudged.class);
  private @Nullable Assembler assembler;
  private @Nullable RecordIntake intake;
  private Changes restated = new Changes(0);
  private Changes repeated = new Changes(0);
  private boolean knowsWhatWasRead;
  private long position;
  private long lookAt;

  /** In the transaction topic. A record before this offset is read only to rule out a gap. */
  private long firstBoundary;

  TopicReader(KafkaOptions options, Beginning run, String bookmark) {
    this(options, connect(options), System::nanoTime, run, bookmark);
  }

  TopicReader(
      KafkaOptions options, Topics brokers, LongSupplier nanos, Beginning run, String bookmark) {
    this.options = options;
    this.run = run;
    this.brokers = brokers;
    this.nanos = nanos;
    lookAt = nanos.getAsLong();
    search = new MarkSearch(options, brokers, run);
    checks = new PartitionChecks(options, brokers);
    order = options.isOfAGroup() ? new AgreedOrder(bookmark) : new StoreOrder.AsSent();
    assembler =
        bookmark.isEmpty()
            ? null
            : assembler(Bookmark.parse(bookmark.lines().findFirst().orElseThrow()));
  }

  @Override
  public long next(Changes into) {
    try {
      if (!lastRecords.areChecked()) {
        lastRecords.check(brokers.consumer());
      } else if (assembler == null) {
        search.step().ifPresent(found -> begin(found, into));
      } else {
        read(assembler, into);
      }
      return position;
    } catch (OffsetOutOfRangeException e) {
      throw new IllegalArgumentException(
          "the brokers no longer have the offsets %s. Either retention.ms or retention.bytes is too low, or the topic was cut back or made anew"
              .formatted(e.offsetOutOfRangePartitions()),
          e);
    } catch (KafkaException e) {
      throw unavailable(e);
    }
  }

  @Override
  public Changes takeRestated() {
    Changes taken = restated;
    restated = new Changes(0);
    return taken;
  }

  @Override
  public Changes takeRepeated() {
    Changes taken = repeated;
    repeated = new Changes(0);
    return taken;
  }

  @Override
  public String overdue() {
    return assembler == null ? "" : assembler.overdue().orElse("");
  }

  @Override
  public String bookmark() {
    return assembler == null ? "" : order.bookmark(assembler.bookmark().text());
  }

  @Override
  public String lastRead() {
    return lastRecords.text();
  }

  @Override
  public void expect(String lastRead) {
    lastRecords.expect(lastRead);
    knowsWhatWasRead = true;
  }

  @Override
  public void recall(Rows accounts) {
    if (assembler != null) {
      assembler.recall(accounts);
    }
  }

  @Override
  public long backlog() {
    return search.backlog();
  }

  @Override
  public String awaited() {
    return assembler == null
        ? search.awaited()
        : assembler
            .awaited()
            .orElse(
                assembler.hasGivenAnAccount()
                    ? "the topics have no more records"
                    : "no more has come in %s. Any table.include.list must have %s, and a partitioned table needs publish.via.partition.root=true"
                        .formatted(
                            options.topic(SqlTable.ACCOUNT), options.collection(SqlTable.ACCOUNT)));
  }

  @Override
  public String lacksUpdates() {
    return FollowedLog.super.lacksUpdates()
        + "; leave the connector's skipped.operations, and any publication's publish, at the default";
  }

  @Override
  public String lacksReceipts() {
    return "%s; add %s to the connector's table.include.list, and to any publication"
        .formatted(FollowedLog.super.lacksReceipts(), options.collection(SqlTable.RECEIPT));
  }

  @Override
  public long lostMarkers() {
    return assembler == null ? 0 : assembler.lostMarkers();
  }

  @Override
  public String unjudged() {
    return Unjudged.sentence(unjudged);
  }

  @Override
  public void close() {
    brokers.close();
  }

  private Assembler assembler(Bookmark from) {
    return new Assembler(
        from, run.firstBalance(), REMEMBERED_COMMITS, this::note, checks::requireEveryBoundary);
  }

  /**
   * Nothing else is written until the mark has come, so a snapshot that has it has no other row.
   */
  private void begin(Bookmark found, Changes into) {
    assembler = assembler(found);
    if (found.runMillis() == 0) {
      position = 1;
      into.add(position, run.markKey(), null, run.mark().getBytes(UTF_8));
    }
  }

  private void read(Assembler commits, Changes into) {
    if (assigned.isEmpty() || nanos.getAsLong() - lookAt >= 0) {
      assign(commits);
      lookAt = nanos.getAsLong() + LOOK_NANOS;
      commits.giveAll(output(into), checks);
    }
    Consumer<byte[], byte[]> consumer = brokers.consumer();
    Map<Boolean, List<TopicPartition>> full =
        assigned.stream()
            .collect(Collectors.partitioningBy(partition -> isFull(partition, commits)));
    consumer.pause(full.get(true));
    consumer.resume(full.get(false));
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
    if (intake == null) {
      intake = new RecordIntake(options, commits, this::note);
    }
    for (TopicPartition partition : records.partitions()) {
      Lane lane = lanes.get(partition);
      List<ConsumerRecord<byte[], byte[]>> batch = records.records(partition);
      for (ConsumerRecord<byte[], byte[]> record : batch) {
        if (lane == null) {
          checks.reachedBoundary(record.offset());
          if (record.offset() >= firstBoundary) {
            intake.takeBoundary(record);
          }
        } else if (!lane.closesTheGapInFront(record.offset())) {
          lane.ledIn(record.leaderEpoch().orElse(0), record.offset());
          intake.takeRow(record, lane);
        }
      }
      lastRecords.read(batch.get(batch.size() - 1));
    }
    long before = commits.position();
    commits.giveWhole(output(into));
    position = Math.max(position, order.position());
    if (commits.position() > before) {
      lookAt = nanos.getAsLong() + LOOK_NANOS;
    }
  }

  private Assembler.Output output(Changes into) {
    return new Assembler.Output() {
      @Override
      public void commit(SourceCommit source, long at, Changes rows) {
        order.add(source, at, rows, into);
      }

      @Override
      public void restated(long key, byte @Nullable [] value) {
        restated.add(order.position(), key, null, value);
      }

      @Override
      public void repeated(long key, byte @Nullable [] value) {
        repeated.add(order.position(), key, null, value);
      }
    };
  }

  private boolean isFull(TopicPartition partition, Assembler commits) {
    Lane lane = lanes.get(partition);
    return lane == null ? commits.isFull() : lane.size() > WAITING_ROWS / lanes.size();
  }

  private void note(Unjudged kind, String first) {
    if (unjudged.add(kind)) {
      LOG.warn("{}", first);
    }
  }

  /**
   * Begins to read the partitions that are new: from the bookmark, or else from the run's start.
   */
  private void assign(Assembler commits) {
    List<TopicPartition> fresh = new ArrayList<>(brokers.partitions());
    fresh.removeAll(assigned);
    if (fresh.isEmpty() && assigned.isEmpty()) {
      throw new KafkaException("the run's topics are gone");
    } else if (fresh.isEmpty()) {
      return;
    }
    Consumer<byte[], byte[]> consumer = brokers.consumer();
    Bookmark from = commits.bookmark();
    // The ends are asked for first, so that no record comes between the two answers unseen.
    Map<TopicPartition, Long> ends = consumer.endOffsets(fresh);
    Map<TopicPartition, OffsetAndTimestamp> firsts =
        consumer.offsetsForTimes(
            fresh.stream().collect(Collectors.toMap(one -> one, one -> from.sentFrom())));
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(fresh);
    assigned.addAll(fresh);
    consumer.assign(assigned);
    for (TopicPartition partition : fresh) {
      OffsetAndTimestamp first = firsts.get(partition);
      long offset = first == null ? ends.getOrDefault(partition, 0L) : first.offset();
      long start = starts.getOrDefault(partition, 0L);
      // The search by time passes over compacted records, so the offsets in front are read too.
      long earliest = first == null ? offset : Math.min(start, offset);
      if (partition.equals(options.transactions())) {
        checks.mayHaveBeenReadBelow(knowsWhatWasRead ? 0 : ends.getOrDefault(partition, 0L));
        boolean recalls = from.recallFrom() != Bookmark.NONE;
        firstBoundary = recalls ? commits.recallFrom(start) : offset;
        checks.readBoundariesFrom(
            recalls
                ? firstBoundary
                : Math.max(earliest, offset - PartitionChecks.OFFSETS_OF_A_COMMIT));
        continue;
      }
      Lane.Place saved = from.lanes().get(partition.toString());
      long before = Math.max(earliest, offset - 1);
      boolean trimmed = offset > 0 && offset <= start;
      Lane.Place place =
          saved == null
              ? new Lane.Place(offset, offset, false, false, trimmed, before < offset)
              : saved;
      Lane lane = new Lane(partition.toString(), table(partition), place);
      lanes.put(partition, lane);
      commits.add(lane);
      checks.add(lane, partition);
      long kept = Math.max(place.recallFrom(), start);
      consumer.seek(partition, saved == null ? before : Math.min(kept, place.offset()));
    }
  }

  private SqlTable table(TopicPartition partition) {
    return Stream.of(SqlTable.values())
        .filter(table -> options.topic(table).equals(partition.topic()))
        .findAny()
        .orElseThrow();
  }

  private static Topics connect(KafkaOptions options) {
    try {
      return new Brokers(options);
    } catch (KafkaException e) {
      throw unavailable(e);
    }
  }

  private static StoreException unavailable(KafkaException cause) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, Brokers.explain(cause), cause);
  }
}

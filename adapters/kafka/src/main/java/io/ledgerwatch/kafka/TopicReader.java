package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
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
  private static final int WAITING_COMMITS = 50_000;
  private static final int WAITING_ROWS = 150_000;

  private final KafkaOptions options;
  private final Beginning run;
  private final Brokers brokers;
  private final MarkSearch search;
  private final StoreOrder order;
  private final DebeziumJson json;
  private final Map<TopicPartition, Lane> lanes = new HashMap<>();
  private final Set<TopicPartition> assigned = new HashSet<>();
  private final Set<Unjudged> unjudged = EnumSet.noneOf(Unjudged.class);
  private @Nullable Assembler assembler;
  private long position;
  private long lookAt = System.nanoTime();

  TopicReader(KafkaOptions options, Beginning run, String bookmark) {
    this.options = options;
    this.run = run;
    try {
      brokers = new Brokers(options);
    } catch (KafkaException e) {
      throw unavailable(e);
    }
    search = new MarkSearch(options, brokers, run);
    json = new DebeziumJson(options);
    order = options.isOfAGroup() ? new AgreedOrder(bookmark) : new StoreOrder.AsSent();
    assembler =
        bookmark.isEmpty()
            ? null
            : assembler(Bookmark.parse(bookmark.lines().findFirst().orElseThrow()));
  }

  @Override
  public long next(Changes into) {
    try {
      if (assembler == null) {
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
  public String bookmark() {
    return assembler == null ? "" : order.bookmark(assembler.bookmark().text());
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
                !isOpening()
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
    return new Assembler(from, run.firstBalance(), REMEMBERED_COMMITS, this::note);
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
    if (assigned.isEmpty() || System.nanoTime() - lookAt >= 0) {
      assign(commits);
      lookAt = System.nanoTime() + LOOK_NANOS;
      commits.giveAll(
          (commit, at, rows) -> order.add(commit, at, rows, into),
          table -> brokers.mayCompact(options.topic(table)));
    }
    KafkaConsumer<byte[], byte[]> consumer = brokers.consumer();
    Map<Boolean, List<TopicPartition>> full =
        assigned.stream()
            .collect(Collectors.partitioningBy(partition -> isFull(partition, commits)));
    consumer.pause(full.get(true));
    consumer.resume(full.get(false));
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
    for (TopicPartition partition : records.partitions()) {
      Lane lane = lanes.get(partition);
      records.records(partition).forEach(record -> take(record, lane, commits));
    }
    long before = commits.position();
    commits.giveWhole((commit, at, rows) -> order.add(commit, at, rows, into));
    position = Math.max(position, order.position());
    if (commits.position() > before) {
      lookAt = System.nanoTime() + LOOK_NANOS;
    }
  }

  private boolean isFull(TopicPartition partition, Assembler commits) {
    Lane lane = lanes.get(partition);
    return lane == null
        ? commits.waitingCommits() > WAITING_COMMITS
        : lane.size() > WAITING_ROWS / lanes.size();
  }

  /** A record with no value is the tombstone that follows a deletion. */
  private void take(ConsumerRecord<byte[], byte[]> record, @Nullable Lane lane, Assembler commits) {
    if (lane == null) {
      parse(record, json::boundary).ifPresent(boundary -> commits.take(boundary, record.offset()));
      return;
    }
    lane.reached(record.offset());
    RowEvent row = parse(record, value -> json.row(lane.table(), value)).orElse(null);
    if (row != null && !row.isOfSnapshot()) {
      commits.take(row, lane, record.offset());
    } else if (row != null && lane.place().inRun()) {
      note(Unjudged.SNAPSHOT, name(record) + " is of a snapshot");
    }
  }

  private <T> Optional<T> parse(ConsumerRecord<byte[], byte[]> record, Function<byte[], T> parser) {
    try {
      return Optional.ofNullable(record.value()).map(parser);
    } catch (IllegalArgumentException unfit) {
      Lane lane = lanes.get(new TopicPartition(record.topic(), record.partition()));
      if (isOpening() && record.timestamp() > search.sentMillis()) {
        throw new IllegalArgumentException(name(record) + " " + unfit.getMessage(), unfit);
      }
      if (lane == null ? position > 0 : lane.place().inRun()) {
        note(Unjudged.UNREADABLE, name(record) + " " + unfit.getMessage());
      }
      return Optional.empty();
    }
  }

  /** Until an account has come, a record that cannot be read shows how the pipeline is set up. */
  private boolean isOpening() {
    return assembler == null || !assembler.hasGivenAnAccount();
  }

  private void note(Unjudged kind, String first) {
    if (unjudged.add(kind)) {
      LOG.warn("{}", first);
    }
  }

  private static String name(ConsumerRecord<?, ?> record) {
    return "Offset " + record.offset() + " of " + record.topic() + "-" + record.partition();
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
    KafkaConsumer<byte[], byte[]> consumer = brokers.consumer();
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
      if (partition.equals(options.transactions())) {
        consumer.seek(partition, from.recallFrom() == Bookmark.NONE ? offset : from.recallFrom());
        continue;
      }
      boolean trimmed = offset > 0 && offset <= starts.getOrDefault(partition, 0L);
      Lane.Place place =
          from.lanes()
              .getOrDefault(partition.toString(), new Lane.Place(offset, false, false, trimmed));
      Lane lane = new Lane(partition.toString(), table(partition), place);
      lanes.put(partition, lane);
      commits.add(lane);
      consumer.seek(partition, place.offset());
    }
  }

  private SqlTable table(TopicPartition partition) {
    return Stream.of(SqlTable.values())
        .filter(table -> options.topic(table).equals(partition.topic()))
        .findAny()
        .orElseThrow();
  }

  private static StoreException unavailable(KafkaException cause) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, Brokers.explain(cause), cause);
  }
}

package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Decodes each record for an {@link Assembler}, and raises a doubt for one that it cannot use. */
final class RecordIntake {
  private final Assembler commits;
  private final Bookmark from;
  private final BiConsumer<Unjudged, String> unjudged;
  private final DebeziumJson json;
  private final Map<SqlTable, RecordKeys> keys = new EnumMap<>(SqlTable.class);
  private final KafkaOptions options;

  RecordIntake(KafkaOptions options, Assembler commits, BiConsumer<Unjudged, String> unjudged) {
    this.options = options;
    this.commits = commits;
    this.unjudged = unjudged;
    from = commits.bookmark();
    json = new DebeziumJson(options);
  }

  void takeBoundary(ConsumerRecord<byte[], byte[]> record) {
    parse(record, json::boundary, commits.position() > 0)
        .ifPresent(boundary -> commits.take(boundary, record.offset(), record.timestamp()));
  }

  void takeRow(ConsumerRecord<byte[], byte[]> record, Lane lane) {
    Long named =
        keys.computeIfAbsent(lane.table(), table -> new RecordKeys(options, table))
            .row(record.key());
    if (record.value() == null) {
      takeTombstone(record, lane, named);
      return;
    }
    lane.reached(record.offset());
    // A reader that restarts goes back over old records, also those from before the run.
    boolean isNew = !lane.wasJudged(record.offset());
    RowEvent row =
        parse(record, value -> json.row(lane.table(), value), isNew && lane.isInRun()).orElse(null);
    if (row == null) {
      return;
    }
    if (row.after() == null) {
      lane.deletes(record.key());
    }
    if (lane.table() != SqlTable.ACCOUNT && from.bodies() != BodySpelling.TEXT) {
      row = row.read(from.bodies()::read);
    }
    RowEvent keyed = named == null ? row : row.withKey(named);
    if (!row.isOfSnapshot()) {
      commits.take(keyed, lane, record.offset(), record.timestamp());
    } else if (isNew && (lane.isInRun() || isAfterTheMark(record))) {
      lane.restate(keyed, record.offset());
    }
    if (isNew
        && lane.isInRun()
        && lane.hasKeys(named != null)
        && (named == null || named != row.key())) {
      unjudged.accept(Unjudged.KEY, name(record) + " has a key that does not name its row");
    }
  }

  /** Debezium sends one after each deletion. Any other deletes a row by itself. */
  private void takeTombstone(
      ConsumerRecord<byte[], byte[]> record, Lane lane, @Nullable Long named) {
    boolean expected = lane.hasJustDeleted(record.key());
    lane.reached(record.offset());
    if (expected || !(lane.isInRun() || isAfterTheMark(record))) {
      return;
    }
    if (named != null) {
      commits.take(RowEvent.tombstone(named), lane, record.offset(), record.timestamp());
    } else if (!lane.wasJudged(record.offset())) {
      unjudged.accept(Unjudged.TOMBSTONE, name(record) + " is a tombstone of an unknown row");
    }
  }

  /** Until an account has come, a record that cannot be read shows how the pipeline is set up. */
  private <T> Optional<T> parse(
      ConsumerRecord<byte[], byte[]> record, Function<byte[], T> parser, boolean inRun) {
    try {
      return Optional.ofNullable(record.value()).map(parser);
    } catch (IllegalArgumentException unfit) {
      if (!commits.hasGivenAnAccount() && isAfterTheMark(record)) {
        throw new IllegalArgumentException(name(record) + " " + unfit.getMessage(), unfit);
      }
      if (inRun || isAfterTheMark(record)) {
        unjudged.accept(Unjudged.UNREADABLE, name(record) + " " + unfit.getMessage());
      }
      return Optional.empty();
    }
  }

  private boolean isAfterTheMark(ConsumerRecord<?, ?> record) {
    return record.timestamp() > from.markSent();
  }

  private static String name(ConsumerRecord<?, ?> record) {
    return "Offset " + record.offset() + " of " + record.topic() + "-" + record.partition();
  }
}

package io.ledgerwatch.remote.protocol;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The batches of the adapter interface as messages, and back. Reading one checks its shape. */
public final class Batches {
  private static final Map<Commits.Status, String> OUTCOMES =
      Stream.of(Commits.Status.values()).collect(Collectors.toMap(s -> s, Message::word));
  private static final Map<String, Commits.Status> STATUSES =
      Stream.of(Commits.Status.values()).collect(Collectors.toMap(Message::word, s -> s));

  private Batches() {}

  public static Message of(KeyRange range) {
    return new Message().with("from", range.from()).with("to", range.to());
  }

  public static KeyRange range(Message message) {
    return new KeyRange(message.number("from"), message.number("to"));
  }

  public static Message of(Transactions batch) {
    return new Message()
        .with("ends", batch.ends())
        .with("keys", batch.keys())
        .with("stamps", batch.stamps())
        .with("expected", batch.expected())
        .with("values", batch.values());
  }

  public static Transactions transactions(Message message) {
    Longs keys = message.numbers("keys");
    return new Transactions(
        message.numbers("ends"),
        keys,
        message.numbers("stamps", keys.size()),
        message.values("expected", keys.size()),
        message.values("values", keys.size()));
  }

  public static Message of(Commits answers) {
    String[] outcomes = new String[answers.size()];
    long[] positions = new long[answers.size()];
    Arrays.setAll(outcomes, i -> OUTCOMES.get(answers.status(i)));
    Arrays.setAll(positions, answers::version);
    int[] members = new int[answers.size()];
    Arrays.setAll(members, answers::member);
    return new Message()
        .with("outcomes", outcomes)
        .with("positions", positions)
        .with("sent_to", members);
  }

  /** With {@code positioned}, every committed transaction must come with its position. */
  public static Commits commits(Message message, int size, boolean positioned) {
    List<String> outcomes = message.texts("outcomes");
    Message.requireSize("outcomes", outcomes.size(), size);
    Longs positions = positioned ? message.numbers("positions", size) : zeros(size);
    Commits answers = new Commits(size);
    for (int i = 0; i < size; i++) {
      Commits.Status status = STATUSES.get(outcomes.get(i));
      if (status == null) {
        throw Message.garbled("an outcome is none of " + new TreeSet<>(STATUSES.keySet()));
      }
      boolean committed = status.isCommitted();
      if (committed && positioned && positions.get(i) <= 0) {
        throw Message.garbled("a committed transaction has no position");
      }
      answers.set(i, status, committed ? positions.get(i) : 0);
    }
    if (message.has("sent_to")) {
      Longs members = message.numbers("sent_to", size);
      for (int i = 0; i < size; i++) {
        answers.sentTo(i, (int) members.get(i));
      }
    }
    return answers;
  }

  public static Message of(LatestRows rows) {
    Message message =
        new Message()
            .with("values", rows.values())
            .with("stamps", rows.stamps())
            .with("written_at", rows.writtenAt());
    if (rows.sources().size() > 0) {
      message.with("sources", rows.sources());
    }
    return rows.readAt().size() > 0 ? message.with("read_at", rows.readAt()) : message;
  }

  public static LatestRows latest(Message message, int size, int copies) {
    Longs sources = message.has("sources") ? message.numbers("sources", size) : zeros(0);
    if (LongStream.of(sources.toArray()).anyMatch(source -> source < 0 || source >= copies)) {
      throw Message.garbled("a source is no index of a copy");
    }
    return new LatestRows(
        message.values("values", size),
        message.has("stamps") ? message.numbers("stamps", size) : zeros(size),
        message.has("written_at") ? positions(message, "written_at", size) : zeros(size),
        sources,
        message.has("read_at") ? positions(message, "read_at", size) : zeros(0));
  }

  /** The rows of a read, which gives values alone. */
  public static Rows rows(Message message, long position, long[] keys) {
    Longs column = new Longs(keys.length);
    LongStream.of(keys).forEach(column::add);
    return new Rows(readAt(message, position), column, message.values("values", keys.length));
  }

  /** A page of a scan. A key may come twice, since that is a fault that real stores have. */
  public static Rows page(Message message, long position, KeyRange range) {
    Longs keys = message.numbers("keys");
    Values values = message.values("values", keys.size());
    for (int i = 0; i < keys.size(); i++) {
      if (!range.contains(keys.get(i)) || (i > 0 && keys.get(i) < keys.get(i - 1))) {
        throw Message.garbled("key " + keys.get(i) + " is out of order, or outside the range");
      }
      if (values.isAbsent(i)) {
        throw Message.garbled("a scanned row has no value");
      }
    }
    return new Rows(readAt(message, position), keys, values);
  }

  public static Message of(Changes changes, long through) {
    return new Message()
        .with("positions", changes.versions())
        .with("keys", changes.keys())
        .with("before", changes.before())
        .with("after", changes.after())
        .with("through", through);
  }

  public static Changes changes(Message message) {
    Longs keys = message.numbers("keys");
    return new Changes(
        message.numbers("positions", keys.size()),
        keys,
        message.values("before", keys.size()),
        message.values("after", keys.size()));
  }

  private static Longs positions(Message message, String field, int size) {
    Longs positions = message.numbers(field, size);
    if (LongStream.of(positions.toArray()).anyMatch(position -> position < 0)) {
      throw Message.garbled(field + " has a position below 0");
    }
    return positions;
  }

  private static long readAt(Message message, long asked) {
    return message.has("position") ? message.number("position") : asked;
  }

  private static Longs zeros(int size) {
    Longs column = new Longs(size);
    for (int i = 0; i < size; i++) {
      column.add(0);
    }
    return column;
  }
}

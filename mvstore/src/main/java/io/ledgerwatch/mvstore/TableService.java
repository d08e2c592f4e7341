package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Answers reads of a table on the loop that owns it. Every request starts with the version that it
 * needs, and waits a moment for it. Each answer is one bounded page, so writes go on in between.
 */
final class TableService {
  private static final int MAX_REQUESTS = 8192;
  private static final long WRITER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Network network;
  private final Loop loop;
  private final Table table;
  private final TableHost.Owner owner;
  private final Semaphore slots = new Semaphore(MAX_REQUESTS);
  private final PriorityQueue<Request> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Request::version));

  private long readForWritingUntil;

  private record Request(long version, Supplier<Out> answer, CompletableFuture<Out> reply) {}

  /** Works out the reply to a request, once the table has its version or the wait is over. */
  interface Answer {
    Out to(long version, In request);
  }

  TableService(Network network, Loop loop, Table table, TableHost.Owner owner) {
    this.network = network;
    this.loop = loop;
    this.table = table;
    this.owner = owner;
    readForWritingUntil = loop.nanoTime();
  }

  void start() {
    serve(TableCalls.NEWEST, (none, request) -> new Out().unsigned(table.applied()));
    serve(TableCalls.LATEST, (none, request) -> latest(Columns.longs(request)));
    serve(TableCalls.READ, this::read);
    serve(TableCalls.SCAN, this::scan);
    serve(TableCalls.CHANGES, this::changes);
  }

  /** Answers the requests whose versions have now been applied, after what is already queued. */
  void wake() {
    while (!waiting.isEmpty() && waiting.element().version() <= table.applied()) {
      Request request = waiting.remove();
      loop.execute(() -> answer(request));
    }
  }

  boolean isReady() {
    return owner.isCaughtUp() && table.applied() >= table.floor();
  }

  boolean isReadForWriting() {
    return loop.nanoTime() - readForWritingUntil < 0;
  }

  void serve(Method method, Answer answer) {
    network.serve(
        method,
        (caller, body) -> {
          long version = body.unsigned();
          if (!slots.tryAcquire()) {
            throw TableCalls.refusal(unavailable("has too many requests"));
          }
          Request request =
              new Request(version, () -> answer.to(version, body), new CompletableFuture<>());
          loop.execute(() -> admit(request));
          return request.reply();
        });
  }

  static StoreException unavailable(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why);
  }

  private void admit(Request request) {
    if (request.version() <= table.applied()) {
      answer(request);
      return;
    }
    waiting.add(request);
    loop.schedule(
        TableCalls.VERSION_WAIT,
        () -> {
          if (waiting.remove(request)) {
            answer(request);
          }
        });
  }

  private void answer(Request request) {
    slots.release();
    try {
      if (!isReady()) {
        throw unavailable("is catching up");
      }
      request.reply().complete(request.answer().get());
    } catch (StoreException refused) {
      request.reply().completeExceptionally(TableCalls.refusal(refused));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | ArithmeticException malformed) {
      request.reply().completeExceptionally(malformed);
    }
  }

  private Out latest(Longs keys) {
    if (!owner.offersLatest()) {
      throw unavailable("offers no rows for writing");
    }
    readForWritingUntil = loop.nanoTime() + WRITER_NANOS;
    Out out = new Out(16 * keys.size() + 32).unsigned(table.applied());
    Values values = new Values(3 * keys.size());
    Longs writtenAt = new Longs(keys.size());
    table.readLatest(keys, values, writtenAt);
    Columns.write(out, values);
    Columns.write(out, writtenAt);
    return out;
  }

  private Out read(long version, In request) {
    Out out = new Out();
    Columns.write(out, owner.show(table.read(version, Columns.longs(request))));
    return out;
  }

  private Out scan(long version, In request) {
    Table.Scanned page = table.scan(version, TableCalls.range(request));
    Rows shown = owner.show(page.rows());
    Out out = new Out(shown.values().byteCount() + 2 * shown.size() + 128).unsigned(page.nextKey());
    Columns.write(out, shown.equals(page.rows()) ? shown : present(shown));
    return out;
  }

  private Out changes(long through, In request) {
    KeyRange range = TableCalls.range(request);
    History.Mark from = new History.Mark(request.unsigned(), request.signed());
    History.Listed page = table.changes(range, from, through);
    int valueBytes = page.changes().before().byteCount() + page.changes().after().byteCount();
    Out out = new Out(valueBytes + 10 * page.changes().size() + 64);
    out.unsigned(page.next().after()).signed(page.next().fillKey());
    Columns.write(out, page.changes());
    return out;
  }

  private static Rows present(Rows rows) {
    Rows kept = new Rows(rows.version(), rows.size());
    for (int i = 0; i < rows.size(); i++) {
      if (!rows.values().isAbsent(i)) {
        kept.keys().add(rows.keys().get(i));
        kept.values().add(rows.values(), i);
      }
    }
    return kept;
  }
}

package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of a table on the loop that owns it. Every request starts with the position or the
 * version that it needs, and waits a moment for it. Each answer is one bounded page, so writes go
 * on in between. Scans take turns, one page at a time, and all else goes before the next page: a
 * writer that waits loses to others.
 */
final class TableService {
  private static final Set<Method> SCANS =
      Set.of(TableCalls.SCAN, TableCalls.SUM, TableCalls.IMAGE);
  private static final int MAX_REQUESTS = 8192;
  private static final long SUMMING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long WRITER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Network network;
  private final ThreadLoop loop;
  private final Table table;
  private final TableHost.Owner owner;
  private final Semaphore slots = new Semaphore(MAX_REQUESTS);
  private final PriorityQueue<Request> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Request::version));

  private final Queue<Request> scans = new ArrayDeque<>();
  private final long life = ThreadLocalRandom.current().nextLong();

  /** Each page is encoded before the next is read, so all use the same columns. */
  private final EncodedChanges listing = new EncodedChanges();

  private final Longs keys = new Longs(0);
  private final Values values = new Values(0);
  private final Longs versions = new Longs(0);

  private long readForWritingUntil;

  private record Request(
      long version, boolean scans, Supplier<@Nullable Out> answer, CompletableFuture<Out> reply) {}

  /** Works out the reply to a request, once the table has its version or the wait is over. */
  interface Answer {
    Out to(long asked, In request);
  }

  TableService(Network network, ThreadLoop loop, Table table, TableHost.Owner owner) {
    this.network = network;
    this.loop = loop;
    this.table = table;
    this.owner = owner;
    readForWritingUntil = loop.nanoTime();
  }

  void start() {
    serve(TableCalls.NEWEST, (version, request) -> newest());
    serve(TableCalls.STATE, (version, request) -> state());
    serve(TableCalls.LATEST, (version, request) -> latest(version, request));
    serve(TableCalls.READ, this::versionAt, this::read);
    serve(TableCalls.SCAN, this::versionAt, this::scan);
    serveInSteps(TableCalls.SUM, this::versionAt, Summing::new);
    serve(TableCalls.CHANGES, this::versionAt, this::changes);
  }

  /** Answers the requests whose versions have now been applied, after what is already queued. */
  void wake() {
    while (!waiting.isEmpty() && waiting.element().version() <= table.applied()) {
      Request request = waiting.remove();
      loop.execute(() -> begin(request));
    }
  }

  boolean isReady() {
    return owner.isCaughtUp() && table.applied() >= table.floor();
  }

  boolean isReadForWriting() {
    return loop.nanoTime() - readForWritingUntil < 0;
  }

  void serve(Method method, Answer answer) {
    serve(method, version -> version, answer);
  }

  private void serve(Method method, LongUnaryOperator needed, Answer answer) {
    serveInSteps(method, needed, (asked, request) -> () -> answer.to(asked, request));
  }

  /** A scan may give null for an answer, and is then asked again when its turn comes. */
  private void serveInSteps(
      Method method,
      LongUnaryOperator needed,
      BiFunction<Long, In, Supplier<@Nullable Out>> steps) {
    network.serve(
        method,
        (caller, body) -> {
          long asked = body.unsigned();
          Supplier<@Nullable Out> answer = steps.apply(asked, body);
          if (!slots.tryAcquire()) {
            throw TableCalls.refusal(unavailable("has too many requests"));
          }
          CompletableFuture<Out> reply = new CompletableFuture<>();
          reply.whenComplete((out, failure) -> slots.release());
          loop.execute(
              () ->
                  admit(
                      new Request(
                          needed.applyAsLong(asked), SCANS.contains(method), answer, reply)));
          return reply;
        });
  }

  static StoreException unavailable(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why);
  }

  private void admit(Request request) {
    if (request.version() <= table.applied()) {
      begin(request);
      return;
    }
    waiting.add(request);
    loop.schedule(
        TableCalls.VERSION_WAIT,
        () -> {
          if (waiting.remove(request)) {
            begin(request);
          }
        });
  }

  private void begin(Request request) {
    if (!request.scans()) {
      answer(request);
    } else if (scans.add(request) && scans.size() == 1) {
      loop.executeLast(this::scanNext);
    }
  }

  private void scanNext() {
    Request request = scans.element();
    answer(request);
    scans.remove();
    if (!request.reply().isDone()) {
      scans.add(request);
    }
    if (!scans.isEmpty()) {
      loop.executeLast(this::scanNext);
    }
  }

  private void answer(Request request) {
    try {
      if (!isReady()) {
        throw unavailable("is catching up");
      }
      Optional.ofNullable(request.answer().get()).ifPresent(request.reply()::complete);
    } catch (StoreException refused) {
      request.reply().completeExceptionally(TableCalls.refusal(refused));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | ArithmeticException malformed) {
      request.reply().completeExceptionally(malformed);
    }
  }

  private long versionAt(long position) {
    return owner.numbering().version(position);
  }

  private long readable(long position) {
    if (versionAt(position) > owner.limit()) {
      throw new StoreException(
          StoreException.Kind.NOT_YET, "version " + position + " has not arrived");
    }
    return versionAt(position);
  }

  /** The start of a reply, for {@link Branch}. */
  private Out reply(int bytes) {
    return new Out(bytes).unsigned(owner.numbering().branch());
  }

  private Out newest() {
    long version = Math.min(table.applied(), owner.limit());
    return reply(32).unsigned(owner.numbering().position(version)).unsigned(version);
  }

  /** Going back stands for a restart from a backup, so it begins a new life. */
  private Out state() {
    Numbering numbering = owner.numbering();
    return new Out()
        .fixed(life + numbering.branch())
        .fixed(table.history())
        .unsigned(numbering.position(table.floor()))
        .unsigned(numbering.position(table.began()));
  }

  private Out latest(long atLeast, In request) {
    if (!owner.offersLatest() || atLeast > table.applied()) {
      throw unavailable("offers no rows for writing");
    }
    readForWritingUntil = loop.nanoTime() + WRITER_NANOS;
    long version = owner.latestVersion(table.applied());
    values.clear();
    versions.clear();
    Rows rows = new Rows(version, keysIn(request), values);
    Longs writtenAt = versions;
    if (version == table.applied()) {
      table.readLatest(keys, rows.values(), writtenAt);
    } else {
      rows = table.read(version, keys);
      writtenAt = table.writtenAt(keys, version);
    }
    Rows shown = owner.show(rows);
    // Writes are checked by their stamps, so a wrong read gets one that is always refused.
    Out out =
        new Out(Columns.room(shown.values()) + 4 * keys.size() + 128)
            .unsigned(shown.equals(rows) ? version : 0);
    out.unsigned(owner.numbering().position(version));
    Columns.write(out, shown.values());
    Columns.write(out, owner.numbering().positions(writtenAt));
    return out;
  }

  private Longs keysIn(In request) {
    keys.clear();
    return Columns.read(request, keys);
  }

  private Out read(long position, In request) {
    Rows shown = owner.show(table.read(readable(position), keysIn(request), values));
    Out out = reply(Columns.room(shown.values())).unsigned(position);
    Columns.write(out, shown.values());
    return out;
  }

  private Out scan(long position, In request) {
    Table.Scanned page = table.scan(readable(position), TableCalls.range(request), keys, values);
    Rows shown = owner.show(page.rows());
    shown = shown.equals(page.rows()) ? shown : present(shown);
    Out out = reply(Columns.room(shown.values()) + 128).unsigned(page.nextKey());
    ScanPage.write(out, new Rows(position, shown.keys(), shown.values()));
    return out;
  }

  /**
   * Sums page after page, and answers at the end of its range, or when the caller needs a sign of
   * life.
   */
  private final class Summing implements Supplier<@Nullable Out> {
    private final long position;
    private final long answerAt = loop.nanoTime() + SUMMING_NANOS;
    private KeyRange left;
    private RowSum sum = RowSum.ZERO;
    private long branch = -1;

    Summing(long position, In request) {
      this.position = position;
      left = TableCalls.range(request);
    }

    @Override
    public @Nullable Out get() {
      if (branch >= 0 && branch != owner.numbering().branch()) {
        throw unavailable("changed its history during the sum");
      }
      branch = owner.numbering().branch();
      Table.Scanned page = table.scan(readable(position), left, keys, values);
      sum = sum.plus(owner.sum(page.rows()));
      left = new KeyRange(page.nextKey(), left.to());
      return left.from() < left.to() && loop.nanoTime() - answerAt < 0
          ? null
          : reply(32).unsigned(left.from()).unsigned(sum.rows()).signed(sum.sum());
    }
  }

  /** The first page is asked for by position, and each later one by the mark that came before. */
  private Out changes(long position, In request) {
    KeyRange range = TableCalls.range(request);
    ChangesPage.Mark from =
        request.flag()
            ? new ChangesPage.Mark(versionAt(request.unsigned()))
            : new ChangesPage.Mark(request.unsigned(), request.signed());
    long through = readable(position);
    ChangesPage.Mark next = table.changes(range, from, through, listing);
    if (!owner.numbering().cuts().isEmpty()) {
      Changes shown = owner.numbering().show(listing.decode());
      listing.clear().add(shown);
    }
    Out out = reply(listing.room() + 64).flag(next.after() < through);
    listing.write(out.unsigned(next.after()).signed(next.fillKey()));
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

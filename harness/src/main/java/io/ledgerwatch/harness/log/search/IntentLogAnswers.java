package io.ledgerwatch.harness.log.search;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the audit's reads from what one holder has: a log node, or a worker node. */
public final class IntentLogAnswers {
  /** Keeps the columns of one stream well within a message. */
  private static final int MAX_OUTCOMES = 3_000_000;

  /** The streams of a log node or a worker node. It is used on that node's loop. */
  public interface Holder {
    /** A stream that is in memory. */
    @Nullable StreamView view(long stream);

    /**
     * Only intents below this sequence number are told of. A later stint can give the number of one
     * that was never recorded to another.
     */
    default long recordedBelow(long stream) {
      return Long.MAX_VALUE;
    }

    /** Takes each search to the end of its stream, and finishes it. */
    CompletableFuture<Void> run(List<? extends Search> searches);
  }

  /**
   * One holder's answer about lost transfers.
   *
   * @param first the earliest lost, of all streams together
   */
  public record Lost(Map<Long, LossSearch.Result> streams, List<Transfer> first) {
    public static Lost read(In in) {
      return new Lost(Codec.map(in, LossSearch.Result::read), Codec.transfers(in));
    }

    public Out write() {
      return Codec.writeTransfers(Codec.write(new Out(), streams, LossSearch.Result::write), first);
    }
  }

  private IntentLogAnswers() {}

  public static void serve(Network network, Loop loop, Holder holder) {
    LogCalls.serve(network, loop, LogCalls.OUTCOMES, request -> outcomes(request, holder));
    LogCalls.serve(network, loop, LogCalls.TRANSFERS, request -> transfers(request, holder));
    LogCalls.serve(network, loop, LogCalls.LOST, request -> lost(request, holder));
  }

  private static CompletableFuture<Out> outcomes(In request, Holder holder) {
    List<IntentLogReader.Outcomes> parts = new ArrayList<>();
    Codec.map(request, In::unsigned)
        .forEach(
            (stream, from) -> {
              StreamView view = holder.view(stream);
              if (view != null) {
                long first = Math.max(from, view.records().base().nextSequence());
                long count = Math.max(0, holder.recordedBelow(stream) - first);
                parts.add(view.outcomes(from, (int) Math.min(count, MAX_OUTCOMES)));
              }
            });
    Out reply = new Out(parts.stream().mapToInt(part -> 32 + 7 * part.states().length).sum());
    return CompletableFuture.completedFuture(Codec.write(reply, parts, Codec::writeOutcomes));
  }

  private static CompletableFuture<Out> transfers(In request, Holder holder) {
    List<TransferSearch> searches = new ArrayList<>();
    Codec.map(request, Codec::numbers)
        .forEach((stream, sequences) -> searches.add(new TransferSearch(stream, sequences)));
    List<TransferSearch> older = new ArrayList<>();
    for (TransferSearch search : searches) {
      StreamView view = holder.view(search.stream());
      if (view == null || search.wants(Cursor.START, view.records().base())) {
        older.add(search);
      } else {
        view.records().forEachBlock(search::wants, search::read);
        search.finish(view.closure());
      }
    }
    return holder
        .run(older)
        .thenApply(
            done ->
                Codec.writeTransfers(
                    new Out(), searches.stream().flatMap(s -> s.transfers().stream()).toList()));
  }

  private static CompletableFuture<Out> lost(In request, Holder holder) {
    LossSearch.Earliest earliest = new LossSearch.Earliest();
    List<LossSearch> searches = new ArrayList<>();
    Codec.map(request, LossSearch.Slots::read)
        .forEach((stream, slots) -> searches.add(new LossSearch(stream, slots, earliest)));
    return holder
        .run(searches)
        .thenApply(
            done -> {
              Map<Long, LossSearch.Result> results = new TreeMap<>();
              searches.forEach(search -> results.put(search.stream(), search.result()));
              return new Lost(results, earliest.transfers()).write();
            });
  }
}

package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.MixTally;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.SlotTally;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The calls that hand out audit work. A refusal's code is the kind of the store's exception. A call
 * about spread pieces ends with their {@link SpreadScans.Terms}.
 */
public final class CaptureCalls {
  /** A copy; answered with its newest position. */
  static final Method NEWEST = new Method("audit.newest");

  /** A copy; answered with its state, as JSON. */
  static final Method STATE = new Method("audit.copy-state");

  /** Pieces, whose captures are then kept; answered with the sum of their tallies. */
  static final Method TALLY = new Method("audit.tally");

  /** Takes a range of accounts, and gives the tally that their opening balances have. */
  static final Method OPENING = new Method("audit.opening");

  /** Nothing; answered with the pieces that this node has read or is reading. */
  static final Method KEPT = new Method("audit.kept");

  /** Pieces and a cell; answered with the receipts of that cell's streams. */
  static final Method RECEIPTS = new Method("audit.receipts");

  /** A piece, a range and the starts of its parts; answered with a tally of each part. */
  static final Method PARTS = new Method("audit.parts");

  /**
   * A piece, accounts, and a balance for each; answered with the places of those that a change met
   * or left, or that a kept snapshot has.
   */
  static final Method HELD = new Method("audit.held");

  /** Pieces of history and how to cut their versions; answered with a tally of each slice. */
  static final Method SLICES = new Method("audit.slices");

  /**
   * A piece, a range, whether the store must be asked again, and versions; answered with the raw
   * rows.
   */
  static final Method ROWS = new Method("audit.rows");

  /** A piece of a snapshot of slots; answered with what each has reached, by stream. */
  static final Method REACHED = new Method("audit.reached");

  /** A piece of history; answered with its first changes, and the version that they reach. */
  static final Method LEND = new Method("audit.lend");

  static final List<StoreException.Kind> KINDS = List.of(StoreException.Kind.values());

  private CaptureCalls() {}

  static void serve(Network network, Method method, Function<In, CompletableFuture<Out>> answer) {
    network.serve(
        method,
        (caller, body) ->
            answer
                .apply(body)
                .thenApply(CaptureCalls::requireItFits)
                .exceptionally(
                    failure -> {
                      StoreException cause = StoreException.of(failure);
                      throw CallException.refusal(
                          KINDS.indexOf(cause.kind()), String.valueOf(cause.getMessage()));
                    }));
  }

  /** Any other auditor would give the same answer, so the leader is not to try them all. */
  private static Out requireItFits(Out answer) {
    if (answer.size() > Network.MAX_BODY_BYTES) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "the rows are too many to send");
    }
    return answer;
  }

  /** What the store said, or "unavailable" if the auditor did not answer. */
  static StoreException failure(CallException call) {
    return new StoreException(
        call.kind() == CallException.Kind.REFUSED
            ? KINDS.get(call.code())
            : StoreException.Kind.UNAVAILABLE,
        String.valueOf(call.getMessage()));
  }

  static Out encode(Piece piece) {
    return write(new Out(), piece);
  }

  static Out encode(List<Piece> pieces) {
    Out out = new Out().unsigned(pieces.size());
    pieces.forEach(piece -> write(out, piece));
    return out;
  }

  static List<Piece> pieces(In in) {
    return Stream.generate(() -> piece(in)).limit(in.unsigned()).toList();
  }

  private static Out write(Out out, Piece piece) {
    out.flag(piece.snapshot()).text(piece.copy());
    return write(out, piece.range()).unsigned(piece.after()).unsigned(piece.through());
  }

  static Piece piece(In in) {
    return new Piece(in.flag(), in.text(), range(in), in.unsigned(), in.unsigned());
  }

  static Out write(Out out, KeyRange range) {
    return out.unsigned(range.from()).unsigned(range.to());
  }

  static KeyRange range(In in) {
    return new KeyRange(in.unsigned(), in.unsigned());
  }

  static Out write(Out out, Versions versions) {
    return Codec.writeNumbers(out, versions.ends()).fixed(versions.chosen());
  }

  static Versions versions(In in) {
    return new Versions(Codec.list(in, In::unsigned), in.fixed());
  }

  static Out encode(PieceTally tally) {
    return write(new Out(), tally);
  }

  public static Out write(Out out, PieceTally tally) {
    write(out, tally.rows())
        .fixed(tally.weight())
        .fixed(tally.unreceipted())
        .signed(tally.surplus());
    write(out, tally.transfers()).fixed(tally.placed()).unsigned(tally.malformed());
    out.unsigned(tally.watched().size());
    tally.watched().forEach(out::fixed);
    SlotTally slots = tally.slots();
    Codec.writeNumbers(out, tally.streams())
        .fixed(slots.reached())
        .fixed(slots.text())
        .unsigned(slots.forged());
    MixTally mix = tally.mix();
    return Codec.write(
            Codec.writeNumbers(out, mix.kinds()),
            mix.limited(),
            (one, to) ->
                to.unsigned(one.position()).unsigned(one.stream()).unsigned(one.sequence()))
        .unsigned(mix.present());
  }

  private static MixTally mixTally(In in) {
    return new MixTally(
        Codec.map(in, In::unsigned),
        Set.copyOf(
            Codec.list(
                in, one -> new MixTally.Placed(one.unsigned(), one.unsigned(), one.unsigned()))),
        in.unsigned());
  }

  public static PieceTally pieceTally(In in) {
    return new PieceTally(
        tally(in),
        in.fixed(),
        in.fixed(),
        in.signed(),
        tally(in),
        in.fixed(),
        in.unsigned(),
        Stream.generate(in::fixed).limit(in.unsigned()).collect(Collectors.toSet()),
        Codec.map(in, In::unsigned),
        new SlotTally(in.fixed(), in.fixed(), in.unsigned()),
        mixTally(in));
  }

  static Out write(Out out, Tally tally) {
    return out.signed(tally.count()).signed(tally.sum()).fixed(tally.fingerprint());
  }

  static Tally tally(In in) {
    return new Tally(in.signed(), in.signed(), in.fixed());
  }

  static Out encodeReceipts(List<Receipts> pieces) {
    Out out = new Out(pieces.stream().mapToInt(Receipts::size).sum() * 10 + 64);
    return Codec.write(out, pieces, CaptureCalls::write);
  }

  private static void write(Receipts receipts, Out out) {
    List.of(receipts.streams(), receipts.sequences(), receipts.positions(), receipts.digests())
        .forEach(column -> Columns.write(out, column));
    out.fixed(receipts.moved());
  }

  static Receipts receipts(In in) {
    return new Receipts(
        Columns.longs(in), Columns.longs(in), Columns.longs(in), Columns.longs(in), in.fixed());
  }

  static Out encode(Capture capture, KeyRange range, Versions versions) {
    Out out = new Out();
    Columns.write(out, capture.rowsIn(range));
    Columns.write(out, capture.changesIn(range, versions));
    return out;
  }

  static Capture capture(In in) {
    return new Capture(List.of(Columns.rows(in)), List.of(Columns.changes(in)));
  }
}

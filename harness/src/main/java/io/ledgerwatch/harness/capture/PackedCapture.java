package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A snapshot's rows, exactly as they came, in a byte or two each. A balance under the next key is
 * its distance from the last one. Any other row is spelled out.
 */
final class PackedCapture implements Captures.Kept {
  private static final long SPELLED_OUT = 0;

  private final long version;
  private final byte[] packed;

  /** Hands each page on with its balances, as {@link Decimal#readAll} gives them. */
  PackedCapture(Capture capture, BiConsumer<Rows, long[]> read) {
    version = capture.rows().isEmpty() ? 0 : capture.rows().get(0).version();
    Packer packer = new Packer(capture.rows().stream().mapToInt(Rows::size).sum());
    long[] balances = new long[capture.rows().stream().mapToInt(Rows::size).max().orElse(0)];
    for (Rows page : capture.rows()) {
      Decimal.readAll(page.values(), balances);
      packer.add(page, balances);
      read.accept(page, balances);
    }
    packed = packer.out.toArray();
  }

  @Override
  public long bytes() {
    return packed.length;
  }

  @Override
  public Capture including(KeyRange range) {
    Rows rows = new Rows(version, 64);
    byte[] digits = new byte[Decimal.MAX_LENGTH];
    In in = new In(packed);
    long last = 0;
    for (long key = 0; in.remaining() > 0; key++) {
      long step = in.signed();
      if (step == SPELLED_OUT) {
        key += in.signed();
        boolean absent = in.flag();
        byte[] value = in.bytes();
        if (range.contains(key)) {
          rows.add(key, absent ? null : value);
        }
      } else {
        last += step > 0 ? step - 1 : step;
        if (range.contains(key)) {
          rows.keys().add(key);
          rows.values().add(digits, 0, Decimal.write(last, digits, 0));
        }
      }
    }
    return new Capture(List.of(rows), List.of());
  }

  private static final class Packer {
    final Out out;
    private long next;
    private long last;

    Packer(int rows) {
      out = new Out(rows + rows / 4 + 64);
    }

    void add(Rows page, long[] balances) {
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        if (key == next && balances[i] != Decimal.MALFORMED && balances[i] < Long.MAX_VALUE) {
          long step = balances[i] - last;
          // A step that is not negative is one more, so that none is SPELLED_OUT.
          out.signed(step + (~step >>> (Long.SIZE - 1)));
          last = balances[i];
        } else {
          spellOut(key, page.values(), i);
        }
        next = key + 1;
      }
    }

    private void spellOut(long key, Values values, int i) {
      out.signed(SPELLED_OUT).signed(key - next).flag(values.isAbsent(i));
      out.unsigned(values.length(i)).raw(values.array(), values.offset(i), values.length(i));
    }
  }
}

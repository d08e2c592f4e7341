package io.ledgerwatch.audit.join;

import io.ledgerwatch.audit.IntentLogReader.Outcomes;
import io.ledgerwatch.audit.TransferId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * One stream's transfers from its floor on: what the log says of each, and where a copy shows it.
 * The columns are indexed by sequence number, so a join costs a few array writes.
 */
final class StreamJoin {
  /** The window of a transfer that was verified before this join began. */
  private static final int EARLIER = -1;

  /** Hears of what the join cannot settle by itself. */
  interface Listener {
    void contradiction(TransferId id, long window, long position);

    /** Says where a transfer is that was settled with no reply. */
    void settledAt(TransferId id, long position);
  }

  final long stream;
  private final Listener listener;

  /** Every transfer below it is aborted, or committed and shown. */
  private long floor;

  /** Every transfer below it has its outcome here, and on two disks. */
  private long firm;

  private long logged;
  private long end;
  private long base;
  private byte[] states = new byte[0];
  private long[] told = new long[0];
  private int[] intents = new int[0];
  private int[] knownAt = new int[0];
  private int[] windows = new int[0];
  private long[] positions = new long[0];
  private int[] receipts = new int[0];

  /** Whether each position is one that a reply must agree with. */
  private boolean[] numbered = new boolean[0];

  StreamJoin(long stream, Join.Floor start, Listener listener) {
    this.stream = stream;
    this.listener = listener;
    floor = start.sequence();
    base = floor;
    firm = floor;
    logged = floor;
    end = floor;
    BitSet.valueOf(start.shown()).stream()
        .forEach(
            bit -> {
              int i = index(floor + bit);
              windows[i] = EARLIER;
            });
  }

  long floor() {
    return floor;
  }

  long firm() {
    return firm;
  }

  /** One more than the highest sequence number that the log or a copy has shown. */
  long end() {
    return end;
  }

  /** Every transfer below this has a definite outcome. */
  long decided() {
    long sequence = firm;
    while (sequence < logged && states[(int) (sequence - base)] != Outcomes.OPEN) {
      sequence++;
    }
    return sequence;
  }

  Join.Floor save() {
    BitSet shown = new BitSet();
    for (long sequence = floor; sequence < end; sequence++) {
      shown.set((int) (sequence - floor), windows[(int) (sequence - base)] != 0);
    }
    return new Join.Floor(floor, shown.toLongArray());
  }

  /** Takes the log's answer, with its number. */
  void take(Outcomes page, int poll) {
    long pageEnd = page.first() + page.states().length;
    for (long sequence = Math.max(firm, page.first()); sequence < pageEnd; sequence++) {
      int from = (int) (sequence - page.first());
      int i = index(sequence);
      if (page.states()[from] != Outcomes.OPEN && page.states()[from] != states[i]) {
        states[i] = page.states()[from];
        told[i] = page.positions()[from];
        intents[i] = page.digests()[from];
        knownAt[i] = poll;
        compare(sequence, i);
      }
    }
    logged = Math.max(logged, pageEnd);
    firm = Math.max(firm, Math.min(page.firm(), decided()));
    raiseFloor();
  }

  void show(long sequence, long window, long position, int digest, boolean isNumbered) {
    int i = sequence < floor ? -1 : index(sequence);
    if (i < 0 || windows[i] != 0) {
      listener.contradiction(new TransferId(stream, sequence), window, position);
      return;
    }
    windows[i] = Math.toIntExact(window);
    positions[i] = position;
    receipts[i] = digest;
    numbered[i] = isNumbered;
    compare(sequence, i);
  }

  /** Counts a transfer as shown, in a stretch of which no copy has the history. */
  void assume(long sequence) {
    windows[(int) (sequence - base)] = EARLIER;
  }

  /** The committed transfers that no window shows, though they were known by some answer. */
  LongStream overdue(int poll) {
    // No answer came before an inherited window, and a new leader has millions of outcomes after
    // it.
    return LongStream.range(floor, poll == 0 ? floor : logged)
        .filter(
            sequence -> {
              int i = (int) (sequence - base);
              return windows[i] == 0 && isCommitted(i) && knownAt[i] <= poll;
            });
  }

  /**
   * Forgets the last intents, if the whole log lacks them. They were never recorded or sent, and a
   * later writer of the stream gives their sequence numbers to others.
   */
  void forgetFrom(long logEnd) {
    while (logged > Math.max(logEnd, firm) && !isCommitted((int) (logged - 1 - base))) {
      states[(int) (--logged - base)] = Outcomes.OPEN;
    }
  }

  /** Reports the receipts through a window that lie beyond the end of the stream in the log. */
  void endsAt(long logEnd, long window) {
    for (long sequence = Math.max(logEnd, logged); sequence < end; sequence++) {
      int i = (int) (sequence - base);
      if (windows[i] > 0 && windows[i] <= window) {
        listener.contradiction(new TransferId(stream, sequence), windows[i], positions[i]);
      }
    }
  }

  void raiseFloor() {
    while (floor < firm && agrees((int) (floor - base))) {
      floor++;
    }
  }

  private void compare(long sequence, int i) {
    if (windows[i] > 0 && states[i] != Outcomes.OPEN && !agrees(i)) {
      listener.contradiction(new TransferId(stream, sequence), windows[i], positions[i]);
    }
    if (windows[i] > 0
        && (states[i] == Outcomes.SETTLED || (states[i] == Outcomes.FENCED && numbered[i]))) {
      listener.settledAt(new TransferId(stream, sequence), positions[i]);
    }
  }

  private boolean agrees(int i) {
    if (windows[i] <= 0) {
      return windows[i] == EARLIER || Outcomes.isAborted(states[i]);
    }
    boolean hasPlace = numbered[i] && states[i] == Outcomes.ACKNOWLEDGED && told[i] != 0;
    return isCommitted(i) && intents[i] == receipts[i] && (!hasPlace || told[i] == positions[i]);
  }

  private boolean isCommitted(int i) {
    return states[i] == Outcomes.ACKNOWLEDGED || states[i] == Outcomes.SETTLED;
  }

  /** Makes room for a sequence number, and lets go of what is below the floor when it must move. */
  private int index(long sequence) {
    end = Math.max(end, sequence + 1);
    if (end - base > states.length) {
      int from = (int) (floor - base);
      int to = from + Math.toIntExact(Math.max(16, 2 * (end - floor)));
      states = Arrays.copyOfRange(states, from, to);
      told = Arrays.copyOfRange(told, from, to);
      intents = Arrays.copyOfRange(intents, from, to);
      knownAt = Arrays.copyOfRange(knownAt, from, to);
      windows = Arrays.copyOfRange(windows, from, to);
      positions = Arrays.copyOfRange(positions, from, to);
      receipts = Arrays.copyOfRange(receipts, from, to);
      numbered = Arrays.copyOfRange(numbered, from, to);
      base = floor;
    }
    return (int) (sequence - base);
  }
}

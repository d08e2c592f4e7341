package io.ledgerwatch.audit.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.IntentLogReader.Outcomes;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Holds the join against a plain list of transfers, under any pace of the log and of the copy. */
class JoinTest {
  private static final Bank BANK = new Bank(3, 50, 5000, 0, 5);
  private static final Workload INTENTS = new Workload(BANK);
  private static final int WINDOWS = 30;
  private static final int STREAMS = 3;

  private enum Lie {
    NONE,
    LOST,
    ABORTED_BUT_APPLIED,
    APPLIED_TWICE,
    ANOTHER_AMOUNT,
    ANOTHER_POSITION,
    INVENTED
  }

  /** A transfer: the window in which it was recorded, decided, and known to the log. */
  private record Made(
      TransferId id, int recorded, int decided, int known, byte state, long position) {}

  private record Shown(TransferId id, int window, long position, int digest) {}

  @Test
  void aSoundHistoryIsClearedAndNeverAheadOfWhatIsKnown() {
    for (long seed = 1; seed <= 500; seed++) {
      Run run = new Run(seed, Lie.NONE);
      run.play();
      assertThat(run.accused).as("seed %d", seed).isEmpty();
      assertThat(run.join.cleared()).as("seed %d", seed).isEqualTo(WINDOWS);
      assertThat(run.join.save().orElseThrow().transfers()).isEqualTo(run.history.size());
    }
  }

  @Test
  void eachLieIsFoundAndItsWindowIsNeverCleared() {
    for (long seed = 1; seed <= 1200; seed++) {
      Lie lie = Lie.values()[1 + (int) (seed % (Lie.values().length - 1))];
      Run run = new Run(seed, lie);
      run.play();
      assertThat(run.accused).as("seed %d, %s", seed, lie).containsExactly(run.culprit);
      if (lie == Lie.LOST) {
        assertThat(run.join.cleared()).as("seed %d", seed).isLessThan(run.badWindow);
      }
    }
  }

  private static final class Run {
    final SplittableRandom random;
    final List<Made> made = new ArrayList<>();
    final List<Shown> history = new ArrayList<>();
    final Set<TransferId> accused = new HashSet<>();
    final Lie lie;
    Join join = new Join(BANK, 64, 0, Join.State.opening(0));
    TransferId culprit;
    int badWindow = Integer.MAX_VALUE;

    Run(long seed, Lie lie) {
      this.lie = lie;
      random = new SplittableRandom(seed);
      long[] next = new long[STREAMS];
      for (int i = 0; i < 200; i++) {
        int stream = random.nextInt(STREAMS);
        int recorded = 1 + i / 10;
        int decided = recorded + random.nextInt(3);
        byte state = (byte) (i < 2 ? 1 + 2 * i : random.nextInt(1, 4));
        Made one =
            new Made(
                new TransferId(stream, next[stream]++),
                recorded,
                decided,
                decided + random.nextInt(3),
                state,
                1000L * decided + i);
        made.add(one);
        if (state != Outcomes.ABORTED) {
          history.add(new Shown(one.id, decided, one.position, digest(one.id)));
        }
      }
      tell();
    }

    void play() {
      for (int now = 1; now <= WINDOWS + 3; now++) {
        int window = Math.min(now, WINDOWS);
        // Polls and receipts come in either order, or not at all for a while.
        boolean pollFirst = random.nextBoolean();
        poll(now, window, pollFirst);
        while (join.joined() < window && (now > WINDOWS - 3 || random.nextInt(3) > 0)) {
          show((int) join.joined() + 1);
          look(now);
          // A new leader starts from what was saved, as soon as all through there is verified.
          if (accused.isEmpty() && join.cleared() == join.joined() && random.nextBoolean()) {
            join = new Join(BANK, 64, join.joined(), join.save().orElseThrow());
          }
        }
        poll(now, window, !pollFirst);
      }
    }

    private void poll(int now, int window, boolean due) {
      if (!due || (now < WINDOWS - 3 && random.nextInt(4) == 0)) {
        return;
      }
      List<Outcomes> streams = new ArrayList<>();
      for (long stream = 0; stream < STREAMS; stream++) {
        long id = stream;
        long first = join.wanted().getOrDefault(id, 0L);
        List<Made> its =
            made.stream()
                .filter(one -> one.id.stream() == id && one.recorded <= now)
                .skip(first)
                .toList();
        byte[] states = new byte[its.size()];
        IntStream.range(0, states.length)
            .forEach(i -> states[i] = its.get(i).known <= now ? its.get(i).state : Outcomes.OPEN);
        streams.add(
            new Outcomes(
                id,
                first,
                first + its.stream().takeWhile(one -> one.known <= now).count(),
                false,
                states,
                its.stream()
                    .mapToLong(one -> one.state == Outcomes.ACKNOWLEDGED ? one.position : 0)
                    .toArray(),
                its.stream().mapToInt(one -> digest(one.id)).toArray()));
      }
      join.take(new IntentLogReader.Page(true, streams), window, now);
      look(now);
    }

    private void show(int window) {
      Receipts receipts = new Receipts(8);
      for (Shown one : history) {
        if (one.window == window) {
          receipts.streams().add(one.id.stream());
          receipts.sequences().add(one.id.sequence());
          receipts.positions().add(one.position);
          receipts.digests().add(one.digest);
        }
      }
      join.show(window, window - 1, List.of(receipts), true);
    }

    /** What is cleared holds no open transfer, and no lie that has not been reported. */
    private void look(int now) {
      join.suspects().values().forEach(its -> its.forEach(one -> accused.add(one.id())));
      accused.addAll(join.overdue());
      assertThat(made).noneMatch(one -> one.recorded <= join.cleared() && one.known > now);
      assertThat(join.cleared() < badWindow || !accused.isEmpty()).as("%s cleared", lie).isTrue();
    }

    private void tell() {
      byte state = lie == Lie.ABORTED_BUT_APPLIED ? Outcomes.ABORTED : Outcomes.ACKNOWLEDGED;
      List<Made> fitting = made.stream().filter(one -> one.state == state).toList();
      Made victim = fitting.get(random.nextInt(fitting.size()));
      culprit = lie == Lie.INVENTED ? new TransferId(victim.id.stream(), 1000) : victim.id;
      int window = victim.decided + (lie == Lie.APPLIED_TWICE ? random.nextInt(6) : 0);
      badWindow = lie == Lie.NONE ? Integer.MAX_VALUE : window;
      if (lie == Lie.LOST || lie == Lie.ANOTHER_AMOUNT || lie == Lie.ANOTHER_POSITION) {
        history.removeIf(one -> one.id.equals(victim.id));
      }
      if (lie != Lie.NONE && lie != Lie.LOST) {
        history.add(
            new Shown(
                culprit,
                window,
                victim.position + (lie == Lie.ANOTHER_POSITION ? 1 : 0),
                digest(culprit) + (lie == Lie.ANOTHER_AMOUNT ? 1 : 0)));
      }
    }

    private static int digest(TransferId id) {
      return INTENTS.draw(id.stream(), id.sequence()).digest(Hash.key(BANK.seed()));
    }
  }
}

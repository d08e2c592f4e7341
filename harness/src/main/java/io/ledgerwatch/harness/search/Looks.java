package io.ledgerwatch.harness.search;

import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Repeats a look, one at a time, with a pause that grows with its cost. */
public final class Looks {
  private static final long PAUSE_NANOS = Duration.ofMillis(700).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(4).toNanos();

  /** The close waits for no more looks than these. */
  private static final int MOST_OWED = 6;

  /** A new leader makes this many itself, since what one finds may need a second to confirm it. */
  private static final int OWED_BY_EACH_LEADER = 2;

  private final Loop loop;
  private final ToLongFunction<String> madeEarlier;
  private final String name;
  private boolean busy;
  private boolean hurried;
  private @Nullable Object counting;
  private int ended;

  public Looks(Loop loop) {
    this(loop, "", item -> 0);
  }

  /** For looks that are on the close's list, so that those of earlier leaders count. */
  public Looks(Loop loop, String name, FactKeeper keeper) {
    this(loop, name, item -> keeper.facts().part(CloseWork.NONE).amount(item));
  }

  private Looks(Loop loop, String name, ToLongFunction<String> madeEarlier) {
    this.loop = loop;
    this.name = name;
    this.madeEarlier = madeEarlier;
  }

  /** While it hurries, the looks that are owed have only the shortest pause between them. */
  public void hurry(boolean hurry) {
    hurried = hurry;
  }

  /** Starts a look if one is due. The count of looks begins anew when {@code counts} changes. */
  public void start(Object counts, Supplier<CompletableFuture<?>> look) {
    if (!counts.equals(counting)) {
      counting = counts;
      ended = (int) Math.min(MOST_OWED - OWED_BY_EACH_LEADER, madeEarlier.applyAsLong(item()));
    }
    if (busy) {
      return;
    }
    busy = true;
    long startedAt = loop.nanoTime();
    loop.when(
        look.get(),
        (done, failure) -> {
          Futures.crashOn(failure);
          ended++;
          long took = hurried && ended < MOST_OWED ? 0 : loop.nanoTime() - startedAt;
          long pause = Math.min(LONGEST_PAUSE_NANOS, 4 * took);
          loop.schedule(Duration.ofNanos(Math.max(PAUSE_NANOS, pause)), () -> busy = false);
        });
  }

  public boolean isOwed(BooleanSupplier answered) {
    return ended < MOST_OWED && !answered.getAsBoolean();
  }

  public void tell(WorkDone done) {
    done.add(item(), Math.min(MOST_OWED, ended));
  }

  private String item() {
    return "looks at %s, %x".formatted(name, String.valueOf(counting).hashCode());
  }
}

package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transfers that got no reply and then turned out not to have committed. Only those can a
 * copy have shown for a moment and legally taken back.
 */
final class FencedTransfers {
  private static final Duration AGAIN = Duration.ofMillis(250);

  private final Loop loop;
  private final IntentLogReader log;
  private final Workload workload;
  private final Consumer<Collection<Receipt>> done;
  private final Map<TransferId, Receipt> found = new HashMap<>();

  /** How far each stream reached in the first whole answer. Later transfers are not waited for. */
  private @Nullable Map<Long, Long> ends;

  private FencedTransfers(
      Loop loop, IntentLogReader log, Bank bank, Consumer<Collection<Receipt>> done) {
    this.loop = loop;
    this.log = log;
    this.done = done;
    workload = new Workload(bank);
  }

  /** Gives those that the log still holds, once every transfer that is open now has its outcome. */
  static void find(Loop loop, IntentLogReader log, Bank bank, Consumer<Collection<Receipt>> done) {
    new FencedTransfers(loop, log, bank, done).ask();
  }

  private void ask() {
    loop.when(
        log.outcomes(Map.of()),
        (page, failure) -> {
          if (failure == null && take(page)) {
            done.accept(found.values());
          } else {
            loop.schedule(AGAIN, this::ask);
          }
        });
  }

  /** Says whether no transfer is left to wait for. */
  private boolean take(IntentLogReader.Page page) {
    if (ends == null && page.whole()) {
      ends =
          page.streams().stream()
              .collect(
                  Collectors.toMap(
                      IntentLogReader.Outcomes::stream, its -> its.first() + its.states().length));
    }
    boolean settled = page.whole();
    for (IntentLogReader.Outcomes its : page.streams()) {
      long end = ends == null ? 0 : ends.getOrDefault(its.stream(), 0L);
      for (int i = 0; i < its.states().length; i++) {
        long sequence = its.first() + i;
        settled &= its.states()[i] != IntentLogReader.Outcomes.OPEN || sequence >= end;
        if (its.states()[i] == IntentLogReader.Outcomes.FENCED) {
          found.put(new TransferId(its.stream(), sequence), workload.draw(its.stream(), sequence));
        }
      }
    }
    return settled;
  }
}

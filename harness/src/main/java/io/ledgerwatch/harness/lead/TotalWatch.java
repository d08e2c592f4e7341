package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.OwnSums;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks one copy for its own total, again and again under load. A wrong one is filed only when the
 * audit has verified the stored rows beyond it. If those are wrong, other checks say more.
 */
final class TotalWatch {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final long LEAST_REST_NANOS = Duration.ofMillis(250).toNanos();

  /** A copy rests this many times as long as a sum takes, which bounds the cost on any bank. */
  private static final int REST_FACTOR = 20;

  /**
   * A slow sum may only have waited. At this pace, sums read about as many rows as snapshots do.
   */
  private static final long MOST_REST_NANOS_AN_ACCOUNT = 2000;

  /** A sum calls every partition, so the least rest is longer for each so many. */
  private static final int PARTITIONS_FOR_A_REST = 16;

  private final Loop loop;
  private final FactKeeper keeper;
  private final Layout layout;
  private final OwnTotal total;
  private final String name;
  private @Nullable CompletableFuture<Void> unwanted;
  private @Nullable String tokens;
  private String trouble = "it gave none while load ran";
  private long dueAt;
  private long lastNanos;
  private boolean over;

  private TotalWatch(Loop loop, FactKeeper keeper, Layout layout, OwnTotal total) {
    this.loop = loop;
    this.keeper = keeper;
    this.layout = layout;
    this.total = total;
    name = Objects.requireNonNullElse(total.copy(), "the store");
    dueAt = loop.nanoTime();
    loop.every(PERIOD, this::tick);
  }

  static List<TotalWatch> start(Loop loop, FactKeeper keeper, Layout layout) {
    return OwnTotal.promisedBy(layout.store()).stream()
        .map(total -> new TotalWatch(loop, keeper, layout, total))
        .toList();
  }

  /** Gives up the sum that is under way. */
  void stop() {
    if (unwanted != null) {
      unwanted.complete(null);
    }
  }

  private void tick() {
    Facts facts = keeper.facts();
    OwnSums sums = facts.part(OwnSums.NONE);
    if (!over && facts.phase().compareTo(RunState.Phase.LOAD) > 0) {
      over = true;
      stop();
      if (facts.clean()
          && facts.clock().loadStartedAt() != null
          && !sums.through().containsKey(name)) {
        keeper.skipped(
            "The total that %s itself gives was not checked: %s.".formatted(name, trouble));
      }
    }
    if (unwanted != null || loop.nanoTime() - dueAt < 0) {
      return;
    }

    OwnSums.Wrong wrong = sums.open(name).orElse(null);
    if (wrong == null && facts.phase() == RunState.Phase.LOAD) {
      ask();
    } else if (wrong != null && facts.verifiedWindow() >= wrong.window() && !isFiled(wrong)) {
      settle(wrong);
    }
  }

  private void ask() {
    CompletableFuture<Void> mine = new CompletableFuture<>();
    unwanted = mine;
    long askedAt = loop.nanoTime();
    CompletableFuture<String> before = tokens();
    loop.when(
        before.thenCompose(known -> total.query().ask(mine)),
        (answer, failure) -> {
          // Of two sums in a row, one may have waited out a fault.
          long took = loop.nanoTime() - askedAt;
          rest(restNanos(Math.min(took, lastNanos), keeper.judge().setting().bank().accounts()));
          lastNanos = took;
          if (failure != null) {
            trouble = String.valueOf(StoreException.of(failure).getMessage());
          } else if (keeper.facts().ending() == null) {
            take(answer, before.join());
          }
        });
  }

  static long restNanos(long tookNanos, long accounts) {
    return Math.min(REST_FACTOR * tookNanos, accounts * MOST_REST_NANOS_AN_ACCOUNT);
  }

  private void rest(long nanos) {
    unwanted = null;
    dueAt =
        loop.nanoTime()
            + Math.max(
                nanos, LEAST_REST_NANOS * Math.max(1, layout.partitions() / PARTITIONS_FOR_A_REST));
  }

  private void take(OwnTotal.Answer answer, String tokensBefore) {
    Bank bank = keeper.judge().setting().bank();
    String copy = total.copy();
    Heartbeat shown = Heartbeat.parse(Objects.requireNonNullElse(answer.marker(), ""));
    // A follower's tables are loaded one by one, so its heartbeat may come before its accounts.
    if (shown.floor() == 0
        || (answer.accounts() < bank.accounts()
            && copy != null
            && layout.kind(copy).downstream())) {
      trouble = "it never had all of the bank";
      return;
    }

    boolean placed =
        answer.version() > 0
            && layout.promisesPositions(Objects.requireNonNullElse(copy, layout.members().get(0)))
            && (copy == null || !layout.kind(copy).downstream());
    Exhibit.Sum sum =
        new Exhibit.Sum(
            copy,
            answer.query(),
            answer.version(),
            answer.accounts(),
            answer.sum().stripTrailingZeros().toPlainString(),
            Math.min(
                shown.floor(), keeper.facts().part(OwnSums.NONE).through().getOrDefault(name, 0L)),
            placed ? answer.version() : Finding.UNBOUNDED);
    keeper.learn(OwnSums.judged(name, shown.floor()));
    tokens = tokens == null || sum.isOf(bank) ? tokensBefore : tokens;
    if (!sum.isOf(bank)) {
      // The next heartbeat may be on its way already.
      long window = Math.max(shown.ordinal(), keeper.facts().heartbeat().ordinal()) + 2;
      keeper.learn(OwnSums.of(name, new OwnSums.Wrong(sum, window, tokens, false)));
      rest(0);
    }
  }

  /** A member may lack rows while it is loaded anew, and its tokens then change. */
  private void settle(OwnSums.Wrong wrong) {
    if (wrong.sum().accounts() >= keeper.judge().setting().bank().accounts()) {
      file(wrong.sum());
      return;
    }

    unwanted = new CompletableFuture<>();
    loop.when(
        tokens(),
        (now, failure) -> {
          rest(0);
          if (failure == null && now.equals(wrong.tokens())) {
            file(wrong.sum());
          } else if (failure == null) {
            keeper.skipped(
                "A total that %s gave lacked some accounts. It was not judged, as that copy then restarted or was replaced."
                    .formatted(name));
            keeper.learn(OwnSums.of(name, wrong.excuse()));
            tokens = now;
          }
        });
  }

  private boolean isFiled(OwnSums.Wrong wrong) {
    return keeper.facts().filings().stream()
        .anyMatch(one -> one.exhibit().subject().equals(wrong.sum().subject()));
  }

  private void file(Exhibit.Sum sum) {
    long verified = Objects.requireNonNull(keeper.facts().progress()).position();
    keeper.file(
        List.of(sum.through() == Finding.UNBOUNDED ? sum.through(verified) : sum),
        Check.SUM,
        keeper.now(),
        List.of(
            "Had %s sum all accounts by itself, in one snapshot at its newest time."
                .formatted(name),
            "Waited until every other check had passed beyond that snapshot."));
  }

  private CompletableFuture<String> tokens() {
    String copy = total.copy();
    return copy == null
        ? CompletableFuture.completedFuture("")
        : layout.store().state(copy).thenApply(state -> state.life() + " " + state.history());
  }
}

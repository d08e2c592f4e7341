package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.OwnSums;
import io.ledgerwatch.wire.Loop;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks one copy for its own total, again and again under load, and once more after it. The close
 * waits for the one under way and for that last one. A wrong one is filed only when the audit has
 * verified the stored rows beyond it. If those are wrong, other checks say more.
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

  /** How many sums in a row must lack accounts on a follower that shows no sign of a reload. */
  private static final int SHORT_SUMS = 2;

  private static final String NO_TOKENS = text(CopyState.UNKNOWN);

  private final Loop loop;
  private final FactKeeper keeper;
  private final Layout layout;
  private final Supplier<Optional<AuditStatus>> audit;
  private final OwnTotal total;
  private final String name;
  private @Nullable CompletableFuture<Void> unwanted;
  private long askedAt;
  private boolean askedAfterLoad;
  private long longestNanos;
  private int shortInARow;
  private boolean excused;
  private @Nullable String openingTokens;
  private long dueAt;
  private long lastNanos;

  private TotalWatch(
      Loop loop,
      FactKeeper keeper,
      Layout layout,
      Supplier<Optional<AuditStatus>> audit,
      OwnTotal total) {
    this.audit = audit;
    this.loop = loop;
    this.keeper = keeper;
    this.layout = layout;
    this.total = total;
    name = name(total);
    dueAt = loop.nanoTime();
    loop.every(PERIOD, this::tick);
  }

  static List<TotalWatch> start(
      Loop loop, FactKeeper keeper, Layout layout, Supplier<Optional<AuditStatus>> audit) {
    return OwnTotal.promisedBy(layout.store()).stream()
        .map(total -> new TotalWatch(loop, keeper, layout, audit, total))
        .toList();
  }

  static String name(OwnTotal total) {
    return Objects.requireNonNullElse(total.copy(), "the store");
  }

  /** Grows while a sum that the close waits for has taken longer than any earlier try. */
  long headway() {
    return longestNanos;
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
    boolean owed = facts.phase() == RunState.Phase.CLOSING && facts.clean() && !sums.isClosed(name);
    boolean wanted = owed || facts.phase() == RunState.Phase.LOAD;
    long waited = loop.nanoTime() - askedAt;
    if (!wanted || waited > OwnTotal.LIMIT.toNanos()) {
      stop();
    } else if (owed && unwanted != null) {
      longestNanos = Math.max(longestNanos, waited);
    } else if (owed && !askedAfterLoad) {
      dueAt = loop.nanoTime();
    }
    if (unwanted != null || loop.nanoTime() - dueAt < 0) {
      return;
    }

    OwnSums.Wrong wrong = sums.open(name).orElse(null);
    if (wrong == null && wanted) {
      ask(owed);
    } else if (wrong != null && !isFiled(wrong) && verifiedBeyond(wrong).isPresent()) {
      settle(wrong);
    } else if (wrong != null && wanted && mayBeAReload(wrong) && showsReloads()) {
      seeWhetherItGoesOn(wrong);
    } else if (facts.phase() == RunState.Phase.OPENING && openingTokens == null) {
      unwanted = new CompletableFuture<>();
      loop.when(
          tokens(),
          (tokens, failure) -> {
            unwanted = null;
            openingTokens = tokens;
          });
    }
  }

  private void ask(boolean afterLoad) {
    longestNanos = askedAfterLoad ? longestNanos : 0;
    askedAfterLoad = afterLoad;
    CompletableFuture<Void> mine = new CompletableFuture<>();
    unwanted = mine;
    askedAt = loop.nanoTime();
    CompletableFuture<String> before = tokens();
    loop.when(
        before.thenCompose(known -> total.query().ask(mine)),
        (answer, failure) -> {
          // Of two sums in a row, one may have waited out a fault.
          long took = loop.nanoTime() - askedAt;
          rest(restNanos(Math.min(took, lastNanos), keeper.judge().setting().bank().accounts()));
          lastNanos = took;
          if (failure != null) {
            gaveNone(String.valueOf(StoreException.of(failure).getMessage()));
          } else if (keeper.facts().ending() == null) {
            take(answer, before.join());
          }
        });
  }

  private void gaveNone(String why) {
    if (askedAfterLoad) {
      keeper.learn(OwnSums.trouble(name, Explanation.printable(why)));
    }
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
    Heartbeat shown = heartbeatOf(answer);
    boolean numbered =
        layout.promisesPositions(Objects.requireNonNullElse(copy, layout.members().get(0)))
            && (copy == null || !layout.kind(copy).downstream());
    boolean placed = numbered && answer.version() > 0;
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
    // A member that replays its log from the start says so by its version, or else by its tokens.
    OwnSums.Right last = keeper.facts().part(OwnSums.NONE).right().get(name);
    boolean replays =
        placed
            ? answer.version() < keeper.facts().heartbeat().floor()
            : (last != null && answer.version() < last.version())
                || (numbered && mayHaveGoneBack(tokensBefore, last));
    if (shown.floor() == 0 && (replays || sum.isOf(bank))) {
      gaveNone("its snapshot is from before the load");
      return;
    }
    keeper.learn(OwnSums.judged(name, shown.floor()));
    long latest = keeper.facts().heartbeat().ordinal();
    if (sum.isOf(bank)) {
      shortInARow = 0;
      excused = false;
      keeper.learn(
          OwnSums.of(
              name, new OwnSums.Right(askedAfterLoad, latest, tokensBefore, answer.version())));
      return;
    }
    // The opening has seen the whole bank on every copy, so even an empty answer is a wrong one.
    // The next heartbeat may be on its way already.
    long window = Math.max(shown.ordinal(), latest) + 2;
    keeper.learn(
        OwnSums.of(name, new OwnSums.Wrong(sum, window, whenWhole(tokensBefore), false, false)));
    rest(0);
  }

  /**
   * With no token of its life, nothing says that it has not. Where the store chooses the member, a
   * right sum may have come from another one.
   */
  private boolean mayHaveGoneBack(String tokens, OwnSums.@Nullable Right last) {
    String whole = last == null || total.copy() == null ? openingTokens : last.tokens();
    return tokens.startsWith(NO_TOKENS) || !tokens.equals(whole);
  }

  /**
   * The tokens that must have changed to excuse a short sum. A reload may have begun at any time
   * since the last right sum, but it excuses only one, and a restart on the same history none.
   */
  private String whenWhole(String tokensBefore) {
    OwnSums.Right last = keeper.facts().part(OwnSums.NONE).right().get(name);
    String history = tokensBefore.substring(tokensBefore.lastIndexOf(' ') + 1);
    return last == null || excused || (!history.isEmpty() && last.tokens().endsWith(" " + history))
        ? tokensBefore
        : last.tokens();
  }

  private boolean mayBeAReload(OwnSums.Wrong wrong) {
    return !wrong.wentOn() && wrong.sum().accounts() < keeper.judge().setting().bank().accounts();
  }

  /** A follower with no history can be emptied and filled under the same tokens. */
  private boolean showsReloads() {
    String copy = total.copy();
    return copy != null
        && (layout.kind(copy).history() == CopyKind.History.OWN || !layout.kind(copy).downstream());
  }

  /**
   * A copy may be emptied before its tokens show the reload, but it then takes no further commits.
   * The audit may come long after that, so it is not waited for.
   */
  private void seeWhetherItGoesOn(OwnSums.Wrong wrong) {
    CompletableFuture<Void> mine = new CompletableFuture<>();
    unwanted = mine;
    askedAt = loop.nanoTime();
    CompletableFuture<String> before = tokens();
    CompletableFuture<OwnTotal.Answer> later = before.thenCompose(known -> total.query().ask(mine));
    loop.when(
        later.thenCompose(answer -> tokens()),
        (tokens, failure) -> {
          rest(restNanos(lastNanos, keeper.judge().setting().bank().accounts()));
          if (failure == null && before.join().equals(tokens) && keeper.facts().ending() == null) {
            takeLater(wrong, later.join(), tokens);
          }
        });
  }

  /**
   * A reload that has shown excuses the earlier sum, but none that the copy gives as it goes on.
   */
  private void takeLater(OwnSums.Wrong earlier, OwnTotal.Answer answer, String tokens) {
    if (heartbeatOf(answer).ordinal() < earlier.window()) {
      return;
    }
    Bank bank = keeper.judge().setting().bank();
    if (earlier.tokens().equals(tokens)) {
      keeper.learn(OwnSums.of(name, earlier.confirm()));
    } else if (answer.accounts() != bank.accounts()
        || answer.sum().compareTo(BigDecimal.valueOf(bank.total())) != 0) {
      excused = true;
      take(answer, tokens);
    }
  }

  private static Heartbeat heartbeatOf(OwnTotal.Answer answer) {
    return Heartbeat.parse(Objects.requireNonNullElse(answer.marker(), ""));
  }

  private void settle(OwnSums.Wrong wrong) {
    String copy = total.copy();
    if (copy == null || !mayBeAReload(wrong)) {
      file(wrong);
      return;
    }
    unwanted = new CompletableFuture<>();
    loop.when(
        layout.store().state(copy),
        (now, failure) -> {
          rest(0);
          if (failure == null) {
            settleShort(wrong, layout.kind(copy), now);
          }
        });
  }

  /**
   * A copy lacks accounts while it is loaded anew, and its tokens then change. A follower with no
   * history can be emptied and filled with no such sign, so it is asked again, now that the audit
   * has seen it whole.
   */
  private void settleShort(OwnSums.Wrong wrong, CopyKind kind, CopyState now) {
    boolean ownHistory = kind.history() == CopyKind.History.OWN;
    boolean unchanged = text(now).equals(wrong.tokens());
    if (unchanged && (showsReloads() || ++shortInARow >= SHORT_SUMS)) {
      file(wrong);
    } else if (ownHistory
        && !now.history().isEmpty()
        && wrong.tokens().endsWith(" " + now.history())) {
      keeper.ruleOutPass(
          new Reason(
              ReasonCode.UNEXPLAINED,
              "A total that %s gave lacked some accounts. That copy restarted, but nothing shows that it was loaded anew."
                  .formatted(name)));
    } else {
      excused = true;
      keeper.learn(OwnSums.of(name, wrong.excuse()));
    }
  }

  private boolean isFiled(OwnSums.Wrong wrong) {
    return keeper.facts().filings().stream()
        .anyMatch(one -> one.exhibit().subject().equals(wrong.sum().subject()));
  }

  /**
   * A position after a sum, once the rows that it added up have passed. No other copy is awaited.
   */
  private Optional<Long> verifiedBeyond(OwnSums.Wrong wrong) {
    String copy = total.copy();
    List<String> copies = copy == null ? layout.members() : List.of(copy);
    return audit.get().flatMap(status -> status.passedBeyond(wrong.window(), copies));
  }

  private void file(OwnSums.Wrong wrong) {
    Exhibit.Sum sum = wrong.sum();
    long verified = verifiedBeyond(wrong).orElse(Finding.UNBOUNDED);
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
    if (copy != null) {
      return tokens(copy);
    }
    // A sum that has a position needs none, and should not wait for a member that is away.
    OwnSums.Right last = keeper.facts().part(OwnSums.NONE).right().get(name);
    return last != null && last.version() > 0
        ? CompletableFuture.completedFuture(NO_TOKENS)
        : Futures.all(layout.members().stream().map(this::tokens).toList())
            .handle((all, failure) -> failure == null ? String.join(",", all) : NO_TOKENS);
  }

  private CompletableFuture<String> tokens(String copy) {
    return layout.store().state(copy).thenApply(TotalWatch::text);
  }

  private static String text(CopyState state) {
    return state.life() + " " + state.history();
  }
}

package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.check.SideCheck;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.OwnSums;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.reads.Refills;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks one copy for its own total, again and again under load, and in a snapshot that shows the
 * last heartbeat. A wrong one is filed only when the audit has checked the stored rows beyond it.
 * If those are wrong, other checks say more.
 *
 * <p>A copy that replays its log comes by totals from before the load. So its heartbeat is read
 * first. If that shows the open bank, the total must too. If not, the copy still owes one, and
 * whether it may be so far back is judged by its reads.
 */
final class TotalWatch implements SideCheck {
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

  /**
   * What was seen just before a total was asked for, of each copy that could give it.
   *
   * @param heartbeat the earliest that any showed; none if one gave no answer
   * @param tokens their lives and histories after that
   */
  private record Look(Heartbeat heartbeat, String tokens) {}

  private final Loop loop;
  private final FactKeeper keeper;
  private final Store store;
  private final Layout layout;
  private final Supplier<Optional<AuditStatus>> audit;
  private final OwnTotal total;
  private final String name;
  private @Nullable CompletableFuture<Void> unwanted;
  private long askedAt;
  private long verifiedWhenAsked;

  /** The heartbeat that a right sum must show to count for the close; 0 until then. */
  private long owed;

  private long askedFor;

  /** The heartbeat that the last right sum showed; 0 until the close owes one. */
  private long rightAt;

  private String trouble = "";
  private long longestNanos;
  private int shortInARow;
  private boolean excused;
  private long dueAt;
  private long lastNanos;

  private TotalWatch(
      Loop loop,
      FactKeeper keeper,
      Store store,
      Layout layout,
      Supplier<Optional<AuditStatus>> audit,
      OwnTotal total) {
    this.audit = audit;
    this.loop = loop;
    this.keeper = keeper;
    this.store = store;
    this.layout = layout;
    this.total = total;
    name = name(total);
    dueAt = loop.nanoTime();
    loop.every(PERIOD, this::tick);
  }

  /** Takes the store as its adapter gives it. */
  static List<TotalWatch> start(
      Loop loop,
      FactKeeper keeper,
      Store store,
      Layout layout,
      Supplier<Optional<AuditStatus>> audit) {
    return OwnTotal.promisedBy(layout.store()).stream()
        .map(total -> new TotalWatch(loop, keeper, store, layout, audit, total))
        .toList();
  }

  static String name(OwnTotal total) {
    return Objects.requireNonNullElse(total.copy(), "the store");
  }

  @Override
  public void owe(long window) {
    owed = window;
  }

  @Override
  public List<String> waitingFor() {
    return isOwed() ? List.of("%s (to give its own total%s)".formatted(name, trouble)) : List.of();
  }

  private boolean isOwed() {
    return rightAt < owed && !keeper.facts().hasFailedACheck();
  }

  /** A sum cannot be cut into steps, so its longest try counts, up to its own time limit. */
  @Override
  public void tell(WorkDone done) {
    long seconds = Duration.ofNanos(longestNanos).toSeconds();
    done.add(
        (askedFor == owed ? "seconds of the last sum on " : "seconds of a sum on ") + name,
        seconds);
  }

  /** A window that is before the snapshot of the sum under way, if there is one. */
  @Override
  public long readsFrom() {
    return unwanted == null ? Long.MAX_VALUE : verifiedWhenAsked;
  }

  /** Gives up the sum that is under way. */
  @Override
  public void stop() {
    if (unwanted != null) {
      unwanted.complete(null);
    }
  }

  private void tick() {
    Facts facts = keeper.facts();
    OwnSums sums = facts.part(OwnSums.NONE);
    boolean wanted =
        facts.phase() == RunState.Phase.LOAD
            || (facts.phase() == RunState.Phase.CLOSING
                && (owed == 0 ? !facts.hasFailedACheck() : isOwed()));
    long waited = loop.nanoTime() - askedAt;
    if (!wanted || waited > OwnTotal.LIMIT.toNanos()) {
      stop();
    } else if (isOwed() && unwanted != null) {
      longestNanos = Math.max(longestNanos, waited);
    } else if (isOwed() && askedFor != owed) {
      dueAt = loop.nanoTime();
    }
    if (unwanted != null || loop.nanoTime() - dueAt < 0) {
      return;
    }

    OwnSums.Wrong wrong = sums.open(name).orElse(null);
    if (wrong != null && !isFiled(wrong) && verifiedBeyond(wrong).isPresent()) {
      settle(wrong);
    } else if (wanted && (wrong == null || mayBeAReload(wrong))) {
      // The audit may come long after a reload that would excuse it, so it is not waited for.
      ask();
    }
  }

  private void ask() {
    longestNanos = askedFor == owed ? longestNanos : 0;
    askedFor = owed;
    CompletableFuture<Void> mine = new CompletableFuture<>();
    unwanted = mine;
    askedAt = loop.nanoTime();
    Progress verified = keeper.facts().progress();
    verifiedWhenAsked = verified == null ? 0 : verified.window();
    CompletableFuture<Look> before = look();
    loop.when(
        before.thenCompose(known -> total.query().ask(mine)),
        (answer, failure) -> {
          // Of two sums in a row, one may have waited out a fault.
          long took = loop.nanoTime() - askedAt;
          long accounts = keeper.judge().setting().bank().accounts();
          // After the load there is nothing to spare the store for, and the close is waiting.
          rest(owed > 0 ? 0 : restNanos(Math.min(took, lastNanos), accounts));
          lastNanos = took;
          if (failure != null) {
            gaveNone(String.valueOf(StoreException.of(failure).getMessage()));
          } else if (keeper.facts().ending() == null) {
            take(answer, before.join());
          }
        });
  }

  private void gaveNone(String why) {
    trouble = ": " + Explanation.printable(why);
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

  private void take(OwnTotal.Answer answer, Look before) {
    OwnSums sums = keeper.facts().part(OwnSums.NONE);
    Heartbeat shown = Heartbeat.parse(Objects.requireNonNullElse(answer.marker(), ""));
    SumExhibit sum = exhibit(answer, shown);
    boolean right = sum.isOf(keeper.judge().setting().bank());
    OwnSums.Wrong earlier = sums.open(name).orElse(null);
    if (!isOfTheOpenBank(shown) && (right || isBackBeforeIt(answer, before))) {
      gaveNone("its snapshot is from before the load");
      // It may have gone back between the look and an earlier total of that kind.
      if (earlier != null && !right && mayBeAReload(earlier) && earlier.sum().after() == 0) {
        excuse(earlier);
      }
    } else if (earlier == null) {
      keeper.learn(OwnSums.judged(name, isOfTheOpenBank(shown) ? shown.floor() : 0));
      if (right) {
        takeRight(answer, shown, before);
      } else {
        takeWrong(sum, shown, whenWhole(before.tokens));
      }
    } else if (!right && !lacksAccounts(sum)) {
      // No reload excuses this one.
      takeWrong(sum, shown, before.tokens);
    } else if (before.heartbeat.ordinal() >= earlier.window() && showsReloads()) {
      // A copy may be emptied before its tokens show the reload, but it then takes no more commits.
      if (before.tokens.equals(earlier.tokens())) {
        keeper.learn(OwnSums.of(name, earlier.confirm()));
      } else if (!right) {
        excused = true;
        takeWrong(sum, shown, before.tokens);
      }
    }
  }

  private SumExhibit exhibit(OwnTotal.Answer answer, Heartbeat shown) {
    String copy = total.copy();
    boolean placed =
        answer.version() > 0
            && layout.promisesPositions(copies().get(0))
            && (copy == null || !layout.kind(copy).downstream());
    long judged = keeper.facts().part(OwnSums.NONE).through().getOrDefault(name, 0L);
    return new SumExhibit(
        copy,
        answer.query(),
        answer.version(),
        answer.accounts(),
        answer.sum().stripTrailingZeros().toPlainString(),
        isOfTheOpenBank(shown) ? Math.min(shown.floor(), judged) : 0,
        placed ? answer.version() : Finding.UNBOUNDED);
  }

  private boolean isOfTheOpenBank(Heartbeat shown) {
    return shown.floor() > 0 && !shown.isOfAnotherRunThan(keeper.facts().heartbeat());
  }

  /** Whether the copy may be back before the open bank, by its total's version or by its rows. */
  private boolean isBackBeforeIt(OwnTotal.Answer answer, Look before) {
    return answer.version() < lastVersion() || (needsALook() && !isOfTheOpenBank(before.heartbeat));
  }

  private void takeRight(OwnTotal.Answer answer, Heartbeat shown, Look before) {
    // A sum can show the last heartbeat before that is acknowledged, and so before it is owed.
    rightAt = owed > 0 ? shown.ordinal() : 0;
    trouble = "";
    shortInARow = 0;
    excused = false;
    long latest = keeper.facts().heartbeat().ordinal();
    keeper.learn(
        OwnSums.of(
            name,
            new OwnSums.Right(
                owed > 0 && rightAt >= owed, latest, before.tokens, answer.version())));
  }

  private void takeWrong(SumExhibit sum, Heartbeat shown, String tokens) {
    long latest = keeper.facts().heartbeat().ordinal();
    // The next heartbeat may be on its way already.
    long window = Math.max(isOfTheOpenBank(shown) ? shown.ordinal() : 0, latest) + 2;
    // Of two wrong sums, the facts keep the one with the later window.
    OwnSums.Wrong last = keeper.facts().part(OwnSums.NONE).wrong().get(name);
    window = last == null ? window : Math.max(window, last.window() + 1);
    keeper.learn(OwnSums.of(name, new OwnSums.Wrong(sum, window, tokens, false, false)));
    rest(0);
  }

  private void excuse(OwnSums.Wrong wrong) {
    excused = true;
    keeper.learn(OwnSums.of(name, wrong.excuse()));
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
    return !wrong.wentOn() && lacksAccounts(wrong.sum());
  }

  private boolean lacksAccounts(SumExhibit sum) {
    return sum.accounts() < keeper.judge().setting().bank().accounts();
  }

  private boolean showsReloads() {
    return Refills.areShownBy(layout.kind(copies().get(0)));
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
      excuse(wrong);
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
    return audit.get().flatMap(status -> status.passedBeyond(wrong.window(), copies()));
  }

  private void file(OwnSums.Wrong wrong) {
    SumExhibit sum = wrong.sum();
    long verified = verifiedBeyond(wrong).orElse(Finding.UNBOUNDED);
    keeper.file(
        List.of(sum.through() == Finding.UNBOUNDED ? sum.through(verified) : sum),
        Check.SUM,
        keeper.now(),
        List.of(
            "Had %s sum all accounts by itself, in one snapshot at its newest time."
                .formatted(name),
            "Waited until the stored rows had passed their checks beyond that snapshot."));
  }

  /** Those that can give this total. */
  private List<String> copies() {
    String copy = total.copy();
    return copy == null ? layout.members() : List.of(copy);
  }

  /** That of the last right total; 0 if it had none. */
  private long lastVersion() {
    OwnSums.Right last = keeper.facts().part(OwnSums.NONE).right().get(name);
    return last == null ? 0 : last.version();
  }

  /** A router's total that has a version should not wait for a member that is away. */
  private boolean needsALook() {
    return total.copy() != null || lastVersion() == 0;
  }

  private CompletableFuture<Look> look() {
    Look none = new Look(Heartbeat.NONE, text(CopyState.UNKNOWN));
    if (!needsALook()) {
      return CompletableFuture.completedFuture(none);
    }
    CompletableFuture<Look> all =
        Futures.all(copies().stream().map(this::look).toList())
            .thenApplyAsync(each -> each.stream().reduce(this::both).orElseThrow(), loop);
    return total.copy() == null ? all.exceptionally(away -> none) : all;
  }

  private CompletableFuture<Look> look(String copy) {
    return Present.row(store, copy, Heartbeat.KEY)
        .handle((row, failure) -> failure == null ? Heartbeat.read(row, 0) : Heartbeat.NONE)
        .thenCompose(shown -> store.state(copy).thenApply(now -> new Look(shown, text(now))));
  }

  private Look both(Look one, Look other) {
    boolean first =
        !isOfTheOpenBank(one.heartbeat)
            || (isOfTheOpenBank(other.heartbeat)
                && one.heartbeat.ordinal() < other.heartbeat.ordinal());
    return new Look((first ? one : other).heartbeat, one.tokens + "," + other.tokens);
  }

  private static String text(CopyState state) {
    return state.life() + " " + state.history();
  }
}

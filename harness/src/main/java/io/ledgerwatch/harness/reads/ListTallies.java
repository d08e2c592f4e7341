package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the changes that one reader lists of a whole copy, for {@link FirstLists}. A stretch
 * counts only if the copy's tokens were the same before and after it was listed.
 */
final class ListTallies {
  private final Bank bank;
  private final CopyCalls copy;
  private final CopyKind kind;
  private final Loop loop;
  private final Consumer<List<FirstLists.Listing>> sink;
  private final List<FirstLists.Listing> ended = new ArrayList<>();
  private @Nullable CopyState state;

  /** Of the stretch under way. It begins at 0 if it is of no use. */
  private long after;

  private Tallier tallier;
  private boolean allAccounts;

  ListTallies(
      Bank bank, CopyCalls copy, Loop loop, Consumer<List<FirstLists.Listing>> sink, long after) {
    this.bank = bank;
    this.copy = copy;
    kind = copy.store().kind(copy.copy());
    this.loop = loop;
    this.sink = sink;
    this.after = after;
    tallier = new Tallier(bank);
    allAccounts = true;
  }

  /** Comes between two lists, and never fails. */
  CompletableFuture<Void> checkTokens() {
    if (state != null && ended.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return copy.state()
        .exceptionally(failure -> CopyState.UNKNOWN)
        .thenAcceptAsync(this::passOn, loop);
  }

  /** Some changes were not listed. */
  void skip() {
    after = 0;
  }

  /** Where the stretch under way began; 0 if that is not known. */
  long stretchStart() {
    return after;
  }

  /** {@code whole} says whether the pages have all accounts. They always have all other rows. */
  void take(List<Changes> pages, boolean whole) {
    long taken = 0;
    for (Changes page : pages) {
      for (int i = 0; i < page.size(); i++) {
        long position = page.versions().get(i);
        if (page.keys().get(i) == Heartbeat.KEY && position > taken) {
          add(pages, taken, position, whole);
          // The audit moves the transfers that a follower applied together with a heartbeat.
          boolean moved = kind.downstream() && between(pages, position - 1, position).size() > 1;
          end(moved ? 0 : position, Heartbeat.read(page.after(), i));
          taken = position;
        }
      }
    }
    add(pages, taken, Long.MAX_VALUE, whole);
  }

  private void add(List<Changes> pages, long from, long through, boolean whole) {
    allAccounts &= whole;
    (from == 0 && through == Long.MAX_VALUE ? pages : List.of(between(pages, from, through)))
        .forEach(tallier::add);
  }

  private static Changes between(List<Changes> pages, long after, long through) {
    Changes some = new Changes(16);
    for (Changes page : pages) {
      for (int i = 0; i < page.size(); i++) {
        if (page.versions().get(i) > after && page.versions().get(i) <= through) {
          some.add(page, i);
        }
      }
    }
    return some;
  }

  private void end(long position, Heartbeat heartbeat) {
    if (after > 0 && position > after && kind.atomic()) {
      PieceTally tally = tallier.result();
      Long balances = allAccounts ? tally.rows().fingerprint() : null;
      ended.add(
          new FirstLists.Listing(
              copy.copy(),
              after,
              position,
              heartbeat,
              tally.transfers().fingerprint(),
              balances,
              allAccounts && !tally.commitsMatchReceipts()));
    }
    after = position;
    tallier = new Tallier(bank);
    allAccounts = true;
  }

  private void passOn(CopyState now) {
    if (state != null && Lives.goesForward(now) && tokens(now).equals(tokens(state))) {
      sink.accept(List.copyOf(ended));
    } else if (state != null) {
      skip();
    }
    ended.clear();
    state = now;
  }

  private static List<String> tokens(CopyState state) {
    return List.of(state.life(), state.tail(), state.history());
  }
}

package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.borrowed.BorrowedHistory;
import io.ledgerwatch.audit.borrowed.Departures;
import io.ledgerwatch.audit.borrowed.Inventions;
import io.ledgerwatch.audit.borrowed.KnownAborts;
import io.ledgerwatch.audit.borrowed.Lenders;
import io.ledgerwatch.audit.borrowed.MembersOrder;
import io.ledgerwatch.audit.borrowed.OrderedWrites;
import io.ledgerwatch.audit.borrowed.OwnWrites;
import io.ledgerwatch.audit.borrowed.RowByRowReads;
import io.ledgerwatch.audit.borrowed.StorePast;
import io.ledgerwatch.audit.borrowed.Ungrouped;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * The one place that knows what to do about a copy that gives less than a plain member.
 *
 * <pre>
 * the copy has            its changes      its rows at a position
 * history, old reads      its own          its own
 * history                 its own          Rolled
 * old reads               Derived          its own
 * neither                 Borrowed         Rolled
 * no atomic commits       Borrowed         RowByRow
 * </pre>
 *
 * <p>A follower of the first three kinds is also {@link Ungrouped}.
 */
public final class Copies {
  /**
   * So many reads of a copy without old reads share a snapshot, if they are asked together. More
   * would keep it open for long, and the server could not clean up meanwhile.
   */
  public static final int READS_IN_A_SNAPSHOT = 4;

  private Copies() {}

  /**
   * A store on which every copy has {@code newest}, {@code changes}, and {@code read} and {@code
   * scan} at an old position, and looks atomic. {@link Store#kind} still tells what the copy really
   * gives. A copy without old reads can be read only while heartbeats go on.
   *
   * @param slots the size of each stream's ring of receipts
   * @param afterMillis a timer
   * @throws IllegalArgumentException if there is a {@link #refusal}
   */
  public static Store uniform(
      Store store,
      IntentLogReader ledger,
      Bank bank,
      int slots,
      Notebook notebook,
      LongFunction<CompletableFuture<Void>> afterMillis) {
    refusal(store)
        .ifPresent(
            why -> {
              throw new IllegalArgumentException(why);
            });
    Waits waits = new Waits(afterMillis);
    Given given = new Given(store, ledger, bank, slots, waits, notebook);
    Map<String, Copy> standIns = new HashMap<>();
    for (String name : names(store, kind -> !borrows(kind) && !kind.downstream())) {
      Copy plain = new Copy.Plain(store, name);
      Copy whole = derived(rolled(plain, name, given), name, given);
      if (!whole.equals(plain)) {
        standIns.put(name, whole);
      }
    }
    MembersOrder order =
        new MembersOrder(
            names(store, kind -> !borrows(kind) && !kind.downstream()).stream()
                .limit(store.promises().contains(Promise.SAME_POSITIONS) ? Long.MAX_VALUE : 1)
                .map(name -> standIns.getOrDefault(name, new Copy.Plain(store, name)))
                .toList(),
            waits);
    for (String name : names(store, Copies::mayGroup)) {
      Copy own = rolled(new Copy.Plain(store, name), name, given);
      boolean lists = store.kind(name).history() != History.NONE;
      standIns.put(
          name, derived(new Ungrouped(own, lists, order, steps(own, name, given)), name, given));
    }
    List<Copy> members =
        lenders(store).stream()
            .map(name -> standIns.getOrDefault(name, new Copy.Plain(store, name)))
            .toList();
    boolean shared = store.kind(lenders(store).get(0)).history() == History.SHARED;
    Copy lender = members.size() == 1 ? members.get(0) : new Lenders(members, shared, waits);
    Map<String, Copy> own = Map.copyOf(standIns);
    for (String name : borrowers(store)) {
      standIns.put(name, borrowed(name, lender, given, notebook, hasOwnWrites(store.kind(name))));
    }
    // Its own writes stay in its history, for when the first member is back.
    BiFunction<String, String, Copy> lent =
        (name, member) ->
            borrowed(
                name,
                own.getOrDefault(member, new Copy.Plain(store, member)),
                given,
                new Unmarked(notebook),
                false);
    return standIns.isEmpty() ? store : new UniformStore(store, standIns, notebook, lent);
  }

  /**
   * A {@link #uniform} store on which one borrower has the history and the positions of one of the
   * {@link #spareLenders}. What is read there moves no mark, so two numberings never meet.
   */
  public static Store lentBy(Store uniform, String borrower, String member) {
    return ((UniformStore) uniform).lentBy(borrower, member);
  }

  private static Copy borrowed(
      String name, Copy lender, Given given, Notebook notebook, boolean readsOwnWrites) {
    Store store = given.store;
    Waits waits = given.waits;
    CurrentSnapshots present = new CurrentSnapshots(store, name);
    CopyKind kind = store.kind(name);
    Departures departures = new Departures();
    StorePast past =
        new StorePast(store, given.ledger, lender, name, given.bank, given.slots, waits, notebook);
    Copy rows =
        kind.atomic()
            ? new RolledBackReads(
                lender, present, waits, new LateCommits(given.ledger, given.slots))
            : new RowByRowReads(lender, present, waits, past);
    Copy.Plain own = new Copy.Plain(store, name);
    Optional<OrderedWrites> ordered =
        Optional.of(new OrderedWrites(own, lender, past, departures)).filter(any -> kind.ordered());
    Optional<OwnWrites> writes =
        Optional.of(new OwnWrites(own, past, departures, notebook, ordered))
            .filter(any -> readsOwnWrites);
    Optional<Inventions> inventions =
        Optional.of(new Inventions(name, past, departures, notebook, writes))
            .filter(any -> !kind.atomic());
    return new BorrowedHistory(lender, rows, present, waits, departures, inventions);
  }

  private record Given(
      Store store, IntentLogReader ledger, Bank bank, int slots, Waits waits, Notebook notebook) {}

  /** Gives old reads to a copy that has only a history. */
  private static Copy rolled(Copy copy, String name, Given given) {
    return given.store.kind(name).oldReads()
        ? copy
        : new RolledBackReads(
            copy,
            new CurrentSnapshots(given.store, name),
            given.waits,
            new LateCommits(given.ledger, given.slots));
  }

  /** Gives a history to a copy that has only old reads. */
  private static Copy derived(Copy copy, String name, Given given) {
    CopyKind kind = given.store.kind(name);
    boolean logged =
        !kind.downstream() && given.store.promises().contains(Promise.POSITION_IN_REPLY);
    return kind.history() != History.NONE
        ? copy
        : new DerivedHistory(steps(copy, name, given), logged);
  }

  private static Step.Reader steps(Copy copy, String name, Given given) {
    return new Step.Reader(
        copy,
        given.ledger,
        new KnownAborts(given.ledger),
        new Workload(given.bank),
        given.slots,
        (transfer, position) -> given.notebook.isVerified(transfer, name, position));
  }

  /** Why this store cannot be audited, if it cannot. */
  public static Optional<String> refusal(Store store) {
    if (lender(store).isEmpty()) {
      return Optional.of(
          "no member of the store gives row history or reads at an old position; the audit needs one of the two");
    }
    for (String borrower : borrowers(store)) {
      if (!exactPositions(store, borrower)) {
        return Optional.of(
            borrower
                + " must borrow a member's row history, but no member gives one; turn store.history on, or leave that follower out");
      }
    }
    return names(store, kind -> !kind.oldReads() && store.snapshots().isEmpty()).stream()
        .findFirst()
        .map(copy -> copy + " can be read neither at an old position nor in a snapshot");
  }

  /** The copy whose history serves this one. Copies with one source have the same positions. */
  public static String historySource(Store store, String copy) {
    CopyKind kind = store.kind(copy);
    if (borrows(kind)) {
      return lender(store).orElse(copy);
    }
    return kind.history() == History.SHARED ? member(store, History.SHARED).orElse(copy) : copy;
  }

  /**
   * Whether each of a copy's changes has its commit's position. If not, the changes of a window
   * come as one step at its end, except for heartbeats and for the first commits that are wrong.
   */
  public static boolean exactPositions(Store store, String copy) {
    return store.kind(historySource(store, copy)).history() != History.NONE;
  }

  /** The members that can lend their history, in the order in which they are asked. */
  public static List<String> lenders(Store store) {
    List<String> alike = likeTheFirstMember(store);
    boolean sameHistory =
        store.promises().contains(Promise.SAME_POSITIONS)
            && store.kind(alike.get(0)).history() != History.NONE;
    return sameHistory ? alike : alike.subList(0, 1);
  }

  /** The other members like them, which can lend only in positions or steps of their own. */
  public static List<String> spareLenders(Store store) {
    return likeTheFirstMember(store).stream().skip(lenders(store).size()).toList();
  }

  /** The first lender, and then every other member that gives what it gives. */
  public static List<String> likeTheFirstMember(Store store) {
    CopyKind first = store.kind(lender(store).orElseThrow());
    return names(store, first::equals).stream()
        .filter(copy -> !(copy.equals("follower") && hasStreamFed(store)))
        .toList();
  }

  /** Whether Ledgerwatch builds a follower itself, from the store's change stream. */
  public static boolean hasStreamFed(Store store) {
    return store.copies().contains("follower")
        && store.changeStream().isPresent()
        && !store.kind("follower").downstream();
  }

  /** The copies that are shown in a member's history, less what they are seen to lack. */
  public static List<String> borrowers(Store store) {
    return names(store, Copies::borrows);
  }

  /** Whether some copy's history is derived, which reads every slot in every window. */
  public static boolean readEverySlot(Store store) {
    return !names(store, kind -> !borrows(kind) && kind.history() == History.NONE).isEmpty();
  }

  /** Whether a borrower has a history of its own, in which each write is checked. */
  static boolean hasOwnWrites(CopyKind kind) {
    return !kind.atomic() && kind.history() != History.NONE;
  }

  /** Whether it is an atomic follower that is audited in its own positions. */
  public static boolean mayGroup(CopyKind kind) {
    return kind.downstream() && !borrows(kind);
  }

  public static boolean borrows(CopyKind kind) {
    return !kind.atomic() || (kind.history() == History.NONE && !kind.oldReads());
  }

  static Optional<String> lender(Store store) {
    return member(store, History.SHARED)
        .or(() -> member(store, History.OWN))
        .or(() -> member(store, History.NONE));
  }

  private static Optional<String> member(Store store, History history) {
    return names(store, kind -> !kind.downstream() && !borrows(kind) && kind.history() == history)
        .stream()
        .findFirst();
  }

  public static List<String> names(Store store, Predicate<CopyKind> kinds) {
    return store.copies().stream().filter(copy -> kinds.test(store.kind(copy))).toList();
  }
}

package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.Settler;
import io.ledgerwatch.harness.log.format.Acknowledged;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.harness.log.search.LossSearch;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The whole intent log, as a lead auditor reads and tends it. Its work is done on one loop. */
public final class LogKeeper implements IntentLogKeeper {
  private static final int MAX_LOSSES = 8;
  private static final int MAX_DISPUTES = 8;

  private final Loop loop;
  private final List<GroupKeeper> groups = new ArrayList<>();

  public LogKeeper(RunSpec spec, Network network, Loop loop, Settler settler) {
    this.loop = loop;
    for (int number = 0; number < spec.logGroups().size(); number++) {
      groups.add(new GroupKeeper(spec, number, network, loop, settler));
    }
  }

  @Override
  public CompletableFuture<Boolean> begin() {
    return onEachGroup(GroupKeeper::begin).thenApply(begun -> !begun.contains(false));
  }

  @Override
  public CompletableFuture<Page> outcomes(Map<Long, Long> from) {
    Map<Long, Long> asked = new HashMap<>(from);
    return onEachGroup(group -> group.outcomes.read(asked))
        .thenApply(
            pages ->
                new Page(pages.stream().allMatch(Page::whole), all(pages, Page::streams).toList()));
  }

  /** The same for the streams of one group. */
  public CompletableFuture<Page> outcomes(int group, Map<Long, Long> from) {
    return loop.submit(() -> groups.get(group).outcomes.read(from));
  }

  @Override
  public CompletableFuture<List<Transfer>> transfers(Map<Long, long[]> sequences) {
    Map<Long, long[]> asked = new TreeMap<>(sequences);
    return onEachGroup(group -> group.records.transfers(asked))
        .thenApply(lists -> all(lists, list -> list).toList());
  }

  @Override
  public CompletableFuture<Loss> lost(Map<Long, long[]> reached, Map<Long, Long> due) {
    return lost(reached, due, false);
  }

  @Override
  public CompletableFuture<Loss> lostInAnySlot(Map<Long, long[]> reached, Map<Long, Long> due) {
    return lost(reached, due, true);
  }

  private CompletableFuture<Loss> lost(
      Map<Long, long[]> reached, Map<Long, Long> due, boolean bySlot) {
    Map<Long, long[]> slots = new HashMap<>(reached);
    Map<Long, Long> limits = new HashMap<>(due);
    return onEachGroup(group -> group.records.lost(slots, limits, bySlot))
        .thenApply(LossSearch::sum);
  }

  @Override
  public CompletableFuture<LogStatus> status() {
    return onEachGroup(GroupKeeper::status)
        .thenApply(
            parts ->
                new LogStatus(
                    parts.stream().allMatch(LogStatus::whole),
                    parts.stream().map(LogStatus::counts).reduce(Counts.ZERO, Counts::plus),
                    together(parts, LogStatus::wholeGroups),
                    parts.stream().mapToInt(LogStatus::openStreams).sum(),
                    parts.stream().mapToLong(LogStatus::unanswered).sum(),
                    parts.stream().mapToLong(LogStatus::fenced).sum(),
                    together(parts, LogStatus::ends),
                    all(parts, LogStatus::unheard).toList(),
                    all(parts, LogStatus::answered).collect(Collectors.toSet()),
                    Stream.concat(all(parts, LogStatus::losses), begunAgain())
                        .limit(MAX_LOSSES)
                        .toList(),
                    all(parts, LogStatus::disputes)
                        .sorted(Comparator.comparing(Dispute::told, Acknowledged.BY_POSITION))
                        .limit(MAX_DISPUTES)
                        .toList()));
  }

  @Override
  public CompletableFuture<Void> settle(boolean everyStream) {
    return onEachGroup(group -> group.settle(everyStream)).thenAccept(done -> {});
  }

  /** The same for the streams of one group. */
  public CompletableFuture<Void> settle(int group, boolean everyStream) {
    return loop.submit(() -> groups.get(group).settle(everyStream));
  }

  @Override
  public void excuse(List<Long> streams) {
    loop.execute(() -> groups.forEach(group -> group.excuse(streams)));
  }

  @Override
  public void trim(Map<Long, Long> verified) {
    Map<Long, Long> told = new HashMap<>(verified);
    loop.execute(() -> groups.forEach(group -> group.trim(told)));
  }

  private static <P, T> Stream<T> all(List<P> parts, Function<P, Collection<T>> items) {
    return parts.stream().map(items).flatMap(Collection::stream);
  }

  private static <K, V> Map<K, V> together(
      List<LogStatus> parts, Function<LogStatus, Map<K, V>> entries) {
    return all(parts, part -> entries.apply(part).entrySet())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private <T> CompletableFuture<List<T>> onEachGroup(
      Function<GroupKeeper, CompletableFuture<T>> work) {
    return loop.submit(() -> Poll.all(groups.stream().map(work).toList()));
  }

  /** That takes a store and auditors that have lost everything, and hides the wiped disks. */
  private Stream<String> begunAgain() {
    boolean lost =
        groups.stream().anyMatch(group -> group.begunWithRecords)
            && groups.stream().anyMatch(group -> group.begunEmpty);
    return Stream.of("The log was begun again on empty disks, beside records of an earlier load.")
        .filter(any -> lost);
  }
}

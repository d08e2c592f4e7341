package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.CopyState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member of each shard, as one copy. A shard keeps rows for a while before and after it owns
 * them, and only the owner's count.
 */
final class ShardedMember implements Member {
  private final List<? extends Member> shards;
  private final Ownership ownership;
  private volatile long reached;

  /** The list of shards may grow. */
  ShardedMember(List<? extends Member> shards, Ownership ownership) {
    this.shards = shards;
    this.ownership = ownership;
  }

  @Override
  public long newest() {
    long newest = present().mapToLong(Member::newest).min().orElseThrow();
    reached = newest;
    return newest;
  }

  @Override
  public CopyState state() {
    List<CopyState> states = present().map(Member::state).toList();
    return new CopyState(
        token(states, CopyState::life),
        token(states, CopyState::tail),
        token(states, CopyState::history),
        states.stream().mapToLong(CopyState::historyStart).max().orElseThrow(),
        states.stream().anyMatch(CopyState::mayGoBack));
  }

  @Override
  public List<NamedRow> get(long version, List<String> names) {
    return owned(version, ask(holders(version), shard -> shard.get(version, names)));
  }

  @Override
  public List<NamedRow> page(long version, String from, @Nullable String to, int limit) {
    List<Integer> holders = holders(version);
    List<NamedRow> page = new ArrayList<>();
    Optional<String> next = Optional.of(from);
    while (next.isPresent() && page.size() < limit) {
      String start = next.get();
      int share = (limit - page.size()) / holders.size() * 9 / 8 + 1;
      Map<Integer, List<NamedRow>> answers =
          ask(holders, shard -> shard.page(version, start, to, share));
      // Beyond the first end of a full answer, that shard's rows are not known.
      Optional<String> end =
          answers.values().stream()
              .filter(rows -> rows.size() == share)
              .map(rows -> rows.get(share - 1).name() + '\0')
              .min(Comparator.naturalOrder());
      owned(version, answers).stream()
          .filter(row -> end.isEmpty() || row.name().compareTo(end.get()) < 0)
          .sorted(Comparator.comparing(NamedRow::name))
          .limit(limit - page.size())
          .forEach(page::add);
      next = end;
    }
    return page;
  }

  @Override
  public Feed feed(long after, Feed.Purpose purpose) {
    return new HoldersFeed(
        ownership,
        this::holders,
        (some, start) -> new MergedFeed(some.stream().map(shards::get).toList(), start, purpose),
        after);
  }

  private Stream<Member> present() {
    return IntStream.range(0, shards.size())
        .filter(shard -> ownership.readSince(shard) != Ownership.NOT_READ)
        .mapToObj(shards::get);
  }

  private List<Integer> holders(long version) {
    if (version > reached) { // Nobody knows yet who will own the rows then.
      BlockingStore.requireReached(newest(), version);
    }
    IntPredicate holds = ownership.holders(version); // This may add a shard, so it comes first.
    return IntStream.range(0, shards.size()).filter(holds).boxed().toList();
  }

  private Map<Integer, List<NamedRow>> ask(
      List<Integer> some, Function<Member, List<NamedRow>> read) {
    Map<Integer, List<NamedRow>> answers = new TreeMap<>();
    some.forEach(shard -> answers.put(shard, read.apply(shards.get(shard))));
    return answers;
  }

  private List<NamedRow> owned(long version, Map<Integer, List<NamedRow>> answers) {
    ToIntFunction<String> owner = ownership.certain(version);
    return answers.entrySet().stream()
        .flatMap(
            one ->
                one.getValue().stream()
                    .filter(row -> owns(one.getKey(), owner.applyAsInt(row.name()))))
        .toList();
  }

  private static boolean owns(int shard, int owner) {
    return owner == shard || owner == Ownership.ANY;
  }

  /** It changes with any shard's, stays short, and is unknown if one of theirs is. */
  private static String token(List<CopyState> states, Function<CopyState, String> part) {
    // Each process has the shards that were added in the order in which it met them.
    List<String> tokens = states.stream().map(part).sorted().toList();
    return tokens.contains("")
        ? ""
        : UUID.nameUUIDFromBytes(tokens.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}

package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.CopyState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member of each shard, as one copy. A shard keeps rows for a while before and after it owns
 * them, and only the owner's count.
 */
record ShardedMember(List<? extends Member> shards, Ownership ownership) implements Member {
  @Override
  public long newest() {
    return shards.stream().mapToLong(Member::newest).min().orElseThrow();
  }

  @Override
  public CopyState state() {
    List<CopyState> states = shards.stream().map(Member::state).toList();
    return new CopyState(
        token(states, CopyState::life),
        token(states, CopyState::tail),
        token(states, CopyState::history),
        states.stream().mapToLong(CopyState::historyStart).max().orElseThrow(),
        states.stream().anyMatch(CopyState::mayGoBack));
  }

  /** Every shard is asked, since a row where none is expected is what tells of a move. */
  @Override
  public List<NamedRow> get(long version, List<String> names) {
    List<List<NamedRow>> answers = shards.stream().map(shard -> shard.get(version, names)).toList();
    return names.isEmpty() ? List.of() : owned(version, answers);
  }

  @Override
  public List<NamedRow> page(long version, String from, @Nullable String to, int limit) {
    List<NamedRow> page = new ArrayList<>();
    Optional<String> next = Optional.of(from);
    while (next.isPresent() && page.size() < limit) {
      String start = next.get();
      int share = (limit - page.size()) / shards.size() * 9 / 8 + 1;
      List<List<NamedRow>> answers =
          shards.stream().map(shard -> shard.page(version, start, to, share)).toList();
      // Beyond the first end of a full answer, that shard's rows are not known.
      Optional<String> end =
          answers.stream()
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
    return new MergedFeed(shards, after, purpose);
  }

  private List<NamedRow> owned(long version, List<List<NamedRow>> answers) {
    int found = answers.stream().mapToInt(List::size).sum();
    List<NamedRow> rows = ownedBy(ownership.likely(version), answers);
    return rows.size() == found ? rows : ownedBy(ownership.certain(version), answers);
  }

  private static List<NamedRow> ownedBy(ToIntFunction<String> owner, List<List<NamedRow>> answers) {
    return IntStream.range(0, answers.size())
        .boxed()
        .flatMap(i -> answers.get(i).stream().filter(row -> owns(i, owner.applyAsInt(row.name()))))
        .toList();
  }

  private static boolean owns(int shard, int owner) {
    return owner == shard || owner == Ownership.ANY;
  }

  /** It changes with any shard's, stays short, and is unknown if one of theirs is. */
  private static String token(List<CopyState> states, Function<CopyState, String> part) {
    List<String> tokens = states.stream().map(part).toList();
    return tokens.contains("")
        ? ""
        : UUID.nameUUIDFromBytes(tokens.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}
